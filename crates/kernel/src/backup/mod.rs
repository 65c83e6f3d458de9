//! What backup and restore need to know about a shard's rows.

mod cut_check;
mod loader;

pub use cut_check::{CutChecker, CutError, check_channel};
pub use loader::ShardLoader;
use vatwork_types::{
    backup::Row,
    state::{Write, WriteSet},
};

use crate::storage::{
    Key, decode, encode,
    rows::{Alarm, Session},
    schema::{AlarmKey, SessionKey},
};

/// Returns `rows` as a chunk in which every session's idle check is due. That check closes a
/// session of an earlier generation, so a restored shard releases what its sessions held at once.
pub fn expire_sessions(rows: &[Row<'_>]) -> WriteSet {
    let mut chunk = WriteSet::default();
    for &(key, value) in rows {
        match key {
            [SessionKey::TAG, ..] => {
                let mut session: Session = decode(value);
                session.alarm.0 = 0;
                chunk.push(Write::Put { key, value: &encode(&session) });
            }
            [AlarmKey::TAG, ..] if matches!(decode(value), Alarm::CheckIdleSession) => {
                let AlarmKey(_, session, name) = AlarmKey::from_bytes(key);
                chunk.push(Write::Put { key: &AlarmKey(0, session, name).to_bytes(), value });
            }
            _ => chunk.push(Write::Put { key, value }),
        }
    }
    chunk
}

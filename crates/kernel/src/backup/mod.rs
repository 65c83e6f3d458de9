//! What backup and restore need to know about a shard's rows.

mod cut_check;
mod loader;

pub use cut_check::{CutChecker, CutError, check_channel};
pub use loader::ShardLoader;
use vatwork_types::{
    SessionId, ShardId,
    backup::Row,
    session::CommandId,
    state::{Write, WriteSet},
};

use crate::storage::{
    Key, decode, encode,
    rows::{Alarm, Session},
    schema::{AlarmKey, ResultKey, SessionKey},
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
                let AlarmKey(_, _, session, name) = AlarmKey::from_bytes(key);
                chunk.push(Write::Put { key: &AlarmKey(true, 0, session, name).to_bytes(), value });
            }
            _ => chunk.push(Write::Put { key, value }),
        }
    }
    chunk
}

/// Returns the command whose admission or result `write` stores in `shard`. The simulator thereby
/// learns which commands precede a cut.
pub fn parse_command_write(shard: ShardId, write: Write<'_>) -> Option<(SessionId, CommandId)> {
    let (Write::Put { key, .. } | Write::Insert { key, .. }) = write else { return None };
    let ResultKey(session, id) =
        key.starts_with(&[ResultKey::TAG]).then(|| ResultKey::from_bytes(key))?;
    Some((session.to_session(shard), id))
}

//! What backup and restore need to know about a shard's rows.

mod cut_check;
mod loader;

use std::collections::BTreeMap;

pub use cut_check::{CutChecker, CutError, check_channel};
pub use loader::ShardLoader;
use vatwork_types::{
    ClientId, SessionId, ShardId, TokenId,
    backup::Row,
    session::CommandId,
    state::{Write, WriteSet},
};

use crate::storage::{
    Key, decode, encode,
    rows::{Alarm, Session, SessionDetails},
    schema::{AlarmKey, ResultKey, SessionDetailsKey, SessionIndexKey, SessionKey},
};

/// Takes the place of a token of `client` that a restore has left behind.
pub fn get_stand_in_token(client: ClientId) -> TokenId {
    TokenId(client.0)
}

/// Returns `rows` as a chunk in which every session's idle check is due. That check closes a
/// session of an earlier generation unless it has idempotency keys.
///
/// The tokens in `clients` do not exist in the new cluster. Each is replaced by the stand-in of its
/// client, through which that client finds a session of format version 1.
pub fn expire_sessions(rows: &[Row<'_>], clients: &BTreeMap<TokenId, ClientId>) -> WriteSet {
    let replace_token =
        |token| clients.get(&token).map_or(token, |client| get_stand_in_token(*client));
    let mut chunk = WriteSet::default();
    for &(key, value) in rows {
        match key {
            [SessionKey::TAG, ..] => {
                let mut session: Session = decode(value);
                (session.alarm.0, session.token) = (0, replace_token(session.token));
                chunk.push(Write::Put { key, value: &encode(&session) });
            }
            [SessionIndexKey::TAG, ..] => {
                let SessionIndexKey(token, key) = SessionIndexKey::from_bytes(key);
                let key = &SessionIndexKey(replace_token(token), key).to_bytes();
                chunk.push(Write::Put { key, value });
            }
            [SessionDetailsKey::TAG, ..] => {
                let mut details: SessionDetails = decode(value);
                details.indexed_token = details.indexed_token.map(replace_token);
                chunk.push(Write::Put { key, value: &encode(&details) });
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

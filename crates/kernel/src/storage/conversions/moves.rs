//! What the moves of format version 4 have left behind.

use std::ops::ControlFlow;

use vatwork_abi::NameKind;
use vatwork_types::state::Overlay;

use crate::{
    identity::Identity,
    storage::{
        Key, KeyRange, decode, encode,
        rows::{Entry, Promise, Referent},
        schema::{EntryKey, MissingOutcomeKey, NameOriginKey, PromiseKey},
    },
    streams::Stream,
};

/// Lists the proxies that a moved component stores, and that await no outcome. `key` is its row in `name_origins`.
pub fn list_missing_outcomes(state: &mut Overlay, key: &[u8], _value: &[u8]) {
    let NameOriginKey(component) = NameOriginKey::from_bytes(key);
    let range = KeyRange::from_prefix::<EntryKey>((component, NameKind::Promise));
    let mut promises = Vec::new();
    state.scan(&range.start, &range.end, &mut |_, value| {
        if let Referent::Import(Identity::Promise(promise)) = decode::<Entry>(value).referent {
            promises.push(promise);
        }
        ControlFlow::Continue(())
    });
    for promise in promises {
        let row = state.get(&PromiseKey(promise).to_bytes()).map(|value| decode::<Promise>(&value));
        if row
            .is_some_and(|row| row.parent.is_some() && row.outcome.is_none() && !row.is_subscribed)
        {
            state.put(&MissingOutcomeKey(promise).to_bytes(), encode(&()));
        }
    }
}

/// A stream without events was used by a component of another home, and counted toward the limits of this shard's own.
pub fn delete_foreign_stream(state: &mut Overlay, key: &[u8], value: &[u8]) {
    if decode::<Stream>(value).retained_bytes == 0 {
        state.delete(key);
    }
}

//! Format version 3 ordered proofs with barriers, and recorded no locations, dependencies or reference trees.

use vatwork_types::state::Overlay;

use crate::{
    ordering::{OrderingSwitch, reference_tree::registration::Registration},
    storage::{
        Key, decode, encode,
        rows::ShardHeader,
        schema::{OrderingSwitchKey, RegistrationKey},
    },
};

/// The tags of `propagations`, `peer_propagations`, `confirmations`, `unconfirmed_attempts`, `joined_deciders` and
/// `backlog_wait_end`.
pub const DROPPED_TABLES: [u8; 6] = [101, 102, 105, 106, 180, 200];

/// Records which promises and components the background scan has to cover. `value` is the shard's header.
pub fn begin_switch(state: &mut Overlay, _key: &[u8], value: &[u8]) {
    let last_epoch = decode::<ShardHeader>(value).epoch as u32;
    let switch = OrderingSwitch { last_epoch, has_all_dependencies: false };
    state.put(&OrderingSwitchKey(()).to_bytes(), encode(&switch));
    state.put(&RegistrationKey(()).to_bytes(), encode(&Registration::new(1)));
}

pub fn delete_row(state: &mut Overlay, key: &[u8], _value: &[u8]) {
    state.delete(key);
}

//! Format version 2 did not record which components need a poll before their proof.

use vatwork_types::state::Overlay;

use crate::storage::{
    Key, decode, encode,
    rows::{Component, Status},
    schema::{ComponentKey, DeciderKey},
};

/// Any component without a proof may have resolved a promise, or sent to one of another shard.
pub fn require_termination_poll(state: &mut Overlay, key: &[u8], value: &[u8]) {
    let ComponentKey(component) = ComponentKey::from_bytes(key);
    if !matches!(decode::<Component>(value).status, Status::Terminated { has_proof: true, .. }) {
        state.put(&DeciderKey(component).to_bytes(), encode(&()));
    }
}

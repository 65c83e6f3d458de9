//! Reserves room for the outcome of each pending keyed call, so that a repeat always gets it.
//! See `journal/outcomes-above-the-quota.md`.

use vatwork_abi::limits::MAX_BODY_BYTES;
use vatwork_types::ClientId;

use crate::{
    Kernel,
    identity::HolderId,
    storage::schema::{OutcomeReservationKey, ReservationCountKey},
};

impl Kernel {
    pub(super) fn get_reserved_bytes(&mut self, client: ClientId) -> u64 {
        self.store.get(ReservationCountKey(client)).unwrap_or(&0) * MAX_BODY_BYTES as u64
    }

    pub(super) fn reserve_outcome(&mut self, session: HolderId, key: &str) {
        let client = self.get_session_details(session).client;
        self.store.insert(OutcomeReservationKey(session, key.to_owned()), client);
        self.adjust_reservation_count(client, 1);
    }

    /// Does nothing for a watch, or for a call that was admitted before format version 3.
    pub(super) fn remove_reservation(&mut self, session: HolderId, key: &str) {
        if let Some(client) = self.store.remove(OutcomeReservationKey(session, key.to_owned())) {
            self.adjust_reservation_count(client, -1);
        }
    }

    fn adjust_reservation_count(&mut self, client: ClientId, delta: i64) {
        let slot = self.store.get_slot(ReservationCountKey(client));
        *slot = Some(slot.unwrap_or(0).strict_add_signed(delta)).filter(|count| *count > 0);
    }
}

//! Permits: numbered objects that the hub exports in bulk and that accounts hold.

use vatwork_sdk::prelude::*;

use crate::{audit::ObjectIdentity, escrow::EscrowRef};

/// Valid across upgrades of the hub.
#[data]
pub struct DurablePermit {
    serial: u64,
    holder: Option<EscrowRef>,
}

#[object]
impl DurablePermit {
    #[idempotent]
    pub fn get_identity(&self) -> ObjectIdentity {
        ObjectIdentity::new(self.serial, Self::get_ref())
    }
}

/// Valid until the hub's next upgrade. Later calls are rejected with `Abandoned`.
#[data]
pub struct TransientPermit {
    serial: u64,
    holder: Option<EscrowRef>,
}

#[object(transient)]
impl TransientPermit {
    #[idempotent]
    pub fn get_identity(&self) -> ObjectIdentity {
        ObjectIdentity::new(self.serial, Self::get_ref())
    }
}

/// Exports a permit, either registered to `holder` or valid for any bearer.
pub fn create_permit(serial: u64, holder: Option<EscrowRef>, is_durable: bool) -> AnyRef {
    if is_durable {
        DurablePermit { serial, holder }.export().cast()
    } else {
        TransientPermit { serial, holder }.export().cast()
    }
}

/// The permits of one account.
#[data]
#[derive(Default)]
pub struct PermitStore {
    /// Permits with consecutive serial numbers, by the serial number after the last one.
    batches: Map<u64, Vec<AnyRef>>,
}

#[object]
impl PermitStore {
    /// Stores permits numbered from `first_serial`, and returns that number.
    pub fn store_permits(&mut self, first_serial: u64, permits: Vec<AnyRef>) -> u64 {
        if !permits.is_empty() {
            self.batches.insert(&(first_serial + permits.len() as u64), permits);
        }
        first_serial
    }

    #[idempotent]
    pub fn find_permit(&self, serial: u64) -> Option<AnyRef> {
        let (end_serial, permits) = self.batches.range(serial.checked_add(1)?..).next()?;
        let index = (permits.len() as u64).checked_sub(end_serial - serial)?;
        Some(permits[index as usize])
    }
}

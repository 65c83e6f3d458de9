//! The directory of one market's accounts. Version 2 can freeze an account.

use vatwork_sdk::prelude::*;

use crate::{
    MemberId,
    audit::{AuditLog, AuditLogRef},
    escrow::EscrowRef,
};

#[data]
pub struct Registry {
    listings: Map<MemberId, Listing>,
    audit_log: AuditLogRef,
}

#[data]
struct Listing {
    escrow: EscrowRef,
    /// Absent from the entries that version 1 wrote.
    #[cfg(feature = "v2")]
    #[serde(default)]
    is_frozen: bool,
}

#[data]
#[derive(Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum RegistryError {
    UnknownAccount { account: MemberId },
    AlreadyRegistered { account: MemberId },
    FrozenAccount { account: MemberId },
}

#[object]
impl Registry {
    #[init]
    fn new() -> Self {
        Self { listings: Map::new(), audit_log: AuditLog::default().export() }
    }

    pub fn register_account(
        &mut self,
        account: MemberId,
        escrow: EscrowRef,
    ) -> Result<(), RegistryError> {
        let listing = Listing {
            escrow,
            #[cfg(feature = "v2")]
            is_frozen: false,
        };
        // An error rolls the delivery back, which restores the replaced listing.
        let was_absent = self.listings.insert(&account, listing);
        was_absent.then_some(()).ok_or(RegistryError::AlreadyRegistered { account })
    }

    #[idempotent]
    pub fn look_up_account(&self, account: MemberId) -> Result<EscrowRef, RegistryError> {
        let listing =
            self.listings.get(&account).ok_or(RegistryError::UnknownAccount { account })?;
        #[cfg(feature = "v2")]
        if listing.is_frozen {
            return Err(RegistryError::FrozenAccount { account });
        }
        Ok(listing.escrow)
    }

    /// A frozen account takes part in no new trade. Trades that have looked it up still complete.
    #[cfg(feature = "v2")]
    pub fn set_frozen(&mut self, account: MemberId, is_frozen: bool) -> Result<(), RegistryError> {
        let updated = self.listings.update(&account, |listing| listing.is_frozen = is_frozen);
        updated.ok_or(RegistryError::UnknownAccount { account })
    }

    pub fn get_audit_log(&self) -> AuditLogRef {
        self.audit_log
    }
}

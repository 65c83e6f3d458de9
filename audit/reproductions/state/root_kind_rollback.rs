//! v2 adds `hold` to `Account`, which is the kind of the root and of its subaccounts.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Clone, Default)]
pub struct Account {
    owner: String,
    #[cfg(feature = "v2")]
    hold: Option<u64>,
    subaccounts: Vec<AccountRef>,
    #[cfg(feature = "control")]
    unknown: UnknownFields,
}

#[object]
impl Account {
    pub fn open_subaccount(&mut self, owner: String) {
        let account = Account {
            owner,
            #[cfg(feature = "v2")]
            hold: Some(700),
            ..Default::default()
        };
        self.subaccounts.push(account.export());
    }

    /// Moves the first subaccount to a new object, and stores a fresh one of `owner` in the old object.
    pub fn replace_subaccount(&mut self, owner: String) {
        let fresh = Account { owner, ..Default::default() };
        let moved = self.subaccounts[0].update(|account| std::mem::replace(account, fresh));
        self.subaccounts.push(moved.expect("the subaccount exists").export());
    }

    pub fn list_holds(&self) -> Vec<(String, Option<u64>)> {
        #[cfg(feature = "v2")]
        let read_hold = |account: &Account| (account.owner.clone(), account.hold);
        #[cfg(not(feature = "v2"))]
        let read_hold = |account: &Account| (account.owner.clone(), None);
        self.subaccounts.iter().filter_map(|account| account.read(read_hold)).collect()
    }
}

component!(Account);

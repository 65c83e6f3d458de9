//! v2 adds `hold` to the root, whose value v1 can move to a new object.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    owner: String,
    #[cfg(feature = "v2")]
    hold: Option<u64>,
    predecessor: Option<AccountRef>,
    #[cfg(feature = "control")]
    unknown: UnknownFields,
}

#[object]
impl Account {
    pub fn open_account(&mut self, owner: String) {
        self.owner = owner;
        #[cfg(feature = "v2")]
        self.hold.replace(700);
    }

    /// Moves the root's value to a new object, and stores a fresh value of `owner` in the root.
    pub fn replace_account(&mut self, owner: String) {
        let moved = std::mem::replace(self, Account { owner, ..Default::default() });
        self.predecessor = Some(moved.export());
    }

    pub fn list_holds(&self) -> Vec<(String, Option<u64>)> {
        #[cfg(feature = "v2")]
        let read_hold = |account: &Account| (account.owner.clone(), account.hold);
        #[cfg(not(feature = "v2"))]
        let read_hold = |account: &Account| (account.owner.clone(), None);
        let predecessor = self.predecessor.iter().filter_map(|account| account.read(read_hold));
        predecessor.chain([read_hold(self)]).collect()
    }
}

component!(Account);

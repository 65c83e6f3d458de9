//! v2 adds `hold`, which only the root uses. v1 can swap the root's value with a subaccount's.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    owner: String,
    #[cfg(feature = "v2")]
    hold: Option<u64>,
    subaccount: Option<AccountRef>,
    #[cfg(feature = "control")]
    unknown: UnknownFields,
}

#[object]
impl Account {
    pub fn open_accounts(&mut self) {
        self.owner = "bob".into();
        #[cfg(feature = "v2")]
        self.hold.replace(700);
        self.subaccount = Some(Account { owner: "ann".into(), ..Default::default() }.export());
    }

    pub fn swap_accounts(&mut self) {
        let subaccount = self.subaccount.take().expect("the subaccount exists");
        subaccount.update(|account| std::mem::swap(self, account));
        self.subaccount = Some(subaccount);
    }

    pub fn list_holds(&self) -> Vec<(String, Option<u64>)> {
        #[cfg(feature = "v2")]
        let read_hold = |account: &Account| (account.owner.clone(), account.hold);
        #[cfg(not(feature = "v2"))]
        let read_hold = |account: &Account| (account.owner.clone(), None);
        let subaccount = self.subaccount.iter().filter_map(|account| account.read(read_hold));
        subaccount.chain([read_hold(self)]).collect()
    }
}

component!(Account);

//! A subaccount of the root's kind refers to its parent. v2 adds `payer`, whose default is the account itself.
//! v3 has a step that replaces `parent` with `payer`.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v3")]
#[data]
struct AccountV1 {
    parent: Option<AccountRef>,
    subaccount: Option<AccountRef>,
}

#[cfg_attr(not(feature = "v3"), data)]
#[cfg_attr(feature = "v3", data(version = 2, previous = AccountV1))]
pub struct Account {
    #[cfg(not(feature = "v3"))]
    parent: Option<AccountRef>,
    subaccount: Option<AccountRef>,
    #[cfg(not(feature = "v1"))]
    #[cfg_attr(feature = "v2", serde(default = "Account::get_ref"))]
    payer: AccountRef,
}

#[cfg(feature = "v3")]
impl From<AccountV1> for Account {
    fn from(old: AccountV1) -> Self {
        Self { subaccount: old.subaccount, payer: Self::get_ref() }
    }
}

#[object]
impl Account {
    #[init]
    fn new() -> Self {
        #[cfg(feature = "v1")]
        return Self {
            parent: None,
            subaccount: Some(Self { parent: Some(Self::get_ref()), subaccount: None }.export()),
        };
        #[cfg(not(feature = "v1"))]
        unimplemented!()
    }

    #[cfg(not(feature = "v1"))]
    pub fn is_subaccount_own_payer(&self) -> bool {
        self.subaccount.unwrap().read(|account| account.payer) == self.subaccount
    }
}

component!(Account);

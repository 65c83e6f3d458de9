use vatwork_sdk::prelude::*;

#[data]
struct AccountV1;

#[data(version = 3, previous = AccountV1)] // error: must have version = 2
struct Account;

impl From<AccountV1> for Account {
    fn from(_: AccountV1) -> Self {
        Self
    }
}

fn main() {}

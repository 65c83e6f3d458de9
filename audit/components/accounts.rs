//! Version 2 adds optional fields at several depths. Version 1 rewrites the records that hold them.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

/// `(revision, added fields)`. Version 1 cannot see the added fields, and returns `None`.
type View = (u64, Option<Vec<Option<String>>>);

#[data]
#[derive(Default)]
pub struct Accounts {
    accounts: Map<u64, Account>,
    summaries: BTreeMap<u64, Profile>,
    unknown: UnknownFields,
    #[cfg(feature = "v2")]
    #[serde(default)]
    memos: BTreeMap<u64, String>,
}

#[data]
#[derive(Default)]
struct Account {
    profile: Profile,
    unknown: UnknownFields,
    #[cfg(feature = "v2")]
    memo: Option<String>,
    #[cfg(feature = "v2")]
    own_object: Option<AccountsRef>,
    #[cfg(feature = "v2")]
    notes: Option<Map<u64, String>>,
}

#[data]
#[derive(Default)]
struct Profile {
    revision: u64,
    unknown: UnknownFields,
    #[cfg(feature = "v2")]
    note: Option<String>,
}

#[object]
impl Accounts {
    /// Returns the account as it was. Increments its revision, and in version 2 stores `id` in each added field.
    pub fn rewrite_account(&mut self, index: u64, id: String, is_in_place: bool) -> View {
        let (revision, added_fields) = self.revise_records(index, id.clone(), is_in_place);
        #[cfg(feature = "v2")]
        let added_fields =
            added_fields.map(|fields| [fields, vec![self.memos.insert(index, id)]].concat());
        (revision, added_fields)
    }

    fn revise_records(&mut self, index: u64, id: String, is_in_place: bool) -> View {
        if !self.accounts.contains_key(&index) {
            self.accounts.insert(&index, Account::default());
        }
        let summary = self.summaries.entry(index).or_default();
        if is_in_place {
            let view = self.accounts.update(&index, |account| revise_account(account, summary, id));
            return view.expect("the account was inserted");
        }
        let mut account = self.accounts.get(&index).expect("the account was inserted");
        let view = revise_account(&mut account, summary, id);
        self.accounts.insert(&index, account);
        view
    }
}

fn revise_account(account: &mut Account, summary: &mut Profile, id: String) -> View {
    let revision = account.profile.revision;
    assert_eq!(summary.revision, revision, "the root and the account have different revisions");
    account.profile.revision += 1;
    summary.revision += 1;
    (revision, replace_added_fields(account, summary, id))
}

#[cfg(not(feature = "v2"))]
fn replace_added_fields(_: &Account, _: &Profile, _: String) -> Option<Vec<Option<String>>> {
    None
}

#[cfg(feature = "v2")]
fn replace_added_fields(
    account: &mut Account,
    summary: &mut Profile,
    id: String,
) -> Option<Vec<Option<String>>> {
    // Only the added field holds this object, so it is freed if a rollback drops the reference.
    let mut object = Accounts::default();
    object.summaries.insert(0, Profile { note: Some(id.clone()), ..Profile::default() });
    let old_object = account.own_object.replace(object.export());
    let notes = account.notes.get_or_insert_with(Map::new);
    let old_note = notes.get(&0);
    notes.insert(&0, id.clone());
    Some(vec![
        old_object.and_then(|object| object.read(|object| object.summaries[&0].note.clone())?),
        old_note,
        account.memo.replace(id.clone()),
        account.profile.note.replace(id.clone()),
        summary.note.replace(id),
    ])
}

component!(Accounts);

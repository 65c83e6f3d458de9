//! The objects and collections of one component. Nothing is ever collected as garbage.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatwork_abi::{Durability, Incarnation, LocalName, Syscall, SyscallResult, Value};

use crate::program::TRANSIENT_KIND;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ObjectState {
    Live(Durability, Value),
    Revoked(Durability),
    Abandoned { incarnation: Incarnation, was_revoked: bool },
}

#[derive(Default)]
pub(super) struct ComponentState {
    pub objects: FxHashMap<LocalName, ObjectState>,
    collections: FxHashMap<LocalName, (Durability, BTreeMap<Vec<u8>, Value>)>,
}

fn get_returned_value(result: SyscallResult) -> Option<Value> {
    match result {
        SyscallResult::Object { record, .. } | SyscallResult::Record(record) => Some(record.value),
        _ => None,
    }
}

impl ComponentState {
    pub fn end_incarnation(&mut self, incarnation: Incarnation) {
        for object in self.objects.values_mut() {
            let was_revoked = *object == ObjectState::Revoked(Durability::Transient);
            if was_revoked || matches!(object, ObjectState::Live(Durability::Transient, _)) {
                *object = ObjectState::Abandoned { incarnation, was_revoked };
            }
        }
        for (durability, entries) in self.collections.values_mut() {
            if *durability == Durability::Transient {
                entries.clear();
            }
        }
    }

    pub fn check_record(&self, object: LocalName, actual: Option<&Value>) {
        let expected = match self.objects.get(&object) {
            Some(ObjectState::Live(_, value)) => Some(value),
            _ => None,
        };
        assert_eq!(actual, expected, "object={object} has the wrong record");
    }

    /// Applies a syscall on objects or collections, and checks its result.
    pub fn replay_syscall(&mut self, syscall: Syscall, result: SyscallResult) {
        match (syscall, result) {
            (Syscall::CreateObject { kind, record }, SyscallResult::Name(name)) => {
                let durability = if kind == TRANSIENT_KIND {
                    Durability::Transient
                } else {
                    Durability::Durable
                };
                self.objects.insert(name, ObjectState::Live(durability, record.value));
            }
            (Syscall::ReadObject { object }, result) => {
                self.check_record(object, get_returned_value(result).as_ref());
            }
            (Syscall::WriteObject { object, record }, SyscallResult::Done) => {
                self.objects
                    .insert(object, ObjectState::Live(self.get_durability(object), record.value));
            }
            (Syscall::Revoke { object }, SyscallResult::Done) => {
                self.objects.insert(object, ObjectState::Revoked(self.get_durability(object)));
            }
            (Syscall::CreateCollection { durability, .. }, SyscallResult::Name(name)) => {
                self.collections.insert(name, (durability, BTreeMap::new()));
            }
            (syscall, result) => self.replay_entry_syscall(syscall, result),
        }
    }

    fn get_durability(&self, object: LocalName) -> Durability {
        match &self.objects[&object] {
            ObjectState::Live(durability, _) => *durability,
            state => panic!("object={object} was written in state={state:?}"),
        }
    }

    fn get_entries(&mut self, collection: LocalName) -> &mut BTreeMap<Vec<u8>, Value> {
        &mut self.collections.get_mut(&collection).expect("the collection was created").1
    }

    fn replay_entry_syscall(&mut self, syscall: Syscall, result: SyscallResult) {
        match (syscall, result) {
            (Syscall::GetEntry { collection, key }, result) => {
                let expected = self.get_entries(collection).get(&key[..]);
                assert_eq!(get_returned_value(result).as_ref(), expected, "wrong GetEntry result");
            }
            (Syscall::PutEntry { collection, key, record }, SyscallResult::Flag(was_present)) => {
                let previous = self.get_entries(collection).insert(key.into_vec(), record.value);
                assert_eq!(was_present, previous.is_some(), "wrong PutEntry result");
            }
            (Syscall::RemoveEntry { collection, key }, result) => {
                let expected = self.get_entries(collection).remove(&key[..]);
                assert_eq!(get_returned_value(result), expected, "wrong RemoveEntry result");
            }
            (Syscall::CountEntries { collection }, SyscallResult::Count(count)) => {
                let expected = self.get_entries(collection).len();
                assert_eq!(count as usize, expected, "wrong CountEntries result");
            }
            (
                Syscall::ScanEntries { collection, start, end, limit },
                SyscallResult::Entries(page),
            ) => {
                let entries = self.get_entries(collection).range(start.into_vec()..);
                let expected = entries
                    .take_while(|(key, _)| end.as_ref().is_none_or(|end| key[..] < end[..]))
                    .take(page.len().clamp(1, limit as usize));
                let actual = page.iter().map(|(key, record)| (&**key, &record.value));
                assert!(actual.eq(expected), "wrong ScanEntries page={page:?}");
            }
            (
                Syscall::ScanEntries { collection, start, .. },
                SyscallResult::ScanInterrupted { start: next_start },
            ) => {
                let mut skipped =
                    self.get_entries(collection).range(start.into_vec()..next_start.into_vec());
                assert_eq!(skipped.next(), None, "an interrupted ScanEntries skipped an entry");
                tracing::info!("a guest's scan was interrupted");
            }
            (syscall, result) => panic!("syscall={syscall:?} returned result={result:?}"),
        }
    }
}

//! Indexes the table `delayed_results`, so that a proof or a timer visits only the watchers that it releases.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{LocalName, NameKind};
use vatwork_types::ComponentId;

use crate::identity::HolderId;

const MIN_NAME: LocalName = LocalName { kind: NameKind::Object, epoch: 0, counter: 0 };

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OutcomeClass {
    Result,
    /// `callee` was called, or has decided or relayed the error. `None` stands for every component.
    Error {
        callee: Option<ComponentId>,
    },
}

#[derive(Default)]
pub struct DelayedResults {
    classes: BTreeMap<(HolderId, LocalName), Vec<OutcomeClass>>,
    watchers_by_class: BTreeSet<(HolderId, OutcomeClass, LocalName)>,
}

impl DelayedResults {
    pub fn insert_watcher(
        &mut self,
        component: HolderId,
        name: LocalName,
        classes: Vec<OutcomeClass>,
    ) {
        self.remove_watcher(component, name);
        self.watchers_by_class.extend(classes.iter().map(|&class| (component, class, name)));
        self.classes.insert((component, name), classes);
    }

    pub fn remove_watcher(&mut self, component: HolderId, name: LocalName) {
        for class in self.classes.remove(&(component, name)).unwrap_or_default() {
            self.watchers_by_class.remove(&(component, class, name));
        }
    }

    pub fn list_watchers(&self, component: HolderId) -> BTreeSet<LocalName> {
        let keys = self.classes.range((component, MIN_NAME)..).map(|(key, _)| key);
        keys.take_while(|key| key.0 == component).map(|key| key.1).collect()
    }

    /// The watchers of `component` that have a result, or that await a call to one of `callees`.
    pub fn list_by_callees(
        &self,
        component: HolderId,
        callees: &[ComponentId],
    ) -> BTreeSet<LocalName> {
        let callees = callees.iter().copied().map(Some).chain(callees.first().map(|_| None));
        let errors = callees.map(|callee| OutcomeClass::Error { callee });
        let list_class = |class| {
            let keys = self.watchers_by_class.range((component, class, MIN_NAME)..);
            keys.take_while(move |key| (key.0, key.1) == (component, class)).map(|key| key.2)
        };
        errors.chain([OutcomeClass::Result]).flat_map(list_class).collect()
    }
}

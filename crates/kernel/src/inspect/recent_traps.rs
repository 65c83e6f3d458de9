//! The causes of a shard's latest traps. Only the caller of an ordinary call learns one otherwise. They are volatile,
//! because a delivery that traps writes nothing.

use std::collections::VecDeque;

use vatwork_types::inspect::TrapRecord;

use crate::identity::HolderId;

const MAX_TRAP_COUNT: usize = 256;
/// Keeps a component that traps often from displacing the others' records.
const MAX_COMPONENT_TRAP_COUNT: usize = 8;

/// Oldest first.
#[derive(Default)]
pub struct RecentTraps(VecDeque<(HolderId, TrapRecord)>);

impl RecentTraps {
    pub fn add_record(&mut self, component: HolderId, record: TrapRecord) {
        if self.iter_records(component).count() == MAX_COMPONENT_TRAP_COUNT {
            let index = self.0.iter().position(|(holder, _)| *holder == component);
            self.0.remove(index.expect("it has records"));
        } else if self.0.len() == MAX_TRAP_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((component, record));
    }

    pub fn iter_records(&self, component: HolderId) -> impl Iterator<Item = &TrapRecord> {
        self.iter_all_records()
            .filter(move |(holder, _)| *holder == component)
            .map(|(_, record)| record)
    }

    pub fn iter_all_records(&self) -> impl Iterator<Item = &(HolderId, TrapRecord)> {
        self.0.iter()
    }
}

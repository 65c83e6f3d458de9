//! Lists a shard's components. Only a search for all of them reads the table that also holds the exit records.

use vatwork_types::{
    ComponentId,
    inspect::{ComponentFilter, ComponentPage, ComponentStatus, ComponentSummary, ExitFilter},
};

use super::MAX_PAGE_LENGTH;
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        Key, KeyRange,
        rows::Component,
        schema::{ComponentKey, DeadLetterKey, LiveComponentKey},
    },
};

/// The components that one page of a search examines.
pub(super) const SEARCH_PAGE_LENGTH: usize = 256;
/// Each takes a seek.
const MAX_LETTER_OWNER_COUNT: usize = 32;

/// The conditions that need no other row.
fn matches_row(filter: &ComponentFilter, row: &Component) -> bool {
    filter.labels.iter().all(|(key, value)| row.labels.get(key) == Some(value))
        && (filter.module_prefix.is_empty()
            || row.module.to_string().starts_with(&filter.module_prefix))
}

fn matches_summary(filter: &ComponentFilter, summary: &ComponentSummary) -> bool {
    let has_letters = summary.dead_letter_count > 0;
    let is_listed = match (&summary.status, filter.exits) {
        (ComponentStatus::Terminated { .. }, ExitFilter::None) => false,
        (ComponentStatus::Terminated { .. }, ExitFilter::WithDeadLetters) => has_letters,
        _ => has_letters || HolderId::from_home(summary.component) != HolderId::KERNEL,
    };
    let has_problem = has_letters
        || summary.queued_event_count + summary.incarnation_trap_count > 0
        || matches!(summary.status, ComponentStatus::Suspended { .. });
    is_listed
        && (has_problem || !filter.has_problem)
        && filter
            .tree
            .is_none_or(|tree| summary.component == tree || summary.ancestors.contains(&tree))
}

fn get_remaining_range<K: Key>(cursor: Vec<u8>) -> KeyRange {
    let range = KeyRange::from_prefix::<K>(());
    KeyRange { start: range.start.max(cursor), end: range.end }
}

impl Kernel {
    /// The result is empty only at the end.
    pub(super) fn list_components(
        &mut self,
        after: Option<ComponentId>,
        limit: u32,
    ) -> Vec<ComponentSummary> {
        let filter = ComponentFilter { exits: ExitFilter::All, ..ComponentFilter::default() };
        let mut range = KeyRange::from_prefix::<ComponentKey>(());
        if let Some(after) = after {
            range.skip_through(&ComponentKey(self.get_holder_id(after)).to_bytes());
        }
        let mut page = ComponentPage {
            components: Vec::new(),
            moved_components: Vec::new(),
            cursor: Some(range.start),
        };
        while let Some(cursor) = page.cursor.take().filter(|_| page.components.is_empty()) {
            page = self.search_components(&filter, cursor, MAX_PAGE_LENGTH.min(limit as usize));
        }
        page.components
    }

    /// `cursor` is empty, or the next key of the table that is being read.
    pub(super) fn search_components(
        &mut self,
        filter: &ComponentFilter,
        cursor: Vec<u8>,
        limit: usize,
    ) -> ComponentPage {
        let (rows, range) = match cursor.first().copied() {
            Some(DeadLetterKey::TAG) => self.read_terminated_letter_owners(cursor),
            Some(LiveComponentKey::TAG) => self.read_live_rows(cursor, filter.exits, limit),
            None if filter.exits != ExitFilter::All && self.is_live_index_complete() => {
                self.read_live_rows(cursor, filter.exits, limit)
            }
            _ => {
                let mut range = get_remaining_range::<ComponentKey>(cursor);
                let page = if range.is_empty() {
                    Vec::new()
                } else {
                    self.store.scan_bounded_page(&mut range, limit)
                };
                (page.into_iter().map(|(ComponentKey(holder), row)| (holder, row)).collect(), range)
            }
        };
        let rows = rows.into_iter().filter(|(_, row)| matches_row(filter, row));
        let summaries = rows.filter_map(|(holder, row)| self.summarize_component(holder, row));
        ComponentPage {
            components: summaries.filter(|summary| matches_summary(filter, summary)).collect(),
            moved_components: Vec::new(),
            cursor: (!range.is_empty()).then_some(range.start),
        }
    }

    pub(super) fn search_home(
        &mut self,
        filter: &ComponentFilter,
        cursor: Vec<u8>,
    ) -> ComponentPage {
        self.search_components(filter, cursor, SEARCH_PAGE_LENGTH)
    }

    pub(super) fn find_summary(
        &mut self,
        component: ComponentId,
        filter: &ComponentFilter,
    ) -> Option<ComponentSummary> {
        let holder = self.require_component(component).ok()?;
        let row =
            Some(self.store.get_component(holder)).filter(|row| matches_row(filter, row))?.clone();
        self.summarize_component(holder, row).filter(|summary| matches_summary(filter, summary))
    }

    /// Also returns the keys to read next.
    fn read_live_rows(
        &mut self,
        cursor: Vec<u8>,
        exits: ExitFilter,
        limit: usize,
    ) -> (Vec<(HolderId, Component)>, KeyRange) {
        let mut range = get_remaining_range::<LiveComponentKey>(cursor);
        let page = self.store.scan_bounded_page(&mut range, limit);
        let read_row =
            |(LiveComponentKey(holder), ())| (holder, self.store.get_component(holder).clone());
        if range.is_empty() && exits == ExitFilter::WithDeadLetters {
            range = KeyRange::from_prefix::<DeadLetterKey>(());
        }
        (page.into_iter().map(read_row).collect(), range)
    }

    fn read_terminated_letter_owners(
        &mut self,
        cursor: Vec<u8>,
    ) -> (Vec<(HolderId, Component)>, KeyRange) {
        let (mut rows, mut range) = (Vec::new(), get_remaining_range::<DeadLetterKey>(cursor));
        for _ in 0..MAX_LETTER_OWNER_COUNT {
            let Some((DeadLetterKey(holder, _), _)) =
                self.store.scan_bounded_page(&mut range, 1).pop()
            else {
                break;
            };
            range.start = KeyRange::from_prefix::<DeadLetterKey>(holder).end;
            if self.store.get_live_incarnation(holder).is_none() {
                rows.push((holder, self.store.get_component(holder).clone()));
            }
        }
        (rows, range)
    }
}

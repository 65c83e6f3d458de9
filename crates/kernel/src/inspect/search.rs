//! Lists a shard's components. Only a search for all of them reads the table that also holds the exit records.

use std::collections::BTreeSet;

use vatwork_types::{
    ComponentId,
    inspect::{ComponentFilter, ComponentPage, ComponentStatus, ComponentSummary, ExitFilter},
};

use super::MAX_PAGE_LENGTH;
use crate::{
    Kernel,
    identity::{HolderId, HolderKind},
    storage::{
        Key, KeyPart, KeyRange, encode,
        rows::{Component, SweepPhase},
        schema::{ComponentKey, DeadLetterKey, LiveComponentKey, RouteKey, SweepKey},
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
        (ComponentStatus::Terminated { .. }, ExitFilter::WithDeadLetters) => {
            has_letters || summary.wait.is_some()
        }
        _ => has_letters || HolderId::from_home(summary.component) != HolderId::KERNEL,
    };
    let has_problem = has_letters
        || summary.wait.is_some()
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
            Some(SweepKey::TAG) => self.read_waiting_exits(cursor, limit),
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

    /// Reads one interval of this shard's IDs from its components and from its routes. Each component is in exactly one
    /// of the two at that moment, wherever it moves between pages.
    pub(super) fn search_home(
        &mut self,
        filter: &ComponentFilter,
        cursor: Vec<u8>,
    ) -> ComponentPage {
        let home = self.shard;
        if matches!(cursor.first(), Some(&(DeadLetterKey::TAG | SweepKey::TAG))) {
            let mut page = self.search_components(filter, cursor, SEARCH_PAGE_LENGTH);
            page.components.retain(|summary| summary.component.shard == home);
            return page;
        }
        let after =
            cursor.get(1..).and_then(|bytes| postcard::from_bytes::<ComponentId>(bytes).ok());
        let after_holder = after.map(HolderId::from_home);
        let uses_live_index = filter.exits != ExitFilter::All && self.is_live_index_complete();
        let (holders, has_more_holders) = match uses_live_index {
            true => {
                self.read_keys(HolderKind::Component, after_holder.map(LiveComponentKey), |key| {
                    key.0
                })
            }
            false => {
                self.read_keys(HolderKind::Component, after_holder.map(ComponentKey), |key| key.0)
            }
        };
        let hosted = Vec::from_iter(holders.into_iter().map(|holder| holder.to_component(home)));
        let (routed, has_more_routes) = self.read_keys(home, after.map(RouteKey), |key| key.0);
        let ends =
            [hosted.last().filter(|_| has_more_holders), routed.last().filter(|_| has_more_routes)];
        let end = ends.into_iter().flatten().min().copied();
        let mut page =
            ComponentPage { components: Vec::new(), moved_components: Vec::new(), cursor: None };
        for component in BTreeSet::from_iter(hosted.into_iter().chain(routed)) {
            match self.find_remote_host(component) {
                _ if end.is_some_and(|end| component > end) => break,
                Some(host) => page.moved_components.push((component, host)),
                None => page.components.extend(self.find_summary(component, filter)),
            }
        }
        page.cursor = match end {
            Some(end) => Some([vec![RouteKey::TAG], encode(&end)].concat()),
            None if uses_live_index && filter.exits == ExitFilter::WithDeadLetters => {
                Some(vec![DeadLetterKey::TAG])
            }
            None => None,
        };
        page
    }

    /// One page of the keys with `prefix`, and whether more can follow. Only the last page can be empty.
    fn read_keys<K: Key, T>(
        &mut self,
        prefix: impl KeyPart,
        after: Option<K>,
        convert: fn(K) -> T,
    ) -> (Vec<T>, bool) {
        let mut range = KeyRange::from_prefix::<K>(prefix);
        after.into_iter().for_each(|after| range.skip_through(&after.to_bytes()));
        let page = self.store.scan_page::<K>(&mut range, SEARCH_PAGE_LENGTH);
        (page.into_iter().map(|(key, _)| convert(key)).collect(), !range.is_empty())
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
            if self.store.get_live_incarnation(holder).is_none() && !self.is_exporting(holder) {
                rows.push((holder, self.store.get_component(holder).clone()));
            }
        }
        if range.is_empty() {
            range = KeyRange::from_prefix::<SweepKey>(());
        }
        (rows, range)
    }

    /// The terminated components without a proof, except those that their dead letters have listed.
    fn read_waiting_exits(
        &mut self,
        cursor: Vec<u8>,
        limit: usize,
    ) -> (Vec<(HolderId, Component)>, KeyRange) {
        let (mut rows, mut range) = (Vec::new(), get_remaining_range::<SweepKey>(cursor));
        for (SweepKey(holder, phase, _), _) in self.store.scan_bounded_page(&mut range, limit) {
            if phase == SweepPhase::FinalMessages
                && self.store.get_usage(holder).dead_letter_count == 0
            {
                rows.push((holder, self.store.get_component(holder).clone()));
            }
        }
        (rows, range)
    }
}

//! Answers operators' queries. Each answer reads one bounded page.

pub mod activity;
mod cursor;
mod dead_letter;
pub mod method_meter;
mod queue;
mod queue_heads;
mod recent_traps;
pub mod rollout_targets;
mod search;
mod state;
mod trace;

pub(crate) use dead_letter::{format_identity, format_slots};

use std::collections::BTreeMap;

use vatwork_abi::{Incarnation, LocalName, NameKind};
use vatwork_types::{
    ComponentId,
    inspect::{
        AwaitedPromise, ComponentDetails, ComponentStatus, ComponentSummary, DecidedPromise,
        Lookup, MAX_TARGET_QUERY_LENGTH, Query, Report, StorageUsage, TableSizes, TransientHolders,
        WatcherSummary,
    },
    request::{Principal, RequestError},
};

use crate::{
    Kernel,
    identity::HolderId,
    names::get_lifetime,
    storage::{
        Key, KeyPart, KeyRange,
        rows::{Component, Referent, Status, Usage},
        schema::{
            DeadLetterKey, EntryKey, HistoryKey, ImportNameKey, LogKey, ManifestKey, SweepKey,
            TreeMemberKey, WatcherKey,
        },
    },
    transaction::{check_limit, get_schema_name},
};

const MAX_PAGE_LENGTH: usize = 1024;

impl Kernel {
    /// The estimated time of all that this kernel has done, by which a simulation advances its clock.
    pub fn get_estimated_work_ns(&self) -> u64 {
        self.store.get_cost_ns()
    }

    pub fn list_method_series(&self) -> Vec<vatwork_types::method_counts::MethodSeries> {
        self.activity.modules.list_series()
    }

    pub(crate) fn answer_query(
        &mut self,
        principal: Principal,
        query: Query,
    ) -> Result<Report, RequestError> {
        self.record_query(principal.token, &query)?;
        Ok(match query {
            Query::State { component, cursor } => {
                Report::State(self.read_state_page(component, cursor)?)
            }
            Query::Queue { component, cursor, includes_arguments } => Report::Queue(Box::new(
                self.read_queue_page(component, cursor, includes_arguments)?,
            )),
            Query::Statistics => Report::Statistics(self.get_statistics()),
            Query::Sessions { after, limit } => Report::Sessions(self.list_sessions(after, limit)),
            Query::KeyStatus { session_key, key } => {
                Report::KeyStatus(self.get_key_status(principal, &session_key, key))
            }
            Query::KeyLookup { component, key } => {
                Report::KeyLookup(self.look_up_key(principal.client, component, key.as_deref()))
            }
            Query::KeyTarget { session, key } => {
                Report::KeyTarget(self.find_key_target(principal, session, key))
            }
            Query::HasUnclaimedKeys { session_key } => {
                Report::HasUnclaimedKeys(self.has_unclaimed_keys(principal, &session_key))
            }
            Query::UsedKeys { component, after } => {
                Report::UsedKeys(self.read_key_page(component, after))
            }
            Query::LostKeys { component, after } => {
                let may_be_lost =
                    component.shard != self.shard || self.is_lost_component(component);
                Report::LostKeys(may_be_lost.then(|| self.read_key_page(component, after)))
            }
            // The home of a component has a route only if that exists.
            Query::IsAllocated { component } => Report::IsAllocated(
                self.get_location(component) != component.shard
                    || self.require_component(component).is_ok()
                    || self.is_lost_component(component),
            ),
            Query::PendingArrivals => Report::PendingArrivals(self.describe_pending_arrivals()),
            Query::Upgrades => Report::Upgrades(self.list_upgrades()),
            Query::Trace { trace, cursor } => Report::Trace(self.search_trace(trace, cursor)),
            Query::Components { after, limit } => {
                Report::Components(self.list_components(after, limit))
            }
            Query::ComponentSearch { filter, cursor } => Report::ComponentSearch(
                self.search_components(&filter, cursor, search::SEARCH_PAGE_LENGTH),
            ),
            Query::Shadows { run, targets } => {
                let renew = |kernel: &mut Self, component, module| {
                    kernel.renew_shadow(component, run, module)
                };
                Report::Shadows(self.look_up_components(targets, renew)?)
            }
            Query::ModuleTag { tag } => Report::ModuleTag(self.lifecycle.find_tagged_module(&tag)),
            Query::TargetStates { targets, includes_methods } => {
                let find_state = |kernel: &mut Self, component, incarnation| {
                    kernel.find_target_state(component, incarnation, includes_methods)
                };
                Report::TargetStates(self.look_up_components(targets, find_state)?)
            }
            Query::HomeSearch { filter, cursor } => {
                Report::HomeSearch(self.search_home(&filter, cursor))
            }
            Query::Summaries { components, filter } => {
                let arguments =
                    components.into_iter().map(|component| (component, &filter)).collect();
                Report::Summaries(self.look_up_components(arguments, Self::find_summary)?)
            }
            Query::Component { component } => {
                Report::Component(Box::new(self.describe_component(component)?))
            }
            Query::Logs { component, after, limit } => {
                let holder = self.require_component(component)?;
                let page = self.read_page(holder, after.map(|after| LogKey(holder, after)), limit);
                Report::Logs(page.into_iter().map(|(_, record)| record).collect())
            }
            Query::DeadLetters { component, after, limit } => {
                let holder = match self.get_holder_id(component) {
                    // This holder has no row until its first dead letter.
                    HolderId::KERNEL => HolderId::KERNEL,
                    _ => self.require_component(component)?,
                };
                let page =
                    self.read_page(holder, after.map(|after| DeadLetterKey(holder, after)), limit);
                Report::DeadLetters(page.into_iter().map(|(_, letter)| letter.summary).collect())
            }
            Query::DeadLetter { component, sequence } => {
                Report::DeadLetter(Box::new(self.describe_dead_letter(component, sequence)?))
            }
            Query::DecidedPromises { component, after, limit } => {
                let holder = self.require_component(component)?;
                Report::DecidedPromises(self.list_decided_promises(holder, after, limit))
            }
            Query::Watchers { component, after, limit } => {
                let holder = self.require_component(component)?;
                Report::Watchers(self.list_watchers(holder, after, limit))
            }
            Query::TransientHolders { owner, incarnation, cursor } => {
                Report::TransientHolders(self.list_transient_holders(owner, incarnation, cursor))
            }
        })
    }

    /// Calls `find` for each component that this shard hosts, with that component's argument.
    fn look_up_components<A, T>(
        &mut self,
        arguments: Vec<(ComponentId, A)>,
        find: impl Fn(&mut Self, ComponentId, A) -> Option<T>,
    ) -> Result<Vec<Lookup<T>>, RequestError> {
        check_limit("component_count", arguments.len(), MAX_TARGET_QUERY_LENGTH)
            .map_err(|message| RequestError::Invalid { message })?;
        arguments.iter().try_for_each(|(component, _)| self.check_image_complete(*component))?;
        let look_up = |(component, argument)| match self.find_remote_host(component) {
            Some(host) => Lookup::Moved(host),
            None => find(self, component, argument).map_or(Lookup::Absent, Lookup::Found),
        };
        Ok(arguments.into_iter().map(look_up).collect())
    }

    pub(crate) fn require_component(
        &mut self,
        component: ComponentId,
    ) -> Result<HolderId, RequestError> {
        match self.find_local_holder(component) {
            Some(holder) if self.store.find_component(holder).is_some() => Ok(holder),
            _ => Err(RequestError::NotFound { message: self.describe_absent_component(component) }),
        }
    }

    pub(crate) fn read_page<K: Key>(
        &mut self,
        prefix: impl KeyPart,
        after: Option<K>,
        limit: u32,
    ) -> Vec<(K, K::Row)> {
        let mut range = KeyRange::from_prefix::<K>(prefix);
        if let Some(after) = after {
            range.skip_through(&after.to_bytes());
        }
        self.store.scan_page(&mut range, MAX_PAGE_LENGTH.min(limit as usize))
    }

    /// Returns `None` for a component whose spawn has not committed.
    fn summarize_component(
        &mut self,
        holder: HolderId,
        row: Component,
    ) -> Option<ComponentSummary> {
        let status = match row.status {
            Status::Spawning => return None,
            Status::Running => (self.find_obsolescence(holder))
                .map_or(ComponentStatus::Running, |reason| ComponentStatus::Suspended { reason }),
            Status::Suspended { reason, .. } => ComponentStatus::Suspended {
                reason: self.find_obsolescence(holder).unwrap_or(reason),
            },
            Status::Terminated { reason, .. } => ComponentStatus::Terminated { reason },
        };
        let usage = self.store.get_usage(holder);
        let (pending_rejection_count, pending_cleanup_count) = self.count_unswept_rows(holder);
        let has_events = self.scheduler.get_queue_length(holder) > 0;
        let wait = match status {
            ComponentStatus::Terminated { .. } => self.describe_message_wait(holder),
            _ => has_events.then(|| self.describe_wait(holder)).flatten(),
        };
        let ancestry = self.store.get(TreeMemberKey(holder)).map(|member| &member.ancestry);
        Some(ComponentSummary {
            parent: ancestry.map(|ancestry| ancestry.parent),
            ancestors: ancestry.map_or(Vec::new(), |ancestry| ancestry.ancestors.to_vec()),
            component: self.get_component_id(holder),
            host: Some(self.shard),
            module: row.module,
            incarnation: row.incarnation,
            status,
            labels: row.labels,
            queued_event_count: self.scheduler.get_queue_length(holder),
            trap_count: usage.trap_count,
            incarnation_trap_count: usage.incarnation_trap_count,
            dead_letter_count: usage.dead_letter_count,
            pending_rejection_count,
            pending_cleanup_count,
            wait,
            is_pinned: self.is_pinned(holder),
            estimated_pause_ms: self
                .store
                .get_live_incarnation(holder)
                .map_or(0, |_| self.estimate_move_pause(holder).as_micros().div_ceil(1000) as u64),
            activity: self.activity.get_activity(holder, self.now.monotonic),
        })
    }

    fn describe_component(
        &mut self,
        component: ComponentId,
    ) -> Result<ComponentDetails, RequestError> {
        let holder = self.require_component(component)?;
        let row = self.store.get_component(holder).clone();
        let manifest = match self.store.find_collected_exit(holder) {
            Some(_) => Some(Default::default()),
            None if holder == HolderId::KERNEL => Some(Default::default()),
            None => self.store.get(ManifestKey(row.module)).cloned(),
        };
        let Some((summary, manifest)) = self.summarize_component(holder, row).zip(manifest) else {
            return Err(RequestError::NotFound {
                message: format!("component={component} has no module"),
            });
        };
        let history = self.store.get(HistoryKey(holder)).cloned().unwrap_or_default();
        let usage = self.store.get_usage(holder);
        let storage = StorageUsage {
            state_bytes: usage.get_state_bytes(),
            queued_bytes: usage.get_queued_bytes(),
            quota_bytes: self.get_storage_quota(holder),
        };
        let Usage { live: counts, .. } = usage;
        let tables = TableSizes {
            durable_object_count: counts.durable_objects,
            transient_object_count: counts.transient_objects,
            import_count: counts.imports,
            collection_entry_count: counts.durable_elements + counts.transient_elements,
            decided_promise_count: counts.durable_resolvers + counts.transient_resolvers,
            watcher_count: counts.watchers,
            timer_count: counts.timers,
        };
        let wait = self.describe_wait(holder).or_else(|| self.describe_exit_wait(holder));
        let recent_traps = self.activity.traps.iter_records(holder).cloned().collect();
        Ok(ComponentDetails { summary, manifest, history, tables, storage, wait, recent_traps })
    }

    fn list_decided_promises(
        &mut self,
        holder: HolderId,
        after: Option<LocalName>,
        limit: u32,
    ) -> Vec<DecidedPromise> {
        let mut range = KeyRange::from_prefix::<EntryKey>((holder, NameKind::Resolver));
        if let Some(name) = after {
            range.skip_through(&EntryKey(holder, name).to_bytes());
        }
        let (mut promises, limit) = (Vec::new(), (limit as usize).clamp(1, MAX_PAGE_LENGTH));
        while promises.len() < limit && !range.is_empty() {
            for (key, entry) in self.store.scan_page::<EntryKey>(&mut range, MAX_PAGE_LENGTH) {
                let Referent::Resolver(held) = entry.referent else { continue };
                match self.store.get(SweepKey::from_resolver(&key)) {
                    Some(job) if job.has_rejected(&key, held) => {
                        range.start = range.start.max(job.remaining.start.clone());
                    }
                    _ => promises.push(DecidedPromise {
                        resolver: key.1,
                        promise: held.resolver.promise.to_string(),
                        creator: held.resolver.get_creator().to_string(),
                        incarnation: get_lifetime(key.1),
                        is_durable: held.is_durable,
                    }),
                }
            }
        }
        promises.truncate(limit);
        promises
    }

    fn list_watchers(
        &mut self,
        holder: HolderId,
        after: Option<LocalName>,
        limit: u32,
    ) -> Vec<WatcherSummary> {
        let schemas = self.store.get_component(holder).schemas.clone();
        let (mut summaries, mut promise_count) = (Vec::new(), 0);
        for (key, watcher) in
            self.read_page(holder, after.map(|name| WatcherKey(holder, name)), limit)
        {
            let due_unix_us = watcher.alarm_time_us.map(|time_us| self.estimate_unix_us(time_us));
            let promises = watcher.subscriptions.iter().map(|subscription| {
                let row = self.store.get_promise(subscription.promise);
                let promise = subscription.promise.to_string();
                AwaitedPromise { promise, callee: row.callee, is_settled: row.outcome.is_some() }
            });
            summaries.push(WatcherSummary {
                watcher: key.1,
                handler: get_schema_name(&schemas, watcher.handler).to_owned(),
                trace: watcher.trace.id,
                due_unix_us,
                promises: promises.collect(),
            });
            promise_count += watcher.subscriptions.len();
            if promise_count >= MAX_PAGE_LENGTH {
                break;
            }
        }
        summaries
    }

    fn list_transient_holders(
        &mut self,
        owner: ComponentId,
        incarnation: Incarnation,
        cursor: Option<Vec<u8>>,
    ) -> TransientHolders {
        let mut range = KeyRange::from_object_imports(owner, incarnation);
        range.start = range.start.max(cursor.unwrap_or_default());
        let mut reference_counts = BTreeMap::<HolderId, u64>::new();
        for (ImportNameKey(_, holder), _) in self.store.scan_page(&mut range, MAX_PAGE_LENGTH) {
            *reference_counts.entry(holder).or_default() += 1;
        }
        let name_holder = |(holder, count)| (self.get_sender(holder).to_string(), count);
        TransientHolders {
            reference_counts: reference_counts.into_iter().map(name_holder).collect(),
            cursor: (!range.is_empty()).then_some(range.start),
        }
    }
}

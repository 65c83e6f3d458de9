//! The `Spawner` service. The sender's shard chooses the placement; the chosen shard treats the
//! request as an upgrade from incarnation 0.

use vatwork_abi::{
    Rejection,
    services::{
        self, KeyArguments, Placement, ServiceError, SpawnArguments, SpawnStatus, UpgradeOptions,
    },
};
use vatwork_types::ShardId;

use super::{
    admin::{create_no_such_method, decode_arguments, get_indexed_arguments},
    history::check_request_key,
};
use crate::{
    Kernel,
    delivery::routing::{create_failure, create_plain_value},
    identity::{HolderId, Identity, Message, Sender},
    quota::{Charge, SPAWN_BYTES},
    storage::{
        rows::{Component, Event, Lane, Status},
        schema::{
            ComponentKey, DeciderKey, FreedRootKindKey, HistoryKey, KeyedSpawnKey,
            PinnedComponentKey, RestoreHookKey, StampsKey, TreeMemberKey, UsageKey,
        },
    },
    transaction::check_limit,
    trees::Ancestry,
};

const MAX_LABEL_COUNT: usize = 64;

fn decode_spawn_request(message: &Message) -> Result<SpawnArguments, Rejection<Identity>> {
    if message.method != services::SPAWN {
        return Err(create_no_such_method("Spawner", &message.method));
    }
    let arguments: SpawnArguments = decode_arguments(message)?;
    let lengths = arguments.labels.iter().map(|(name, value)| name.len().max(value.len()));
    let max_bytes = vatwork_abi::limits::MAX_IDENTIFIER_BYTES;
    check_limit("label_count", arguments.labels.len(), MAX_LABEL_COUNT)
        .and(check_limit("label_bytes", lengths.max().unwrap_or(0), max_bytes))
        .map_err(|message| vatwork_abi::Reason::InvalidArguments { message })?;
    check_request_key(arguments.key.as_deref())?;
    Ok(arguments)
}

impl Kernel {
    pub(crate) fn place_component(
        &mut self,
        request: &Message,
    ) -> Result<ShardId, Rejection<Identity>> {
        let SpawnArguments { module, placement, .. } = decode_spawn_request(request)?;
        match placement {
            Placement::Any => Ok(self.select_shard(request, module)),
            Placement::Near(slot) => {
                let component = request.arguments.slots[slot.0.counter as usize].get_receiver();
                let message =
                    "placement.near must be a reference to an object or to an Admin".into();
                let component =
                    component.ok_or(vatwork_abi::Reason::InvalidArguments { message })?;
                Ok(self.get_location(component))
            }
            Placement::Shard(shard) if self.lifecycle.placer.is_draining(ShardId(shard)) => {
                let message = format!(
                    "shard={shard} is draining: choose another, or run `vatwork cluster undrain-shard`"
                );
                Err(create_failure(&ServiceError::StartFailed { message }))
            }
            Placement::Shard(shard) | Placement::InitialShard(shard) => Some(ShardId(shard))
                .filter(|shard| *shard == self.shard || self.lifecycle.get_shards().contains(shard))
                .ok_or_else(|| create_failure(&ServiceError::UnknownShard { shard })),
        }
    }

    /// Reserves a component for a request that was placed in this shard.
    pub(crate) fn begin_spawn(&mut self, request: Box<Message>, ancestry: Option<Ancestry>) {
        let arguments = match self.validate_spawn(&request, ancestry.as_ref()) {
            Ok(arguments) => arguments,
            Err(rejection) => return self.return_to_sender(request, rejection),
        };
        let component = self.names.allocate_holder(crate::identity::HolderKind::Component);
        if let Some(key) = arguments.key {
            self.store_spawn_key(component, key);
        }
        let row = Component::new(Status::Spawning, arguments.module, arguments.labels);
        self.store.insert(ComponentKey(component), row);
        self.record_spawn_arrival(component, arguments.module, request.sender);
        // Its start and its exit would otherwise read each of these rows.
        self.store.mark_absent(UsageKey(component));
        self.store.mark_absent(HistoryKey(component));
        self.store.mark_absent(StampsKey(component));
        self.store.mark_absent(RestoreHookKey(component));
        self.store.mark_absent(FreedRootKindKey(component));
        self.store.mark_absent(DeciderKey(component));
        self.store.mark_absent(PinnedComponentKey(component));
        if matches!(arguments.placement, Placement::Shard(_)) {
            self.set_pinned(component, true);
        }
        self.create_reference_tree(self.get_component_id(component));
        if let Some(ancestry) = ancestry {
            self.add_tree_member(component, ancestry);
            self.find_spawn_charge(component)
                .into_iter()
                .for_each(|charge| self.add_charge(charge));
        }
        self.push_event(component, Lane::Admin, Event::Message(request));
    }

    /// What the parent of `component` is charged while that is spawning. Earlier format versions had no such charge.
    fn find_spawn_charge(&mut self, component: HolderId) -> Option<Charge> {
        let parent = self.store.get(TreeMemberKey(component))?.ancestry.parent;
        (!self.predates_ordering(component.epoch))
            .then(|| (Sender::from_component(parent), SPAWN_BYTES))
    }

    /// The first `start` of `component` has committed or failed.
    pub(super) fn end_spawn(&mut self, component: HolderId) {
        self.record_start_end(component);
        self.find_spawn_charge(component).into_iter().for_each(|charge| self.remove_charge(charge));
    }

    fn validate_spawn(
        &mut self,
        request: &Message,
        ancestry: Option<&Ancestry>,
    ) -> Result<SpawnArguments, Rejection<Identity>> {
        if let Some(ancestry) = ancestry {
            self.check_ancestors_live(ancestry)
                .and_then(|()| self.check_descendant_counts(ancestry))
                .map_err(|message| create_failure(&ServiceError::StartFailed { message }))?;
        }
        let arguments = decode_spawn_request(request)?;
        match arguments.key.clone().and_then(|key| self.store.get(KeyedSpawnKey(key))) {
            Some(_) => Err(create_failure(&ServiceError::Cancelled)),
            None => Ok(arguments),
        }
    }

    /// The spawn at the head of `component`'s admin lane has failed.
    pub(super) fn release_spawn_key(&mut self, component: HolderId) {
        let request = self.store.peek_message(component, Lane::Admin);
        if let Ok(SpawnArguments { key: Some(key), .. }) = decode_arguments(request) {
            self.delete_spawn_key(component, key);
        }
    }

    pub(crate) fn answer_spawn_cancellation(&mut self, mut request: Box<Message>) {
        match self.cancel_spawn(&request) {
            Ok(status) => {
                self.end_transit(&mut request);
                self.drop_resolvers(&mut request.arguments);
                self.fulfill_request(&request, create_plain_value(&status));
            }
            Err(rejection) => self.return_to_sender(request, rejection),
        }
    }

    fn cancel_spawn(&mut self, request: &Message) -> Result<SpawnStatus, Rejection<Identity>> {
        // It leaves a permanent row. The session's shard has checked the token only if the command
        // named the `Spawner` itself.
        if !request.sender.holder.is_session() || request.forward_count > 0 {
            return Err(create_failure(
                "only an operator can call cancel_spawn, and not through a promise or a redelivery",
            ));
        }
        let KeyArguments { key } = decode_arguments(request)?;
        check_request_key(Some(&key))?;
        Ok(match self.cancel_spawn_key(key) {
            None => SpawnStatus::Cancelled,
            Some(component)
                if let Some(Component { status: Status::Spawning, .. }) =
                    self.store.get(ComponentKey(component)) =>
            {
                SpawnStatus::Pending
            }
            Some(component) => SpawnStatus::Committed(self.get_component_id(component).to_string()),
        })
    }

    pub(super) fn prepare_spawn(&mut self, component: HolderId) {
        self.record_start_attempt(component);
        let member = self.store.get(TreeMemberKey(component)).cloned();
        if let Some(Err(message)) = member.map(|member| self.check_ancestors_live(&member.ancestry))
        {
            let module = self.store.get_component(component).module;
            return self.fail_start(
                component,
                module,
                false,
                ServiceError::StartFailed { message },
            );
        }
        let requester = self.store.peek_message(component, Lane::Admin).sender;
        if !self.admit_spawn(component, requester) {
            return;
        }
        // Not strict: a stored request may have been admitted by a build that ignored unknown fields.
        let request = get_indexed_arguments(self.store.peek_message(component, Lane::Admin));
        let request = vatwork_abi::codec::decode_value(&request);
        let SpawnArguments { module, arguments, .. } = request.expect("request was validated");
        self.prepare_start(component, module, arguments, &UpgradeOptions::default());
    }
}

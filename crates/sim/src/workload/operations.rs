//! The random operations of a session. One that lacks the names that it needs does nothing.

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use vatwork_abi::{LocalName, Value, services::*};
use vatwork_checker::Actor;
use vatwork_native_engine::to_value;
use vatwork_types::{
    TraceId,
    control::ControlRequest,
    inspect::Query,
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

use super::{Expectation, Workload};
use crate::{
    cluster::OPERATOR,
    model::{Component, Identity},
    program::{FailureMode, STEP, Step, Task},
    scenario::choose_weighted,
};

type Operation = fn(&mut Workload, Actor) -> Option<()>;

/// These two apply to each step of a run with automatic placement.
const STEADY_PAIR_COUNT: usize = 2;
const FLOOD_PROBABILITY: f64 = 0.2;

pub const OPERATION_COUNT: usize = 16;
const OPERATIONS: [Operation; OPERATION_COUNT] = [
    Workload::send_step,
    Workload::send_step,
    Workload::send_step,
    Workload::send_step,
    Workload::send_keyed_call,
    Workload::upgrade_component,
    Workload::upgrade_component,
    Workload::terminate_or_redeliver,
    Workload::administer_component,
    Workload::observe_name,
    Workload::import_component,
    Workload::inspect_component,
    Workload::repeat_command,
    Workload::release_names,
    Workload::replace_session,
    Workload::delegate_service_call,
];

impl Workload {
    pub fn submit_random_operation(&mut self) -> Option<()> {
        let session = self.choose_session()?;
        let (state, random) = (&self.sessions[&session], &mut self.cluster.random);
        let operation = choose_weighted(&OPERATIONS, &self.scenario.operation_weights, random)?;
        let lacks_names = state.names.len() < 2 * self.component_ids.len();
        if self.count_live_components() < self.scenario.max_component_count
            && self.cluster.random.random_bool(0.3)
        {
            self.spawn_component(session);
        }
        if lacks_names {
            self.import_component(session);
        }
        if self.scenario.has_moves()
            && self.cluster.random.random_bool(self.scenario.move_probability)
        {
            self.move_component(session);
        }
        if self.scenario.has_automatic_placement {
            self.send_steady_traffic(session);
            self.send_flood(session);
        }
        operation(self, session)
    }

    pub fn count_live_components(&self) -> usize {
        self.model
            .components
            .values()
            .filter(|component| !component.is_termination_requested)
            .count()
    }

    /// Mostly avoids terminated components, which only reject.
    fn choose_names(
        &mut self,
        session: Actor,
        count: usize,
        predicate: fn(Identity) -> bool,
    ) -> Vec<LocalName> {
        let includes_terminated = self.cluster.random.random_bool(0.25);
        let candidates = self.sessions[&session].names.iter().copied().filter(|name| {
            let identity = self.model.get_identity(session, *name);
            let owner = identity.get_component().map(|owner| &self.model.components[&owner]);
            predicate(identity)
                && (includes_terminated
                    || owner.is_none_or(|owner| !owner.is_termination_requested))
        });
        candidates.choose_multiple(&mut self.cluster.random, count)
    }

    fn choose_name(
        &mut self,
        session: Actor,
        predicate: fn(Identity) -> bool,
    ) -> Option<LocalName> {
        self.choose_names(session, 1, predicate).pop()
    }

    fn choose_root(&mut self, session: Actor) -> Option<LocalName> {
        self.choose_name(session, |identity| matches!(identity, Identity::Root(_)))
    }

    fn choose_admin(&mut self, session: Actor) -> Option<LocalName> {
        self.choose_name(session, |identity| matches!(identity, Identity::Admin(_)))
    }

    fn create_step(&mut self, task: Task) -> Step {
        let (id, depth) = (self.allocate_id(), self.cluster.random.random_range(1..=2));
        Step { task, ..self.modules.config.create_step(id, depth, &mut self.cluster.random) }
    }

    fn create_arguments(&mut self, session: Actor, task: Task) -> Value {
        let slots =
            self.choose_names(session, 3, |identity| !matches!(identity, Identity::Admin(_)));
        self.create_step(task).to_arguments(slots)
    }

    pub(super) fn create_start_arguments(&mut self, session: Actor) -> Value {
        let task = if self.cluster.random.random_bool(0.3) { Task::Slow } else { Task::Random };
        self.create_arguments(session, task)
    }

    fn spawn_component(&mut self, session: Actor) -> Option<()> {
        let spawner = self.get_session(session).spawner?;
        let last_shard = self.cluster.get_map().shards.last_key_value()?.0.0;
        let start = self.create_start_arguments(session);
        let arguments = self.modules.create_spawn(start, last_shard, &mut self.cluster.random);
        self.submit_call(session, spawner, SPAWN, arguments);
        Some(())
    }

    fn send_step(&mut self, session: Actor) -> Option<()> {
        let target = self.choose_name(session, |identity| {
            matches!(identity, Identity::Root(_) | Identity::Object(..) | Identity::Promise(_))
        })?;
        let task = match self.cluster.random.random_range(0..30) {
            0 if self.cluster.random.random_bool(0.1) => Task::Pipeline,
            0 => Task::Flood,
            1 => Task::Retry { remaining_count: 5 },
            2 => Task::Slow,
            3 | 4 => Task::Subscribe,
            _ => Task::Random,
        };
        let arguments = self.create_arguments(session, task);
        match self.cluster.random.random_bool(0.7) {
            true => self.submit_call(session, target, STEP, arguments),
            false => self.submit_next_command(
                session,
                Command::Send { target, method: STEP.into(), arguments },
            ),
        };
        Some(())
    }

    /// It is not ordered with any `Release`, so it uses only a root, which is never released.
    /// A resend after the key's expiry runs again, so a key that expires is for a call that fails.
    fn send_keyed_call(&mut self, session: Actor) -> Option<()> {
        let (target, mut step) = (self.choose_root(session)?, self.create_step(Task::Random));
        if self.scenario.has_expiry() {
            step.failure_mode = FailureMode::Always;
        }
        let (id, arguments) =
            (CommandId::Key(step.id.to_string()), step.to_arguments(vec![target]));
        let command =
            Command::Call { target, method: STEP.into(), arguments, names_promise: false };
        match self.scenario.has_expiry() {
            true => self.submit_expiring_command(session, id, command),
            false => _ = self.submit_command(session, id, command),
        }
        Some(())
    }

    /// Gives a component the capability with which to spawn or upgrade another, or itself.
    fn delegate_service_call(&mut self, session: Actor) -> Option<()> {
        let (task, service) =
            match self.count_live_components() <= self.scenario.max_component_count {
                true => (Task::Spawn, self.get_session(session).spawner?),
                false => (Task::Upgrade, self.choose_admin(session)?),
            };
        let (target, mut arguments) =
            (self.choose_root(session)?, self.create_arguments(session, task));
        arguments.slots.insert(0, service);
        self.submit_call(session, target, STEP, arguments);
        Some(())
    }

    fn upgrade_component(&mut self, session: Actor) -> Option<()> {
        let (admin, start) = (self.choose_admin(session)?, self.create_start_arguments(session));
        let arguments = self.modules.create_upgrade(start, &mut self.cluster.random);
        self.submit_call(session, admin, UPGRADE, arguments);
        Some(())
    }

    /// If sessions expire, components only exit, since the model needs to know whether a
    /// `terminate` was saved.
    fn terminate_or_redeliver(&mut self, session: Actor) -> Option<()> {
        let (target, method, arguments) = if !self.scenario.has_terminations {
            let sequence = self.cluster.random.random_range(1..6);
            (
                self.choose_admin(session)?,
                REDELIVER_DEAD_LETTER,
                to_value(DeadLetterArguments { sequence }),
            )
        } else if self.scenario.has_expiry() || self.cluster.random.random() {
            let task =
                if self.cluster.random.random_bool(0.2) { Task::Exit } else { Task::AnnounceExit };
            let mut arguments = self.create_arguments(session, task);
            let mut roots =
                self.choose_names(session, 3, |identity| matches!(identity, Identity::Root(_)));
            roots.shuffle(&mut self.cluster.random);
            arguments.slots.splice(..0, roots.iter().cycle().take(2).copied());
            (*roots.last()?, STEP, arguments)
        } else {
            (
                self.choose_admin(session)?,
                if self.cluster.random.random() { TERMINATE } else { TERMINATE_TREE },
                to_value(TerminateArguments { reason: "intentional".into() }),
            )
        };
        self.submit_call(session, target, method, arguments);
        Some(())
    }

    fn administer_component(&mut self, session: Actor) -> Option<()> {
        let admin = self.choose_admin(session)?;
        let method = [SUSPEND, RESUME, RESUME, RESUME, MIGRATE].choose(&mut self.cluster.random)?;
        self.submit_call(session, admin, method, Value::null());
        Some(())
    }

    /// The model has no shards, so it accepts nothing that a guest could notice of a move.
    fn move_component(&mut self, session: Actor) -> Option<()> {
        let (admin, map) = (self.choose_admin(session)?, self.cluster.get_map());
        let random = &mut self.cluster.random;
        let shard = map.shards.keys().skip(1).choose(random)?.0;
        let max_pause_ms = *[None, Some(2000), Some(60_000)].choose(random)?;
        self.submit_call(
            session,
            admin,
            MOVE,
            to_value(MoveArguments { shard, max_pause_ms, pin: false }),
        );
        Some(())
    }

    /// Makes the first component of each pair send to the second, which automatic placement then moves to it.
    fn send_steady_traffic(&mut self, session: Actor) {
        let mut roots = Vec::from_iter(self.sessions[&session].names.iter().filter_map(|name| {
            let Identity::Root(owner) = self.model.get_identity(session, *name) else {
                return None;
            };
            (!self.model.components[&owner].is_termination_requested).then_some((owner, *name))
        }));
        roots.sort_unstable();
        roots.dedup();
        for &[(_, sender), (_, receiver)] in roots.as_chunks().0.iter().take(STEADY_PAIR_COUNT) {
            let step = Step { depth: 0, ..self.create_step(Task::Send) };
            self.submit_call(session, sender, STEP, step.to_arguments(vec![receiver]));
        }
    }

    /// Sometimes makes a component send many messages to one target.
    fn send_flood(&mut self, session: Actor) -> Option<()> {
        self.cluster.random.random_bool(FLOOD_PROBABILITY).then_some(())?;
        let (target, arguments) =
            (self.choose_root(session)?, self.create_arguments(session, Task::Flood));
        self.submit_call(session, target, STEP, arguments);
        Some(())
    }

    pub fn set_automatic_placement(&mut self, is_enabled: bool) {
        if self.scenario.has_automatic_placement {
            self.submit_control_request(ControlRequest::SetAutomaticPlacement { is_enabled });
        }
    }

    fn observe_name(&mut self, session: Actor) -> Option<()> {
        let name =
            self.choose_name(session, |identity| !matches!(identity, Identity::Component(_)))?;
        let command = match self.model.get_identity(session, name) {
            Identity::Promise(_) => Command::Watch { promise: name },
            Identity::Proof(_) => {
                Command::CheckProof { proof: name, object: self.choose_root(session)? }
            }
            _ => Command::Monitor { object: name },
        };
        self.submit_next_command(session, command);
        Some(())
    }

    fn import_component(&mut self, session: Actor) -> Option<()> {
        let (&component, &id) = self.component_ids.iter().choose(&mut self.cluster.random)?;
        self.import_capability(session, Capability::Root(id), Identity::Root(component));
        self.import_capability(session, Capability::Admin(id), Identity::Admin(component));
        Some(())
    }

    fn inspect_component(&mut self, _session: Actor) -> Option<()> {
        let (&actor, &component) = self.component_ids.iter().choose(&mut self.cluster.random)?;
        let Component { incarnation, delivery_count, .. } = self.model.components[&actor];
        let (query, expectation) = match self.cluster.random.random_range(0..8) {
            0 => (Query::DecidedPromises { component, after: None, limit: 8 }, Expectation::Any),
            1 => (Query::Watchers { component, after: None, limit: 8 }, Expectation::Any),
            2 => (
                Query::TransientHolders { owner: component, incarnation, cursor: None },
                Expectation::Any,
            ),
            3 => (Query::Component { component }, Expectation::Component(actor, incarnation)),
            4 => (Query::Upgrades, Expectation::Any),
            5 => (Query::Trace { trace: TraceId(0), cursor: Vec::new() }, Expectation::Any),
            _ => (
                Query::Logs { component, after: Some(delivery_count - 1), limit: 1 },
                Expectation::LogRecord,
            ),
        };
        // One of the nodes may be a deposed leader.
        for node in self.cluster.processes.keys().copied().collect::<Vec<_>>() {
            let body = RequestBody::Shard(component.shard, ShardRequest::Inspect(query.clone()));
            self.submit_to_node(node, OPERATOR, body, None, expectation.clone());
        }
        Some(())
    }

    fn repeat_command(&mut self, session: Actor) -> Option<()> {
        let (operation, response) =
            self.sessions[&session].results.choose(&mut self.cluster.random)?.clone();
        self.submit_operation(session, operation, Expectation::Repeated(response));
        Some(())
    }

    fn release_names(&mut self, actor: Actor) -> Option<()> {
        let names = self.choose_names(actor, 8, |identity| {
            !matches!(identity, Identity::Root(_) | Identity::Admin(_))
        });
        let session = self.get_session(actor);
        session.names.retain(|name| !names.contains(name));
        session.released_names.extend(&names);
        let ranges = session.results.drain(..).filter_map(|(operation, _)| match operation {
            SessionOperation::Submit { id: CommandId::Sequence(sequence), .. } => {
                Some(sequence..sequence + 1)
            }
            _ => None,
        });
        let discard = SessionOperation::DiscardResults(ranges.collect());
        self.submit_operation(actor, discard, Expectation::Equal(Response::Done));
        self.submit_next_command(actor, Command::Release { names });
        Some(())
    }

    /// Closes a session whose commands are all saved, which must then still be delivered.
    fn replace_session(&mut self, session: Actor) -> Option<()> {
        let mut requests =
            self.pending_requests.values().filter(|request| request.session == Some(session));
        if self.cluster.random.random_bool(0.5) || !requests.all(|request| request.is_accepted) {
            return None;
        }
        tracing::info!(session, "closing a session");
        self.cancel_requests(|request| request.session == Some(session));
        self.submit_operation(session, SessionOperation::Close, Expectation::Any);
        self.get_session(session).id = None;
        self.open_session();
        Some(())
    }
}

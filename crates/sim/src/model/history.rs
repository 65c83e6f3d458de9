//! Everything that the model was shown, from which it is rebuilt as of a backup's cut.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::{LocalName, Outcome};
use vatwork_checker::Actor;
use vatwork_types::{
    SessionId, ShardId,
    session::{Command, CommandId},
};

use super::{Identity, Model, PromiseId};
use crate::program::Execution;

#[derive(Clone)]
pub enum Input {
    /// A delivery, and the shard and index of its write set.
    Execution(Box<Execution>, (ShardId, usize)),
    /// A command, and its ID.
    Command(Actor, Command, (SessionId, CommandId)),
    /// A session was given a name.
    Name(Actor, LocalName, Identity),
    Outcome(Actor, PromiseId, Outcome),
    /// The message with this step ID was shed, or refused at a promise queue with this limit.
    Refusal(u32, Option<u64>),
}

/// The committed prefix of each shard that a backup holds.
#[derive(Default)]
pub struct Cut {
    pub write_set_counts: BTreeMap<ShardId, usize>,
    pub admitted_commands: FxHashSet<(SessionId, CommandId)>,
}

impl Model {
    /// Returns the promise whose outcome answers a command.
    pub fn apply_input(&mut self, input: Input) -> Option<PromiseId> {
        let copy = self.history.is_some().then(|| input.clone());
        let mut promise = None;
        match input {
            Input::Execution(execution, _) => self.replay_execution(*execution),
            Input::Command(session, command, id) => {
                let is_ordered = matches!(id, (_, CommandId::Sequence(_)));
                promise = self.replay_command(session, command, is_ordered);
            }
            Input::Name(session, name, identity) => self.bind_name(session, name, identity),
            Input::Outcome(session, promise, outcome) => {
                self.check_outcome(session, promise, &outcome)
            }
            Input::Refusal(step_id, queue_limit) => self.refuse_message(step_id, queue_limit),
        }
        if let Some((history, input)) = self.history.as_mut().zip(copy) {
            history.push((input, promise));
        }
        promise
    }

    fn replay_command(
        &mut self,
        session: Actor,
        command: Command,
        is_ordered: bool,
    ) -> Option<PromiseId> {
        let reply = matches!(command, Command::Call { .. }).then(|| self.create_result(session));
        match command {
            Command::Call { target, method, arguments, .. }
            | Command::Send { target, method, arguments } => {
                self.send_message(session, (target, &method, arguments), reply, is_ordered);
                reply
            }
            Command::Watch { promise: name } | Command::Monitor { object: name } => {
                Some(self.get_promise(session, name))
            }
            Command::CheckProof { .. } | Command::Release { .. } => None,
        }
    }

    /// Applies the inputs of `original` that precede `cut` to this new model. That fails if the cut
    /// holds an effect without its cause. Returns the IDs of the executions among them.
    pub fn replay_history(&mut self, original: &mut Self, cut: &Cut) -> FxHashSet<u32> {
        self.finished_steps.clone_from(&original.finished_steps);
        let (mut promises, mut execution_ids) = (FxHashMap::default(), FxHashSet::default());
        for (mut input, old_promise) in original.take_inputs_before(cut) {
            match &mut input {
                Input::Execution(execution, _) => execution_ids.extend([execution.id]),
                Input::Name(_, _, Identity::Promise(promise)) | Input::Outcome(_, promise, _) => {
                    *promise = promises[promise];
                }
                Input::Refusal(step_id, _) if !self.message_indexes.contains_key(step_id) => {
                    continue;
                }
                _ => {}
            }
            promises.extend(old_promise.zip(self.apply_input(input)));
        }
        self.restored_input_count = self.history.as_ref().map_or(0, Vec::len);
        execution_ids
    }

    /// A response is known to precede the cut only if a later command of its session does. The
    /// others are omitted, since no remaining command uses their names.
    fn take_inputs_before(&mut self, cut: &Cut) -> Vec<(Input, Option<PromiseId>)> {
        let mut restored = self.history.take().expect("a run with a backup records its history");
        let mut inputs = restored.split_off(self.restored_input_count);
        check_client_order(&inputs, cut);
        let mut active_sessions = FxHashSet::default();
        inputs.reverse();
        inputs.retain(|(input, _)| match input {
            Input::Execution(_, (shard, index)) => Some(index) < cut.write_set_counts.get(shard),
            Input::Command(session, _, id) => {
                let is_admitted = cut.admitted_commands.contains(id);
                active_sessions.extend(is_admitted.then_some(*session));
                is_admitted
            }
            Input::Name(session, ..) | Input::Outcome(session, ..) => {
                active_sessions.contains(session)
            }
            Input::Refusal(..) => true,
        });
        restored.extend(inputs.into_iter().rev());
        restored
    }
}

/// A cut that holds a command also holds every call, of any session, that was answered before it.
fn check_client_order(inputs: &[(Input, Option<PromiseId>)], cut: &Cut) {
    let (mut later_calls, mut answered_call) = (FxHashMap::default(), None);
    for (input, promise) in inputs {
        match input {
            Input::Command(_, _, id) if cut.admitted_commands.contains(id) => {
                assert_eq!(
                    answered_call, None,
                    "a cut holds command={id:?}, but not an earlier one"
                );
            }
            Input::Command(_, Command::Call { .. }, id) => {
                later_calls.extend(promise.zip(Some(id)))
            }
            Input::Outcome(_, promise, _) => {
                answered_call = answered_call.or(later_calls.remove(promise))
            }
            _ => {}
        }
    }
}

//! Calls from the test to components.

use std::marker::PhantomData;

use vatwork_abi::codec::encode_value;
use vatwork_sdk::{
    Call, Data, HandlerInput, Outcome, Promise, Reference, Termination, UpgradeMarker,
};
use vatwork_types::{
    request::Response,
    session::{Command, SessionOperation},
};

use crate::{TestCluster, session::SavedCommand};

/// A call or a watch whose outcome may not have arrived.
#[must_use = "pass it to wait_for_outcome() or poll_outcome()"]
pub struct Pending<T> {
    command: SavedCommand,
    value_type: PhantomData<fn() -> T>,
}

impl<T> Clone for Pending<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Pending<T> {}

impl TestCluster {
    /// Sends `call` and runs until it settles.
    #[track_caller]
    pub fn call<T: Data, const IS_IDEMPOTENT: bool, E>(
        &mut self,
        call: Call<T, IS_IDEMPOTENT, E>,
    ) -> Outcome<T> {
        let pending = self.start_call(call);
        self.wait_for_outcome(pending)
    }

    /// Sends `call` without running any component.
    #[track_caller]
    pub fn start_call<T: Data, const IS_IDEMPOTENT: bool, E>(
        &mut self,
        call: Call<T, IS_IDEMPOTENT, E>,
    ) -> Pending<T> {
        let (target, method, arguments) = call.into_parts();
        self.start_command(Command::Call { target, method, arguments, names_promise: false })
    }

    /// Sends a one-way message without running any component.
    #[track_caller]
    pub fn send<T: Data, const IS_IDEMPOTENT: bool, E>(&mut self, call: Call<T, IS_IDEMPOTENT, E>) {
        let (target, method, arguments) = call.into_parts();
        let command = self.submit_command(Command::Send { target, method, arguments });
        self.discard_result(command);
    }

    #[track_caller]
    pub fn start_watch<T: Data>(&mut self, promise: Promise<T>) -> Pending<T> {
        self.start_command(Command::Watch { promise: promise.get_local_name() })
    }

    /// Settles when the owner of `reference` terminates.
    #[track_caller]
    pub fn start_monitor(&mut self, reference: impl Reference) -> Pending<Termination> {
        self.start_command(Command::Monitor { object: reference.get_local_name() })
    }

    /// The test's counterpart of `Termination::applies_to`, which works only inside a component.
    #[track_caller]
    pub fn check_proof(&mut self, proof: Termination, reference: impl Reference) -> bool {
        let (proof, object) = (collect_names(&proof)[0], reference.get_local_name());
        let pending = self.start_command(Command::CheckProof { proof, object });
        self.wait_for_outcome(pending).expect("a proof check is never rejected")
    }

    /// The test's counterpart of `UpgradeMarker::is_from_owner_of`.
    #[track_caller]
    pub fn check_marker(&mut self, marker: UpgradeMarker, reference: impl Reference) -> bool {
        self.identify_name(collect_names(&marker)[0]) == self.identify_owner(reference)
    }

    /// Drops the test's references, promises and proofs in `value`, so that they can be freed.
    #[track_caller]
    pub fn release_reference(&mut self, value: impl Data) {
        let command = self.submit_command(Command::Release { names: collect_names(&value) });
        self.discard_result(command);
    }

    /// Runs until `pending` settles. Panics if the cluster becomes idle first.
    #[track_caller]
    pub fn wait_for_outcome<T: Data>(&mut self, pending: Pending<T>) -> Outcome<T> {
        let mut outcome = None;
        self.run_until(|cluster| {
            outcome = cluster.poll_outcome(pending);
            outcome.is_some()
        });
        outcome.expect("the wait is over")
    }

    /// The outcome, if it has arrived. Runs no component.
    pub fn poll_outcome<T: Data>(&mut self, pending: Pending<T>) -> Option<Outcome<T>> {
        let Response::Settled(outcome) = &self.session.responses[&pending.command.request_id]
        else {
            return None;
        };
        let outcome = Outcome::from_outcomes(vec![outcome.clone()]);
        self.discard_result(pending.command);
        Some(outcome)
    }

    #[track_caller]
    fn start_command<T>(&mut self, command: Command) -> Pending<T> {
        Pending { command: self.submit_command(command), value_type: PhantomData }
    }

    fn discard_result(&mut self, SavedCommand { sequence, .. }: SavedCommand) {
        let sequences = sequence..sequence + 1;
        self.run_operation(SessionOperation::DiscardResults(vec![sequences]));
    }
}

fn collect_names(value: &impl Data) -> Vec<vatwork_abi::LocalName> {
    encode_value(value).expect("the value can be encoded").slots
}

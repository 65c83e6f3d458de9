//! Serves a component's admin lane, one request at a time. A request stays at the head of the lane
//! until it is answered, so a new leader starts it again and it gets exactly one answer.

use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::{
    LocalName, NameKind, Outcome, Reason, Rejection, Value,
    codec::{self, NoArguments, Slot, encode_value},
    services::{self, DeadLetterArguments, ServiceError, TerminateArguments},
};

use crate::{
    Kernel,
    delivery::{dead_letters::truncate_text, routing::create_failure},
    identity::{HolderId, Identity, Message, map_value},
    storage::rows::{Lane, Status},
};

/// The codec works on local names, so the kernel passes it the indexes of identities as names.
pub fn create_index_slot(index: usize) -> Slot {
    Slot(LocalName { kind: NameKind::Object, epoch: 0, counter: index as u64 })
}

pub fn get_slot_indexes(value: Value) -> Value<usize> {
    map_value(value, |name| name.counter as usize)
}

/// The names in the result come from [`create_index_slot`].
pub fn get_indexed_arguments(message: &Message) -> Value {
    let slots =
        (0..message.arguments.slots.len()).map(|index| create_index_slot(index).0).collect();
    Value { body: message.arguments.body.clone(), slots }
}

/// Names in the result come from [`create_index_slot`].
pub fn decode_arguments<T: Serialize + DeserializeOwned>(
    message: &Message,
) -> Result<T, Rejection<Identity>> {
    codec::decode_arguments(&get_indexed_arguments(message)).map_err(|error| {
        Reason::InvalidArguments { message: truncate_text(error.to_string()) }.into()
    })
}

/// Each slot in `result` is an index of `identities`.
pub fn encode_result(result: &impl Serialize, identities: &[Identity]) -> Value<Identity> {
    let value = get_slot_indexes(encode_value(result).expect("service results encode"));
    map_value(value, |index| identities[index])
}

pub fn create_no_such_method(kind: &str, method: &str) -> Rejection<Identity> {
    Reason::NoSuchMethod { kind: kind.to_owned(), method: method.to_owned() }.into()
}

impl Kernel {
    pub(crate) fn run_admin_request(&mut self, component: HolderId) {
        let method = self.store.peek_message(component, Lane::Admin).method.clone();
        let result = match (&self.store.get_component(component).status, method.as_str()) {
            (Status::Spawning, _) => return self.prepare_spawn(component),
            (_, services::REDELIVER_DEAD_LETTER | services::DISCARD_DEAD_LETTER) => {
                self.handle_dead_letter_request(component)
            }
            (_, services::TERMINATE_TREE) => return self.run_tree_termination(component),
            (Status::Terminated { has_proof: false, .. }, services::TERMINATE) => decode_arguments(
                self.store.peek_message(component, Lane::Admin),
            )
            .and_then(|_: TerminateArguments| {
                let was_waiting = self.end_message_wait(component);
                was_waiting
                    .then_some(())
                    .ok_or_else(|| create_failure(&ServiceError::AlreadyTerminated))
            }),
            (Status::Terminated { .. }, _) => Err(create_failure(&ServiceError::AlreadyTerminated)),
            (_, services::SKIP) => {
                let outcome = self.handle_skip_request(component);
                return self.answer_admin_request(component, outcome);
            }
            (_, services::UPGRADE) => return self.prepare_upgrade(component),
            (_, services::MOVE) => return self.run_move_request(component),
            (_, services::CANCEL_UPGRADE) => self.cancel_upgrade(component),
            (_, services::MIGRATE) => match (self.check_no_arguments(component))
                .and_then(|()| self.refuse_if_obsolete(component))
            {
                Ok(()) => return self.begin_migration(component),
                refusal => refusal,
            },
            (_, services::TERMINATE) => {
                let request = self.store.peek_message(component, Lane::Admin);
                decode_arguments(request).map(|TerminateArguments { reason }| {
                    self.terminate_component(component, truncate_text(reason));
                })
            }
            (_, services::SUSPEND) => self.check_no_arguments(component).map(|()| {
                let reason = "suspended by its Admin".to_owned();
                self.set_status(component, Status::Suspended { reason, is_caused_by_trap: false });
            }),
            (_, services::RESUME) => self
                .check_no_arguments(component)
                .and_then(|()| self.refuse_if_obsolete(component))
                .map(|()| self.set_status(component, Status::Running)),
            _ => Err(create_no_such_method("Admin", &method)),
        };
        self.answer_admin_request(component, result.map(|()| Value::null()));
    }

    fn handle_skip_request(&mut self, component: HolderId) -> Outcome<Identity> {
        let arguments = decode_arguments(self.store.peek_message(component, Lane::Admin))?;
        self.refuse_if_obsolete(component)?;
        let report =
            self.skip_poison(component, arguments).map_err(|error| create_failure(&error))?;
        Ok(encode_result(&report, &[]))
    }

    fn check_no_arguments(&mut self, component: HolderId) -> Result<(), Rejection<Identity>> {
        decode_arguments(self.store.peek_message(component, Lane::Admin)).map(|NoArguments {}| ())
    }

    fn refuse_if_obsolete(&mut self, component: HolderId) -> Result<(), Rejection<Identity>> {
        self.find_obsolescence(component)
            .map_or(Ok(()), |message| Err(create_failure(&ServiceError::InvalidModule { message })))
    }

    fn handle_dead_letter_request(
        &mut self,
        component: HolderId,
    ) -> Result<(), Rejection<Identity>> {
        let request = self.store.peek_message(component, Lane::Admin);
        let (DeadLetterArguments { sequence }, requester) =
            (decode_arguments(request)?, request.sender);
        let token = request.get_token_after_arrival();
        let result = match request.method.as_str() {
            services::DISCARD_DEAD_LETTER => self.discard_dead_letter(component, sequence),
            _ => self.redeliver_dead_letter(component, sequence, requester, token),
        };
        result.map_err(|error| create_failure(&error))
    }

    pub(crate) fn set_status(&mut self, component: HolderId, status: Status) {
        let previous =
            std::mem::replace(&mut self.store.get_component_mut(component).status, status);
        if matches!(previous, Status::Suspended { .. }) {
            self.repeat_proof_flushes(component);
        }
        self.release_quota_waits(component);
        self.scheduler.wake_component(component);
    }

    /// Consumes the request at the head of the admin lane. `outcome` holds no counted identity.
    pub(crate) fn answer_admin_request(&mut self, component: HolderId, outcome: Outcome<Identity>) {
        let mut request = self.pop_message(component, Lane::Admin);
        match outcome {
            Ok(value) => {
                self.drop_resolvers(&mut request.arguments);
                self.fulfill_request(&request, value);
            }
            Err(rejection) if request.target == Identity::Spawner => {
                self.return_to_sender(request, rejection);
            }
            Err(rejection) => self.reject_message(component, request, rejection),
        }
    }

    /// The resolvers among the request's arguments must have moved or been dropped.
    pub(super) fn fulfill_request(&mut self, request: &Message, value: Value<Identity>) {
        if let Some(reply) = request.reply {
            self.resolve_promise(reply, Ok(value));
        }
        self.release_message(request);
    }
}

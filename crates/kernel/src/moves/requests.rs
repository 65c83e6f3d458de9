//! `Admin.move`. The request stays at the head of the admin lane, travels in the image, and is answered by the shard
//! in which the component resumes. So it gets exactly one answer, and later admin requests follow the move.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_abi::services::{DEFAULT_MAX_PAUSE_MS, MoveArguments, MoveReport, ServiceError};
use vatwork_types::ShardId;

use super::policy::MoveHint;
use crate::{
    Kernel,
    delivery::routing::{create_failure, create_plain_value},
    identity::HolderId,
    lifecycle::admin::decode_arguments,
    storage::rows::Lane,
};

/// Who has begun a move.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Requester {
    Admin { pin: bool },
    Placement(Option<MoveHint>),
}

impl Requester {
    pub fn find_hint(&self) -> Option<MoveHint> {
        if let Self::Placement(hint) = self { hint.clone() } else { None }
    }
}

impl Kernel {
    /// The head of the admin lane of the live `component` is a move.
    pub(crate) fn run_move_request(&mut self, component: HolderId) {
        if self.has_requested_departure(component) {
            return self.scheduler.block_lane(component, Lane::Admin);
        }
        let MoveArguments { shard, max_pause_ms, pin } =
            match decode_arguments(self.store.peek_message(component, Lane::Admin)) {
                Ok(arguments) => arguments,
                Err(rejection) => return self.answer_admin_request(component, Err(rejection)),
            };
        self.abort_move(component, "an Admin has requested another move");
        if ShardId(shard) == self.shard {
            self.set_pinned(component, pin);
            let report = MoveReport { previous_shard: shard, shard, pause_us: 0 };
            return self.answer_move_request(component, Ok(report));
        }
        let max_pause = Duration::from_millis(max_pause_ms.unwrap_or(DEFAULT_MAX_PAUSE_MS));
        match self.begin_departure(component, ShardId(shard), max_pause, Requester::Admin { pin }) {
            Ok(()) => self.scheduler.block_lane(component, Lane::Admin),
            Err(error) => self.answer_move_request(component, Err(error)),
        }
    }

    pub(super) fn answer_move_request(
        &mut self,
        component: HolderId,
        result: Result<MoveReport, ServiceError>,
    ) {
        let outcome = result
            .map(|report| create_plain_value(&report))
            .map_err(|error| create_failure(&error));
        // The component's later messages and its proof follow this answer, like that of any admin request.
        let producer = self.channels.get_producer();
        self.channels.set_producer(component);
        self.answer_admin_request(component, outcome);
        self.channels.set_producer(producer);
        self.scheduler.wake_component(component);
    }
}

//! Clients' requests that wait in memory until their target can take them.
//!
//! A call that is delivered in the batch that admits it writes only its effects. One that stays in
//! an inbox also writes and later deletes its message, promise and pending result, which triples its
//! cost. So each request waits for a turn of its *owner*, normally its target, where clients
//! take turns, and each client's sessions take turns. A waiting request is unacknowledged, so losing it is safe.
//! See `journal/design/ingress-queue.md`.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vatwork_types::{
    ClientId, ComponentId, MonotonicTime, SessionId, TokenId,
    request::{Principal, ReplyAddress, ShardRequest},
    session::SessionOperation,
};

use crate::{
    identity::HolderId,
    tuning::{EARLY_REQUEST_NS, MAX_REQUEST_CREDIT_NS},
};

/// Which of its session's requests must be served before a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Only the earlier ones for its target, or without a target if it has none.
    Unordered,
    /// Those, and the earlier ones with the order `Session`.
    Target,
    /// All earlier ones that are not `Unordered`.
    Session,
}

#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// Whose turn the request takes: its target if that is local, and otherwise its session.
    pub owner: HolderId,
    /// Set for a message to a component.
    pub target: Option<ComponentId>,
    pub order: Order,
}

pub struct WaitingRequest {
    pub reply_to: ReplyAddress,
    pub principal: Principal,
    pub request: ShardRequest,
    pub route: Route,
    pub arrival_time: MonotonicTime,
}

/// The token keeps others from filling a session's queue with requests that it will refuse.
type Source = (TokenId, Option<SessionId>);
type LaneKey = (HolderId, Source, Option<ComponentId>);

impl WaitingRequest {
    fn get_source(&self) -> Source {
        match self.request {
            ShardRequest::Session { session, .. } => (self.principal.token, Some(session)),
            _ => (self.principal.token, None),
        }
    }

    fn get_operation(&self) -> Option<&SessionOperation> {
        match &self.request {
            ShardRequest::Session { operation, .. } => Some(operation),
            _ => None,
        }
    }

    fn is_fetch(&self) -> bool {
        matches!(self.get_operation(), Some(SessionOperation::Fetch(_)))
    }

    fn get_lane_key(&self) -> LaneKey {
        (self.route.owner, self.get_source(), self.route.target)
    }

    fn estimate_size(&self) -> u64 {
        (size_of::<Self>() + self.request.get_payload_size()) as u64
    }
}

#[derive(Default)]
struct RequestQueue {
    requests: VecDeque<Box<WaitingRequest>>,
    byte_count: u64,
    fetch_count: usize,
}

impl RequestQueue {
    fn push_request(&mut self, request: Box<WaitingRequest>) {
        self.byte_count += request.estimate_size();
        self.fetch_count += usize::from(request.is_fetch());
        self.requests.push_back(request);
    }

    fn pop_request_if(
        &mut self,
        accepts: impl FnOnce(&WaitingRequest) -> bool,
    ) -> Option<Box<WaitingRequest>> {
        let request = self.requests.pop_front_if(|request| accepts(request))?;
        self.byte_count -= request.estimate_size();
        self.fetch_count -= usize::from(request.is_fetch());
        Some(request)
    }
}

/// Keeps a session's requests out of the lanes until their [`Order`] allows them in.
#[derive(Default)]
struct Gate {
    held: RequestQueue,
    /// The requests in lanes, and whether that is one with the order `Session`.
    passed_count: usize,
    is_exclusive: bool,
}

impl Gate {
    fn try_pass(passed_count: &mut usize, is_exclusive: &mut bool, order: Order) -> bool {
        let is_open = *passed_count == 0 || !(*is_exclusive || order == Order::Session);
        if is_open {
            (*passed_count, *is_exclusive) = (*passed_count + 1, order == Order::Session);
        }
        is_open
    }
}

#[derive(Default)]
struct OwnerQueue {
    /// Each client's lanes. Both are in the order of their turns.
    turns: VecDeque<(ClientId, VecDeque<LaneKey>)>,
    byte_count: u64,
}

/// Its maps have only non-empty entries.
#[derive(Default)]
pub struct Ingress {
    gates: FxHashMap<Source, Gate>,
    lanes: FxHashMap<LaneKey, RequestQueue>,
    owners: FxHashMap<HolderId, OwnerQueue>,
    /// The owners whose first request has passed its gate since [`Self::pop_new_owner`].
    new_owners: VecDeque<HolderId>,
    byte_count: u64,
    popped_count: u64,
    /// The time that deliveries have earned for refusing requests because of their wait here.
    credit_ns: u64,
}

impl Ingress {
    /// A number that changes whenever a waiting request is served. `None` if none waits.
    pub fn get_head(&self) -> Option<u64> {
        (!self.owners.is_empty()).then_some(self.popped_count)
    }

    pub fn has_requests(&self, owner: HolderId) -> bool {
        self.owners.contains_key(&owner)
    }

    pub fn pop_new_owner(&mut self) -> Option<HolderId> {
        self.new_owners.pop_front()
    }

    pub fn add_credit(&mut self, earned_ns: u64) {
        self.credit_ns = (self.credit_ns + earned_ns).min(MAX_REQUEST_CREDIT_NS);
    }

    pub fn has_credit(&self) -> bool {
        self.credit_ns >= EARLY_REQUEST_NS
    }

    pub fn spend_credit(&mut self) {
        self.credit_ns = self.credit_ns.saturating_sub(EARLY_REQUEST_NS);
    }

    /// The sum of the bytes in the shard's, the owner's and the session's queue that `request` would
    /// join. With `ignores_others`, only the requests of its own lane count in each.
    pub fn count_bytes_ahead(&self, request: &WaitingRequest, ignores_others: bool) -> u64 {
        let held_bytes =
            self.gates.get(&request.get_source()).map_or(0, |gate| gate.held.byte_count);
        let owner_bytes = self.owners.get(&request.route.owner).map_or(0, |queue| queue.byte_count);
        let lane_bytes = self.lanes.get(&request.get_lane_key()).map_or(0, |lane| lane.byte_count);
        if ignores_others {
            return 3 * (lane_bytes + held_bytes);
        }
        self.byte_count + (owner_bytes + held_bytes) + (lane_bytes + held_bytes)
    }

    /// At least [`Self::count_bytes_ahead`] of any request.
    pub fn get_max_bytes_ahead(&self) -> u64 {
        3 * self.byte_count
    }

    pub fn push_request(&mut self, mut request: Box<WaitingRequest>) {
        self.byte_count += request.estimate_size();
        // A discard must not remove the result of a held fetch. It shares its lane with the others.
        if matches!(request.get_operation(), Some(SessionOperation::DiscardResults(_)))
            && self.gates.get(&request.get_source()).is_some_and(|gate| gate.held.fetch_count > 0)
        {
            request.route.order = Order::Session;
        }
        let order = request.route.order;
        if order != Order::Unordered {
            let Gate { held, passed_count, is_exclusive } =
                self.gates.entry(request.get_source()).or_default();
            if !held.requests.is_empty() || !Gate::try_pass(passed_count, is_exclusive, order) {
                return held.push_request(request);
            }
        }
        self.join_lane(request);
    }

    fn join_lane(&mut self, request: Box<WaitingRequest>) {
        let (key, owner) = (request.get_lane_key(), request.route.owner);
        let queue = self.owners.entry(owner).or_insert_with(|| {
            self.new_owners.push_back(owner);
            OwnerQueue::default()
        });
        let lane = self.lanes.entry(key).or_default();
        if lane.requests.is_empty() {
            let client = request.principal.client;
            match queue.turns.iter_mut().find(|(id, _)| *id == client) {
                Some((_, keys)) => keys.push_back(key),
                None => queue.turns.push_back((client, [key].into())),
            }
        }
        queue.byte_count += request.estimate_size();
        lane.push_request(request);
    }

    /// Takes the owner's next request if `accepts` agrees. The caller must serve it at once.
    pub fn pop_request_if(
        &mut self,
        owner: HolderId,
        accepts: impl FnOnce(&WaitingRequest) -> bool,
    ) -> Option<Box<WaitingRequest>> {
        let queue = self.owners.get_mut(&owner)?;
        let keys = &mut queue.turns[0].1;
        let key = keys[0];
        let lane = self.lanes.get_mut(&key).expect("each turn has a lane");
        let request = lane.pop_request_if(accepts)?;
        queue.byte_count -= request.estimate_size();
        if lane.requests.is_empty() {
            keys.pop_front();
            self.lanes.remove(&key);
        } else {
            keys.rotate_left(1);
        }
        if keys.is_empty() {
            queue.turns.pop_front();
        } else {
            queue.turns.rotate_left(1);
        }
        let is_empty = queue.turns.is_empty();
        self.byte_count -= request.estimate_size();
        self.popped_count += 1;
        if request.route.order != Order::Unordered {
            self.open_gate(request.get_source());
        }
        // The gate may have added a request.
        if is_empty && self.owners[&owner].turns.is_empty() {
            self.owners.remove(&owner);
        }
        Some(request)
    }

    /// One of the requests that the gate has passed has left its lane.
    fn open_gate(&mut self, source: Source) {
        let mut left_count = 1;
        loop {
            let Gate { held, passed_count, is_exclusive } =
                self.gates.get_mut(&source).expect("the request passed its gate");
            *passed_count -= std::mem::take(&mut left_count);
            match held.pop_request_if(|request| {
                Gate::try_pass(passed_count, is_exclusive, request.route.order)
            }) {
                Some(request) => self.join_lane(request),
                None if *passed_count == 0 => return drop(self.gates.remove(&source)),
                None => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{
        NodeId, ShardId,
        session::{RequestOptions, SessionOperation},
    };

    use super::*;

    fn get_owner(counter: u64) -> HolderId {
        HolderId { counter, ..HolderId::KERNEL }
    }

    /// Takes the session, the target and the order of each request. Its index is its ID. Each client has ten sessions.
    fn create_ingress(requests: &[(u64, u64, Order)]) -> Ingress {
        let mut ingress = Ingress::default();
        for (request_id, &(session, target, order)) in (0..).zip(requests) {
            let client = ClientId(session / 10);
            let (owner, session) = (get_owner(target), get_owner(session).to_session(ShardId(1)));
            let (options, operation) = (RequestOptions::default(), SessionOperation::KeepAlive);
            ingress.push_request(Box::new(WaitingRequest {
                reply_to: ReplyAddress { node: NodeId(1), connection_id: 1, request_id },
                principal: Principal { token: TokenId(1), client, is_operator: false },
                request: ShardRequest::Session { session, options, operation },
                route: Route { owner, target: Some(owner.to_component(ShardId(1))), order },
                arrival_time: MonotonicTime::default(),
            }));
        }
        ingress
    }

    fn pop_all_requests(ingress: &mut Ingress, target: u64) -> Vec<u64> {
        let requests = std::iter::from_fn(|| ingress.pop_request_if(get_owner(target), |_| true));
        requests.map(|request| request.reply_to.request_id).collect()
    }

    #[test]
    fn sessions_take_turns_and_no_target_waits_for_another() {
        use Order::Target;
        let mut ingress =
            create_ingress(&[(1, 1, Target), (1, 1, Target), (1, 2, Target), (2, 1, Target)]);
        assert_eq!(pop_all_requests(&mut ingress, 2), [2]);
        assert_eq!(pop_all_requests(&mut ingress, 1), [0, 3, 1]);
        assert_eq!((ingress.get_head(), ingress.byte_count, ingress.gates.len()), (None, 0, 0));
    }

    #[test]
    fn client_gains_no_turns_by_opening_sessions() {
        let mut ingress =
            create_ingress(&[1, 2, 3, 1, 10, 10].map(|session| (session, 1, Order::Target)));
        assert_eq!(pop_all_requests(&mut ingress, 1), [0, 4, 1, 5, 2, 3]);
    }

    #[test]
    fn request_with_the_order_of_its_session_separates_the_earlier_from_the_later() {
        use Order::{Session, Target, Unordered};
        let requests = [(1, Target), (2, Session), (1, Target), (3, Target), (3, Unordered)];
        let mut ingress = create_ingress(&requests.map(|(target, order)| (1, target, order)));
        let turns: [(u64, &[u64]); 7] =
            [(3, &[4]), (2, &[]), (1, &[0]), (3, &[]), (2, &[1]), (3, &[3]), (1, &[2])];
        for (target, expected) in turns {
            assert_eq!(pop_all_requests(&mut ingress, target), expected);
        }
        assert_eq!((ingress.get_head(), ingress.byte_count, ingress.gates.len()), (None, 0, 0));
    }
}

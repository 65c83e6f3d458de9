//! The component of `random_history.py`. Every message between two actors has a sequence number.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

const VERSION: u32 = if cfg!(feature = "v2") { 2 } else { 1 };

/// `(kind, operation_id, detail, incarnation, version)`.
type Entry = (String, String, String, u32, u32);
/// `(sender_index, sequence)`.
type Stamp = (u32, u64);

#[data]
#[derive(Clone)]
pub struct Payload {
    seed: u64,
    size: u64,
    bytes: ByteBuf,
}

fn create_payload(seed: u64, size: u64) -> Payload {
    let bytes = ByteBuf::from(seed.to_le_bytes().repeat(size as usize / 8));
    Payload { seed, size, bytes }
}

fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29) >> 12
}

fn describe_rejection(rejection: &Rejection) -> String {
    match rejection.get_reason() {
        Reason::Upgraded(marker) => format!("upgraded {}", marker.incarnation),
        Reason::Abandoned(marker) => format!("abandoned {}", marker.incarnation),
        _ => format!("rejected {rejection}"),
    }
}

#[data]
pub struct Actor {
    index: u32,
    spawner: Option<(SpawnerRef, ModuleHash)>,
    peers: Vec<ActorRef>,
    sent: BTreeMap<u32, u64>,
    received: BTreeMap<u32, u64>,
    counters: BTreeMap<String, u64>,
    log: Map<u64, Entry>,
    /// The number of notifications that each operation still expects.
    outstanding: Map<String, u64>,
    parked: TransientQueue<(Resolver<u64>, u64)>,
    durable_parked: Queue<(Resolver<u64>, u64)>,
    shared: Option<Promise<(Payload, TicketRef)>>,
    final_counts: Map<String, u64>,
    transient_promise: Option<Promise<u64>>,
}

#[data]
pub struct Ticket {
    identity: String,
    next_sequence: u64,
}

#[object]
impl Ticket {
    pub fn get_identity(&self) -> String {
        self.identity.clone()
    }

    pub fn receive_pipelined(&mut self, id: String, sequence: u64, payload: Payload) {
        let (identity, expected) = (self.identity.clone(), self.next_sequence);
        self.next_sequence = sequence + 1;
        Actor::update_root(|root| {
            root.verify_payload(&id, &payload);
            root.add_count("pipelined_received", 1);
            if identity != id || sequence != expected {
                root.record_violation(
                    "pipeline-order",
                    &format!("{id} at {identity}: sequence={sequence} expected={expected}"),
                );
            }
        });
    }
}

#[object]
impl Actor {
    #[init]
    fn new(index: u32, spawner: Option<(SpawnerRef, ModuleHash)>) -> Self {
        Self {
            index,
            spawner,
            peers: Vec::new(),
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
            counters: BTreeMap::new(),
            log: Map::new(),
            outstanding: Map::new(),
            parked: TransientQueue::new(),
            durable_parked: Queue::new(),
            shared: None,
            final_counts: Map::new(),
            transient_promise: None,
        }
    }

    #[on_upgrade]
    fn record_upgrade(&mut self, id: String, peer: u32, must_fail: bool) -> Result<()> {
        self.append_entry("upgrade", &id, "");
        if !self.peers.is_empty() {
            self.send_stamped(peer, create_payload(1, 8), 0);
        }
        self.transient_promise = None;
        if must_fail {
            return Err(self.issue_discarded_name().into());
        }
        Ok(())
    }

    fn append_entry(&mut self, kind: &str, id: &str, detail: &str) -> u64 {
        let index = self.log.len();
        self.log
            .insert(&index, (kind.into(), id.into(), detail.into(), get_incarnation(), VERSION));
        index
    }

    fn add_count(&mut self, name: &str, amount: u64) -> u64 {
        let count = self.counters.entry(name.into()).or_default();
        *count += amount;
        *count
    }

    fn record_violation(&mut self, promise_id: &str, detail: &str) {
        if self.add_count(&format!("violation {promise_id}"), 1) <= 20 {
            self.append_entry("violation", promise_id, detail);
        }
    }

    fn verify_payload(&mut self, id: &str, payload: &Payload) {
        let pattern = payload.seed.to_le_bytes();
        let is_intact = payload.bytes.len() as u64 == payload.size / 8 * 8
            && payload.bytes.chunks_exact(8).step_by(61).all(|chunk| chunk == pattern);
        if !is_intact {
            self.record_violation(
                "payload",
                &format!("{id}: damaged payload with seed={}", payload.seed),
            );
        }
    }

    fn issue_stamp(&mut self, peer: u32) -> Stamp {
        let sequence = self.sent.entry(peer).or_default();
        *sequence += 1;
        (self.index, *sequence)
    }

    fn verify_stamp(&mut self, method: &str, (sender, sequence): Stamp) {
        let expected = self.received.insert(sender, sequence).unwrap_or(0) + 1;
        self.add_count("stamped_received", 1);
        if sequence != expected {
            self.record_violation(
                "order",
                &format!("{method} from {sender}: sequence={sequence} expected={expected}"),
            );
        }
    }

    fn expect_notifications(&mut self, id: &String, count: u64) {
        let count = self.outstanding.get(id).unwrap_or(0) + count;
        self.outstanding.insert(id, count);
    }

    fn count_notification(&mut self, id: &String) {
        self.add_count("notifications", 1);
        match self.outstanding.get(id) {
            None => self.record_violation("notification", &format!("{id}: extra notification")),
            Some(1) => drop(self.outstanding.remove(id)),
            Some(count) => drop(self.outstanding.insert(id, count - 1)),
        }
    }

    fn send_stamped(&mut self, peer: u32, payload: Payload, hop_count: u32) {
        let stamp = self.issue_stamp(peer);
        self.peers[peer as usize].receive_stamped(stamp, payload, hop_count).send();
    }

    fn export_ticket(&mut self, identity: &str) -> TicketRef {
        let ticket = Ticket { identity: identity.into(), next_sequence: 0 }.export();
        self.append_entry("name", identity, &ticket.get_local_name().to_string());
        ticket
    }

    fn issue_discarded_name(&self) -> String {
        let ticket = Ticket { identity: "discarded".into(), next_sequence: 0 }.export();
        format!("discarded_name=<{}>", ticket.get_local_name())
    }

    pub fn set_peers(&mut self, peers: Vec<ActorRef>) {
        for peer in &peers {
            peer.monitor().watch(Self::handlers().report_false_termination());
        }
        self.peers = peers;
    }

    #[handler]
    fn report_false_termination(&mut self, proof: Outcome<Termination>) {
        self.record_violation(
            "rollback",
            &format!("a monitor of a live actor fired; is_ok={}", proof.is_ok()),
        );
    }

    pub fn append_operation(
        &mut self,
        id: String,
        padding: String,
        result_size: u64,
        spin_count: u64,
    ) -> (u64, String) {
        let index = self.append_entry("operation", &id, &padding.len().to_string());
        std::hint::black_box((0..spin_count).fold(index, |state, step| mix_bits(state ^ step)));
        (index, id.repeat(result_size as usize / id.len()))
    }

    pub fn fail_delivery(
        &mut self,
        id: String,
        peer: u32,
        size: u64,
        must_trap: bool,
    ) -> Result<u64> {
        self.append_entry("operation", &id, "");
        self.send_stamped(peer, create_payload(2, size), 0);
        let message = self.issue_discarded_name();
        assert!(!must_trap, "{message}");
        Err(message.into())
    }

    pub fn send_burst(
        &mut self,
        id: String,
        peers: Vec<u32>,
        count: u64,
        size: u64,
        seed: u64,
        seed_count: u64,
        hop_count: u32,
    ) -> u64 {
        for index in 0..count {
            let payload =
                create_payload(seed + index % seed_count, if index % 5 == 4 { 8 } else { size });
            self.send_stamped(peers[index as usize % peers.len()], payload, hop_count);
        }
        self.append_entry("operation", &id, "")
    }

    pub fn receive_stamped(&mut self, stamp: Stamp, payload: Payload, hop_count: u32) {
        self.verify_stamp("receive_stamped", stamp);
        self.verify_payload("receive_stamped", &payload);
        if hop_count > 0 {
            let random = mix_bits(payload.seed + u64::from(hop_count));
            let peer = if random % 3 == 0 {
                stamp.0
            } else {
                (random / 3 % self.peers.len() as u64) as u32
            };
            self.send_stamped(peer, payload, hop_count - 1);
        }
    }

    /// Makes `count` calls that pass through `route` by tail calls, and return payloads.
    pub fn request_echoes(
        &mut self,
        id: String,
        peer: u32,
        route: Vec<u32>,
        count: u64,
        size: u64,
        seed: u64,
        seed_count: u64,
    ) -> u64 {
        self.expect_notifications(&id, count);
        for index in 0..count {
            let (stamp, seed) = (self.issue_stamp(peer), seed + index % seed_count);
            let handler = Self::handlers().verify_echo(id.clone(), seed, peer);
            self.peers[peer as usize].create_echo(stamp, route.clone(), seed, size).watch(handler);
        }
        self.append_entry("operation", &id, "")
    }

    pub fn create_echo(
        &mut self,
        stamp: Stamp,
        route: Vec<u32>,
        seed: u64,
        size: u64,
    ) -> Reply<Payload> {
        self.verify_stamp("create_echo", stamp);
        let Some((&peer, rest)) = route.split_first() else {
            return Reply::from_value(create_payload(seed, size));
        };
        let stamp = self.issue_stamp(peer);
        let call = self.peers[peer as usize].create_echo(stamp, rest.to_vec(), seed, size);
        if stamp.1 % 2 == 0 { call.tail_call() } else { Reply::from_promise(call.call()) }
    }

    #[handler]
    fn verify_echo(&mut self, id: String, seed: u64, peer: u32, outcome: Outcome<Payload>) {
        self.count_notification(&id);
        match outcome {
            Ok(payload) if payload.seed == seed => self.send_stamped(peer, payload, 0),
            Ok(payload) => self.record_violation(
                "context",
                &format!("{id}: seed={} expected={seed}", payload.seed),
            ),
            Err(rejection) => self.record_violation("retry", &format!("{id}: {rejection}")),
        }
    }

    /// Creates `count` waiters on `peer`. Mode 0 uses `retry_on_upgrade`, 1 retries in the handler, and 2 is durable.
    pub fn request_parked(
        &mut self,
        id: String,
        peer: u32,
        count: u64,
        mode: u32,
        size: u64,
    ) -> u64 {
        self.expect_notifications(&id, count);
        let base = self.log.len() * 100_000;
        for token in base..base + count {
            self.call_park(id.clone(), peer, token, mode, size, 0);
        }
        self.append_entry("operation", &id, "")
    }

    fn call_park(
        &mut self,
        id: String,
        peer: u32,
        token: u64,
        mode: u32,
        size: u64,
        last_incarnation: u32,
    ) {
        let (target, payload) = (self.peers[peer as usize], create_payload(token % 7, size));
        let promise = match mode {
            0 => target.park_idempotent(token, payload).retry_on_upgrade(),
            _ => target.park_stamped(self.issue_stamp(peer), token, mode == 2, payload).call(),
        };
        promise.watch(Self::handlers().verify_parked(
            id,
            peer,
            token,
            mode,
            size,
            last_incarnation,
        ));
    }

    #[idempotent]
    pub fn park_idempotent(&mut self, token: u64, payload: Payload) -> Reply<u64> {
        self.verify_payload("park", &payload);
        let (reply, resolver) = defer_result();
        self.parked.push_back((resolver, token));
        self.add_count("parked", 1);
        reply
    }

    pub fn park_stamped(
        &mut self,
        stamp: Stamp,
        token: u64,
        is_durable: bool,
        payload: Payload,
    ) -> Reply<u64> {
        self.verify_stamp("park_stamped", stamp);
        if !is_durable {
            return self.park_idempotent(token, payload);
        }
        let (reply, resolver) = defer_result();
        self.durable_parked.push_back((resolver.into_durable(), token));
        reply
    }

    pub fn release_parked(&mut self, id: String, count: u64) -> u64 {
        for _ in 0..count {
            let Some((resolver, token)) =
                self.durable_parked.pop_front().or_else(|| self.parked.pop_front())
            else {
                break;
            };
            if resolver.resolve(token) == vatwork_sdk::ResolverStatus::Stale {
                self.record_violation("promise", &format!("stale resolver for token={token}"));
            }
        }
        self.append_entry("operation", &id, "")
    }

    #[handler]
    fn verify_parked(
        &mut self,
        id: String,
        peer: u32,
        token: u64,
        mode: u32,
        size: u64,
        last_incarnation: u32,
        outcome: Outcome<u64>,
    ) {
        match outcome {
            Ok(value) if value == token => {}
            Ok(value) => {
                self.record_violation("name", &format!("{id}: value={value} expected={token}"))
            }
            Err(rejection) => match rejection.get_reason() {
                Reason::Upgraded(marker)
                    if mode == 1
                        && marker.incarnation > last_incarnation
                        && marker.is_from_owner_of(self.peers[peer as usize]) =>
                {
                    self.add_count("manual_retries", 1);
                    if token % 8 == 0 {
                        let other = (mix_bits(token) % self.peers.len() as u64) as u32;
                        self.send_stamped(other, create_payload(token, size), 1);
                    }
                    if token % 256 == 1 {
                        let other = (mix_bits(token) % self.peers.len() as u64) as u32;
                        let derived_id = format!("{id}/{token}/{}", marker.incarnation);
                        self.begin_pipeline(
                            format!("{derived_id}/p"),
                            other,
                            vec![peer],
                            5,
                            size,
                            0,
                        );
                        self.begin_child(
                            format!("{derived_id}/c"),
                            other,
                            20,
                            size,
                            (token / 256 % 3) as u32,
                        );
                    }
                    return self.call_park(id, peer, token, mode, size, marker.incarnation);
                }
                _ => self.record_violation(
                    "outcome",
                    &format!("{id}: mode={mode} last_incarnation={last_incarnation}: {rejection}"),
                ),
            },
        }
        self.count_notification(&id);
    }

    /// Answers after `delay_ms`. The checker compares the caller's outcome with this actor's log.
    pub fn defer_answer(&mut self, id: String, is_durable: bool, delay_ms: u64) -> Reply<u64> {
        let index = self.append_entry("operation", &id, "");
        let (reply, resolver) = defer_result();
        let resolver = if is_durable { resolver.into_durable() } else { resolver };
        self.expect_notifications(&id, 1);
        set_timer(
            Duration::from_millis(delay_ms),
            Self::handlers().release_answer(id, index, resolver),
        );
        reply
    }

    #[timer]
    fn release_answer(&mut self, id: String, index: u64, resolver: Resolver<u64>) {
        self.count_notification(&id);
        self.append_entry("released", &id, "");
        let _ = resolver.resolve(index);
    }

    pub fn request_shared(&mut self, id: String, peer: u32, count: u64, size: u64) -> u64 {
        self.expect_notifications(&id, count);
        for _ in 0..count {
            let stamp = self.issue_stamp(peer);
            self.peers[peer as usize]
                .get_shared(stamp, size)
                .watch(Self::handlers().verify_shared(id.clone()));
        }
        self.append_entry("operation", &id, "")
    }

    pub fn get_shared(&mut self, stamp: Stamp, size: u64) -> Promise<(Payload, TicketRef)> {
        self.verify_stamp("get_shared", stamp);
        *self.shared.get_or_insert_with(|| {
            let (promise, resolver) = create_promise();
            set_timer(
                Duration::from_millis(700),
                Self::handlers().publish_shared(size, resolver.into_durable()),
            );
            promise
        })
    }

    #[timer]
    fn publish_shared(&mut self, size: u64, resolver: Resolver<(Payload, TicketRef)>) {
        self.shared = None;
        let seed = self.log.len() * 1000 + u64::from(self.index);
        let ticket = self.export_ticket(&format!("shared-{seed}"));
        let _ = resolver.resolve((create_payload(seed, size), ticket));
    }

    #[handler]
    fn verify_shared(&mut self, id: String, outcome: Outcome<(Payload, TicketRef)>) {
        match outcome {
            Ok((payload, ticket)) => {
                self.verify_payload(&id, &payload);
                ticket.get_identity().watch(
                    Self::handlers().verify_identity(id, format!("shared-{}", payload.seed)),
                );
            }
            Err(rejection) => {
                self.count_notification(&id);
                self.record_violation("promise", &format!("{id}: {rejection}"));
            }
        }
    }

    #[handler]
    fn verify_identity(&mut self, id: String, expected: String, outcome: Outcome<String>) {
        self.count_notification(&id);
        let actual = outcome.unwrap_or_else(|rejection| describe_rejection(&rejection));
        if actual != expected {
            self.record_violation("name", &format!("{id}: identity={actual} expected={expected}"));
        }
    }

    /// Passes `count` new objects along `route`. The bodies are equal, and only their references differ.
    pub fn pass_tickets(&mut self, id: String, route: Vec<u32>, count: u64, size: u64) -> u64 {
        self.expect_notifications(&id, count);
        for index in 0..count {
            let identity = format!("{id}/{index}");
            let (ticket, stamp) = (self.export_ticket(&identity), self.issue_stamp(route[0]));
            self.peers[route[0] as usize]
                .receive_ticket(stamp, route[1..].to_vec(), ticket, create_payload(3, size))
                .watch(Self::handlers().verify_identity(id.clone(), identity));
        }
        self.append_entry("operation", &id, "")
    }

    pub fn receive_ticket(
        &mut self,
        stamp: Stamp,
        route: Vec<u32>,
        ticket: TicketRef,
        payload: Payload,
    ) -> Reply<String> {
        self.verify_stamp("receive_ticket", stamp);
        let (reply, resolver) = defer_result();
        self.forward_ticket(route, ticket, resolver, payload);
        reply
    }

    pub fn forward_ticket(
        &mut self,
        route: Vec<u32>,
        ticket: TicketRef,
        resolver: Resolver<String>,
        payload: Payload,
    ) {
        self.verify_payload("forward_ticket", &payload);
        match route.split_first() {
            Some((&peer, rest)) => self.peers[peer as usize]
                .forward_ticket(rest.to_vec(), ticket, resolver, payload)
                .send(),
            None => drop(ticket.get_identity().forward(resolver)),
        }
    }

    pub fn send_pipelined(
        &mut self,
        id: String,
        peer: u32,
        route: Vec<u32>,
        count: u64,
        size: u64,
        delay_ms: u64,
    ) -> u64 {
        self.begin_pipeline(id.clone(), peer, route, count, size, delay_ms);
        self.append_entry("operation", &id, "")
    }

    fn begin_pipeline(
        &mut self,
        id: String,
        peer: u32,
        route: Vec<u32>,
        count: u64,
        size: u64,
        delay_ms: u64,
    ) {
        let stamp = self.issue_stamp(peer);
        let promise =
            self.peers[peer as usize].create_ticket(stamp, id.clone(), route, delay_ms).call();
        self.expect_notifications(&id, 1);
        promise.watch(Self::handlers().finish_pipeline(id.clone(), count, promise));
        for sequence in 0..count {
            let payload = create_payload(sequence % 3, if sequence % 2 == 0 { size } else { 8 });
            promise.pipeline().receive_pipelined(id.clone(), sequence, payload).send();
        }
        self.add_count("pipelined_sent", count + 3);
    }

    pub fn get_ticket_promise(
        &mut self,
        id: String,
        peer: u32,
        delay_ms: u64,
    ) -> Vec<Promise<TicketRef>> {
        let stamp = self.issue_stamp(peer);
        vec![self.peers[peer as usize].create_ticket(stamp, id, Vec::new(), delay_ms).call()]
    }

    pub fn create_ticket(
        &mut self,
        stamp: Stamp,
        id: String,
        route: Vec<u32>,
        delay_ms: u64,
    ) -> Reply<TicketRef> {
        self.verify_stamp("create_ticket", stamp);
        if let Some((&peer, rest)) = route.split_first() {
            let stamp = self.issue_stamp(peer);
            let call = self.peers[peer as usize].create_ticket(stamp, id, rest.to_vec(), delay_ms);
            return if stamp.1 % 2 == 0 {
                call.tail_call()
            } else {
                Reply::from_promise(call.call())
            };
        }
        let ticket = self.export_ticket(&id);
        if delay_ms == 0 {
            return Reply::from_value(ticket);
        }
        let (reply, resolver) = defer_result();
        set_timer(
            Duration::from_millis(delay_ms),
            Self::handlers().release_ticket(ticket, resolver.into_durable()),
        );
        reply
    }

    #[timer]
    fn release_ticket(&mut self, ticket: TicketRef, resolver: Resolver<TicketRef>) {
        let _ = resolver.resolve(ticket);
    }

    #[handler]
    fn finish_pipeline(
        &mut self,
        id: String,
        count: u64,
        promise: Promise<TicketRef>,
        outcome: Outcome<TicketRef>,
    ) {
        self.count_notification(&id);
        match outcome {
            Ok(ticket) => {
                ticket.receive_pipelined(id.clone(), count, create_payload(0, 0)).send();
                promise
                    .pipeline()
                    .receive_pipelined(id.clone(), count + 1, create_payload(0, 0))
                    .send();
                ticket.receive_pipelined(id, count + 2, create_payload(0, 0)).send();
            }
            Err(rejection) => self.record_violation("promise", &format!("{id}: {rejection}")),
        }
    }

    pub fn arm_timeout(&mut self, id: String, payment_id: String, delay_ms: u64) -> u64 {
        self.arm_local_timeout(payment_id, delay_ms);
        self.append_entry("operation", &id, "")
    }

    pub fn arm_local_timeout(&mut self, id: String, delay_ms: u64) {
        self.expect_notifications(&id, 1);
        let due_us = get_unix_time_us() + delay_ms * 1000;
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout(id, due_us));
    }

    #[timer]
    fn record_timeout(&mut self, id: String, due_us: u64) {
        self.count_notification(&id);
        self.append_entry("timeout", &id, &(get_unix_time_us() as i64 - due_us as i64).to_string());
    }

    /// `peer` is in this shard, so the payment is saved there before the timer is set.
    pub fn pay_locally(
        &mut self,
        id: String,
        peer: u32,
        next_peer: u32,
        count: u64,
        size: u64,
    ) -> u64 {
        self.peers[peer as usize].arm_local_timeout(id.clone(), 0).send();
        for index in 0..count {
            self.send_stamped(peer, create_payload(index, size), 1);
        }
        self.peers[peer as usize].receive_payment(id.clone(), next_peer, size).send();
        self.append_entry("operation", &id, "")
    }

    pub fn receive_payment(&mut self, id: String, next_peer: u32, size: u64) {
        self.send_stamped(next_peer, create_payload(4, size), 0);
        self.append_entry("payment", &id, "");
    }

    /// Spawns a child that sends `count` messages to `peer`, which monitors it, and then terminates.
    pub fn spawn_child(&mut self, id: String, peer: u32, count: u64, size: u64, mode: u32) -> u64 {
        self.begin_child(id.clone(), peer, count, size, mode);
        self.append_entry("operation", &id, "")
    }

    fn begin_child(&mut self, id: String, peer: u32, count: u64, size: u64, mode: u32) {
        let (spawner, module) = self.spawner.expect("the actor has no spawner");
        self.add_count("children", 1);
        spawner
            .spawn::<ActorRef>(module, &arguments! { index: u32::MAX }, Default::default())
            .watch(Self::handlers().introduce_child(id, peer, count, size, mode));
    }

    #[handler]
    fn introduce_child(
        &mut self,
        id: String,
        peer: u32,
        count: u64,
        size: u64,
        mode: u32,
        child: Outcome<Spawned<ActorRef>>,
    ) {
        match child {
            Ok(child) => self.peers[peer as usize]
                .monitor_child(id, child.root, child.admin, count, size, mode)
                .send(),
            Err(rejection) => self.record_violation("rejection", &format!("{id}: {rejection}")),
        }
    }

    /// Mode 0 exits in the sending delivery, 1 in the next one, and 2 is terminated through its `Admin`.
    pub fn monitor_child(
        &mut self,
        id: String,
        child: ActorRef,
        admin: AdminRef,
        count: u64,
        size: u64,
        mode: u32,
    ) {
        self.add_count("monitored_children", 1);
        self.expect_notifications(&id, 4);
        let third_party = self.peers[(mix_bits(self.log.len()) % self.peers.len() as u64) as usize];
        child.monitor().watch(Self::handlers().verify_proof(id.clone(), child, count));
        third_party.get_proof(child).watch(Self::handlers().verify_proof(id.clone(), child, count));
        child.park_idempotent(0, create_payload(0, 0)).watch(Self::handlers().verify_terminated(
            id.clone(),
            child,
            count,
        ));
        let handler =
            Self::handlers().verify_final_result(id.clone(), (mode == 2).then_some(admin));
        child.send_finals(id, Self::get_ref(), count, size, mode == 0).watch(handler);
        if mode == 1 {
            child.exit_component().send();
        }
    }

    pub fn get_proof(&self, subject: ActorRef) -> Promise<Termination> {
        subject.monitor()
    }

    pub fn send_finals(
        &self,
        id: String,
        receiver: ActorRef,
        count: u64,
        size: u64,
        must_exit: bool,
    ) -> Payload {
        for sequence in 0..count {
            receiver.receive_final(id.clone(), sequence, create_payload(sequence, size)).send();
        }
        if must_exit {
            exit("finished");
        }
        create_payload(5, size)
    }

    pub fn exit_component(&self) {
        exit("finished");
    }

    pub fn receive_final(&mut self, id: String, sequence: u64, payload: Payload) {
        let expected = self.final_counts.get(&id).unwrap_or(0);
        if sequence != expected {
            self.record_violation(
                "order",
                &format!("{id}: final sequence={sequence} expected={expected}"),
            );
        }
        self.final_counts.insert(&id, expected + 1);
        self.send_stamped((self.index + 1) % self.peers.len() as u32, payload, 0);
    }

    #[handler]
    fn verify_final_result(
        &mut self,
        id: String,
        admin: Option<AdminRef>,
        outcome: Outcome<Payload>,
    ) {
        self.count_notification(&id);
        self.append_entry("final_result", &id, "");
        match outcome {
            Ok(payload) => self.verify_payload(&id, &payload),
            Err(rejection) => {
                self.record_violation("final-result", &format!("{id}: final result: {rejection}"))
            }
        }
        if let Some(admin) = admin {
            admin.terminate("finished").send();
        }
    }

    #[handler]
    fn verify_terminated(
        &mut self,
        id: String,
        child: ActorRef,
        count: u64,
        outcome: Outcome<u64>,
    ) {
        match outcome.as_ref().err().and_then(|rejection| rejection.get_proof_for(child)) {
            Some(proof) => self.verify_proof(id, child, count, Ok(proof)),
            None => {
                self.count_notification(&id);
                self.record_violation(
                    "proof",
                    &format!("{id}: no proof in {:?}", outcome.map_err(|error| error.to_string())),
                );
            }
        }
    }

    #[handler]
    fn verify_proof(
        &mut self,
        id: String,
        child: ActorRef,
        count: u64,
        proof: Outcome<Termination>,
    ) {
        self.count_notification(&id);
        self.append_entry("proof", &id, "");
        let final_count = self.final_counts.get(&id).unwrap_or(0);
        if !proof.is_ok_and(|proof| proof.applies_to(child) && !proof.applies_to(Self::get_ref())) {
            self.record_violation("proof", &format!("{id}: invalid proof"));
        } else if final_count != count {
            self.record_violation(
                "proof-order",
                &format!("{id}: proof after {final_count} of {count} messages"),
            );
        }
    }

    /// Spawns a hub with `count` waiters in each of `waiters`, upgrades it `upgrade_count` times and terminates it.
    pub fn spawn_hub(
        &mut self,
        id: String,
        waiters: Vec<u32>,
        count: u64,
        mode: u32,
        upgrade_count: u32,
        delay_ms: u64,
    ) -> u64 {
        let (spawner, module) = self.spawner.expect("the actor has no spawner");
        self.expect_notifications(&id, 1);
        spawner
            .spawn::<ActorRef>(module, &arguments! { index: u32::MAX }, Default::default())
            .watch(Self::handlers().introduce_hub(
                id.clone(),
                waiters,
                count,
                mode,
                upgrade_count,
                delay_ms,
            ));
        self.append_entry("operation", &id, "")
    }

    #[handler]
    fn introduce_hub(
        &mut self,
        id: String,
        waiters: Vec<u32>,
        count: u64,
        mode: u32,
        upgrade_count: u32,
        delay_ms: u64,
        hub: Outcome<Spawned<ActorRef>>,
    ) -> Result<()> {
        let hub = hub?;
        for waiter in waiters {
            self.peers[waiter as usize].wait_for_hub(id.clone(), hub.root, count, mode).send();
        }
        set_timer(
            Duration::from_millis(1500),
            Self::handlers().advance_hub(id, hub.admin, upgrade_count, delay_ms),
        );
        Ok(())
    }

    #[timer]
    fn advance_hub(&mut self, id: String, admin: AdminRef, upgrade_count: u32, delay_ms: u64) {
        if upgrade_count == 0 {
            self.count_notification(&id);
            self.add_count("terminated_hubs", 1);
            return admin.terminate("finished").send();
        }
        let (_, module) = self.spawner.expect("the actor has no spawner");
        admin
            .upgrade(
                module,
                &arguments! { id: id.clone(), peer: 0u32, must_fail: false },
                Default::default(),
            )
            .send();
        self.add_count("hub_upgrades", 1);
        set_timer(
            Duration::from_millis(delay_ms),
            Self::handlers().advance_hub(id, admin, upgrade_count - 1, delay_ms),
        );
    }

    pub fn wait_for_hub(&mut self, id: String, hub: ActorRef, count: u64, mode: u32) {
        self.expect_notifications(&id, count);
        for index in 0..count {
            let mode = if mode == 4 { index as u32 % 4 } else { mode };
            self.call_hub(id.clone(), hub, mode, 0);
        }
    }

    fn call_hub(&mut self, id: String, hub: ActorRef, mode: u32, last_incarnation: u32) {
        let ticket =
            (mode == 3).then(|| Ticket { identity: id.clone(), next_sequence: 0 }.export());
        hub.hold_call(mode, ticket).watch(Self::handlers().verify_hub_rejection(
            id,
            hub,
            mode,
            last_incarnation,
        ));
    }

    /// Mode 0 holds a transient resolver, 1 a durable one, 2 follows one shared promise, and 3 also holds `ticket`.
    pub fn hold_call(&mut self, mode: u32, ticket: Option<TicketRef>) -> Reply<u64> {
        if mode == 2 {
            return Reply::from_promise(*self.transient_promise.get_or_insert_with(|| {
                let (promise, resolver) = create_promise();
                self.parked.push_back((resolver, 0));
                promise
            }));
        }
        let (reply, resolver) = defer_result();
        match ticket {
            Some(ticket) => drop(set_timer(
                Duration::from_secs(3600),
                Self::handlers().drop_held_call(ticket, resolver),
            )),
            None if mode == 1 => self.durable_parked.push_back((resolver.into_durable(), 0)),
            None => self.parked.push_back((resolver, 0)),
        }
        reply
    }

    #[timer]
    fn drop_held_call(_ticket: TicketRef, _resolver: Resolver<u64>) {}

    #[handler]
    fn verify_hub_rejection(
        &mut self,
        id: String,
        hub: ActorRef,
        mode: u32,
        last_incarnation: u32,
        outcome: Outcome<u64>,
    ) {
        let rejection = outcome.err().expect("the hub resolves no call");
        self.add_count("hub_rejections", 1);
        match rejection.get_reason() {
            Reason::Upgraded(marker)
                if mode != 1
                    && marker.incarnation > last_incarnation
                    && marker.is_from_owner_of(hub) =>
            {
                return self.call_hub(id, hub, mode, marker.incarnation);
            }
            Reason::Terminated(proof) if proof.applies_to(hub) => {}
            _ if mode == 2 && rejection.get_proof_for(hub).is_some() => {}
            _ => self.record_violation(
                "outcome",
                &format!("{id}: hub mode={mode} last_incarnation={last_incarnation}: {rejection}"),
            ),
        }
        self.count_notification(&id);
    }

    pub fn read_log(&self, start_index: u64, limit: u64) -> Vec<Entry> {
        self.log.range(start_index..start_index + limit).map(|(_, entry)| entry).collect()
    }

    /// Returns `(sent, received, counters, outstanding_count, outstanding_sample, parked_count)`.
    pub fn get_summary(
        &self,
    ) -> (Vec<(u32, u64)>, Vec<(u32, u64)>, BTreeMap<String, u64>, (u64, Vec<(String, u64)>, u64))
    {
        let list_pairs =
            |map: &BTreeMap<u32, u64>| map.iter().map(|(&peer, &count)| (peer, count)).collect();
        let parked_count = self.parked.len() + self.durable_parked.len();
        let outstanding =
            (self.outstanding.len(), self.outstanding.iter().take(5).collect(), parked_count);
        (list_pairs(&self.sent), list_pairs(&self.received), self.counters.clone(), outstanding)
    }
}

component!(Actor, Ticket);

//! Creates every kind of in-flight state, and checks the order and content of what it receives.
//! It builds with the SDKs of 0.1 and 0.2.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Agent {
    /// `sent:STREAM`, `received:STREAM`, `outcome:KIND`, `violation:KIND` and others.
    counters: Map<String, u64>,
    log: Map<u64, String>,
    is_failing: bool,
    held_results: Queue<Resolver<ByteBuf>>,
    held_targets: Queue<Resolver<AgentRef>>,
    tickets: Queue<TicketRef>,
    leases: Queue<LeaseRef>,
    blobs: Map<u64, ByteBuf>,
}

#[data]
pub struct Ticket {
    number: u64,
}

#[object]
impl Ticket {
    pub fn get_number(&self) -> u64 {
        self.number
    }
}

#[data]
pub struct Lease {
    number: u64,
}

#[object(transient)]
impl Lease {
    pub fn get_number(&self) -> u64 {
        self.number
    }
}

fn create_payload(seed: u64, byte_count: u64) -> ByteBuf {
    let mut bytes = vec![seed as u8; byte_count as usize];
    for chunk in bytes.chunks_exact_mut(512) {
        chunk[..8].copy_from_slice(&seed.to_le_bytes());
    }
    ByteBuf::from(bytes)
}

#[object]
impl Agent {
    /// With `registry`, the start sends it one `record_entry`.
    #[init]
    fn new(registry: Option<AgentRef>) -> Self {
        if let Some(registry) = registry {
            registry.record_entry("started".into(), None).send();
        }
        Self::default()
    }

    fn increment_counter(&mut self, name: String) -> u64 {
        let count = self.counters.get(&name).unwrap_or(0);
        self.counters.insert(&name, count + 1);
        count
    }

    fn check_not_failing(&self) -> Result<()> {
        if self.is_failing { Err("is_failing=true".into()) } else { Ok(()) }
    }

    pub fn get_counters(&self) -> Vec<(String, u64)> {
        self.counters.iter().collect()
    }

    pub fn get_log(&self) -> Vec<String> {
        self.log.iter().map(|(_, entry)| entry).collect()
    }

    pub fn get_version(&self) -> u32 {
        if cfg!(feature = "v2") { 2 } else { 1 }
    }

    pub fn trap_in_v2(&self) {
        assert!(!cfg!(feature = "v2"), "defect of version 2");
    }

    pub fn set_failing(&mut self, is_failing: bool) {
        self.is_failing = is_failing;
    }

    pub fn record_entry(&mut self, entry: String, padding: Option<String>) -> Result<u64> {
        let _ = padding;
        self.check_not_failing()?;
        self.log.insert(&self.log.len(), entry);
        Ok(self.log.len())
    }

    pub fn send_entries(&self, target: AgentRef, entries: Vec<String>, exits: bool) {
        entries.into_iter().for_each(|entry| target.record_entry(entry, None).send());
        if exits {
            exit("all entries were sent");
        }
    }

    pub fn receive_item(
        &mut self,
        stream: String,
        sequence: u64,
        byte_count: u64,
        payload: ByteBuf,
    ) -> Result<ByteBuf> {
        self.check_not_failing()?;
        if self.increment_counter(format!("received:{stream}")) != sequence {
            self.increment_counter(format!("violation:order:{stream}"));
        }
        if payload != create_payload(sequence, byte_count) {
            self.increment_counter(format!("violation:payload:{stream}"));
        }
        Ok(payload)
    }

    pub fn send_items(
        &mut self,
        target: AgentRef,
        stream: String,
        count: u64,
        byte_count: u64,
        is_call: bool,
    ) {
        for _ in 0..count {
            let sequence = self.increment_counter(format!("sent:{stream}"));
            let call = target.receive_item(
                stream.clone(),
                sequence,
                byte_count,
                create_payload(sequence, byte_count),
            );
            if is_call {
                self.increment_counter("watched".into());
                call.watch(Self::handlers().check_result(sequence, byte_count));
            } else {
                call.send();
            }
        }
    }

    /// Repeats `send_items` from a timer.
    pub fn start_stream(
        &mut self,
        target: AgentRef,
        stream: String,
        count: u64,
        byte_count: u64,
        is_call: bool,
        round_count: u64,
    ) {
        self.continue_stream(target, stream, count, byte_count, is_call, round_count);
    }

    #[timer]
    fn continue_stream(
        &mut self,
        target: AgentRef,
        stream: String,
        count: u64,
        byte_count: u64,
        is_call: bool,
        round_count: u64,
    ) {
        if round_count > 0 {
            self.send_items(target, stream.clone(), count, byte_count, is_call);
            let handler = Self::handlers().continue_stream(
                target,
                stream,
                count,
                byte_count,
                is_call,
                round_count - 1,
            );
            set_timer(Duration::from_millis(50), handler);
        }
    }

    #[handler]
    fn check_result(
        &mut self,
        seed: u64,
        byte_count: u64,
        outcome: Outcome<ByteBuf>,
    ) -> Result<()> {
        self.check_not_failing()?;
        self.increment_counter("notified".into());
        self.increment_counter(match outcome {
            Ok(payload) if payload == create_payload(seed, byte_count) => {
                "outcome:fulfilled".into()
            }
            Ok(_) => "violation:result".into(),
            Err(rejection)
                if rejection
                    .get_chain()
                    .iter()
                    .any(|reason| matches!(reason, Reason::Upgraded(_))) =>
            {
                "outcome:upgraded".into()
            }
            Err(_) => "outcome:rejected".into(),
        });
        Ok(())
    }

    pub fn hold_result(&mut self, is_durable: bool) -> Reply<ByteBuf> {
        let (reply, resolver) = defer_result();
        self.held_results.push_back(if is_durable { resolver.into_durable() } else { resolver });
        reply
    }

    pub fn await_results(
        &mut self,
        target: AgentRef,
        count: u64,
        is_durable: bool,
        byte_count: u64,
    ) {
        for _ in 0..count {
            self.increment_counter("watched".into());
            target.hold_result(is_durable).watch(Self::handlers().check_result(7, byte_count));
        }
    }

    pub fn hold_target(&mut self) -> Reply<AgentRef> {
        let (reply, resolver) = defer_result();
        self.held_targets.push_back(resolver.into_durable());
        reply
    }

    pub fn pipeline_items(
        &mut self,
        target: AgentRef,
        stream: String,
        count: u64,
        byte_count: u64,
    ) {
        let promise = target.hold_target().call();
        for _ in 0..count {
            let sequence = self.increment_counter(format!("sent:{stream}"));
            promise
                .pipeline()
                .receive_item(
                    stream.clone(),
                    sequence,
                    byte_count,
                    create_payload(sequence, byte_count),
                )
                .send();
        }
    }

    /// Returns the number of results that are still held.
    pub fn release_held(&mut self, count: u64, byte_count: u64) -> u64 {
        while let Some(resolver) = self.held_targets.pop_front() {
            let _ = resolver.resolve(Self::get_ref());
        }
        for _ in 0..count {
            let Some(resolver) = self.held_results.pop_front() else { break };
            let _ = resolver.resolve(create_payload(7, byte_count));
        }
        self.held_results.len()
    }

    pub fn give_objects(&self, target: AgentRef, count: u64) {
        let tickets = (0..count).map(|number| Ticket { number }.export()).collect();
        let leases = (0..count).map(|number| Lease { number }.export()).collect();
        target.store_objects(tickets, leases).send();
    }

    pub fn store_objects(&mut self, tickets: Vec<TicketRef>, leases: Vec<LeaseRef>) -> Result<()> {
        self.check_not_failing()?;
        tickets.into_iter().for_each(|ticket| self.tickets.push_back(ticket));
        leases.into_iter().for_each(|lease| self.leases.push_back(lease));
        Ok(())
    }

    pub fn give_resolver(&mut self, target: AgentRef) {
        let (promise, resolver) = create_promise();
        self.increment_counter("watched".into());
        promise.watch(Self::handlers().check_result(7, 0));
        target.use_resolver(resolver).send();
    }

    pub fn use_resolver(&mut self, resolver: Resolver<ByteBuf>) -> Result<()> {
        self.check_not_failing()?;
        self.increment_counter("used_resolver".into());
        let _ = resolver.resolve(create_payload(7, 0));
        Ok(())
    }

    pub fn store_blobs(&mut self, count: u64, byte_count: u64) {
        for _ in 0..count {
            let key = self.blobs.len();
            self.blobs.insert(&key, create_payload(key, byte_count));
        }
    }

    /// Removes and checks every blob, and returns their count.
    pub fn consume_blobs(&mut self) -> u64 {
        let count = self.blobs.len();
        while let Some((key, blob)) = self.blobs.pop_first() {
            if blob != create_payload(key, blob.len() as u64) {
                self.increment_counter("violation:blob".into());
            }
        }
        count
    }

    pub fn set_timers(&mut self, count: u64, delay_ms: u64, byte_count: u64) {
        for index in 0..count {
            self.increment_counter("timers_set".into());
            set_timer(
                Duration::from_millis(delay_ms),
                Self::handlers().fire_timer(index, create_payload(index, byte_count)),
            );
        }
    }

    #[timer]
    fn fire_timer(&mut self, seed: u64, payload: ByteBuf) -> Result<()> {
        self.check_not_failing()?;
        let is_intact = payload == create_payload(seed, payload.len() as u64);
        self.increment_counter(if is_intact { "timers_fired" } else { "violation:timer" }.into());
        Ok(())
    }

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_deadline());
    }

    #[timer]
    fn record_deadline(&mut self) -> Result<()> {
        self.record_entry("deadline".into(), None).map(drop)
    }

    pub fn monitor_peer(&self, target: AgentRef) {
        target.monitor().watch(Self::handlers().record_termination());
    }

    #[handler]
    fn record_termination(&mut self, proof: Outcome<Termination>) -> Result<()> {
        self.record_entry(if proof.is_ok() { "proof" } else { "monitor rejected" }.into(), None)
            .map(drop)
    }

    pub fn spawn_children(&mut self, spawner: SpawnerRef, module: ModuleHash, count: u64) {
        for _ in 0..count {
            self.increment_counter("spawns_requested".into());
            spawner
                .spawn::<AgentRef>(module, &arguments! {}, Default::default())
                .watch(Self::handlers().finish_spawn());
        }
    }

    #[handler]
    fn finish_spawn(&mut self, child: Outcome<Spawned<AgentRef>>) {
        self.increment_counter(if child.is_ok() { "spawned" } else { "violation:spawn" }.into());
    }
}

component!(Agent, Ticket, Lease);

//! The escrows and contracts of `proof_before_join.py`. They only record events; the script checks them.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Clone)]
pub struct Plan {
    id: u64,
    refusal_count: u32,
    upgrade_count: u32,
    pipelined_count: u32,
    direct_count: u32,
    loop_count: u32,
    is_error: bool,
    is_retried: bool,
    is_joined: bool,
}

#[data]
pub struct Party {
    spawner: SpawnerRef,
    module: ModuleHash,
    log: Map<u64, (u64, String)>,
    peers: Vec<PartyRef>,
}

#[object]
impl Party {
    #[init]
    fn new(spawner: SpawnerRef, module: ModuleHash) -> Self {
        Self { spawner, module, log: Map::new(), peers: Vec::new() }
    }

    pub fn set_peers(&mut self, peers: Vec<PartyRef>) {
        self.peers = peers;
    }

    fn append_event(&mut self, id: u64, event: String) {
        self.log.insert(&self.log.len(), (id, event));
    }

    pub fn read_log(&self, start_index: u64) -> Vec<(u64, String)> {
        self.log.range(start_index..start_index + 4000).map(|(_, entry)| entry).collect()
    }

    pub fn start_trade(&mut self, plan: Plan, peer_index: u32) {
        self.append_event(plan.id, "start".into());
        self.peers[peer_index as usize]
            .spawn_contract()
            .watch(Self::handlers().monitor_contract(plan));
    }

    pub fn spawn_contract(&self) -> Reply<Spawned<PartyRef>> {
        let arguments = arguments! { spawner: self.spawner, module: self.module };
        self.spawner.spawn(self.module, &arguments, Default::default()).tail_call()
    }

    #[handler]
    fn monitor_contract(&self, plan: Plan, contract: Outcome<Spawned<PartyRef>>) -> Result<()> {
        let contract = contract?;
        contract.root.monitor().watch(Self::handlers().record_proof(plan.id, contract.root));
        contract.root.start_loops(Self::get_ref(), plan.loop_count).send();
        Self::send_attempt(plan, contract, 0);
        Ok(())
    }

    /// The errors of these loops are in back-off when the contract is upgraded or exits.
    pub fn start_loops(&self, bank: PartyRef, loop_count: u32) {
        for _ in 0..loop_count {
            bank.get_price(true).watch(Self::handlers().continue_loop(bank));
        }
    }

    #[handler]
    fn continue_loop(&self, bank: PartyRef, _answer: Outcome<u64>) {
        self.start_loops(bank, 1);
    }

    pub fn get_price(&self, must_fail: bool) -> Result<u64> {
        if must_fail { Err("busy".into()) } else { Ok(1) }
    }

    pub fn record_price(&mut self, id: u64, must_fail: bool) -> Result<u64> {
        self.append_event(id, "price".into());
        self.get_price(must_fail)
    }

    fn send_attempt(plan: Plan, contract: Spawned<PartyRef>, attempt: u32) {
        let call =
            contract.root.settle_trade(plan.clone(), attempt, Self::get_ref(), contract.admin);
        let promise = if plan.is_retried { call.retry_on_upgrade() } else { call.call() };
        if plan.is_joined {
            // With loop_count=1 the join's second call waits behind a backlog.
            for _ in 0..if plan.loop_count == 1 { 2000 } else { 0 } {
                Self::get_ref().get_price(false).send();
            }
            join((promise, Self::get_ref().record_price(plan.id, false).call()))
                .watch(Self::handlers().record_joined_answer(plan, contract, attempt));
        } else {
            promise.watch(Self::handlers().record_answer(plan, contract, attempt));
        }
    }

    #[idempotent]
    pub fn settle_trade(
        &self,
        plan: Plan,
        attempt: u32,
        escrow: PartyRef,
        admin: AdminRef,
    ) -> Result<Reply<u64>> {
        if attempt < plan.refusal_count {
            return Err("busy".into());
        }
        let (reply, resolver) = defer_result();
        if get_incarnation() <= plan.upgrade_count {
            set_timer(Duration::from_secs(3600), Self::handlers().drop_resolver(resolver));
            admin.upgrade(self.module, &(), Default::default()).send();
            return Ok(reply);
        }
        let (target, target_resolver) = create_promise::<PartyRef>();
        for sequence in 0..plan.pipelined_count {
            target.pipeline().receive_payment(plan.id, sequence).send();
        }
        target_resolver.resolve(escrow);
        for offset in 0..plan.direct_count {
            escrow.receive_payment(plan.id, plan.pipelined_count + offset).send();
        }
        let _ = if plan.is_error { resolver.reject("declined") } else { resolver.resolve(plan.id) };
        // A delivery that sends to a promise before resolving it cannot exit.
        match plan.pipelined_count {
            0 => self.exit_component(),
            _ => Self::get_ref().exit_component().send(),
        }
        Ok(reply)
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    #[timer]
    fn drop_resolver(_resolver: Resolver<u64>) {}

    pub fn receive_payment(&mut self, id: u64, sequence: u32) {
        self.append_event(id, format!("payment {sequence}"));
        if sequence == 0 {
            set_timer(Duration::from_millis(20), Self::handlers().record_timeout(id));
        }
    }

    #[timer]
    fn record_timeout(&mut self, id: u64) {
        self.append_event(id, "timeout".into());
    }

    #[handler]
    fn record_joined_answer(
        &mut self,
        plan: Plan,
        contract: Spawned<PartyRef>,
        attempt: u32,
        answers: (Outcome<u64>, Outcome<u64>),
    ) {
        self.record_answer(plan, contract, attempt, answers.0);
    }

    #[handler]
    fn record_answer(
        &mut self,
        plan: Plan,
        contract: Spawned<PartyRef>,
        attempt: u32,
        answer: Outcome<u64>,
    ) {
        let rejection = match answer {
            Ok(value) => return self.append_event(plan.id, format!("answer {value}")),
            Err(rejection) => rejection,
        };
        match rejection.get_reason() {
            Reason::Upgraded(marker) if marker.is_from_owner_of(contract.root) => {
                self.append_event(plan.id, format!("answer upgraded {}", marker.incarnation));
                Self::send_attempt(plan, contract, attempt);
            }
            _ => {
                let error = rejection.get_error::<String>().unwrap_or(rejection.to_string());
                self.append_event(plan.id, format!("answer {error}"));
                if error == "busy" {
                    Self::send_attempt(plan, contract, attempt + 1);
                }
            }
        }
    }

    #[handler]
    fn record_proof(&mut self, id: u64, contract: PartyRef, proof: Outcome<Termination>) {
        let is_valid = proof.is_ok_and(|proof| proof.applies_to(contract));
        self.append_event(id, if is_valid { "proof" } else { "invalid proof" }.into());
    }
}

component!(Party);

//! Escrows, and with the feature `contract` the contracts that they spawn for each trade.
//!
//! An escrow logs every delivery as the recorder does. It refunds on any proof of a contract's termination, so a false
//! or early proof makes the two sides of a trade disagree.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

const DEFECTIVE_VERSION: u32 = 3;
const VERSION: u32 = match (cfg!(feature = "defective"), cfg!(feature = "v2")) {
    (true, _) => DEFECTIVE_VERSION,
    (_, true) => 2,
    _ => 1,
};
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
const LEDGER: Stream<Event> = Stream::new("ledger");
const CONTRACTS: Stream<Event> = Stream::new("contracts");

/// A copy of an entry of an escrow's log, or of a contract's `events`.
#[data]
struct Event {
    /// The escrow's name, or the trade's ID.
    source: String,
    index: u64,
    fields: Vec<String>,
}

/// `(kind, operation_id, detail, incarnation, version, generation)`.
type Entry = (String, String, String, u32, u32, u32);
/// `(log_index, incarnation)`.
type Receipt = (u64, u32);

#[data]
#[derive(Clone)]
pub struct Terms {
    buyer_amount: u64,
    seller_amount: u64,
    /// Otherwise the contract sends its verdict in messages.
    uses_decision: bool,
    is_deadline_ordered: bool,
    deadline_ms: u64,
    /// Once both sides are locked: `commit`, `confirm` (wait for the buyer), or `abandon` (exit undecided).
    ending: String,
    /// What the buyer does to the contract: `none`, `upgrade`, `move` or `terminate`.
    intervention: String,
    intervention_delay_ms: u64,
    move_shard: u32,
}

#[data]
struct Lock {
    amount: u64,
    payee: EscrowRef,
}

#[data]
pub struct Escrow {
    name: String,
    spawner: SpawnerRef,
    contract_module: ModuleHash,
    balance: u64,
    log: Map<u64, Entry>,
    peers: BTreeMap<String, EscrowRef>,
    locks: Map<String, Lock>,
    contracts: Map<String, ContractRef>,
    /// Spawns and monitors without an outcome.
    pending_count: u64,
    next_heartbeat: u64,
}

#[data]
pub struct Note {}

#[object]
impl Note {}

fn describe_proof(proof: &Outcome<Termination>, contract: ContractRef) -> String {
    match proof {
        Ok(proof) if proof.applies_to(contract) => "valid".into(),
        Ok(_) => "inapplicable".into(),
        Err(rejection) => format!("rejected {rejection}"),
    }
}

fn describe_outcome<T>(outcome: &Outcome<T>, contract: ContractRef) -> String {
    match outcome.as_ref().map_err(|rejection| (rejection, rejection.get_reason())) {
        Ok(_) => "fulfilled".into(),
        Err((_, Reason::Upgraded(marker))) => format!("upgraded {}", marker.incarnation),
        Err((rejection, _)) if rejection.get_proof_for(contract).is_some() => "terminated".into(),
        Err((rejection, _)) => format!("rejected {rejection}"),
    }
}

#[object]
impl Escrow {
    #[init]
    fn new(name: String, spawner: SpawnerRef, contract_module: ModuleHash, balance: u64) -> Self {
        Self {
            name,
            spawner,
            contract_module,
            balance,
            log: Map::new(),
            peers: BTreeMap::new(),
            locks: Map::new(),
            contracts: Map::new(),
            pending_count: 0,
            next_heartbeat: 0,
        }
    }

    /// The rollback after a halt passes no `id`.
    #[on_upgrade]
    fn record_upgrade(&mut self, id: Option<String>) {
        self.append_entry("upgrade", &id.unwrap_or_default(), "");
        set_unordered_timer(Duration::ZERO, Self::handlers().check_version());
    }

    #[timer]
    fn check_version() {
        assert_ne!(VERSION, DEFECTIVE_VERSION, "the defective version is running");
    }

    fn append_entry(&mut self, kind: &str, id: &str, detail: &str) -> Receipt {
        let (index, incarnation) = (self.log.len(), get_incarnation());
        let entry = (kind.into(), id.into(), detail.into(), incarnation, VERSION, get_generation());
        self.log.insert(&index, entry);
        let fields = vec![kind.into(), id.into(), detail.into(), get_generation().to_string()];
        LEDGER.append(&Event { source: self.name.clone(), index, fields });
        (index, incarnation)
    }

    pub fn connect_peer(&mut self, name: String, peer: EscrowRef) {
        self.peers.insert(name, peer);
    }

    /// Starts steady traffic to `peer`, so that automatic placement moves one of the two.
    pub fn start_heartbeats(&self, peer: String) {
        self.send_heartbeat(peer, 0);
    }

    #[timer]
    fn send_heartbeat(&self, peer: String, sequence: u64) {
        self.peers[&peer].receive_heartbeat(sequence).send();
        let handler = Self::handlers().send_heartbeat(peer, sequence + 1);
        set_unordered_timer(HEARTBEAT_INTERVAL, handler);
    }

    pub fn receive_heartbeat(&mut self, sequence: u64) {
        if sequence != self.next_heartbeat {
            let detail = format!("expected {}, got {sequence}", self.next_heartbeat);
            self.append_entry("heartbeat-gap", "", &detail);
        }
        self.next_heartbeat = sequence + 1;
    }

    pub fn append_note(&mut self, id: String) -> Receipt {
        let name = Note {}.export().get_local_name().to_string();
        self.append_entry("name", &format!("{id}/{}", get_generation()), &name);
        self.append_entry("operation", &id, "append_note")
    }

    /// Writes, and then returns an error or panics.
    pub fn fail_delivery(&mut self, id: String, must_trap: bool) -> Result<()> {
        self.append_entry("operation", &id, "fail_delivery");
        assert!(!must_trap, "must_trap is set");
        Err("the delivery fails".into())
    }

    /// Answers once the contract exists.
    pub fn start_trade(&mut self, id: String, seller: String, terms: Terms) -> Reply<Receipt> {
        let receipt = self.append_entry("operation", &id, "start_trade");
        let (reply, resolver) = defer_result();
        let arguments = arguments! {
            id: id.clone(), buyer: Self::get_ref(), seller: self.peers[&seller], terms: terms.clone()
        };
        let labels = [("role".into(), "contract".into())].into();
        let options = SpawnOptions { labels, ..Default::default() };
        self.pending_count += 1;
        self.spawner
            .spawn::<ContractRef>(self.contract_module, &arguments, options)
            .watch(Self::handlers().store_contract(id, terms, receipt, resolver.into_durable()));
        reply
    }

    #[handler]
    fn store_contract(
        &mut self,
        id: String,
        terms: Terms,
        receipt: Receipt,
        resolver: Resolver<Receipt>,
        contract: Outcome<Spawned<ContractRef>>,
    ) {
        self.pending_count -= 1;
        resolver.resolve(receipt);
        let Spawned { root, admin } = match contract {
            Ok(contract) => contract,
            Err(rejection) => {
                self.append_entry("spawn-failure", &id, &rejection.to_string());
                return;
            }
        };
        self.append_entry("name", &id, &root.get_local_name().to_string());
        self.contracts.insert(&id, root);
        if terms.intervention != "none" {
            let delay = Duration::from_millis(terms.intervention_delay_ms);
            set_unordered_timer(delay, Self::handlers().apply_intervention(id, terms, admin));
        }
    }

    #[timer]
    fn apply_intervention(&mut self, id: String, terms: Terms, admin: AdminRef) {
        self.append_entry("intervention", &id, &terms.intervention);
        match terms.intervention.as_str() {
            "upgrade" => drop(admin.upgrade(self.contract_module, &(), Default::default()).call()),
            "move" => drop(admin.move_to(MoveArguments::new(terms.move_shard)).call()),
            _ => drop(admin.terminate("the buyer withdraws").call()),
        }
    }

    pub fn confirm_trade(&mut self, id: String, trade: String) -> Receipt {
        if let Some(contract) = self.contracts.get(&trade) {
            let _ = contract.confirm().call(); // A one-way message could leave a dead letter.
        }
        self.append_entry("operation", &id, "confirm_trade")
    }

    /// Monitors and calls a contract whose exit record may have been collected.
    pub fn probe_contract(&mut self, id: String, trade: String) -> Receipt {
        if let Some(contract) = self.contracts.remove(&trade) {
            self.pending_count += 1;
            join((contract.monitor(), contract.hold_promise("probe".to_owned()).call()))
                .watch(Self::handlers().record_probe(trade, contract));
        }
        self.append_entry("operation", &id, "probe_contract")
    }

    #[handler]
    fn record_probe(
        &mut self,
        id: String,
        contract: ContractRef,
        outcomes: (Outcome<Termination>, Outcome<()>),
    ) {
        self.pending_count -= 1;
        self.append_entry("late-proof", &id, &describe_proof(&outcomes.0, contract));
        self.append_entry("held", &format!("{id}/probe"), &describe_outcome(&outcomes.1, contract));
    }

    pub fn lock_funds(
        &mut self,
        id: String,
        side: String,
        amount: u64,
        payee: EscrowRef,
        contract: ContractRef,
        decision: Option<PendingDecision<()>>,
    ) -> Result<()> {
        self.append_entry("locked", &id, &amount.to_string());
        self.append_entry("name", &id, &contract.get_local_name().to_string());
        self.balance = self.balance.checked_sub(amount).ok_or("insufficient funds")?;
        self.locks.insert(&id, Lock { amount, payee });
        if let Some(decision) = decision {
            decision.watch(Self::handlers().apply_decision(id.clone()));
        }
        self.pending_count += 1;
        contract.monitor().watch(Self::handlers().apply_proof(id.clone(), contract));
        contract.hold_promise(side.clone()).watch(Self::handlers().record_held(id, side, contract));
        Ok(())
    }

    fn release_funds(&mut self, id: &str, is_committed: bool, cause: &str) {
        let Some(Lock { amount, payee }) = self.locks.remove(&id.to_owned()) else { return };
        if is_committed {
            payee.credit_funds(id.to_owned(), amount).send();
        } else {
            self.balance += amount;
        }
        self.append_entry(if is_committed { "paid" } else { "refunded" }, id, cause);
    }

    pub fn credit_funds(&mut self, id: String, amount: u64) {
        self.balance += amount;
        self.append_entry("credited", &id, &amount.to_string());
    }

    pub fn apply_verdict(&mut self, id: String, is_committed: bool) {
        self.release_funds(&id, is_committed, "verdict");
    }

    #[handler]
    fn apply_decision(&mut self, id: String, verdict: Verdict<()>) {
        match verdict {
            Verdict::Unknown(cause) => drop(self.append_entry("unknown", &id, &cause.to_string())),
            verdict => self.release_funds(&id, verdict == Verdict::Committed(()), "verdict"),
        }
    }

    #[handler]
    fn apply_proof(&mut self, id: String, contract: ContractRef, proof: Outcome<Termination>) {
        self.pending_count -= 1;
        self.append_entry("contract-proof", &id, &describe_proof(&proof, contract));
        if proof.is_ok() {
            self.release_funds(&id, false, "proof");
        }
    }

    #[handler]
    fn record_held(&mut self, id: String, side: String, contract: ContractRef, held: Outcome<()>) {
        let outcome = describe_outcome(&held, contract);
        self.append_entry("held", &format!("{id}/{side}"), &outcome);
        if outcome == "terminated" {
            self.release_funds(&id, false, "proof");
        }
    }

    pub fn receive_report(&mut self, id: String, events: Vec<String>) {
        self.append_entry("report", &id, &events.join(","));
    }

    pub fn read_log(&self, start_index: u64, limit: u64) -> Vec<Entry> {
        self.log.range(start_index..start_index + limit).map(|(_, entry)| entry).collect()
    }

    pub fn get_log_length(&self) -> u64 {
        self.log.len()
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }

    pub fn get_pending_count(&self) -> u64 {
        self.pending_count
    }
}

#[data]
pub struct Contract {
    id: String,
    parties: [EscrowRef; 2],
    terms: Terms,
    decision: Option<Decision<()>>,
    is_locked: bool,
    is_confirmed: bool,
    held_resolvers: Vec<Resolver<()>>,
    /// Each is `kind incarnation version unix_time_us`.
    events: Vec<String>,
}

#[object]
impl Contract {
    #[init]
    fn new(id: String, buyer: EscrowRef, seller: EscrowRef, terms: Terms) -> Self {
        let deadline = Duration::from_millis(terms.deadline_ms);
        let timeout = (!terms.is_deadline_ordered).then_some(deadline);
        let decision = terms.uses_decision.then(|| Decision::new(timeout));
        let pending = decision.as_ref().map(Decision::get_pending);
        match pending {
            _ if terms.is_deadline_ordered => drop(set_timer(deadline, Self::handlers().expire())),
            Some(pending) => pending.watch(Self::handlers().handle_decision_timeout()),
            None => drop(set_unordered_timer(deadline, Self::handlers().expire())),
        }
        let lock_funds = |escrow: EscrowRef, side: &str, amount: u64, payee: EscrowRef| {
            let contract = Self::get_ref();
            escrow.lock_funds(id.clone(), side.to_owned(), amount, payee, contract, pending).call()
        };
        let payment = lock_funds(buyer, "buyer", terms.buyer_amount, seller);
        let delivery = lock_funds(seller, "seller", terms.seller_amount, buyer);
        join((payment, delivery)).watch(Self::handlers().handle_locks());
        let mut contract = Self {
            id,
            parties: [buyer, seller],
            terms,
            decision,
            is_locked: false,
            is_confirmed: false,
            held_resolvers: Vec::new(),
            events: Vec::new(),
        };
        contract.append_event("created");
        contract
    }

    #[on_upgrade]
    fn record_upgrade(&mut self) {
        self.append_event("upgrade");
    }

    fn append_event(&mut self, kind: &str) {
        let event = format!("{kind} {} {VERSION} {}", get_incarnation(), get_unix_time_us());
        let (source, index) = (self.id.clone(), self.events.len() as u64);
        CONTRACTS.append(&Event { source, index, fields: vec![event.clone()] });
        self.events.push(event);
    }

    /// Only an upgrade or the termination settles the result.
    pub fn hold_promise(&mut self, holder: String) -> Reply<()> {
        self.append_event(&format!("held-{holder}"));
        let (reply, resolver) = defer_result();
        self.held_resolvers.push(resolver);
        reply
    }

    pub fn confirm(&mut self) {
        self.append_event("confirmed");
        self.is_confirmed = true;
        if self.is_locked {
            self.decide_and_exit(true);
        }
    }

    #[handler]
    fn handle_locks(&mut self, locks: (Outcome<()>, Outcome<()>)) {
        self.is_locked = locks.0.is_ok() && locks.1.is_ok();
        self.append_event(if self.is_locked { "locked" } else { "lock-failure" });
        if self.terms.ending == "abandon" {
            self.report_and_exit("abandoned");
        } else if !self.is_locked || self.is_confirmed || self.terms.ending == "commit" {
            self.decide_and_exit(self.is_locked);
        }
    }

    #[timer]
    fn expire(&mut self) {
        self.append_event("expired");
        self.decide_and_exit(false);
    }

    #[handler]
    fn handle_decision_timeout(&mut self, _verdict: Verdict<()>) {
        self.expire();
    }

    fn decide_and_exit(&mut self, mut is_committed: bool) {
        match self.decision.take() {
            Some(decision) if is_committed => is_committed = decision.commit(()).is_ok(),
            Some(decision) => decision.abort(),
            None => {
                for party in self.parties {
                    party.apply_verdict(self.id.clone(), is_committed).send();
                }
            }
        }
        self.report_and_exit(if is_committed { "committed" } else { "aborted" });
    }

    fn report_and_exit(&mut self, result: &str) {
        self.append_event(result);
        for party in self.parties {
            party.receive_report(self.id.clone(), self.events.clone()).send();
        }
        exit(result);
    }
}

#[cfg(feature = "contract")]
component!(Contract);
#[cfg(not(feature = "contract"))]
component!(Escrow, Note);

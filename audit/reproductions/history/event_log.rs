//! Appends every delivery to a log. It checks nothing itself: `independent_history.py` does.

use vatwork_sdk::prelude::*;

#[cfg(not(feature = "v2"))]
#[data]
struct Account {
    units: u32,
}

#[cfg(feature = "v2")]
#[data]
struct AccountV1 {
    units: u32,
}

#[cfg(feature = "v2")]
#[data(version = 2, previous = AccountV1)]
struct Account {
    cents: u64,
}

#[cfg(feature = "v2")]
impl From<AccountV1> for Account {
    fn from(old: AccountV1) -> Self {
        Self { cents: u64::from(old.units) * 100 }
    }
}

impl Account {
    #[cfg(not(feature = "v2"))]
    fn from_cents(cents: u64) -> Self {
        Self { units: (cents / 100) as u32 }
    }
    #[cfg(not(feature = "v2"))]
    fn get_cents(&self) -> u64 {
        u64::from(self.units) * 100
    }
    #[cfg(feature = "v2")]
    fn from_cents(cents: u64) -> Self {
        Self { cents }
    }
    #[cfg(feature = "v2")]
    fn get_cents(&self) -> u64 {
        self.cents
    }
}

/// Kind, ID, detail, incarnation and version.
#[data]
pub struct Event(String, String, String, u64, u32);

#[data]
pub struct Ticket {
    id: String,
}

#[object]
impl Ticket {
    pub fn get_id(&self) -> String {
        self.id.clone()
    }
}

#[data]
#[derive(Default)]
pub struct Recorder {
    peers: Vec<RecorderRef>,
    spawner: Option<(SpawnerRef, ModuleHash)>,
    events: Map<u64, Event>,
    accounts: Map<u64, Account>,
}

fn describe_outcome(outcome: Outcome<String>, callee: RecorderRef) -> String {
    match outcome {
        Ok(value) => format!("ok {value}"),
        Err(rejection) => match rejection.get_reason() {
            Reason::Upgraded(marker) if marker.is_from_owner_of(callee) => {
                format!("upgraded {}", marker.incarnation)
            }
            _ => format!("rejected {rejection:?}"),
        },
    }
}

#[object]
impl Recorder {
    fn append_event(&mut self, kind: &str, id: &str, detail: impl ToString) -> u64 {
        let (index, version) = (self.events.len(), if cfg!(feature = "v2") { 2 } else { 1 });
        let event =
            Event(kind.into(), id.into(), detail.to_string(), get_incarnation().into(), version);
        self.events.insert(&index, event);
        index
    }

    #[on_upgrade]
    fn record_upgrade(&mut self, id: String, must_fail: bool) -> Result<()> {
        self.append_event("upgrade", &id, "");
        if must_fail {
            self.accounts.insert(&0, Account::from_cents(99_999_900));
            return Err(Self::issue_discarded_name().into());
        }
        Ok(())
    }

    fn issue_discarded_name() -> String {
        format!("name=<{}>", Ticket { id: "discarded".into() }.export().get_local_name())
    }

    pub fn configure(&mut self, peers: Vec<RecorderRef>, spawner: (SpawnerRef, ModuleHash)) {
        for peer in &peers {
            peer.monitor().watch(Self::handlers().record_proof("peer".into(), *peer));
        }
        (self.peers, self.spawner) = (peers, Some(spawner));
    }

    pub fn deposit(&mut self, id: String, peer: u32, account: u64, units: u64) -> (u64, u64) {
        let cents =
            self.accounts.get(&account).map_or(0, |stored| stored.get_cents()) + units * 100;
        self.accounts.insert(&account, Account::from_cents(cents));
        self.peers[peer as usize].receive_message(id.clone(), 0).send();
        (self.append_event("request", &id, cents), cents)
    }

    pub fn receive_message(&mut self, id: String, leg: u32) {
        self.append_event("message", &id, leg);
    }

    pub fn fail_delivery(&mut self, id: String, peer: u32) -> Result<()> {
        self.append_event("request", &id, "");
        self.peers[peer as usize].receive_message(id, 0).send();
        Err(Self::issue_discarded_name().into())
    }

    pub fn call_peer(&mut self, id: String, peer: u32, is_durable: bool, delay_ms: u64) -> (u64,) {
        let callee = self.peers[peer as usize];
        callee
            .defer_answer(id.clone(), is_durable, delay_ms)
            .watch(Self::handlers().record_answer(id.clone(), callee));
        (self.append_event("request", &id, ""),)
    }

    pub fn defer_answer(&mut self, id: String, is_durable: bool, delay_ms: u64) -> Reply<String> {
        self.append_event("message", &id, 0);
        let (reply, resolver) = defer_result();
        let resolver = if is_durable { resolver.into_durable() } else { resolver };
        set_timer(Duration::from_millis(delay_ms), Self::handlers().resolve_answer(id, resolver));
        reply
    }

    #[timer]
    fn resolve_answer(&mut self, id: String, resolver: Resolver<String>) {
        self.append_event("resolved", &id, "");
        let _ = resolver.resolve(id);
    }

    #[handler]
    fn record_answer(&mut self, id: String, callee: RecorderRef, outcome: Outcome<String>) {
        self.append_event("answer", &id, describe_outcome(outcome, callee));
    }

    pub fn export_ticket(&mut self, id: String, peer: u32, delay_ms: u64) -> (u64,) {
        let ticket = Ticket { id: id.clone() }.export();
        self.peers[peer as usize].hold_ticket(id.clone(), ticket, delay_ms).send();
        (self.append_event("request", &id, ticket.get_local_name()),)
    }

    pub fn hold_ticket(&mut self, id: String, ticket: TicketRef, delay_ms: u64) {
        self.append_event("message", &id, 0);
        set_timer(Duration::from_millis(delay_ms), Self::handlers().query_ticket(id, ticket));
    }

    #[timer]
    fn query_ticket(&mut self, id: String, ticket: TicketRef) {
        ticket.get_id().watch(Self::handlers().record_answer(id, ticket.cast()));
    }

    pub fn spawn_contract(&mut self, id: String, peer: u32, must_exit: bool) -> (u64,) {
        let (spawner, module) = self.spawner.expect("spawner is not configured");
        spawner
            .spawn::<RecorderRef>(module, &arguments! {}, Default::default())
            .watch(Self::handlers().introduce_contract(id.clone(), peer, must_exit));
        (self.append_event("request", &id, ""),)
    }

    #[handler]
    fn introduce_contract(
        &mut self,
        id: String,
        peer: u32,
        must_exit: bool,
        outcome: Outcome<Spawned<RecorderRef>>,
    ) {
        let spawned = outcome.expect("spawn failed");
        self.peers[peer as usize].begin_trade(id.clone(), spawned.root, must_exit).send();
        if !must_exit {
            let module = self.spawner.expect("spawner is not configured").1;
            spawned
                .admin
                .upgrade(module, &arguments! { id: id, must_fail: false }, Default::default())
                .send();
        }
    }

    pub fn begin_trade(&mut self, id: String, contract: RecorderRef, must_exit: bool) {
        contract.monitor().watch(Self::handlers().record_proof(id.clone(), contract));
        contract
            .settle_trade(id.clone(), Self::get_ref(), must_exit)
            .watch(Self::handlers().record_answer(id, contract));
    }

    pub fn settle_trade(&mut self, id: String, escrow: RecorderRef, must_exit: bool) -> String {
        for leg in 0..3 {
            escrow.receive_message(id.clone(), leg).send();
        }
        if must_exit {
            exit("settled");
        }
        id
    }

    #[handler]
    fn record_proof(&mut self, id: String, contract: RecorderRef, proof: Outcome<Termination>) {
        self.append_event("proof", &id, proof.is_ok_and(|proof| proof.applies_to(contract)));
    }

    pub fn read_events(&self, start_index: u64) -> Vec<Event> {
        (start_index..start_index + 3000).map_while(|index| self.events.get(&index)).collect()
    }

    pub fn list_balances(&self) -> Vec<(u64, u64)> {
        self.accounts.iter().map(|(key, account)| (key, account.get_cents())).collect()
    }
}

component!(Recorder, Ticket);

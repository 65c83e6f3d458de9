//! Creates, hands off, drops and calls objects at random, and records every wrong answer.

use vatwork_sdk::prelude::*;

/// A reference, and what its object must report.
#[data]
#[derive(Clone, Copy)]
pub struct Handle {
    cell: CellRef,
    id: u64,
    /// The incarnation of a transient object, or 0.
    lifetime: u32,
    is_tree_member: bool,
}

#[data]
pub struct Cell {
    id: u64,
    payload: ByteBuf,
    children: Map<u64, Handle>,
    child_sum: u64,
    #[cfg(feature = "v2")]
    note: Option<u64>,
    unknown_fields: UnknownFields,
}

fn create_payload(id: u64) -> ByteBuf {
    let length = match id % 512 {
        0 => 66_000,
        1..8 => 4_090 + (id >> 20) as usize % 12,
        _ => 1,
    };
    vec![id as u8; length].into()
}

#[object]
impl Cell {
    pub fn describe(&self) -> (u64, Vec<Handle>, ByteBuf) {
        assert!(self.payload == create_payload(self.id), "wrong payload");
        let children = Vec::from_iter(self.children.iter().map(|(_, child)| child));
        assert_eq!(children.iter().fold(0, |sum, child| sum ^ child.id), self.child_sum);
        (self.id, children, self.payload.clone())
    }
}

#[data]
pub struct TransientCell {
    cell: Cell,
}

#[object(transient)]
impl TransientCell {
    pub fn describe(&self) -> (u64, Vec<Handle>, ByteBuf) {
        self.cell.describe()
    }
}

#[data]
#[derive(Clone)]
pub struct Settings {
    peers: Vec<(TraderRef, AdminRef)>,
    spawner: SpawnerRef,
    modules: Vec<ModuleHash>,
    is_tree_member: bool,
    depth: u32,
}

#[data]
#[derive(Clone, Default)]
pub struct Report {
    violations: Vec<String>,
    sent_count: u64,
    received_count: u64,
    pending_count: u64,
    checked_count: u64,
}

#[data]
#[derive(Default)]
pub struct Trader {
    random_state: u64,
    settings: Option<Settings>,
    durable: Map<u64, Handle>,
    transient: TransientMap<u64, Handle>,
    keyed: Map<CellRef, Handle>,
    /// The XOR of the keys of `durable` and of `transient`.
    sums: (u64, u64),
    ids_by_name: Map<String, u64>,
    received_ids: Set<u64>,
    resolvers: Queue<(Resolver<Handle>, Handle)>,
    timer: Option<Timer>,
    is_draining: bool,
    report: Report,
}

#[object]
impl Trader {
    #[init]
    fn new(seed: u64, settings: Option<Settings>, handles: Option<Vec<Handle>>) -> Self {
        let mut trader = Self { random_state: seed, ..Self::default() };
        handles.into_iter().flatten().for_each(|handle| trader.store_handle(handle));
        settings.into_iter().for_each(|settings| trader.apply_settings(settings));
        trader
    }

    pub fn apply_settings(&mut self, settings: Settings) {
        if settings.is_tree_member {
            set_timer(Duration::from_millis(5), Self::handlers().run_member_step(0));
        }
        self.settings = Some(settings);
    }

    #[timer]
    fn run_member_step(&mut self, index: u32) {
        let mut settings = self.settings.clone().unwrap();
        if settings.depth < 20 && (index == 0 || (index < 3 && settings.depth == 0)) {
            settings.depth += 1;
            let placement = Placement::Shard(1 + self.draw_number(3) as u32);
            let (spawner, module) = (settings.spawner, settings.modules[0]);
            let (seed, handles) = (self.draw_number(u64::MAX), self.select_handles(3));
            let arguments = arguments! { seed: seed, settings: settings, handles: handles };
            let options = SpawnOptions { placement, ..SpawnOptions::default() };
            spawner.spawn::<TraderRef>(module, &arguments, options).send();
        }
        self.run_step(0);
        set_timer(Duration::from_millis(900), Self::handlers().run_member_step(index + 1));
    }

    #[on_upgrade]
    fn restart(&mut self, handles: Option<Vec<Handle>>, fails: Option<bool>) {
        self.sums.1 = 0;
        handles.into_iter().flatten().for_each(|handle| self.store_handle(handle));
        if !self.is_draining {
            self.run_step(0);
        }
        assert!(fails != Some(true), "planned trap");
    }

    fn draw_number(&mut self, end: u64) -> u64 {
        self.random_state = self.random_state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut bits = self.random_state;
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ bits >> 31) % end
    }

    fn check_condition(&mut self, holds: bool, describe: impl FnOnce() -> String) {
        if !holds {
            self.settings.as_ref().unwrap().peers[0].0.add_violation(describe()).send();
        }
    }

    pub fn add_violation(&mut self, description: String) {
        self.report.violations.truncate(20);
        self.report.violations.push(description);
    }

    fn store_handle(&mut self, handle: Handle) {
        let name = handle.cell.get_local_name().to_string();
        match self.ids_by_name.get(&name) {
            Some(id) => self.check_condition(id == handle.id, || format!("reused name={name}")),
            None => _ = self.ids_by_name.insert(&name, handle.id),
        }
        match self.draw_number(5) {
            0 => _ = self.keyed.insert(&handle.cell, handle),
            1 | 2 if self.transient.insert(&handle.id, handle) => self.sums.1 ^= handle.id,
            3 | 4 if self.durable.insert(&handle.id, handle) => self.sums.0 ^= handle.id,
            _ => {}
        }
    }

    /// Returns up to `count` stored handles, and usually removes them.
    fn select_handles(&mut self, count: usize) -> Vec<Handle> {
        let (start, removes) = (self.draw_number(u64::MAX) / 2, self.draw_number(4) > 0);
        let source = self.draw_number(5);
        let entries: Vec<_> = match source {
            0 => return (0..count).map_while(|_| Some(self.keyed.pop_first()?.1)).collect(),
            1 | 2 => self.transient.range(start..).take(count).collect(),
            _ => self.durable.range(start..).take(count).collect(),
        };
        for (id, _) in entries.iter().filter(|_| removes) {
            match source {
                1 | 2 => self.sums.1 ^= self.transient.remove(id).unwrap().id,
                _ => self.sums.0 ^= self.durable.remove(id).unwrap().id,
            }
        }
        entries.into_iter().map(|(_, handle)| handle).collect()
    }

    fn create_cell(&mut self, is_tree_member: bool) -> Handle {
        let (id, mut children, mut child_sum) = (self.draw_number(u64::MAX), Map::new(), 0);
        let child_count = [66, 2, 2, 1].get(self.draw_number(200) as usize).copied();
        for child in child_count.map_or(Vec::new(), |count| self.select_handles(count)) {
            children.insert(&child.id, child);
            child_sum ^= child.id;
        }
        let cell = Cell {
            id,
            payload: create_payload(id),
            children,
            child_sum,
            #[cfg(feature = "v2")]
            note: Some(id),
            unknown_fields: UnknownFields::default(),
        };
        let (cell, lifetime) = match self.draw_number(3) {
            0 => (TransientCell { cell }.export().cast(), get_incarnation()),
            _ => (cell.export(), 0),
        };
        Handle { cell, id, lifetime, is_tree_member }
    }

    pub fn run_step(&mut self, seed: u64) {
        self.random_state ^= seed;
        let settings = self.settings.clone().unwrap();
        let (peer, admin) = settings.peers[self.draw_number(settings.peers.len() as u64) as usize];
        let sizes = [1025, 257, 129, 65, 65, 33, 33, 17, 17];
        let count = sizes.get(self.draw_number(40) as usize).copied().unwrap_or(3);
        match self.draw_number(40) {
            0..12 => (0..count).for_each(|_| {
                let handle = self.create_cell(settings.is_tree_member);
                self.store_handle(handle);
            }),
            12..20 => {
                let (id, handles) = (self.draw_number(u64::MAX), self.select_handles(count));
                let is_counted = !settings.is_tree_member;
                self.report.sent_count += u64::from(is_counted);
                let target = if id % 3 == 0 { peer.get_self().call().pipeline() } else { peer };
                target.accept_handles(id, handles, is_counted).send();
            }
            20..22 => drop(self.select_handles(count)),
            22..27 => self.select_handles(count).into_iter().for_each(|item| self.call_cell(item)),
            27 => self.check_collections(),
            28 | 29 => {
                let (handles, fails) = (self.select_handles(count), self.draw_number(4) == 0);
                let options =
                    UpgradeOptions { dry_run: self.draw_number(6) == 0, ..Default::default() };
                let module = settings.modules[self.draw_number(2) as usize];
                let arguments = arguments! { handles: handles, fails: fails };
                _ = admin.upgrade(module, &arguments, options).call();
            }
            30 if count == 17 => _ = admin.migrate().call(),
            30 if !settings.is_tree_member => _ = (admin.suspend().call(), admin.resume().call()),
            31..34 => {
                let (handles, delay_us) = (self.select_handles(count), self.draw_number(400_000));
                let handler =
                    Self::handlers().restore_handles(handles, get_unix_time_us() + delay_us);
                let timer = set_timer(Duration::from_micros(delay_us), handler);
                let previous = self.timer.replace(timer).filter(|_| delay_us % 2 == 0);
                self.report.pending_count += u64::from(!previous.is_some_and(Timer::cancel));
            }
            34..37 => {
                let is_durable = self.draw_number(6) == 0;
                for handle in self.select_handles(count) {
                    self.report.pending_count += 1;
                    let handler = Self::handlers().check_echo(peer, handle.id, is_durable);
                    peer.defer_echo(handle, is_durable).watch(handler);
                }
            }
            _ => self.resolve_echoes(count as u64),
        }
    }

    pub fn get_self(&self) -> TraderRef {
        Self::get_root()
    }

    /// Traps for some values of `id`, depending on the incarnation.
    fn inject_trap(&self, id: u64) {
        assert!(
            self.is_draining || (id / 3 + u64::from(get_incarnation())) % 7 > 0,
            "planned trap"
        );
    }

    pub fn accept_handles(&mut self, id: u64, handles: Vec<Handle>, is_counted: bool) {
        let is_new = self.received_ids.insert(&id);
        self.check_condition(is_new, || format!("duplicate message id={id}"));
        self.report.received_count += u64::from(is_counted);
        handles.into_iter().for_each(|handle| self.store_handle(handle));
        self.inject_trap(id);
    }

    #[timer]
    fn restore_handles(&mut self, handles: Vec<Handle>, due_us: u64) {
        self.inject_trap(due_us);
        self.report.pending_count -= 1;
        let early_us = due_us.saturating_sub(get_unix_time_us());
        self.check_condition(early_us < 1000, || format!("timer has early_us={early_us}"));
        handles.into_iter().for_each(|handle| self.store_handle(handle));
    }

    pub fn defer_echo(&mut self, handle: Handle, is_durable: bool) -> Reply<Handle> {
        let (reply, resolver) = defer_result();
        let resolver = if is_durable { resolver.into_durable() } else { resolver };
        self.resolvers.push_back((resolver, handle));
        reply
    }

    fn resolve_echoes(&mut self, count: u64) {
        for (resolver, handle) in (0..count).map_while(|_| self.resolvers.pop_front()) {
            resolver.resolve(handle);
        }
    }

    #[handler]
    fn check_echo(&mut self, peer: TraderRef, id: u64, is_durable: bool, echo: Outcome<Handle>) {
        self.report.pending_count -= 1;
        match echo {
            Ok(handle) => {
                self.check_condition(handle.id == id, || "wrong echo".into());
                self.call_cell(handle);
            }
            Err(rejection) => {
                let is_upgraded = matches!(rejection.get_reason(), Reason::Upgraded(marker) if marker.is_from_owner_of(peer));
                self.check_condition(is_upgraded && !is_durable, || format!("echo: {rejection}"));
            }
        }
    }

    fn call_cell(&mut self, handle: Handle) {
        self.report.pending_count += 1;
        handle.cell.describe().watch(Self::handlers().check_cell(handle));
    }

    #[handler]
    fn check_cell(&mut self, handle: Handle, outcome: Outcome<(u64, Vec<Handle>, ByteBuf)>) {
        self.report.pending_count -= 1;
        self.report.checked_count += 1;
        let rejection = match outcome {
            Ok((id, children, payload)) => {
                children.into_iter().for_each(|child| self.store_handle(child));
                let is_expected = id == handle.id && payload == create_payload(id);
                return self.check_condition(is_expected, || "wrong object".into());
            }
            Err(rejection) => rejection,
        };
        let is_expected = match *rejection.get_reason() {
            Reason::Abandoned(marker) => {
                marker.incarnation == handle.lifetime && marker.is_from_owner_of(handle.cell)
            }
            Reason::Terminated(proof) => handle.is_tree_member && proof.applies_to(handle.cell),
            _ => false,
        };
        self.check_condition(is_expected, || format!("describe: {rejection}"));
    }

    fn check_collections(&mut self) {
        let add_entry = |(sum, count), (id, _): (u64, Handle)| (sum ^ id, count + 1);
        let actual = [
            self.durable.iter().fold((0, 0), add_entry),
            self.transient.iter().fold((0, 0), add_entry),
        ];
        let expected = [(self.sums.0, self.durable.len()), (self.sums.1, self.transient.len())];
        self.check_condition(actual == expected, || format!("{actual:?} is not {expected:?}"));
    }

    /// Ends the planned traps and answers the deferred calls.
    pub fn drain_work(&mut self) -> Report {
        self.is_draining = true;
        self.resolve_echoes(5000);
        self.check_collections();
        self.report.clone()
    }
}

component!(Trader, Cell, TransientCell);

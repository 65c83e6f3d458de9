//! A component that performs whatever actions a test sends it, and records what it observes.

use std::hint::black_box;

use vatwork_sdk::prelude::*;

/// Identifies an [`Observation`].
pub type Label = u32;
/// Identifies a stored resolver, value or timer.
pub type StorageKey = u32;

#[data]
#[derive(Clone)]
pub enum Action {
    Record(Label),
    Log(String),
    Return(AnyValue),
    Fail,
    Raise(Rejection),
    Panic,
    /// Runs this many loop iterations.
    Spin(u64),
    Exit,

    Send(ProbeRef, Vec<Action>),
    /// Records the call's outcome.
    Call(Label, ProbeRef, Vec<Action>),
    CallWithRetry(Label, ProbeRef, Vec<Action>),
    /// Calls again at once after every rejection.
    CallUntilFulfilled(ProbeRef, Vec<Action>),
    TailCall(ProbeRef, Vec<Action>),
    /// Makes the running call's result follow that of a new call.
    FollowCall(ProbeRef, Vec<Action>),
    FollowCallWithRetry(ProbeRef, Vec<Action>),
    /// Returns the call's promise as a value.
    ReturnCall(ProbeRef, Vec<Action>),
    /// Makes the callee decide the stored resolver's promise.
    ForwardResolver(StorageKey, ProbeRef, Vec<Action>),
    CallPromise(Label, Promise<AnyValue>, Vec<Action>),
    /// Sends the actions to the probe that the promise yields, once notified.
    SendWhenResolved(Promise<AnyValue>, Vec<Action>),

    Watch(Label, Promise<AnyValue>),
    Join(Label, Vec<Promise<AnyValue>>),
    Monitor(Label, ProbeRef),
    /// Records the key as a label when it fires.
    SetTimer(StorageKey, Duration),
    /// Returns whether the timer was pending.
    CancelTimer(StorageKey),

    /// Stores the running call's resolver.
    Defer(StorageKey),
    /// Stores a new promise's resolver and returns the promise as a value.
    CreatePromise(StorageKey),
    /// Makes the running call's result follow the promise.
    ReturnPromise(Promise<AnyValue>),
    /// Returns whether the resolver still decided its promise.
    Resolve(StorageKey, AnyValue),
    Reject(StorageKey),
    MakeDurable(StorageKey),
    MoveResolver(StorageKey, ProbeRef),
    DropResolver(StorageKey),

    Hold(StorageKey, AnyValue),
    Release(StorageKey),
    /// Makes the other probe hold a copy of the held value.
    Share(StorageKey, ProbeRef),
    ReturnHeld(StorageKey),
    /// Tail-calls `get_serial` on the held item.
    CallHeldItem(StorageKey),
    /// Obtains a name of each kind that a component can create. The peer holds an [`Exports`] under
    /// the key, which is also the items' serial number; the other names are dropped.
    IssueNames(StorageKey, ProbeRef),

    /// Answers with the call's result, or raises its rejection.
    Relay(ProbeRef, Vec<Action>),
    /// Like `Relay`, to the probe that is held under the key.
    RelayHeld(StorageKey, Vec<Action>),
    /// Returns whether the marker is that of the probe.
    CheckMarker(UpgradeMarker, ProbeRef),
}

#[data]
#[derive(Clone, Debug, PartialEq)]
pub struct Observation {
    pub label: Label,
    pub incarnation: Incarnation,
    pub outcomes: Vec<Outcome<AnyValue>>,
}

#[data]
#[derive(Clone, Copy)]
pub struct Exports {
    pub durable_item: ItemRef,
    pub transient_item: TransientItemRef,
    pub promise: Promise<AnyValue>,
}

#[data]
#[derive(Default)]
pub struct Probe {
    observations: Queue<Observation>,
    resolvers: Map<StorageKey, Resolver<AnyValue>>,
    held_values: Map<StorageKey, AnyValue>,
    timers: Map<StorageKey, Timer>,
}

#[object]
impl Probe {
    #[on_upgrade]
    fn finish_upgrade(&mut self, actions: Option<Vec<Action>>) -> Result<()> {
        self.run(actions.unwrap_or_default()).map(drop)
    }

    /// Returns the result of the last action that has one.
    #[idempotent]
    pub fn run(&mut self, actions: Vec<Action>) -> Result<Reply<AnyValue>> {
        let mut reply = create_reply(());
        for action in actions {
            self.perform_action(action, &mut reply)?;
        }
        Ok(reply)
    }

    pub fn take_observations(&mut self) -> Vec<Observation> {
        std::iter::from_fn(|| self.observations.pop_front()).collect()
    }

    pub fn store_resolver(&mut self, key: StorageKey, resolver: Resolver<AnyValue>) {
        self.resolvers.insert(&key, resolver);
    }

    pub fn create_item(&self, serial: u32) -> ItemRef {
        Item { serial }.export()
    }

    pub fn create_transient_item(&self, serial: u32, import: Option<ItemRef>) -> TransientItemRef {
        TransientItem { serial, import }.export()
    }

    #[handler]
    fn record_outcome(&mut self, label: Label, outcome: Outcome<AnyValue>) {
        self.record_outcomes(label, vec![outcome]);
    }

    #[handler]
    fn record_outcomes(&mut self, label: Label, outcomes: Vec<Outcome<AnyValue>>) {
        self.observations.push_back(Observation {
            label,
            incarnation: get_incarnation(),
            outcomes,
        });
    }

    #[timer]
    fn record_label(&mut self, label: Label) {
        self.record_outcomes(label, Vec::new());
    }

    #[handler]
    fn repeat_if_rejected(target: ProbeRef, actions: Vec<Action>, outcome: Outcome<AnyValue>) {
        if outcome.is_err() {
            call_until_fulfilled(target, actions);
        }
    }

    #[handler]
    fn send_to_result(actions: Vec<Action>, target: Outcome<ProbeRef>) -> Result<()> {
        target?.run(actions).send();
        Ok(())
    }

    #[handler]
    fn relay_outcome(resolver: Resolver<AnyValue>, outcome: Outcome<AnyValue>) {
        resolver.settle(outcome);
    }

    fn perform_action(&mut self, action: Action, reply: &mut Reply<AnyValue>) -> Result<()> {
        let record = |label| Self::handlers().record_outcome(label);
        match action {
            Action::Record(label) => self.record_label(label),
            Action::Log(message) => info!("{message}"),
            Action::Return(value) => *reply = Reply::from_value(value),
            Action::Fail => Err("requested failure")?,
            Action::Raise(rejection) => Err(rejection)?,
            Action::Panic => panic!("requested panic in incarnation={}", get_incarnation()),
            Action::Spin(count) => (0..count).for_each(|index| _ = black_box(index)),
            Action::Exit => exit("requested exit"),

            Action::Send(target, actions) => target.run(actions).send(),
            Action::Call(label, target, actions) => target.run(actions).watch(record(label)),
            Action::CallWithRetry(label, target, actions) => {
                target.run(actions).retry_on_upgrade().watch(record(label));
            }
            Action::CallUntilFulfilled(target, actions) => call_until_fulfilled(target, actions),
            Action::TailCall(target, actions) => *reply = target.run(actions).tail_call(),
            Action::FollowCall(target, actions) => {
                *reply = Reply::from_promise(target.run(actions).call());
            }
            Action::FollowCallWithRetry(target, actions) => {
                *reply = Reply::from_promise(target.run(actions).retry_on_upgrade());
            }
            Action::ReturnCall(target, actions) => {
                *reply = create_reply(target.run(actions).call())
            }
            Action::ForwardResolver(key, target, actions) => {
                target.run(actions).forward(self.take_resolver(key)?);
            }
            Action::CallPromise(label, promise, actions) => {
                promise.cast::<ProbeRef>().pipeline().run(actions).watch(record(label));
            }
            Action::SendWhenResolved(promise, actions) => {
                promise.cast().watch(Self::handlers().send_to_result(actions));
            }

            Action::Watch(label, promise) => promise.watch(record(label)),
            Action::Join(label, promises) => {
                join(promises).watch(Self::handlers().record_outcomes(label));
            }
            Action::Monitor(label, target) => target.monitor().cast().watch(record(label)),
            Action::SetTimer(key, delay) => {
                self.timers.insert(&key, set_timer(delay, Self::handlers().record_label(key)));
            }
            Action::CancelTimer(key) => {
                *reply = create_reply(self.timers.remove(&key).ok_or("unknown timer")?.cancel());
            }

            Action::Defer(key) => {
                let resolver;
                (*reply, resolver) = defer_result();
                self.store_resolver(key, resolver);
            }
            Action::CreatePromise(key) => *reply = create_reply(self.create_promise(key)),
            Action::ReturnPromise(promise) => *reply = Reply::from_promise(promise),
            Action::Resolve(key, value) => {
                let status = self.take_resolver(key)?.resolve(value);
                *reply = create_reply(status == ResolverStatus::Applied);
            }
            Action::Reject(key) => _ = self.take_resolver(key)?.reject("requested rejection"),
            Action::MakeDurable(key) => {
                let resolver = self.take_resolver(key)?.into_durable();
                self.store_resolver(key, resolver);
            }
            Action::MoveResolver(key, target) => {
                target.store_resolver(key, self.take_resolver(key)?).send();
            }
            Action::DropResolver(key) => _ = self.take_resolver(key)?,

            Action::Hold(key, value) => _ = self.held_values.insert(&key, value),
            Action::Release(key) => _ = self.held_values.remove(&key),
            Action::Share(key, target) => {
                target.run(vec![Action::Hold(key, self.get_held_value(key)?)]).send();
            }
            Action::ReturnHeld(key) => *reply = Reply::from_value(self.get_held_value(key)?),
            Action::CallHeldItem(key) => {
                let item = self.get_held_value(key)?.decode::<AnyRef>().or(Err("not an item"))?;
                *reply = item.invoke("get_serial", &()).tail_call();
            }
            Action::IssueNames(key, peer) => self.issue_names(key, peer),

            Action::Relay(target, actions) => {
                let resolver;
                (*reply, resolver) = defer_result();
                target.run(actions).watch(Self::handlers().relay_outcome(resolver));
            }
            Action::RelayHeld(key, actions) => {
                let target = self.get_held_value(key)?.decode().or(Err("not a probe"))?;
                self.perform_action(Action::Relay(target, actions), reply)?;
            }
            Action::CheckMarker(marker, probe) => {
                *reply = create_reply(marker.is_from_owner_of(probe))
            }
        }
        Ok(())
    }

    fn issue_names(&mut self, key: StorageKey, peer: ProbeRef) {
        let exports = Exports {
            durable_item: self.create_item(key),
            transient_item: self.create_transient_item(key, None),
            promise: self.create_promise(key),
        };
        _ = peer.run(vec![Action::Hold(key, AnyValue::new(&exports))]).call();
        _ = (self.create_item(key), self.create_transient_item(key, None));
        _ = (<Set<u32>>::new(), <TransientSet<u32>>::new());
        set_timer(Duration::from_secs(3600), Self::handlers().record_label(key)).cancel();
    }

    fn create_promise(&mut self, key: StorageKey) -> Promise<AnyValue> {
        let (promise, resolver) = create_promise();
        self.store_resolver(key, resolver);
        promise
    }

    fn take_resolver(&mut self, key: StorageKey) -> Result<Resolver<AnyValue>> {
        Ok(self.resolvers.remove(&key).ok_or("unknown resolver")?)
    }

    fn get_held_value(&self, key: StorageKey) -> Result<AnyValue> {
        Ok(self.held_values.get(&key).ok_or("unknown value")?)
    }
}

fn create_reply(value: impl Data) -> Reply<AnyValue> {
    Reply::from_value(AnyValue::new(&value))
}

fn call_until_fulfilled(target: ProbeRef, actions: Vec<Action>) {
    target.run(actions.clone()).watch(Probe::handlers().repeat_if_rejected(target, actions));
}

#[data]
pub struct Item {
    serial: u32,
}

#[object]
impl Item {
    pub fn get_serial(&self) -> u32 {
        self.serial
    }
}

#[data]
pub struct TransientItem {
    serial: u32,
    import: Option<ItemRef>,
}

#[object(transient)]
impl TransientItem {
    pub fn get_serial(&self) -> u32 {
        self.serial
    }
}

//! Decides which thread runs the event loop. See `journal/design/event-loop-sharing.md`.
//!
//! Waking a thread costs more than a delivery. So on a lightly loaded node, a worker that has no work
//! runs the event loop, and puts it into a slot for each of its turns. The main thread stands by. It
//! claims the event loop when a turn is long, or when the node needs more than one core.
//!
//! Invariant: the event loop stays in the slot for at most [`CHECK_INTERVAL`] plus
//! [`MAX_UNATTENDED_TIME`], so no delivery delays a heartbeat by more.

use std::{
    mem,
    sync::{
        Condvar, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::runtime::Runtime;
use vatwork_types::MonotonicTime;

use crate::{
    clock::read_process_cpu_time,
    threads::{
        event::{Event, EventSender},
        event_loop::EventLoop,
        inbox::{Inbox, WorkerEvent},
    },
};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Twice the budget of a worker's turn.
const MAX_UNATTENDED_TIME: Duration = Duration::from_millis(4);
/// The main thread claims the event loop once the process uses this share of one core.
const MIN_HEAVY_PERCENT: u128 = 80;
/// It gives the event loop up after a [`LIGHT_INTERVAL`] below this share, which includes the hand-offs.
const MAX_LIGHT_PERCENT: u128 = 60;
const LIGHT_INTERVAL: Duration = Duration::from_millis(250);

/// The event loop, and the runtime that owns its sockets.
pub(crate) struct LoopDriver {
    pub runtime: Runtime,
    pub event_loop: EventLoop,
}

pub(crate) struct SharedLoop {
    slot: Mutex<Slot>,
    slot_filled: Condvar,
    /// While set, no worker takes the event loop.
    is_claimed: AtomicBool,
    events: EventSender,
}

#[derive(Default)]
struct Slot {
    /// With the time since which no thread has run it.
    driver: Option<(Box<LoopDriver>, Instant)>,
    was_filled_since_check: bool,
    /// The main thread waits without a timeout, so that it does not wake on an idle node.
    is_standby_parked: bool,
}

struct CpuMeter {
    start_time: Instant,
    start_cpu_time: Duration,
}

impl CpuMeter {
    fn start() -> Self {
        Self { start_time: Instant::now(), start_cpu_time: read_process_cpu_time() }
    }

    /// The share of one core that the process has used since the previous result, if that is at
    /// least `interval` old.
    fn measure_percent(&mut self, interval: Duration) -> Option<u128> {
        let previous =
            (self.start_time.elapsed() >= interval).then(|| mem::replace(self, Self::start()))?;
        let cpu_time = self.start_cpu_time.saturating_sub(previous.start_cpu_time);
        Some(100 * cpu_time.as_micros() / (self.start_time - previous.start_time).as_micros())
    }
}

impl SharedLoop {
    pub(crate) fn new(events: EventSender) -> Self {
        let (slot, slot_filled, is_claimed) = Default::default();
        Self { slot, slot_filled, is_claimed, events }
    }

    fn lock_slot(&self) -> MutexGuard<'_, Slot> {
        self.slot.lock().expect("no holder of the lock panics")
    }

    fn is_claimed(&self) -> bool {
        self.is_claimed.load(Relaxed)
    }

    /// `successor` is woken afterwards, because it may already have found the slot empty.
    fn fill_slot(&self, driver: Box<LoopDriver>, successor: Option<usize>) {
        let inbox = successor.map(|index| driver.event_loop.workers[index].inbox.clone());
        if driver.event_loop.is_finished() {
            self.is_claimed.store(true, Relaxed);
        }
        let mut slot = self.lock_slot();
        (slot.driver, slot.was_filled_since_check) = (Some((driver, Instant::now())), true);
        let is_standby_needed = mem::take(&mut slot.is_standby_parked) || self.is_claimed();
        drop(slot);
        if is_standby_needed {
            self.slot_filled.notify_one();
        }
        inbox.inspect(|inbox| inbox.push_event(WorkerEvent::Wakeup));
    }

    /// Runs the event loop on a worker's thread, until `inbox` has an event or `deadline` has passed at
    /// the latest. Returns false if the event loop is with another thread, or has been passed to one.
    pub(crate) fn try_run_on_worker(&self, inbox: &Inbox, deadline: Option<MonotonicTime>) -> bool {
        let driver = if self.is_claimed() { None } else { self.lock_slot().driver.take() };
        let Some((mut driver, _)) = driver else { return false };
        let LoopDriver { runtime, event_loop } = &mut *driver;
        let successor =
            runtime.block_on(event_loop.run_until_work(inbox, deadline, || self.is_claimed()));
        self.fill_slot(driver, successor);
        successor.is_none()
    }

    /// Returns once the event loop has finished.
    pub(crate) fn run_on_main_thread(&self, mut driver: Box<LoopDriver>) -> Box<LoopDriver> {
        loop {
            let (LoopDriver { runtime, event_loop }, mut meter) = (&mut *driver, CpuMeter::start());
            let inbox = event_loop.workers[0].inbox.clone();
            runtime.block_on(event_loop.run_until(|| {
                inbox.is_worker_waiting()
                    && (meter.measure_percent(LIGHT_INTERVAL))
                        .is_some_and(|percent| percent < MAX_LIGHT_PERCENT)
            }));
            if event_loop.is_finished() {
                return driver;
            }
            self.is_claimed.store(false, Relaxed);
            self.fill_slot(driver, Some(0));
            self.wait_until_needed();
            driver = self.claim_driver();
        }
    }

    fn wait_until_needed(&self) {
        let mut meter = CpuMeter::start();
        while meter
            .measure_percent(CHECK_INTERVAL)
            .is_none_or(|percent| percent < MIN_HEAVY_PERCENT)
        {
            let mut slot = self.lock_slot();
            let unattended_time = slot.driver.as_ref().map(|(_, time)| time.elapsed());
            if self.is_claimed() || unattended_time > Some(MAX_UNATTENDED_TIME) {
                return;
            }
            if mem::take(&mut slot.was_filled_since_check) || unattended_time.is_some() {
                drop(self.slot_filled.wait_timeout(slot, CHECK_INTERVAL));
            } else {
                slot.is_standby_parked = true;
                drop(self.slot_filled.wait(slot));
            }
        }
    }

    fn claim_driver(&self) -> Box<LoopDriver> {
        self.is_claimed.store(true, Relaxed);
        self.events.send(Event::Wakeup);
        let slot = self.slot_filled.wait_while(self.lock_slot(), |slot| slot.driver.is_none());
        slot.expect("no holder of the lock panics").driver.take().expect("the slot is filled").0
    }
}

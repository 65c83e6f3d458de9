//! The clock that all threads of a node share.

use std::{
    cell::Cell,
    fs::File,
    io::{BufRead, BufReader},
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use rustix::time::{ClockId, clock_gettime};
use vatwork_host::MachineTimes;
use vatwork_types::{MonotonicTime, Now};

/// Monotonic nanoseconds since the first call.
pub(crate) fn read_slice_clock() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_nanos() as u64
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

pub(crate) fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// The CPU time of the threads that have run the event loop, each as of its latest call.
pub(crate) fn read_event_loop_cpu_time() -> Duration {
    static TOTAL_NS: AtomicU64 = AtomicU64::new(0);
    thread_local!(static COUNTED_TIME: Cell<Duration> = Cell::default());
    let cpu_time = read_thread_cpu_time();
    let added_ns = (cpu_time - COUNTED_TIME.replace(cpu_time)).as_nanos() as u64;
    Duration::from_nanos(TOTAL_NS.fetch_add(added_ns, Relaxed) + added_ns)
}

/// `None` without Linux's `/proc`.
pub(crate) fn read_machine_times() -> Option<MachineTimes> {
    let line = BufReader::new(File::open("/proc/stat").ok()?).lines().next()?.ok()?;
    let parse_time = |field: &str| {
        let tick_count: u64 = field.parse().ok()?;
        Some(Duration::from_millis(tick_count * 1000 / rustix::param::clock_ticks_per_second()))
    };
    let times: Vec<_> = line.split_whitespace().skip(1).map(parse_time).collect::<Option<_>>()?;
    let &[user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen] =
        times.first_chunk()?;
    Some(MachineTimes {
        busy: user + nice + system + interrupts + soft_interrupts,
        idle: idle + io_wait,
        stolen,
    })
}

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Duration,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { origin: read_boot_time() }
    }

    pub(crate) fn read_time(self) -> Now {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.read_monotonic_time(), unix_us: unix_time.as_micros() as u64 }
    }

    /// Zero if `deadline` has passed.
    pub(crate) fn get_remaining_time(self, deadline: MonotonicTime) -> Duration {
        deadline.duration_since(self.read_monotonic_time())
    }

    fn read_monotonic_time(self) -> MonotonicTime {
        MonotonicTime::default() + (read_boot_time() - self.origin)
    }
}

/// Unlike `Instant`, it counts the time for which the machine is suspended, so a lease expires then too.
pub(crate) fn read_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    clock_gettime(clock).try_into().expect("the time since the boot is not negative")
}

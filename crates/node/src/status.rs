//! The host's status, extended by what only the process knows.

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use vatwork_storage::segmented_log::LogStatistics;
use vatwork_types::{latency::LatencyHistogram, status::NodeStatus};

use crate::peer::PeerLinks;

#[derive(Default, Serialize)]
pub(crate) struct StatusReport {
    #[serde(flatten)]
    pub node: NodeStatus,
    pub process: ProcessStatus,
    pub call_latency: LatencyHistogram,
}

#[derive(Default, Serialize)]
pub(crate) struct ProcessStatus {
    #[serde(flatten)]
    pub counters: ProcessCounters,
    #[serde(flatten)]
    pub gauges: ProcessGauges,
}

/// Totals since the process started.
#[derive(Default, Serialize)]
pub(crate) struct ProcessCounters {
    cpu_us: i64,
    fsync_count: u64,
    log_bytes: u64,
    log_write_us: u64,
    dropped_packet_count: u64,
}

#[derive(Default, Serialize)]
pub(crate) struct ProcessGauges {
    /// 0 on a system without `/proc`.
    rss_bytes: u64,
    peak_rss_bytes: u64,
    peer_connection_count: usize,
}

impl ProcessStatus {
    pub(crate) fn collect(log: LogStatistics, links: &PeerLinks) -> Self {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let counters = ProcessCounters {
            cpu_us: cpu_time.tv_sec * 1_000_000 + cpu_time.tv_nsec / 1_000,
            fsync_count: log.sync_count,
            log_bytes: log.written_bytes,
            log_write_us: log.write_duration.as_micros() as u64,
            dropped_packet_count: links.get_dropped_packet_count(),
        };
        let memory_report = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let gauges = ProcessGauges {
            rss_bytes: parse_memory_bytes(&memory_report, "VmRSS:").unwrap_or(0),
            peak_rss_bytes: parse_memory_bytes(&memory_report, "VmHWM:").unwrap_or(0),
            peer_connection_count: links.get_link_count(),
        };
        Self { counters, gauges }
    }
}

fn parse_memory_bytes(memory_report: &str, label: &str) -> Option<u64> {
    let value = memory_report.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

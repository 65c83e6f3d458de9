//! Measures the resources that the process uses.

use vatwork_storage::segmented_log::LogStatistics;
use vatwork_types::status::{ProcessCounters, ProcessGauges, ProcessStatus};

use crate::{clock::read_process_cpu_time, peer::PeerLinks, threads::worker::read_worker_times};

pub(crate) fn collect_process_status(
    log: LogStatistics,
    links: &PeerLinks,
    worker_count: usize,
) -> ProcessStatus {
    let counters = ProcessCounters {
        cpu_us: read_process_cpu_time().as_micros() as u64,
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
    ProcessStatus { counters, gauges, workers: (1..=worker_count).map(read_worker_times).collect() }
}

fn parse_memory_bytes(memory_report: &str, label: &str) -> Option<u64> {
    let value = memory_report.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

//! Fuzz targets. `scripts/fuzz` runs them under libFuzzer, and the tests run them on seeded
//! mutations of their samples. A target fails by panicking.

mod choices;
mod files;
mod forgery;
mod formats;
mod kernels;
mod packets;
mod replicas;
mod syscalls;

pub struct Target {
    pub name: &'static str,
    pub run_input: fn(&[u8]),
    /// Valid inputs, from which mutation starts.
    pub create_samples: fn() -> Vec<Vec<u8>>,
}

const fn define_target(
    name: &'static str,
    run_input: fn(&[u8]),
    create_samples: fn() -> Vec<Vec<u8>>,
) -> Target {
    Target { name, run_input, create_samples }
}

const TARGETS: &[Target] = &[
    define_target("backup", files::read_backup, files::create_backups),
    define_target("cbor", formats::transcode_cbor, formats::create_cbor_bodies),
    define_target("channel_items", syscalls::run_with_false_items, choices::create_scripts),
    define_target("client_frame", formats::decode_client_frame, formats::create_client_frames),
    define_target("history", files::check_history_file, files::create_histories),
    define_target("json", formats::transcode_json, formats::create_json_documents),
    define_target("kernel_frame", kernels::receive_frame, syscalls::capture_frames),
    define_target("log_record", replicas::open_replica, replicas::capture_logs),
    define_target("manifest", kernels::upgrade_to_manifest, kernels::create_manifests),
    define_target("peer_packet", packets::receive_packet, packets::capture_packets),
    define_target("replication", replicas::run_script, choices::create_scripts),
    define_target("syscalls", syscalls::run_script, choices::create_scripts),
    define_target("write_set", formats::decode_write_set, formats::create_write_sets),
];

/// Panics if there is none.
pub fn get_target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        panic!("target={name:?} is not one of {names:?}")
    })
}

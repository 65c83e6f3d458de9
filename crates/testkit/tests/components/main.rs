//! Real Wasm components on the production kernel. Run `scripts/build-components` first.

mod guest_abi;
mod support;
mod testkit;

/// Faults that similar runtimes have had.
mod scenarios {
    mod cleanup;
    mod forwarded_rejections;
    mod names;
    mod promises;
    mod relayed_upgrades;
    mod restores;
    mod schemas;
    mod termination;
    mod upgrades;
}

/// The SDK's features.
mod sdk {
    mod collections;
    mod dispatch;
    mod objects;
    mod promises;
    mod services;
}

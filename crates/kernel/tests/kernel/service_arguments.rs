//! `Admin` and `Spawner` refuse arguments that they would otherwise ignore.

use std::collections::BTreeMap;

use serde::Serialize;
use vatwork_abi::{codec::nested_value, services::*, *};

use crate::support::*;

/// [`UpgradeArguments`] with any options.
#[derive(Serialize)]
struct UntypedUpgrade {
    module: ModuleHash,
    #[serde(with = "nested_value")]
    arguments: Value,
    options: BTreeMap<&'static str, Option<bool>>,
}

fn get_argument_error(outcome: Outcome) -> String {
    match outcome.unwrap_err().reason {
        Reason::InvalidArguments { message } => message,
        reason => panic!("expected InvalidArguments, not {reason:?}"),
    }
}

#[test]
fn upgrade_with_a_misspelled_option_does_not_commit() {
    let mut client = Client::new(1);
    let (service, module) = (client.spawn_service(1), client.service_module);
    let create_request = |value| UntypedUpgrade {
        module,
        arguments: Value::null(),
        options: [("dryRun", value)].into(),
    };
    let error =
        get_argument_error(client.try_call(service.admin, UPGRADE, create_request(Some(true))));
    assert!(error.starts_with("unknown field `options.dryRun`, expected `dry_run`"), "{error}");

    let report: UpgradeReport = client.call_method(service.admin, UPGRADE, create_request(None));
    assert_eq!(report.incarnation, 2);
}

#[test]
fn admin_method_with_an_unknown_argument_has_no_effect() {
    let mut client = Client::new(1);
    let service = client.spawn_service(1);
    #[derive(Serialize)]
    struct Termination {
        reason: &'static str,
        dry_run: bool,
    }
    let outcome =
        client.try_call(service.admin, TERMINATE, Termination { reason: "", dry_run: true });
    assert_eq!(get_argument_error(outcome), "unknown field `dry_run`, expected `reason`");
    for method in [MIGRATE, RESUME, SUSPEND] {
        let outcome = client.try_call(service.admin, method, BTreeMap::from([("dry_run", true)]));
        assert_eq!(get_argument_error(outcome), "unknown field `dry_run`");
    }
    assert_eq!(client.call_method::<u64>(service.root, "add", 1), 1);
}

//! Backup, restore and recount.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use serde::Deserialize;
use serde_json::json;
use tokio::{sync::Notify, task::JoinSet};
use vatwork_api::ClientRequest;
use vatwork_backup::{Cluster, Progress, restore_backup, write_backup};
use vatwork_client::{Client, Error, Operator, Reference};
use vatwork_types::{
    ComponentId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep},
    request::{RequestBody, RequestError, Response},
};

use crate::support::{TestCluster, assert_contains, wait_until};

const DEPOSIT: u64 = 1_000_000;
pub const TRADERS_PER_MARKET: u64 = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// A contract and two accounts. Each trade moves one share to the buyer, for one unit of cash.
#[derive(Clone)]
pub struct Market {
    contract: Reference,
    buyer: (u32, ComponentId),
    seller: (u32, ComponentId),
    settled_count: Arc<AtomicU64>,
}

impl Market {
    pub async fn create(cluster: &TestCluster, hub: &Reference) -> Self {
        #[derive(Deserialize)]
        struct Member {
            id: u32,
            root: Reference,
        }
        let create_member = async |method, role, mut arguments: serde_json::Value| {
            arguments["module"] = cluster.run(&format!("upload settlement_{role}_v1.wasm")).into();
            hub.call::<Member>(method, &arguments).await.unwrap()
        };
        let registry = create_member("create_registry", "registry", json!({})).await.id;
        let contract =
            create_member("create_contract", "contract", json!({"registry": registry})).await;
        let create_account = async || {
            let deposit = json!({"cash": DEPOSIT, "shares": DEPOSIT});
            let arguments = json!({"registry": registry, "deposit": deposit});
            let Member { id, root } = create_member("create_account", "escrow", arguments).await;
            let arguments = json!({"account": id, "contracts": [contract.id]});
            hub.call::<()>("approve_contracts", &arguments).await.unwrap();
            (id, root.identify().await.unwrap())
        };
        let (buyer, seller) = (create_account().await, create_account().await);
        Self { contract: contract.root, buyer, seller, settled_count: Arc::default() }
    }

    fn create_trade(&self) -> serde_json::Value {
        json!({"trade": {"buyer": self.buyer.0, "seller": self.seller.0, "quantity": 1, "price": 1}})
    }

    pub async fn run_trades(self) {
        loop {
            self.contract.call::<()>("settle_trade", &self.create_trade()).await.unwrap();
            self.settled_count.fetch_add(1, SeqCst);
        }
    }

    pub fn get_settled_count(&self) -> u64 {
        self.settled_count.load(SeqCst)
    }

    /// Returns the number of trades, if both accounts show that many and have nothing locked.
    pub fn count_trades(&self, cluster: &TestCluster) -> Option<u64> {
        let [buyer, seller] = [self.buyer.1, self.seller.1]
            .map(|account| cluster.run_json(&format!("call {account} get_statement")));
        let count = DEPOSIT - buyer["available"]["cash"].as_u64().unwrap();
        let (lower, higher) = (DEPOSIT - count, DEPOSIT + count);
        let is_settled = buyer["available"] == json!({"cash": lower, "shares": higher})
            && seller["available"] == json!({"cash": higher, "shares": lower})
            && [&buyer["locked"], &seller["locked"]] == [&json!({"cash": 0, "shares": 0}); 2];
        is_settled.then_some(count)
    }
}

/// Returns the path of a backup that holds a counter with the total 7.
fn back_up_counter(cluster: &TestCluster) -> String {
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":7}"#);
    cluster.run(&format!("backup {}", cluster.get_path("counter.backup")));
    cluster.get_path("counter.backup")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn trades_in_flight_at_a_backup_complete_on_a_smaller_cluster() {
    let source = TestCluster::start(3);
    let arguments = r#"{"spawner":{"$ref":"spawner"},"retry_policy":"naive"}"#;
    source.run(&format!("deploy hub settlement_hub_v1.wasm {arguments} --dedicated"));
    let operator = Operator::new(&source.connect().await);
    let hub = operator.get_pool().get_named_root("hub").await.unwrap();
    let markets = [Market::create(&source, &hub).await, Market::create(&source, &hub).await];
    let stalled_market = Market::create(&source, &hub).await;
    source.run(&format!("suspend {}", stalled_market.seller.1));
    stalled_market.contract.send("settle_trade", &stalled_market.create_trade()).await.unwrap();

    let mut traders = JoinSet::new();
    for market in (0..TRADERS_PER_MARKET).flat_map(|_| markets.clone()) {
        traders.spawn(market.run_trades());
    }
    let get_counts = || markets.each_ref().map(Market::get_settled_count);
    wait_until(|| get_counts().iter().all(|count| *count > 100));
    for _ in 0..5 {
        let output = source.execute("recount");
        let diagnostics = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && !diagnostics.contains("outbox="), "{diagnostics}");
    }
    let (path, counts_before) = (source.get_path("exchange.backup"), get_counts());
    source.run(&format!("backup {path}"));
    let counts_after = get_counts();
    assert!(traders.try_join_next().is_none(), "a trade failed");
    traders.shutdown().await;

    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    for (index, market) in markets.iter().enumerate() {
        let expected = counts_before[index]..=counts_after[index] + TRADERS_PER_MARKET;
        wait_until(|| market.count_trades(&target).is_some_and(|count| expected.contains(&count)));
    }
    target.run(&format!("resume {}", stalled_market.seller.1));
    wait_until(|| stalled_market.count_trades(&target) == Some(1));
    target.run("upgrade hub settlement_hub_v2.wasm");
    assert_eq!(target.run_json("recount")["mismatch_count"], 0);
    let hub_shard = hub.identify().await.unwrap().shard;
    assert!(target.connect().await.get_topology().shards[&hub_shard].is_dedicated);
}

async fn run_cut_step(client: &Client, shard: ShardId, step: CutStep) -> Result<Response, Error> {
    let body = RequestBody::Backup(shard, BackupRequest::Cut(CutId(1), step));
    client.send_request(ClientRequest::Routed(body)).await
}

#[tokio::test]
async fn resent_read_of_an_image_gets_the_same_chunk() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm --shard 2");
    let client = cluster.connect().await;
    let run_step = async |step| run_cut_step(&client, ShardId(2), step).await.unwrap();
    run_step(CutStep::Prepare).await;
    run_step(CutStep::Capture { window: None, has_image: true }).await;
    for chunk_index in 0.. {
        let response = run_step(CutStep::Read { chunk_index }).await;
        assert_eq!(run_step(CutStep::Read { chunk_index }).await, response);
        if !matches!(response, Response::Backup(BackupResponse::Chunk(_))) {
            assert_eq!(response, Response::Done);
            assert!(chunk_index > 0);
            break;
        }
    }
}

#[test]
fn each_restore_issues_names_of_its_own_generation() {
    let source = TestCluster::start(1);
    let path = back_up_counter(&source);
    source.run(r#"call counter increment {"amount":1}"#);
    let mut generations = BTreeSet::from([0]);
    let mut restore_cluster = |node_count, path: &str, name: &str| {
        let target = TestCluster::start(node_count);
        let generation =
            target.run_json(&format!("restore {path}"))["generation"].as_u64().unwrap();
        assert!(generations.insert(generation));
        assert_eq!(target.run("call counter get"), "7");
        for (index, placement) in ["--shard 1", "--shard 2", "--dedicated"].iter().enumerate() {
            let report =
                target.run_json(&format!("deploy {name}{index} counter_v1.wasm {placement}"));
            let component: ComponentId = report["component"].as_str().unwrap().parse().unwrap();
            assert_eq!(component.epoch.0 >> 32, generation);
        }
        target
    };
    let first = restore_cluster(3, &path, "first");
    restore_cluster(1, &path, "second");

    let archived_log = first.run("audit --json");
    let later_path = first.get_path("later.backup");
    first.run(&format!("backup {later_path}"));
    let descendant = restore_cluster(1, &later_path, "descendant");
    assert_eq!(descendant.run("call first2 get"), "0");
    assert!(descendant.run("audit --json").starts_with(&archived_log));
    let audit_log = descendant.run("audit");
    assert_contains(&audit_log, r#"bind name="counter""#);
    assert_eq!(audit_log.matches("restore a backup").count(), 2, "{audit_log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_ends_sessions_and_recount_reports_the_cycle_that_one_held() {
    let source = TestCluster::start(1);
    source.run(r#"deploy bank test_bank.wasm {"balance":9} --shard 2"#);
    let open_escrow = |counterparty: &str| {
        let arguments = format!(r#"{{"amount":1,"counterparty":{counterparty}}}"#);
        source.run_json(&format!("call bank open_escrow {arguments} --session holder"))
    };
    let first = open_escrow(r#"{"$ref":"root:bank"}"#);
    let arguments = json!({"counterparty": open_escrow(&first.to_string())});
    let first = first["$ref"].as_str().unwrap();
    source.run(&format!("call {first} set_counterparty {arguments} --session holder"));
    let session = source.connect().await.open_session(Default::default()).await.unwrap();
    let path = source.get_path("bank.backup");
    source.run(&format!("backup {path}"));
    assert_eq!(source.run_json(&format!("recount {path}"))["cycle_member_count"], 0);

    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    let result = target.connect().await.resume_session(session.get_id()).await;
    assert!(matches!(result, Err(Error::Refused(RequestError::UnknownSession { .. }))));
    wait_until(|| target.run_json("recount")["cycle_member_count"] == 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bad_archives_used_clusters_and_client_tokens_are_refused() {
    let mut source = TestCluster::start(1);
    let path = back_up_counter(&source);
    source.assert_failure(&format!("backup {path}"), "exists already");
    source.assert_failure(&format!("restore {path}"), "the cluster is in use");
    assert_eq!(source.run("call counter get"), "7");

    let (target, archive) = (TestCluster::start(1), fs::read(&path).unwrap());
    let mut damaged = archive.clone();
    *damaged.last_mut().unwrap() ^= 1;
    for (contents, cause) in [
        (&archive[..archive.len() / 2], "it is truncated"),
        (&damaged[..], "it is damaged"),
        (&archive[1..], "it is not a Vatwork backup"),
    ] {
        let bad_path = target.write_file("bad.backup", contents);
        for verb in ["restore", "recount"] {
            target.assert_failure(&format!("{verb} {bad_path}"), &format!("{bad_path:?}: {cause}"));
        }
    }
    target.run(&format!("restore {path}"));
    target.assert_failure(&format!("restore {path}"), "the cluster is in use");

    source.switch_to_new_token("application", "--root counter");
    source.assert_failure(&format!("backup {path}.2"), "permission denied");
    source.assert_failure(&format!("restore {path}"), "permission denied");
    let result = run_cut_step(&source.connect().await, ShardId(1), CutStep::Prepare).await;
    assert!(matches!(result, Err(Error::Refused(RequestError::PermissionDenied { .. }))));
}

fn crash_all_nodes(cluster: &TestCluster) {
    for node in cluster.nodes.get_node_ids() {
        cluster.nodes.kill_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
    }
    cluster.nodes.wait_until_ready().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_restarts_and_restore_resumes_after_every_node_crashes() {
    let source = TestCluster::start(3);
    back_up_counter(&source);
    let (has_crashed, restart_count) = (Cell::new(false), Cell::new(0));
    let report_progress = &|progress: Progress<'_>| match progress {
        Progress::Transferred(_) if !has_crashed.replace(true) => crash_all_nodes(&source),
        Progress::Transferred(_) => {}
        Progress::Replacing(..) | Progress::Selected { .. } => {}
        Progress::Restarted(_) => restart_count.update(|count| count + 1),
    };
    let (operator, path) = (&Operator::new(&source.connect().await), source.get_path("retried"));
    let (request_timeout, read_mib_per_s) = (REQUEST_TIMEOUT, std::num::NonZeroU32::MAX);
    let cluster = Cluster { operator, request_timeout, read_mib_per_s, report_progress };
    write_backup(cluster, Path::new(&path)).await.unwrap();
    assert!(restart_count.get() > 0);

    let (target, chunk_count, interruption) = (TestCluster::start(3), Cell::new(0), Notify::new());
    let report_progress = &|_: Progress<'_>| {
        if chunk_count.replace(chunk_count.get() + 1) == 3 {
            interruption.notify_one();
        }
    };
    let operator = &Operator::new(&target.connect().await);
    tokio::select! {
        biased;
        () = interruption.notified() => crash_all_nodes(&target),
        result = restore_backup(Cluster { operator, report_progress, ..cluster }, Path::new(&path), Default::default()) => {
            panic!("the restore was not interrupted: {result:?}");
        }
    }
    let partial_path = target.get_path("partial.backup");
    target.assert_failure(&format!("backup {partial_path}"), "a restore is unfinished");
    assert!(!Path::new(&partial_path).exists());
    wait_until(|| {
        let status = target.execute("cluster status");
        let text = String::from_utf8(status.stdout).unwrap();
        !status.status.success() && text.contains("a restore is unfinished")
    });
    let other_path = source.get_path("counter.backup");
    target.assert_failure(&format!("restore {other_path}"), "holds another backup");
    target.run(&format!("restore {path}"));
    crash_all_nodes(&target);
    assert_eq!(target.run("call counter get"), "7");
}

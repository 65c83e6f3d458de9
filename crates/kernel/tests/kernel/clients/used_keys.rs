//! A key runs at most once for each scope, client and namespace, whichever sessions send it.

mod former_hosts;
mod model;
mod transit;

use std::{rc::Rc, time::Duration};

use vatwork_kernel::KernelConfig;
use vatwork_types::keys::{KeyInheritance, KeyPage};

use super::*;

const HOUR: Duration = Duration::from_secs(3600);
const KEY: Option<&str> = Some("invoice");
const DEAD_LETTERS_TAG: u8 = 8;
const KEYED_SPAWNS_TAG: u8 = 130;
const USED_KEYS_TAG: u8 = 236;
const KEY_SCOPES_TAG: u8 = 237;
const UNSENT_CLAIMS_TAG: u8 = 240;

fn format_unnamed_key(index: u64) -> String {
    format!("{SINGLE_USE_KEY_PREFIX}{index}")
}

fn open_with_root(
    client: &mut Client,
    shard: u32,
    session_key: &str,
    component: ComponentId,
) -> (Process, Slot) {
    let process = Process::open(client, shard, create_principal(2, "a"), session_key, 0);
    (process, process.import_root(client, component))
}

/// Like [`open_with_root`], with an idle timeout of 48 hours.
fn open_long_session(
    client: &mut Client,
    shard: u32,
    session_key: &str,
    component: ComponentId,
) -> (Process, Slot) {
    let request = create_open_request(session_key, 48 * 3600, 0);
    let request_id = client.send_request(shard, create_principal(2, "a"), request);
    client.wait_for_response(request_id);
    open_with_root(client, shard, session_key, component)
}

fn is_acknowledged(client: &Client, request_id: u64) -> bool {
    let first_response = client.responses.get(&request_id).and_then(|all| all.first());
    first_response.is_some_and(|response| !matches!(response, Response::Refused(_)))
}

fn add_with_key(
    client: &mut Client,
    shard: u32,
    session_key: &str,
    component: ComponentId,
) -> Response {
    let (mut process, root) = open_with_root(client, shard, session_key, component);
    process.run_command(client, KEY, create_call(root, "add", 1))
}

fn is_key_conflict(response: &Response) -> bool {
    matches!(response, Response::Refused(error @ RequestError::Conflict { .. }) if error.is_outcome_unknown())
}

#[track_caller]
fn assert_conflict(response: Response) {
    assert!(is_key_conflict(&response), "{response:?}");
}

fn advance_hours(client: &mut Client, hour_count: u64) {
    for _ in 0..hour_count * 60 {
        client.advance_time(HOUR / 60);
        client.run_round();
    }
    client.run_until_idle();
}

fn count_rows(client: &mut Client, shard: u32, tag: u8) -> usize {
    client.get_shard(shard).state.rows.borrow().range(vec![tag]..vec![tag + 1]).count()
}

fn terminate_service(client: &mut Client, service: &Spawned) {
    client.call_method::<()>(service.admin, TERMINATE, TerminateArguments { reason: "".into() });
}

/// Terminates `predecessor`, and spawns its successor in `shard` as `vatwork deploy` does.
fn deploy_successor(client: &mut Client, predecessor: &Spawned, shard: u32) -> Spawned {
    let component = client.identify_owner(predecessor.root);
    terminate_service(client, predecessor);
    spawn_successor(client, component, shard)
}

fn read_key_pages(client: &mut Client, component: ComponentId) -> Vec<KeyPage> {
    let (mut pages, mut shard, mut after) = (Vec::new(), component.shard, None);
    loop {
        let query = ShardRequest::Inspect(Query::UsedKeys { component, after });
        let report = match client.run_request(shard.0, query) {
            Response::Report(report) => *report,
            Response::Refused(RequestError::Moved { shard: host }) => {
                shard = host;
                continue;
            }
            response => panic!("response={response:?}"),
        };
        let Report::UsedKeys(page) = report else { panic!("report={report:?}") };
        after = page.keys.last().map(|record| record.hash);
        pages.push(page);
        if after.is_none() {
            return pages;
        }
    }
}

fn create_inheritance(predecessor: ComponentId, page: KeyPage) -> ShardRequest {
    let spawn_key = format!("after {predecessor}");
    ShardRequest::InheritKeys(KeyInheritance { spawn_key, page }.into())
}

fn spawn_successor(client: &mut Client, component: ComponentId, shard: u32) -> Spawned {
    for page in read_key_pages(client, component) {
        assert_eq!(client.run_request(shard, create_inheritance(component, page)), Response::Done);
    }
    spawn_after_inheritance(client, component, shard)
}

fn spawn_after_inheritance(client: &mut Client, predecessor: ComponentId, shard: u32) -> Spawned {
    let (module, spawn_key) = (client.service_module, format!("after {predecessor}"));
    from_value(&client.try_spawn_with_key(shard, module, (), Some(spawn_key)).unwrap())
}

#[test]
fn key_runs_once_for_each_client_namespace_and_component() {
    for (first_shard, second_shard) in [(1, 1), (1, 2), (2, 1), (2, 3)] {
        let mut client = Client::new(3);
        let [(_, component), (_, other_component)] =
            [1, 1].map(|shard| spawn_component(&mut client, shard));
        let mut add =
            |shard, session_key: &str| add_with_key(&mut client, shard, session_key, component);
        assert_eq!(add(first_shard, &format_unnamed_key(1)), create_total(1));
        assert_conflict(add(second_shard, &format_unnamed_key(2)));
        assert_conflict(add(1, &format_sessionless_key(component)));
        assert_eq!(add(first_shard, "desk"), create_total(2));
        match first_shard == second_shard {
            true => assert_eq!(add(second_shard, "desk"), create_total(2)),
            false => assert_conflict(add(second_shard, "desk")),
        }
        assert_eq!(add(second_shard, "other desk"), create_total(3));

        let session_key = format_unnamed_key(3);
        assert_eq!(add_with_key(&mut client, 1, &session_key, other_component), create_total(1));
        let mut process = Process::open(&mut client, 1, create_principal(3, "b"), &session_key, 0);
        let call = create_call(process.import_root(&mut client, component), "add", 1);
        assert_eq!(process.run_command(&mut client, KEY, call), create_total(4));
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn conflict_names_the_session_that_has_the_result_and_is_not_stored() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 2);
    let (mut first, root) = open_with_root(&mut client, 2, "desk", component);
    assert_eq!(first.run_command(&mut client, KEY, create_send(root, "add", 1)), Response::Done);
    let (mut second, root) = open_with_root(&mut client, 1, "desk", component);
    let response = second.run_command(&mut client, KEY, create_send(root, "add", 1));
    assert!(
        format!("{response:?}").contains(&format!("session={}:", first.session)),
        "{response:?}"
    );
    assert_conflict(response);
    assert_eq!(list_sessions(&mut client)[0].result_count, 0);
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
}

#[test]
fn keyed_call_in_the_shard_of_its_target_takes_one_commit() {
    let mut client = Client::new(2);
    let (_, component) = spawn_component(&mut client, 2);
    let (mut process, root) = open_with_root(&mut client, 2, "desk", component);
    client.run_until_idle();
    let before = client.traffic;
    assert_eq!(process.run_command(&mut client, KEY, create_call(root, "add", 1)), create_total(1));
    assert_eq!(client.traffic.commit_count - before.commit_count, 1);
    assert_eq!(client.traffic.frame_count, before.frame_count);
}

#[test]
fn message_to_a_promise_is_checked_at_its_eventual_target_across_a_failover() {
    for (shard, is_one_way) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut client = Client::new(2);
        let (service, component) = spawn_component(&mut client, 1);
        assert_eq!(
            add_with_key(&mut client, 1, &format_unnamed_key(1), component),
            create_total(1)
        );
        client.call_method::<()>(service.admin, SUSPEND, ());
        let (mut process, root) =
            open_with_root(&mut client, shard, &format_unnamed_key(2), component);
        let (method, arguments) = ("echo".into(), to_value(root));
        let call = Command::Call { target: root.0, method, arguments, names_promise: true };
        let request_id = process.send_command(&mut client, None, call);
        client.run_for(Duration::from_millis(50));
        let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0]
        else {
            panic!("the call has no promise");
        };
        let create_command = if is_one_way { create_send } else { create_call };
        let commands = [KEY, Some("new")].map(|key| (key, create_command(Slot(promise), "add", 1)));
        for (key, command) in commands.clone() {
            process.send_command(&mut client, key, command);
        }
        client.run_for(Duration::from_millis(50));
        client.restart_leader(shard);
        let request_ids =
            commands.map(|(key, command)| process.send_command(&mut client, key, command));
        client.run_for(Duration::from_millis(50));
        client.call_method::<()>(service.admin, RESUME, ());
        client.run_until_idle();
        assert_eq!(client.call_method::<u64>(service.root, "add", 0), 2);
        assert_eq!(is_key_conflict(&client.wait_for_response(request_ids[0])), !is_one_way);
        assert_eq!(count_rows(&mut client, 1, DEAD_LETTERS_TAG), usize::from(is_one_way));
        assert_eq!(count_rows(&mut client, shard, UNSENT_CLAIMS_TAG), 0);
        client.audit_state();
    }
}

#[test]
fn repeat_that_is_delayed_until_its_key_is_removed_is_refused() {
    let mut client = Client::new(2);
    let (_, component) = spawn_component(&mut client, 1);
    assert_eq!(add_with_key(&mut client, 1, &format_unnamed_key(1), component), create_total(1));
    advance_hours(&mut client, 23);
    let submission_time_us = client.now.unix_us;
    assert_conflict(add_with_key(&mut client, 2, &format_unnamed_key(2), component));
    advance_hours(&mut client, 3);
    assert_eq!(count_rows(&mut client, 1, USED_KEYS_TAG), 0);
    for shard in [1, 2] {
        let (mut process, root) =
            open_with_root(&mut client, shard, &format_unnamed_key(3), component);
        process.options.submission_time_us = submission_time_us;
        let response = process.run_command(&mut client, KEY, create_call(root, "add", 1));
        assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
    }
    assert_eq!(add_with_key(&mut client, 2, &format_unnamed_key(4), component), create_total(2));
}

#[test]
fn request_of_unknown_age_cannot_reuse_a_key_that_its_target_still_has() {
    for shard in [1, 2] {
        let mut client = Client::new(2);
        let (_, component) = spawn_component(&mut client, 1);
        assert_eq!(add_with_key(&mut client, shard, "desk", component), create_total(1));
        advance_hours(&mut client, 1);
        let (mut process, root) = open_with_root(&mut client, shard, "desk", component);
        process.options.has_unknown_age = true;
        assert_conflict(process.run_command(&mut client, KEY, create_call(root, "add", 1)));
        assert_eq!(add_with_key(&mut client, shard, "desk", component), create_total(2));
    }
}

/// Continues `shard` from `stale_state`, which its peers must have seen it leave.
fn replace_shard(client: &mut Client, shard: u32, stale_state: Rc<ShardState>) {
    client.force_recovery(shard, stale_state);
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    for (shard, steps) in client.plan_replacement_steps() {
        client.load_replacement(shard, steps);
    }
}

#[test]
fn key_that_a_forced_recovery_has_lost_does_not_run_again() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 1);
    open_with_root(&mut client, 2, "desk", component);
    client.run_until_idle();
    let stale_state = client.copy_state(2);
    assert_eq!(add_with_key(&mut client, 2, "desk", component), create_total(1));
    replace_shard(&mut client, 2, stale_state);
    assert_conflict(add_with_key(&mut client, 2, "desk", component));
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
}

#[test]
fn successor_of_a_lost_component_has_the_keys_of_the_stale_replica_until_they_expire() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 2);
    assert_eq!(add_with_key(&mut client, 1, &format_unnamed_key(1), component), create_total(1));
    let stale_state = client.copy_state(2);
    client.call_method::<u64>(service.root, "add", 1);
    replace_shard(&mut client, 2, stale_state);
    let successor = spawn_successor(&mut client, component, 2);
    let component = client.identify_owner(successor.root);
    assert_conflict(add_with_key(&mut client, 1, &format_unnamed_key(2), component));
    advance_hours(&mut client, 26);
    assert_eq!(count_rows(&mut client, 2, USED_KEYS_TAG), 0);
}

#[test]
fn successor_in_any_shard_has_every_key_of_its_predecessors() {
    let mut client = Client::new(2);
    let (mut service, component) = spawn_component(&mut client, 1);
    let keys = Vec::from_iter((0..600).map(|index| index.to_string()));
    let send_keys = |client: &mut Client, index, component| {
        let (mut process, root) = open_with_root(client, 1, &format_unnamed_key(index), component);
        let send =
            |key: &String| process.send_command(client, Some(key), create_call(root, "add", 1));
        let request_ids = Vec::from_iter(keys.iter().map(send));
        Vec::from_iter(request_ids.into_iter().map(|id| client.wait_for_response(id)))
    };
    assert_eq!(send_keys(&mut client, 0, component).pop(), Some(create_total(600)));
    for (index, shard) in (1..).zip([1, 2, 2, 1]) {
        service = deploy_successor(&mut client, &service, shard);
        let component = client.identify_owner(service.root);
        send_keys(&mut client, index, component).into_iter().for_each(assert_conflict);
    }
    advance_hours(&mut client, 26);
    assert_eq!([1, 2].map(|shard| count_rows(&mut client, shard, USED_KEYS_TAG)), [0, 0]);
}

#[test]
fn keys_at_the_target_count_toward_their_clients_quota_until_they_expire() {
    for session_shard in [1, 2] {
        let config = KernelConfig { client_quota_bytes: 32 << 10, ..KernelConfig::default() };
        let mut client = Client::with_config(2, config);
        let (_, component) = spawn_component(&mut client, 2);
        // Each session expires before the next, so only the target's rows accumulate.
        let add_with_new_key = |client: &mut Client, index: u64| {
            let (mut process, root) = open_with_root(client, session_shard, "desk", component);
            let key = index.to_string();
            let request_id = process.send_command(client, Some(&key), create_call(root, "add", 1));
            let response = client.wait_for_response(request_id);
            assert_eq!(is_acknowledged(client, request_id), response == create_total(index));
            client.advance_time(Duration::from_secs(30));
            client.run_until_idle();
            response
        };
        let mut responses = (1..300).map(|index| (index, add_with_new_key(&mut client, index)));
        let (index, refusal) =
            responses.find(|(index, response)| *response != create_total(*index)).unwrap();
        assert!(index > 200, "index={index}");
        // Only the target's shard can tell that the key is new.
        let Response::Refused(error) = refusal else { panic!("refusal={refusal:?}") };
        let expected = "idempotency keys and sessions in the target's shard exceed";
        assert!(error.to_string().contains(expected), "error={error}");
        assert_eq!(error.is_outcome_unknown(), session_shard == 1);
        assert!(index < 260, "index={index}");
        client.audit_state();

        let mut other = Process::open(&mut client, 2, create_principal(3, "b"), "desk", 0);
        let call = create_call(other.import_root(&mut client, component), "add", 0);
        assert_eq!(other.run_command(&mut client, KEY, call), create_total(index - 1));
        advance_hours(&mut client, 26);
        assert_eq!(add_with_new_key(&mut client, index), create_total(index));
        client.audit_state();
    }
}

#[test]
fn spawn_key_and_scope_outlast_their_component_only_for_the_longest_retention() {
    let config = KernelConfig { max_idle_timeout_s: 30 * 3600, ..KernelConfig::default() };
    let mut client = Client::with_config(1, config);
    let (mut service, _) = spawn_component(&mut client, 1);
    for _ in 0..3 {
        service = deploy_successor(&mut client, &service, 1);
    }
    for (hour_count, expected_count) in [(30, 3), (3, 1)] {
        advance_hours(&mut client, hour_count);
        let counts = [KEYED_SPAWNS_TAG, KEY_SCOPES_TAG].map(|tag| count_rows(&mut client, 1, tag));
        assert_eq!(counts, [expected_count; 2]);
    }
}

#[test]
fn keys_that_are_used_before_and_during_a_move_leave_with_their_component() {
    for early_count in [0, 3000] {
        let mut client = Client::new(3);
        let Spawned { root, admin } = client.spawn_service(2);
        let component = client.identify_owner(root);
        let (mut process, process_root) = open_with_root(&mut client, 1, "desk", component);
        let submit_add = |client: &mut Client, process: &mut Process, root, index: usize| {
            process.send_command(client, Some(&index.to_string()), create_call(root, "add", 1))
        };
        for index in 0..early_count {
            let request_id = submit_add(&mut client, &mut process, process_root, index);
            client.wait_for_response(request_id);
        }
        let request_id = client.submit_move(admin, 3, 250);
        let mut key_count = early_count;
        client.run_round();
        while client.find_final_response(request_id).is_none() {
            submit_add(&mut client, &mut process, process_root, key_count);
            key_count += 1;
            client.run_round();
        }
        client.run_until_idle();
        assert_eq!(
            [2, 3].map(|shard| count_rows(&mut client, shard, USED_KEYS_TAG)),
            [0, key_count]
        );
        let (mut process, process_root) = open_with_root(&mut client, 2, "desk", component);
        for index in (0..key_count).rev().take(100) {
            let request_id = submit_add(&mut client, &mut process, process_root, index);
            assert_conflict(client.wait_for_response(request_id));
        }
        assert_eq!(client.call_method::<usize>(root, "add", 0), key_count);
        client.audit_state();
    }
}

/// The destination has the copies and has answered the hold when it is lost, and the source misses its first query.
#[test]
fn component_keeps_its_module_and_keys_if_its_destination_is_replaced_during_the_hold() {
    let (source, destination, member) = (2, 3, 4);
    let mut client = Client::new(member);
    let (service, component) = spawn_component(&mut client, source);
    let holder = client.spawn_service(member).root;
    client.call_method::<()>(holder, "keep", service.root);
    assert_eq!(add_with_key(&mut client, 1, &format_unnamed_key(1), component), create_total(1));
    let empty_state = client.copy_state(destination);
    let other_module = client.engine.register_module(create_service_manifest(2), run_service);
    client.try_spawn(destination, other_module, ()).unwrap();
    client.run_until_idle();
    client.is_registry_down = true;

    client.broken_links.insert((member, source));
    let move_request = client.submit_move(service.admin, destination, 5000);
    client.run_for(Duration::from_millis(300));
    assert_eq!(count_rows(&mut client, destination, USED_KEYS_TAG), 1);
    client.broken_links.insert((destination, source));
    client.force_recovery(destination, empty_state);
    client.run_for(Duration::from_millis(300));
    client.broken_links.remove(&(destination, source));
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    let (_, steps) = client.plan_replacement_steps().remove(0);
    client.broken_links.clear();
    client.run_for(Duration::from_secs(2));
    client.load_replacement(destination, steps);
    client.run_for(Duration::from_secs(2));

    assert_conflict(add_with_key(&mut client, 1, &format_unnamed_key(2), component));
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
    assert!(matches!(client.wait_for_move(move_request), Err(ServiceError::MoveAborted { .. })));
    client.audit_state();
}

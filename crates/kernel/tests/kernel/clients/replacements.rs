//! What sessions and keys keep when a shard is replaced.

use vatwork_abi::Reason;

use super::{moves::open_with_root, *};
use crate::lost_shards::replace_shard;

#[test]
fn replacement_keeps_committed_outcomes_and_makes_those_of_a_deposed_leader_unknown() {
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 2);
    let session_key = format_sessionless_key(component);
    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    let call = create_call(root, "add", 1);
    assert_eq!(process.run_command(&mut client, Some("committed"), call.clone()), create_total(1));
    for key in ["first", "second"] {
        process.send_command(&mut client, Some(key), call.clone());
        client.run_slice(2);
    }
    let deposed_state = client.fork_deposed_leader(2);
    client.move_component(service.admin, 3).unwrap();
    client.force_recovery(2, deposed_state);
    replace_shard(&mut client);

    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    let call = create_call(root, "add", 1);
    assert_eq!(process.run_command(&mut client, Some("committed"), call.clone()), create_total(1));
    for key in ["first", "second"] {
        let response = process.run_command(&mut client, Some(key), call.clone());
        assert!(
            matches!(&response, Response::Settled(Err(rejection)) if rejection.reason == Reason::ResolverDropped),
            "key={key} response={response:?}"
        );
    }
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
}

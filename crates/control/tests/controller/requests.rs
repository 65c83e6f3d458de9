//! Modules, names, tokens and the audit log.

use std::time::Duration;

use bytes::Bytes;
use vatwork_types::{
    ClientId, ComponentId, NodeId, TokenId,
    abi::limits::MAX_MODULE_BYTES,
    cluster_map::{Grant, TokenRecord},
    control::{ActionBatch, AuditRecord, ControlRequest, ControlResponse},
    hash_module,
    module_chunks::MAX_CHUNK_COUNT,
    request::{Principal, Response},
};

use crate::fixture::{Fixture, OPERATOR, create_bootstrap};

fn create_fixture() -> Fixture {
    Fixture::new(create_bootstrap(1..=3, 3))
}

#[track_caller]
fn assert_refused(response: Response, expected_text: &str) {
    let Response::Refused(error) = response else { panic!("unexpected response={response:?}") };
    assert!(error.to_string().contains(expected_text), "error={error}");
}

fn list_audit_records(fixture: &mut Fixture) -> Vec<AuditRecord> {
    let Response::Control(response) =
        fixture.execute_request(ControlRequest::ListAuditRecords { after: None, limit: 10 })
    else {
        panic!("expected a control response")
    };
    let ControlResponse::AuditRecords(records) = *response else {
        panic!("expected audit records")
    };
    records
}

#[test]
fn names_and_modules_survive_a_leader_change() {
    let mut fixture = create_fixture();
    let component: ComponentId = "c1.1.1".parse().unwrap();
    let wasm = Bytes::from_static(b"\0asm");
    fixture.execute_request(ControlRequest::PutModule { wasm: wasm.clone() });
    for name in ["a", "ab", "b", "c"] {
        fixture.execute_request(ControlRequest::BindName { name: name.into(), component });
    }
    fixture.replace_leader();
    let response = fixture
        .execute_request(ControlRequest::GetModule { module: hash_module(&wasm), chunk_index: 0 });
    assert_eq!(response, ControlResponse::Module(wasm).into());
    let response =
        fixture.execute_request(ControlRequest::ListNames { after: Some("a".into()), limit: 2 });
    assert_eq!(
        response,
        ControlResponse::Names([("ab".into(), component), ("b".into(), component)].into()).into()
    );
}

#[test]
fn a_name_changes_only_through_its_current_component() {
    let mut fixture = create_fixture();
    let [first, second]: [ComponentId; 2] = ["c1.1.1", "c1.1.2"].map(|text| text.parse().unwrap());
    let create_bind = |component| ControlRequest::BindName { name: "hub".into(), component };
    let create_unbind = |component| ControlRequest::UnbindName { name: "hub".into(), component };
    assert_eq!(fixture.execute_request(create_bind(first)), Response::Done);
    fixture.execute_request(create_unbind(second));
    assert_refused(fixture.execute_request(create_bind(second)), "component=c1.1.1");
    fixture.execute_request(create_unbind(first));
    assert_eq!(fixture.execute_request(create_bind(second)), Response::Done);
}

#[test]
fn a_client_token_can_only_resolve_names() {
    let mut fixture = create_fixture();
    fixture.execute_request(create_put_request(2, Grant::Roots(["hub".into()].into()), None));
    let mut execute_request = |request| {
        fixture
            .execute_request_as(
                Principal { token: TokenId(2), client: ClientId(0), is_operator: false },
                request,
            )
            .unwrap()
    };
    assert_refused(
        execute_request(ControlRequest::ListNames { after: None, limit: 1 }),
        "permission denied",
    );
    assert_refused(
        execute_request(ControlRequest::ResolveName { name: "hub".into() }),
        "not found",
    );
}

#[test]
fn an_operator_token_always_remains_and_a_revoked_token_never_returns() {
    let mut fixture = create_fixture();
    assert_refused(
        fixture.execute_request(ControlRequest::RevokeToken { token: OPERATOR.token }),
        "last operator token",
    );
    let token = TokenId(2);
    let record =
        TokenRecord { label: "second".into(), secret_hash: [2; 32], grant: Grant::Operator };
    let put_request =
        ControlRequest::PutToken { token, record, client: Default::default(), lifetime_ms: None };
    assert_eq!(fixture.execute_request(put_request.clone()), Response::Done);
    assert_eq!(fixture.execute_request(ControlRequest::RevokeToken { token }), Response::Done);
    fixture.replace_leader();
    assert_refused(fixture.execute_request(put_request), "has been revoked");
}

#[test]
fn a_repeated_request_is_audited_once() {
    let mut fixture = create_fixture();
    for _ in 0..2 {
        fixture.execute_request(ControlRequest::RecordAction {
            key: "k".into(),
            action: "upgrade hub".into(),
        });
        fixture.execute_request_as(
            OPERATOR,
            ControlRequest::AddShard { key: "k".into(), is_dedicated: false },
        );
        fixture.replace_leader();
    }
    let records = list_audit_records(&mut fixture);
    let rows: Vec<_> = records
        .iter()
        .map(|record| (record.sequence, &*record.token_label, &*record.action))
        .collect();
    assert_eq!(
        rows,
        [
            (1, "root", "note \"upgrade hub\""),
            (2, "root", "add shard=4 key=\"k\" is_dedicated=false")
        ]
    );
}

#[test]
fn invalid_requests_name_their_cause() {
    let mut fixture = create_fixture();
    for (request, expected_text) in [
        (ControlRequest::PutModule { wasm: vec![0; MAX_MODULE_BYTES + 1].into() }, "size=8388609"),
        (ControlRequest::ResolveName { name: "n".repeat(129) }, "name has length=129"),
        (ControlRequest::RemoveNode { node: NodeId(9) }, "node=9 is not in the cluster"),
        (ControlRequest::RemoveNode { node: NodeId(1) }, "drain it first"),
        (ControlRequest::SetDraining { node: NodeId(1), is_draining: true }, "add a node first"),
    ] {
        assert_refused(fixture.execute_request(request), expected_text);
    }
}

#[test]
fn module_downloads_are_rate_limited() {
    let mut fixture = create_fixture();
    let wasm = Bytes::from(vec![0; MAX_MODULE_BYTES]);
    let request = ControlRequest::GetModule { module: hash_module(&wasm), chunk_index: 0 };
    fixture.execute_request(ControlRequest::PutModule { wasm });
    let responses = (0..MAX_CHUNK_COUNT).map(|_| fixture.execute_request(request.clone()));
    // A backlog of 100 ms at 64 MB/s.
    assert_eq!(responses.filter(|response| matches!(response, Response::Control(_))).count(), 25);
    assert_refused(fixture.execute_request(request.clone()), "overloaded");
    fixture.run_for(Duration::from_millis(200));
    assert!(matches!(fixture.execute_request(request), Response::Control(_)));
}

#[test]
fn overlapping_batches_audit_each_action_once_in_order() {
    let mut fixture = create_fixture();
    let build_request = |indexes: std::ops::Range<usize>| {
        let actions = indexes.map(|index| (format!("key {index}"), index.to_string()));
        ControlRequest::RecordActions(ActionBatch(actions.collect()))
    };
    for indexes in [0..2, 0..4, 1..3, 3..5] {
        fixture.execute_request(build_request(indexes));
        fixture.replace_leader();
    }
    let response = fixture.execute_request(build_request(0..ActionBatch::MAX_LENGTH + 1));
    assert!(format!("{response:?}").contains("action_count=257"), "{response:?}");
    let records = list_audit_records(&mut fixture);
    let actions: Vec<_> = records.iter().map(|record| &*record.action).collect();
    assert_eq!(actions, ["0", "1", "2", "3", "4"]);
}

#[test]
fn a_note_neither_preempts_nor_imitates_the_record_of_a_node() {
    let mut fixture = create_fixture();
    let (key, action) = ("admin 1.1.0".to_owned(), "terminate component=c1.1.1".to_owned());
    fixture
        .execute_request(ControlRequest::RecordAction { key: key.clone(), action: action.clone() });
    fixture
        .execute_request(ControlRequest::RecordActions(ActionBatch(vec![(key, action.clone())])));
    let records = list_audit_records(&mut fixture);
    let actions: Vec<_> = records.iter().map(|record| &*record.action).collect();
    assert_eq!(actions, ["note \"terminate component=c1.1.1\"", &action]);
}

#[test]
fn a_repeatable_action_is_recorded_again_in_a_later_minute() {
    let mut fixture = create_fixture();
    for unix_time_s in [60, 61, 120] {
        let batch = ActionBatch::from_repeatable_action("import".into(), unix_time_s * 1_000_000);
        fixture.execute_request(ControlRequest::RecordActions(batch));
    }
    assert_eq!(list_audit_records(&mut fixture).len(), 2);
}

fn add_sequence(fixture: &mut Fixture, request: ControlRequest) -> ControlRequest {
    let response = fixture.execute_request(ControlRequest::AllocateSequence);
    let Response::Control(response) = response else { panic!("response={response:?}") };
    let ControlResponse::Sequence(sequence) = *response else { panic!("response={response:?}") };
    ControlRequest::Sequenced { sequence, request: Box::new(request) }
}

#[test]
fn delayed_request_does_not_undo_a_later_one() {
    let changes: [fn(bool) -> ControlRequest; 3] = [
        |is_held| ControlRequest::HoldVersion { is_held },
        |is_draining| ControlRequest::SetDraining { node: NodeId(4), is_draining },
        |is_raised| ControlRequest::SetReplicaCount { replica_count: 3 + u32::from(is_raised) },
    ];
    for create_change in changes {
        for has_first_copy_arrived in [false, true] {
            let mut fixture = Fixture::new(create_bootstrap(1..=4, 3));
            let earlier = add_sequence(&mut fixture, create_change(true));
            if has_first_copy_arrived {
                let response = fixture.execute_request(earlier.clone());
                assert!(!matches!(response, Response::Refused(_)), "response={response:?}");
            }
            let later = add_sequence(&mut fixture, create_change(false));
            fixture.execute_request(later.clone());
            fixture.replace_leader();

            let expected_map = fixture.map.clone();
            assert_refused(fixture.execute_request(earlier), "superseded");
            assert!(!matches!(fixture.execute_request(later), Response::Refused(_)));
            assert_eq!(fixture.map, expected_map);
        }
    }
}

#[test]
fn delayed_copy_of_a_refused_request_is_refused() {
    let mut fixture = create_fixture();
    let drain = ControlRequest::SetDraining { node: NodeId(1), is_draining: true };
    let drain = add_sequence(&mut fixture, drain);
    assert_refused(fixture.execute_request(drain.clone()), "add a node first");
    fixture.execute_request(ControlRequest::SetReplicaCount { replica_count: 2 });
    assert_refused(fixture.execute_request(drain), "refused before");
}

#[test]
fn delayed_copy_of_a_refused_token_request_is_refused() {
    let mut fixture = create_fixture();
    let create_put_request = |id: u8| {
        let record = TokenRecord {
            label: format!("label-{id}"),
            secret_hash: [2; 32],
            grant: Grant::Operator,
        };
        ControlRequest::PutToken {
            token: TokenId(id.into()),
            record,
            client: Default::default(),
            lifetime_ms: None,
        }
    };
    let revocation =
        add_sequence(&mut fixture, ControlRequest::RevokeToken { token: OPERATOR.token });
    assert_refused(fixture.execute_request(revocation.clone()), "last operator token");
    let creation = add_sequence(&mut fixture, create_put_request(2));
    for _ in 0..2 {
        assert_eq!(fixture.execute_request(creation.clone()), Response::Done);
    }
    fixture.replace_leader();
    assert_refused(fixture.execute_request(revocation), "refused before");

    let creation = add_sequence(&mut fixture, create_put_request(3));
    assert_refused(fixture.execute_request(creation.clone()), "secret of another token");
    let revocation = add_sequence(&mut fixture, ControlRequest::RevokeToken { token: TokenId(2) });
    for _ in 0..2 {
        assert_eq!(fixture.execute_request(revocation.clone()), Response::Done);
    }
    assert_refused(fixture.execute_request(creation), "refused before");
}

#[test]
fn action_that_is_reported_after_its_token_is_revoked_has_the_label() {
    let (mut fixture, token) = (create_fixture(), TokenId(2));
    let label = "mei's \"é\" \\n\0\n\r\t\u{7f}\u{301}";
    let record = TokenRecord { label: label.into(), secret_hash: [2; 32], grant: Grant::Operator };
    fixture.execute_request(ControlRequest::PutToken {
        token,
        record,
        client: Default::default(),
        lifetime_ms: None,
    });
    fixture.execute_request(ControlRequest::RevokeToken { token });
    fixture.replace_leader();
    let batch = ActionBatch(vec![("key".into(), "terminate".into())]);
    fixture
        .execute_request_as(Principal { token, ..OPERATOR }, ControlRequest::RecordActions(batch));
    let record = list_audit_records(&mut fixture).pop().unwrap();
    assert_eq!((record.action.as_str(), record.token_label.as_str()), ("terminate", label));
}

pub fn create_put_request(id: u8, grant: Grant, lifetime_ms: Option<u64>) -> ControlRequest {
    let record = TokenRecord { label: id.to_string(), secret_hash: [id; 32], grant };
    ControlRequest::PutToken {
        token: TokenId(id.into()),
        record,
        client: Default::default(),
        lifetime_ms,
    }
}

#[test]
fn token_is_revoked_at_its_expiry_by_a_later_leader() {
    let mut fixture = create_fixture();
    let request = create_put_request(2, Grant::Viewer, Some(200_000));
    fixture.execute_request(request.clone());
    fixture.run_for(std::time::Duration::from_secs(100));
    fixture.replace_leader();
    // A repetition does not extend the lifetime.
    assert_eq!(fixture.execute_request(request), Response::Done);
    fixture.run_for(std::time::Duration::from_secs(99));
    assert!(fixture.map.tokens.contains_key(&TokenId(2)));
    fixture.run_for(std::time::Duration::from_secs(2));
    assert_eq!(fixture.map.revoked_tokens, [TokenId(2)].into());
    assert!(fixture.map.token_expiry_times.is_empty());
    assert_eq!(list_audit_records(&mut fixture).pop().unwrap().action, "expire token=2");
}

#[test]
fn expiring_operator_token_neither_outlives_itself_nor_replaces_the_permanent_one() {
    let mut fixture = create_fixture();
    fixture.execute_request(create_put_request(2, Grant::Operator, Some(60_000)));
    let revocation = ControlRequest::RevokeToken { token: OPERATOR.token };
    assert_refused(fixture.execute_request(revocation), "last operator token that does not expire");
    let mut create_token = |lifetime_ms| {
        let request = create_put_request(3, Grant::Viewer, lifetime_ms);
        fixture.execute_request_as(Principal { token: TokenId(2), ..OPERATOR }, request).unwrap()
    };
    assert_refused(create_token(None), "expires later");
    assert_refused(create_token(Some(60_001)), "expires later");
    assert_refused(create_token(Some(u64::MAX)), "lifetime_ms");
    assert_eq!(create_token(Some(59_000)), Response::Done);
}

/// No node's map has a revocation when the next request of the same frame reaches the controller.
#[test]
fn request_that_follows_the_revocation_or_expiry_of_its_token_is_refused() {
    let mut fixture = create_fixture();
    fixture.execute_request(create_put_request(2, Grant::Operator, Some(60_000)));
    fixture.execute_request(create_put_request(3, Grant::Viewer, None));
    fixture.execute_request(create_put_request(4, Grant::Operator, Some(1_000)));
    for token in [2, 3].map(TokenId) {
        fixture.execute_request(ControlRequest::RevokeToken { token });
    }
    fixture.run_for(std::time::Duration::from_secs(2));
    for token in [2, 3, 4, 5].map(TokenId) {
        for request in [
            create_put_request(6, Grant::Operator, None),
            ControlRequest::ListAuditRecords { after: None, limit: 10 },
        ] {
            let response = fixture.execute_request_as(Principal { token, ..OPERATOR }, request);
            assert_refused(response.unwrap(), "has been revoked");
        }
    }
    assert!(fixture.map.tokens.keys().eq([&OPERATOR.token]));
}

//! Runs one case with the Rust client, and prints its observation. Usage: client_driver CONFIG CASE IS_CONTROL

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use vatwork_client::{types::session::Command, *};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::connect(&ClientConfig::load(arguments[1].as_ref()).unwrap()).await?;
    let is_control = arguments[3] == "true";
    let options = SessionOptions { cleanup: Cleanup::Manual, ..Default::default() };
    let keyed_options =
        SessionOptions { key: Some("desk".into()), shard: Some(ShardId(1)), ..options.clone() };
    match arguments[2].as_str() {
        "release_first" => release_children(client.open_session(options).await?, is_control).await,
        "exit_after_release" => {
            let session = client.open_session(keyed_options).await?;
            let bank = session.import_name("bank").await?;
            let pending = bank.call::<Reference>("create_child", &json!({"label": "escrow"}));
            let sequence = pending.get_sequence().expect("the call has no key");
            let name = pending.await?.get_name();
            if is_control {
                session.discard_results(sequence..sequence + 1).await?;
            }
            session.release(vec![name]).await?;
            println!("released");
            std::process::exit(0)
        }
        "discard_results" => {
            let session = client.open_session(keyed_options).await?;
            session.discard_results(0..session.get_sequence_end()).await?;
            println!("discarded");
            Ok(())
        }
        "pay_in_named_shard" => {
            let shard = Some(client.resolve_name("ledger").await?.shard);
            let session = client.open_session(SessionOptions { shard, ..keyed_options }).await?;
            let target = session.import_name("bank").await?.get_name();
            let (method, arguments) =
                ("record".into(), session.encode_value(&json!({"tag": "payment"}))?);
            let call = Command::Call { target, method, arguments, names_promise: false };
            match session.submit_raw_command(Some("payment".into()), call).await {
                Err(error) if error.is_outcome_unknown() => println!("unknown"),
                result => println!("{}", if result?.is_ok() { "fulfilled" } else { "rejected" }),
            }
            Ok(())
        }
        "release_after_keyed_call" => {
            let session = client.open_session(keyed_options).await?;
            let target = session.import_name("ledger").await?.get_name();
            let (method, arguments) =
                ("record".into(), session.encode_value(&json!({"tag": "payment"}))?);
            let call = Command::Call { target, method, arguments, names_promise: false };
            let pending = session.submit_raw_command(Some("payment".into()), call);
            session.release(vec![target]).await?;
            println!("{:?}", pending.await.map(drop));
            Ok(())
        }
        "drop_after_release" => drop_after_release(client, is_control).await,
        "hash_map" => repeat_keyed_call(client.open_session(options).await?, is_control).await,
        "short_timeout" => {
            let options = SessionOptions { idle_timeout: Duration::from_secs(2), ..options };
            let mut session = client.open_session(options).await?;
            if !is_control {
                session = client.resume_session(session.get_id()).await?;
            }
            tokio::time::sleep(Duration::from_secs(12)).await;
            println!("{:?}", session.import_name("bank").await.map(drop));
            Ok(())
        }
        "none_key" => send_map_with_none_key(client.open_session(options).await?, is_control).await,
        "pending_imports" => call_beside_pending_imports(client, is_control).await,
        "release_beside_import" => release_beside_pending_import(client, is_control).await,
        "drop_before_keyed_result" => drop_before_keyed_result(client, is_control).await,
        case => panic!("unknown case={case}"),
    }
}

async fn release_children(session: Session, discards_first: bool) -> Result<()> {
    let bank = session.import_name("bank").await?;
    for _ in 0..10 {
        let pending = bank.call::<Reference>("create_child", &json!({"label": "escrow"}));
        let sequence = pending.get_sequence().expect("the call has no key");
        let names = vec![pending.await?.get_name()];
        if discards_first {
            session.discard_results(sequence..sequence + 1).await?;
            session.release(names).await?;
        } else {
            session.release(names).await?;
            session.discard_results(sequence..sequence + 1).await?;
        }
    }
    println!("released");
    Ok(())
}

/// The owner releases a name and receives it again. Another user then receives it, and the owner drops it.
async fn drop_after_release(client: Client, is_control: bool) -> Result<()> {
    let options = SessionOptions {
        key: Some("desk".into()),
        idle_timeout: Duration::from_secs(10),
        ..Default::default()
    };
    let owner = client.open_session(options.clone()).await?;
    let bank = owner.import_name("bank").await?;
    let name = bank.call::<Reference>("get_account", &json!({})).await?.get_name();
    if !is_control {
        owner.release(vec![name]).await?;
    }
    let account = bank.call::<Reference>("get_account", &json!({})).await?;
    tokio::time::sleep(Duration::from_secs(12)).await;
    let other = client.join_session(options).await?;
    let call_with_key = async |target, method: &str| {
        let arguments = other.encode_value(&json!({}))?;
        let call = Command::Call { target, method: method.into(), arguments, names_promise: false };
        Result::Ok(other.submit_raw_command(Some(method.into()), call).await?.unwrap())
    };
    let name = call_with_key(bank.get_name(), "get_account").await?.slots[0];
    drop(account);
    tokio::time::sleep(Duration::from_secs(15)).await;
    println!("{:?}", call_with_key(name, "get_label").await.map(drop));
    Ok(())
}

async fn repeat_keyed_call(session: Session, reuses_map: bool) -> Result<()> {
    let bank = session.import_name("bank").await?;
    let create_arguments = || HashMap::from([("tag", "payment"), ("padding", "x")]);
    let first_arguments = create_arguments();
    for _ in 0..20 {
        let arguments = if reuses_map { first_arguments.clone() } else { create_arguments() };
        let call = Command::Call {
            target: bank.get_name(),
            method: "record".into(),
            arguments: session.encode_value(&arguments)?,
            names_promise: false,
        };
        match session.submit_raw_command(Some("invoice-17".into()), call).await {
            Ok(outcome) => _ = session.decode_value::<Value>(&outcome.unwrap())?,
            Err(error) => {
                println!("{error}, is_outcome_unknown={}", error.is_outcome_unknown());
                return Ok(());
            }
        }
    }
    println!("repeated");
    Ok(())
}

/// Prints whether the map `{None: 0}` is echoed as the reference beside it.
async fn send_map_with_none_key(session: Session, is_control: bool) -> Result<()> {
    let bank = session.import_name("bank").await?;
    let mut totals = HashMap::from([(None, 0)]);
    totals.extend(is_control.then_some((Some("cash"), 1)));
    let arguments = HashMap::from([("value", (totals, &bank))]);
    match bank.call::<(Reference, Reference)>("echo", &arguments).await {
        Ok((reference, _)) => println!("reference {reference}"),
        Err(error) => println!("no reference: {error}"),
    }
    Ok(())
}

/// Waits for a line of input, abandons many imports, and prints the longest latency of later calls.
async fn call_beside_pending_imports(client: Client, is_control: bool) -> Result<()> {
    let shard = Some(client.resolve_name("bank").await?.shard);
    let options =
        SessionOptions { shard, idle_timeout: Duration::from_secs(10), ..Default::default() };
    let session = client.open_session(options).await?;
    let bank = session.import_name("bank").await?;
    println!("ready");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await.unwrap();
    for _ in 0..if is_control { 3 } else { 300 } {
        let _ = tokio::time::timeout(Duration::from_millis(1), session.import_name("bank")).await;
    }
    let (end_time, mut max_latency) = (Instant::now() + Duration::from_secs(25), Duration::ZERO);
    while Instant::now() < end_time {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        let start_time = Instant::now();
        let call = bank.call::<u64>("echo", &json!({"value": 1}));
        match tokio::time::timeout(Duration::from_secs(20), call).await {
            Ok(Err(error)) => {
                println!("{error}");
                return Ok(());
            }
            _ => max_latency = max_latency.max(start_time.elapsed()),
        }
        eprintln!("latency={:?}", start_time.elapsed());
    }
    println!("{}", max_latency.as_millis());
    Ok(())
}

/// Waits for a line of input, starts an import, and prints the first cleanup that is blocked.
async fn release_beside_pending_import(client: Client, is_control: bool) -> Result<()> {
    let shard = Some(client.resolve_name("bank").await?.shard);
    let session = client.open_session(SessionOptions { shard, ..Default::default() }).await?;
    let bank = session.import_name("bank").await?;
    let escrow = bank.call::<Reference>("create_child", &json!({"label": "escrow"})).await?;
    println!("ready");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await.unwrap();
    if !is_control {
        let session = session.clone();
        tokio::spawn(async move { session.import_name("bank").await });
    }
    let (target, arguments) = (escrow.get_name(), session.encode_value(&json!({}))?);
    let call =
        Command::Call { target, method: "get_label".into(), arguments, names_promise: false };
    drop(escrow);
    let wait_for_release = async {
        while session.submit_raw_command(None, call.clone()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    if tokio::time::timeout(Duration::from_secs(30), wait_for_release).await.is_err() {
        println!("release");
    } else if let Ok(result) = tokio::time::timeout(Duration::from_secs(30), session.close()).await
    {
        result?;
    } else {
        println!("close");
    }
    Ok(())
}

/// Drops a reference while an unread keyed result has its name, and uses that name after the key's expiry.
async fn drop_before_keyed_result(client: Client, is_control: bool) -> Result<()> {
    let options = SessionOptions { idle_timeout: Duration::from_secs(6), ..Default::default() };
    let session = client.open_session(options).await?;
    let bank = session.import_name("bank").await?;
    let account = bank.call::<Reference>("get_account", &json!({})).await?;
    let (target, arguments) = (bank.get_name(), session.encode_value(&json!({}))?);
    let call =
        Command::Call { target, method: "get_account".into(), arguments, names_promise: false };
    let pending = session.submit_raw_command(Some("account".into()), call);
    let retained_account = is_control.then_some(account);
    tokio::time::sleep(Duration::from_secs(5)).await;
    let account = session.decode_value::<Reference>(&pending.await?.unwrap())?;
    drop(retained_account);
    tokio::time::sleep(Duration::from_secs(5)).await;
    println!("{:?}", account.call::<Value>("get_label", &json!({})).await.map(drop));
    Ok(())
}

//! Runs one case with the Rust client, and prints its observation. Usage: client_driver CONFIG CASE IS_CONTROL

use std::{collections::HashMap, time::Duration};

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

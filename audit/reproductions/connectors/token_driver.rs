//! Runs one case with the Rust client, and prints one line of JSON for each observation.
//! Usage: token_driver CONFIG CASE ARGUMENT

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::sleep;
use vatwork_client::{types::session::Command, *};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::connect(&ClientConfig::load(arguments[1].as_ref()).unwrap()).await?;
    match arguments[2].as_str() {
        "load" => run_load(client, &arguments[3]).await,
        "periodic" => call_periodically(client, arguments[3].parse().unwrap()).await,
        "drop_after_release" => drop_after_release(client, arguments[3] == "true").await,
        "watch" => watch_promise(client, arguments[3].parse().unwrap()).await,
        case => panic!("unknown case={case}"),
    }
}

fn print_attempt(tag: &str, is_acknowledged: bool, result: &Result<Value>) {
    let error = result.as_ref().err();
    let line = json!({
        "tag": tag,
        "is_acknowledged": is_acknowledged,
        "index": result.as_ref().ok().map(|receipt| &receipt["index"]),
        "error": error.map(|error| format!("{error:?}")),
        "is_unknown": error.is_some_and(Error::is_outcome_unknown),
    });
    println!("{line}");
}

/// Pipelines numbered and keyed calls until one fails.
async fn run_load(client: Client, prefix: &str) -> Result<()> {
    let options = SessionOptions { key: Some("rust".into()), ..Default::default() };
    let session = client.open_session(options).await?;
    let bank = session.import_name("bank").await?;
    let method = "record_and_defer_durably";
    for round in 0.. {
        let tags = (0..5).map(|index| format!("{prefix}#{}", round * 5 + index));
        let calls =
            Vec::from_iter(tags.map(|tag| (bank.call::<Value>(method, &json!({"tag": tag})), tag)));
        // Every process repeats the keys of its predecessors.
        let key = format!("rust-key-{round}");
        let arguments = session.encode_value(&json!({"tag": key}))?;
        let call = Command::Call {
            target: bank.get_name(),
            method: method.into(),
            arguments,
            names_promise: false,
        };
        let outcome = session.submit_raw_command(Some(key.clone()), call).await;
        let result = outcome.and_then(|outcome| session.decode_value::<Value>(&outcome.unwrap()));
        print_attempt(&key, false, &result);
        for (mut pending, tag) in calls {
            let is_acknowledged = pending.wait_for_ack().await.is_ok();
            print_attempt(&tag, is_acknowledged, &pending.await);
        }
        if !matches!(result, Ok(_) | Err(Error::Overloaded { .. })) {
            break;
        }
    }
    Ok(())
}

async fn call_periodically(client: Client, call_count: u32) -> Result<()> {
    let options = SessionOptions { sheds_load: false, ..Default::default() };
    let bank = client.open_session(options).await?.import_name("bank").await?;
    for index in 0..call_count {
        let tag = format!("periodic-{index}");
        print_attempt(&tag, false, &bank.call("record", &json!({"tag": tag})).await);
        sleep(Duration::from_secs(1)).await;
    }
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
    sleep(Duration::from_secs(12)).await;
    let other = client.join_session(options).await?;
    let call_with_key = async |target, method: &str| {
        let arguments = other.encode_value(&json!({}))?;
        let call = Command::Call { target, method: method.into(), arguments, names_promise: false };
        Result::Ok(other.submit_raw_command(Some(method.into()), call).await?.unwrap())
    };
    let name = call_with_key(bank.get_name(), "get_account").await?.slots[0];
    drop(account);
    sleep(Duration::from_secs(15)).await;
    print_attempt("get_label", false, &call_with_key(name, "get_label").await.map(|_| Value::Null));
    Ok(())
}

/// Prints a line once `watch_count` watches are submitted, and another once all have an outcome.
async fn watch_promise(client: Client, watch_count: u32) -> Result<()> {
    let options = SessionOptions { shard: Some(ShardId(1)), ..Default::default() };
    let bank = client.open_session(options).await?.import_name("bank").await?;
    let promise =
        bank.call_pipelined::<Value>("defer_result", &json!({"id": 1})).get_promise().await?;
    let mut watches = Vec::from_iter((0..watch_count).map(|_| promise.watch::<String>()));
    watches[watch_count.min(415_000) as usize - 1].wait_for_ack().await?;
    println!("{{}}");
    for watch in watches {
        assert_eq!(watch.await?, "x");
    }
    println!("{{}}");
    Ok(())
}

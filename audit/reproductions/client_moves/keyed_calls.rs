//! Usage: CONFIG NAME KEY_COUNT. Calls `record` once for each key in a new default session, and prints how many ran.

use futures::{StreamExt, stream};
use serde_json::json;
use vatwork_client::{Client, ClientConfig, SessionPool, types::session::Command};

const MAX_CONCURRENT_CALL_COUNT: usize = 1000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, config, name, key_count] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected 3 arguments")
    };
    let client = Client::connect(&ClientConfig::load(config.as_ref())?).await?;
    let root = SessionPool::new(&client).get_named_root(name).await?;
    let session = root.get_session();
    let submit_call = |index: u64| {
        let key = format!("payment-{index}");
        let arguments = session.encode_value(&json!({"tag": key})).expect("the arguments encode");
        let command = Command::Call {
            target: root.get_name(),
            method: "record".into(),
            arguments,
            names_promise: false,
        };
        session.submit_raw_command(Some(key), command)
    };
    let outcomes =
        stream::iter(0..key_count.parse()?).map(submit_call).buffered(MAX_CONCURRENT_CALL_COUNT);
    println!(
        "{}",
        outcomes.filter(|outcome| std::future::ready(matches!(outcome, Ok(Ok(_))))).count().await
    );
    Ok(())
}

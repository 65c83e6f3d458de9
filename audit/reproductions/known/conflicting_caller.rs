//! A client program that reuses a key for another call, and prints the error's variant.

// commit: c0f0042

use serde_json::json;
use vatwork_client::{types::session::Command, *};

#[tokio::main]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).expect("the argument is the path of client.toml");
    let client = Client::connect(&ClientConfig::load(path.as_ref())?).await?;
    let session = client.open_session(SessionOptions::default()).await?;
    let counter = session.import_name("counter").await?;
    for amount in [1, 2] {
        let command = Command::Call {
            target: counter.get_name(),
            method: "increment".into(),
            arguments: session.encode_value(&json!({"amount": amount}))?,
            names_promise: false,
        };
        println!("{:?}", session.submit_raw_command(Some("invoice".into()), command).await);
    }
    Ok(())
}

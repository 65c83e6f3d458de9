//! Drops a reference while an import of the same object is unfinished. Usage: import_driver CONFIG IS_CONTROL

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use vatwork_client::*;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let is_control = arguments[2] == "true";
    let client = Client::connect(&ClientConfig::load(arguments[1].as_ref()).unwrap()).await?;
    let session = client.open_session(SessionOptions::default()).await?;
    let registry = session.import_name("registry").await?;

    // The second import is answered while the loop's body handles the first.
    let mut imports =
        stream::iter(["registry", "bank"]).map(|name| session.import_name(name)).buffered(2);
    let _first_import = imports.next().await.unwrap()?;
    tokio::time::sleep(Duration::from_millis(500)).await;
    if !is_control {
        let holder: HashMap<String, Reference> =
            registry.call("create_promise", &json!({"id": 1})).await?;
        register_bank(&client).await?;
        let bank_from_result: Reference = holder["promise"].watch().await?;
        bank_from_result.call::<Value>("echo", &json!({"value": 1})).await?;
    }
    tokio::time::sleep(Duration::from_secs(5)).await;

    let bank = imports.next().await.unwrap()?;
    println!("{:?}", bank.call::<Value>("echo", &json!({"value": 1})).await.map(drop));
    Ok(())
}

/// Resolves the registry's promise with the bank's root object, from another session.
async fn register_bank(client: &Client) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Arguments {
        id: u64,
        target: Reference,
    }
    let session = client.open_session(SessionOptions::default()).await?;
    let arguments = Arguments { id: 1, target: session.import_name("bank").await? };
    let registry = session.import_name("registry").await?;
    registry.call::<Value>("resolve_promise", &arguments).await.map(drop)
}

//! An application of the Rust client. It performs one JSON command for each line of standard input.

use std::{collections::HashMap, time::Duration};

use serde_json::{Value, json};
use vatwork_client::{types::session::Command, *};

struct Application {
    client: Client,
    session: Option<Session>,
    references: HashMap<String, Reference>,
    pendings: Vec<Pending<Value>>,
}

impl Application {
    fn store_session(&mut self, session: Session) -> Value {
        let response = json!({"id": session.get_id().to_string(), "next_sequence": session.get_sequence_end()});
        self.session = Some(session);
        response
    }

    fn store_reference(&mut self, reference: Reference) -> Value {
        let name = reference.to_string();
        self.references.insert(name.clone(), reference);
        json!(name)
    }

    async fn perform_command(&mut self, command: &Value) -> Result<Value> {
        let get_text = |field: &str| command[field].as_str().expect(field);
        let session = self.session.clone();
        let get_session = || session.as_ref().expect("no session is open");
        Ok(match get_text("operation") {
            operation @ ("open" | "join") => {
                let options = SessionOptions {
                    shard: Some(ShardId(command["shard"].as_u64().unwrap_or(1) as _)),
                    key: command["key"].as_str().map(str::to_owned),
                    idle_timeout: Duration::from_secs(
                        command["idle_timeout_s"].as_u64().unwrap_or(600),
                    ),
                    cleanup: if command["is_manual"] == true {
                        Cleanup::Manual
                    } else {
                        Cleanup::Automatic
                    },
                    sheds_load: command["sheds_load"] != false,
                };
                let session = match operation {
                    "open" => self.client.open_session(options).await?,
                    _ => self.client.join_session(options).await?,
                };
                self.store_session(session)
            }
            "resume" => {
                let session = self.client.resume_session(get_text("id").parse().unwrap()).await?;
                self.store_session(session)
            }
            "import" => self.store_reference(get_session().import_name(get_text("name")).await?),
            "restore" => self.store_reference(
                get_session().restore_reference(get_text("target").parse().unwrap()),
            ),
            "drop_reference" => json!(self.references.remove(get_text("target")).is_some()),
            "drop_session" => {
                (self.session, self.references, self.pendings) = Default::default();
                Value::Null
            }
            "call" => {
                self.references[get_text("target")]
                    .call(get_text("method"), &command["arguments"])
                    .await?
            }
            "call_for_reference" => {
                let pending = self.references[get_text("target")]
                    .call(get_text("method"), &command["arguments"]);
                self.store_reference(pending.await?)
            }
            "call_for_promise" => {
                let pending = self.references[get_text("target")]
                    .call("create_promise", &json!({"id": command["id"]}));
                let mut fields: HashMap<String, Reference> = pending.await?;
                self.store_reference(fields.remove("promise").unwrap())
            }
            "watch_for_reference" => {
                let pending = self.references[get_text("target")].watch();
                self.store_reference(pending.await?)
            }
            "start_records" => {
                let padding = "x".repeat(command["padding_bytes"].as_u64().unwrap_or(0) as usize);
                let mut sequences = Vec::new();
                for tag in command["tags"].as_array().unwrap() {
                    let arguments = json!({"tag": tag, "padding": padding, "spin_count": command["spin_count"]});
                    let pending = self.references[get_text("target")].call("record", &arguments);
                    sequences.push(pending.get_sequence());
                    if command["drops_pending"] != true {
                        self.pendings.push(pending);
                    }
                }
                json!(sequences)
            }
            "call_with_key" => {
                let call = Command::Call {
                    target: self.references[get_text("target")].get_name(),
                    method: get_text("method").to_owned(),
                    arguments: get_session().encode_value(&command["arguments"])?,
                    names_promise: false,
                };
                match get_session()
                    .submit_raw_command(Some(get_text("key").to_owned()), call)
                    .await?
                {
                    Ok(value) => get_session().decode_value(&value)?,
                    Err(rejection) => json!({"rejection": format!("{rejection:?}")}),
                }
            }
            "discard_below" => {
                json!(get_session().discard_results(0..command["end"].as_u64().unwrap()).await?)
            }
            "fetch" => {
                let sequences =
                    command["sequences"].as_array().unwrap().iter().filter_map(Value::as_u64);
                let pendings: Vec<Pending<Value>> = sequences
                    .map(|sequence| get_session().fetch_result(CommandId::Sequence(sequence)))
                    .collect();
                let mut outcomes = Vec::new();
                for pending in pendings {
                    outcomes.push(format_outcome(pending.await));
                }
                json!(outcomes)
            }
            operation => panic!("unknown operation={operation}"),
        })
    }
}

fn format_outcome(result: Result<Value>) -> Value {
    match result {
        Ok(value) => json!({"result": value}),
        Err(error) => {
            json!({"error": format!("{error:?}"), "is_outcome_unknown": error.is_outcome_unknown()})
        }
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() {
    let config = ClientConfig::load(std::env::args().nth(1).unwrap().as_ref()).unwrap();
    let client = Client::connect(&config).await.unwrap();
    let mut application =
        Application { client, session: None, references: HashMap::new(), pendings: Vec::new() };
    for line in std::io::stdin().lines() {
        let command = serde_json::from_str(&line.unwrap()).unwrap();
        println!("{}", format_outcome(application.perform_command(&command).await));
    }
}

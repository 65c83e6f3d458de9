//! A consumer outside the cluster detects that a component's journal was rewound.

use serde_json::{Value, json};
use vatwork_client::SessionPool;

use crate::{http::HttpClient, support::TestCluster};

/// Copies the journal of a `delivery_recorder`, with a token that grants only its name.
#[derive(Clone, Default)]
struct Consumer {
    generation: u32,
    messages: Vec<String>,
}

impl Consumer {
    async fn copy_journal(&mut self, cluster: &TestCluster) {
        let client = cluster.connect().await;
        let journal = SessionPool::new(&client).get_named_root("journal").await.unwrap();
        let generation = client.get_generation(client.resolve_name("journal").await.unwrap());
        let generation = generation.await.unwrap();
        if std::mem::replace(&mut self.generation, generation) != generation {
            let restores: Vec<(u32, usize)> = journal.call("list_restores", &()).await.unwrap();
            assert_eq!(restores, [(generation, 1)]);
            self.messages.truncate(restores[0].1);
        }
        let range = json!({"start": self.messages.len(), "end": u64::MAX});
        let page: Vec<(u32, String)> = journal.call("list_deliveries", &range).await.unwrap();
        self.messages.extend(page.into_iter().map(|(_, message)| message));
    }
}

fn record_messages(cluster: &TestCluster, messages: &[&str]) {
    for message in messages {
        cluster.run(&format!("call journal record_message {}", json!({"message": message})));
    }
}

#[tokio::test]
async fn consumer_detects_each_restore_of_one_backup_and_misses_no_message() {
    let source = TestCluster::start(1);
    source.run("deploy journal delivery_recorder.wasm");
    record_messages(&source, &["kept"]);
    let path = source.get_path("journal.backup");
    source.run(&format!("backup {path}"));
    record_messages(&source, &["lost", "lost"]);
    let mut consumer = Consumer::default();
    consumer.copy_journal(&source).await;
    assert_eq!(consumer.messages, ["kept", "lost", "lost"]);
    let component = source.run_json("generation journal")["component"].clone();

    for message in ["first", "second"] {
        let mut target = TestCluster::start(1);
        let generation = target.run_json(&format!("restore {path}"))["generation"].clone();
        target.switch_to_new_token("consumer", "--root journal");
        record_messages(&target, &[message; 3]);
        consumer.copy_journal(&target).await;
        assert_eq!(consumer.messages, ["kept", message, message, message]);

        let expected = json!({"component": component, "generation": generation});
        assert_eq!(generation, consumer.generation);
        assert_eq!(target.run_json("generation journal"), expected);
        let get_generation = |name| {
            let path = format!("components/{name}/generation");
            HttpClient::new(&target, 1).send_request("GET", &path, &[])
        };
        assert_eq!(serde_json::from_str::<Value>(&get_generation("journal").1).unwrap(), expected);
        assert_eq!(get_generation("other").0, 403);
    }
}

//! Measures what the client library and the gateway cost per call, over TLS on loopback, with a
//! backend that answers at once. Each side runs on one thread.
//!
//! Usage: `echo_throughput [SESSION_COUNT]`

#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use cpu_time::{ProcessTime, ThreadTime};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use vatwork_client::{Client, ClientConfig, Reference, Result, SessionOptions};
use vatwork_types::{
    Epoch, SessionId,
    cluster_map::Grant,
    request::{Request, RequestBody, Response, ShardRequest},
    session::{Command, SessionOperation},
};

#[global_allocator]
static ALLOCATOR: vatwork_allocator::Jemalloc = vatwork_allocator::Jemalloc;

const RUN_DURATION: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Payload {
    index: u64,
    padding: String,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let session_count = std::env::args().nth(1).map_or(1, |text| text.parse().expect("a count"));
    let (config_sender, config) = oneshot::channel();
    std::thread::spawn(|| run_backend(config_sender));
    let client = Client::connect(&config.await.expect("the gateway starts")).await?;
    let mut targets = Vec::new();
    for _ in 0..session_count {
        let session = client.open_session(SessionOptions::default()).await?;
        targets.push(session.restore_reference("object:1.1".parse().expect("a valid name")));
    }
    for concurrency in [1, 32, 1024] {
        let (start, thread_start, process_start) =
            (Instant::now(), ThreadTime::now(), ProcessTime::now());
        let call_count = drive_calls(&targets, concurrency).await? as f64;
        let client_us = thread_start.elapsed().as_micros() as f64 / call_count;
        let gateway_us = process_start.elapsed().as_micros() as f64 / call_count - client_us;
        let rate = call_count / start.elapsed().as_secs_f64();
        println!(
            "concurrency={concurrency} calls_per_second={rate:.0} \
             client_cpu_us={client_us:.2} gateway_cpu_us={gateway_us:.2}"
        );
    }
    Ok(())
}

/// Returns the number of calls made.
async fn drive_calls(targets: &[Reference], concurrency: usize) -> Result<u64> {
    let deadline = Instant::now() + RUN_DURATION;
    let mut payload = Payload { index: 0, padding: "x".repeat(180) };
    let mut calls = VecDeque::new();
    loop {
        while calls.len() < concurrency && Instant::now() < deadline {
            let target = &targets[rand::random_range(0..targets.len())];
            calls.push_back((payload.index, target.call::<Payload>("echo", &payload)));
            payload.index += 1;
        }
        let Some((index, call)) = calls.pop_front() else { return Ok(payload.index) };
        assert_eq!(call.await?.index, index);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_backend(config_sender: oneshot::Sender<ClientConfig>) {
    let mut node = support::start_gateway(Grant::Operator).await;
    config_sender.send(node.config).expect("the client waits");
    while let Some(batch) = node.batches.recv().await {
        let responses =
            batch.requests.into_iter().map(|request| (request.reply_to, echo_request(request)));
        node.gateway.deliver_responses(responses);
    }
}

fn echo_request(request: Request) -> Response {
    match request.body {
        RequestBody::Shard(shard, ShardRequest::OpenSession { process, .. }) => {
            let session =
                SessionId { shard, epoch: Epoch(1), counter: request.reply_to.request_id };
            Response::SessionOpened {
                session,
                next_sequence: 1,
                owner: process,
                idle_timeout_s: 600,
                key_deadline: 0,
            }
        }
        RequestBody::Shard(
            _,
            ShardRequest::Session {
                operation: SessionOperation::Submit { command: Command::Call { arguments, .. }, .. },
                ..
            },
        ) => Response::Settled(Ok(arguments)),
        _ => Response::Done,
    }
}

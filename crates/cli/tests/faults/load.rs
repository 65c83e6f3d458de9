//! Continuous numbered messages to one recorder component, and the check of their deliveries.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use serde::Serialize;
use serde_json::json;
use tokio::task::JoinHandle;
use vatwork_client::{Pending, Reference};

/// Unanswered calls per stream.
pub const WINDOW_SIZE: usize = 16;
const SEND_INTERVAL: Duration = Duration::from_millis(4);
const MESSAGE_BYTES: usize = 400;
const PAGE_SIZE: usize = 200;

/// The delivery index, and the incarnation that handled the message.
type Receipt = (usize, u32);

#[derive(Serialize)]
struct MessageArguments<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<&'a Reference>,
    message: String,
}

#[derive(Default)]
struct Progress {
    reply_count: AtomicUsize,
    is_stopped: AtomicBool,
}

pub struct Stream {
    name: &'static str,
    progress: Arc<Progress>,
    task: JoinHandle<Vec<Receipt>>,
}

fn format_message(stream_name: &str, sequence: usize) -> String {
    format!("{stream_name} {sequence:<MESSAGE_BYTES$}")
}

impl Stream {
    /// Sends to `recorder`, through `forwarder` if there is one.
    pub fn start(name: &'static str, recorder: Reference, forwarder: Option<Reference>) -> Self {
        let send_message = move |sequence| {
            let target = forwarder.is_some().then_some(&recorder);
            let arguments = MessageArguments { target, message: format_message(name, sequence) };
            match &forwarder {
                Some(forwarder) => forwarder.call("forward_message", &arguments),
                None => recorder.call("record_message", &arguments),
            }
        };
        let progress = Arc::<Progress>::default();
        Self { name, task: tokio::spawn(send_messages(progress.clone(), send_message)), progress }
    }

    pub fn get_reply_count(&self) -> usize {
        assert!(!self.task.is_finished(), "a call of stream={} failed", self.name);
        self.progress.reply_count.load(Ordering::Relaxed)
    }

    pub fn stop_sending(&self) {
        self.progress.is_stopped.store(true, Ordering::Relaxed);
    }
}

async fn send_messages(
    progress: Arc<Progress>,
    send_message: impl Fn(usize) -> Pending<Receipt>,
) -> Vec<Receipt> {
    let (mut pending_calls, mut receipts) = (VecDeque::new(), Vec::new());
    loop {
        while pending_calls.len() < WINDOW_SIZE && !progress.is_stopped.load(Ordering::Relaxed) {
            pending_calls.push_back(send_message(receipts.len() + pending_calls.len()));
            tokio::time::sleep(SEND_INTERVAL).await;
        }
        let Some(call) = pending_calls.pop_front() else { return receipts };
        receipts.push(call.await.expect("no fault may fail a call"));
        progress.reply_count.store(receipts.len(), Ordering::Relaxed);
    }
}

/// Waits for the stopped `streams`, which are all the senders to `recorder`, and compares their
/// receipts with its state. Returns the incarnation of the last delivery.
pub async fn verify_deliveries(recorder: &Reference, streams: [Stream; 2]) -> u32 {
    let mut expected = Vec::new();
    for Stream { name, task, .. } in streams {
        let receipts = task.await.unwrap();
        assert!(receipts.is_sorted(), "stream={name} was reordered");
        for (sequence, (index, incarnation)) in receipts.into_iter().enumerate() {
            expected.push((index, (incarnation, format_message(name, sequence))));
        }
    }
    expected.sort();
    let deliveries = fetch_deliveries(recorder).await;
    assert_eq!(deliveries.len(), expected.len(), "messages were lost or repeated");
    assert!(deliveries.is_sorted_by_key(|delivery| delivery.0), "an old incarnation ran again");
    let last_incarnation = deliveries.last().unwrap().0;
    for (actual, expected) in deliveries.into_iter().enumerate().zip(expected) {
        assert_eq!(actual, expected, "a reply differs from the stored delivery");
    }
    last_incarnation
}

async fn fetch_deliveries(recorder: &Reference) -> Vec<(u32, String)> {
    let mut deliveries = Vec::new();
    loop {
        let range = json!({ "start": deliveries.len(), "end": deliveries.len() + PAGE_SIZE });
        let page: Vec<_> = recorder.call("list_deliveries", &range).await.unwrap();
        if page.is_empty() {
            return deliveries;
        }
        deliveries.extend::<Vec<(u32, String)>>(page);
    }
}

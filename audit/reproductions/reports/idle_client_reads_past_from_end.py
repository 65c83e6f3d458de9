# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is added, or a backup is restored twice, while a reader has a cached map
# effect: A final page lacks the new shard's events, and `end` yields old ones.
# avoid: Restart the readers afterwards.
"""A Rust client stays connected and idle while a shard is added and gets events. It then reads from `StreamStart::End`.

The chain must yield no event. In the control the client connects after the events.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction

from audit.builds import compile_program

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"
PROGRAM = """
use vatwork_client::{Client, ClientConfig, StreamOptions, StreamStart};

#[tokio::main]
async fn main() {
    let path = std::env::args().nth(1).unwrap();
    let client = Client::connect(&ClientConfig::load(path.as_ref()).unwrap()).await.unwrap();
    println!("connected");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await.unwrap();
    let mut options = StreamOptions { start: StreamStart::End, ..StreamOptions::default() };
    let mut event_count = 0;
    for _ in 0..3 {
        let page = client.read_stream("numbers", &options).await.unwrap();
        event_count += page.events.len();
        options.cursor = Some(page.cursor);
    }
    println!("{event_count}");
}
"""


def reproduce():
    program = compile_program("stream_end_reader", PROGRAM)
    cluster = Cluster()

    def append_to_new_shard():
        [shard] = cluster.query_json("cluster", "add-shard")["shards"]
        cluster.query_json("deploy", "source", MODULE, "--shard", shard)
        cluster.call_method("source", "append_events", count=10)
        time.sleep(10)

    if IS_CONTROL:
        append_to_new_shard()
    with subprocess.Popen(
        [program, cluster.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as reader:
        assert reader.stdout.readline() == "connected\n"
        if not IS_CONTROL:
            append_to_new_shard()
        event_count = int(reader.communicate("\n", timeout=60)[0])
    return (
        event_count == 0,
        f"a chain from the end yields event_count={event_count} that were committed 10 s before it began",
    )


run_reproduction(reproduce)

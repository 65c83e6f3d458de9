# Dashboard and call latency

The dashboard is open exactly when the cluster is under stress, so it must add no load and work without a quorum.
Times below are from a 32-core machine with a load average near 100.

## Where the data comes from

A query to a shard is linearizable, so it costs a log entry and an fsync on three nodes. Polling each shard every second
would keep idle shards from ever being silent; this was rejected by reasoning. A node's status comes from memory and
already holds its leaders' counters, so the overview uses only that. A new `upgrade_count` in it tells the dashboard
which shards to ask about upgrades.

The collector is the ordinary client library with the viewer's token, so it needs no new trust or peer message. It has its
own thread, because a search of 60,000 components takes tens of milliseconds, which on the node's event loop would be
added to calls. The client opened a TLS connection for each status request, and now keeps one.

On the serving node of an idle three-node cluster, over one period of 15 s each:

| | CPU | fsyncs | Resident memory |
|---|---|---|---|
| No viewer | 0.35% of a core | 0 | 30.9 MB |
| Collector running | 0.48% | 0 | 33.2 MB |

The component list is about 320 bytes of JSON per row, so 60,000 rows would be 19 MB for each refresh. The node searches a
cached list and returns 100 rows instead: 7 to 14 ms per search at 6,000 components and 23 to 65 ms at 60,000, as the
browser measured them. The scan took 0.6 s (during a hub upgrade) and 1.1 s (idle).

## Measuring latency

A timer in the kernel would need no table of its own, but would miss the wait before the kernel and any forwarding. The
gateway keeps a start time for each pending call instead, and reads the clock once per frame and once per batch of responses.
A separate microbenchmark of the same operations, with 1,024 calls pending and 16 per frame, took 24 to 58 ns per call. The
cost was not measured end to end.

A fixed table indexed by request ID would be cheaper, but would overwrite precisely the slow calls. Two generations of a
hash map bound the memory that lost requests take, and forget a call only after 16,384 later ones are pending.

## What the screenshots changed

The first latency plot was linear. One spike to 13 s flattened the other three minutes, the upgrade included, onto the
axis. It is now logarithmic. At a width of 420 px the axis labels were unreadable, so the plot's coordinate width now
follows the window.

## What a trial in a browser changed

- **Staleness.** Only a failed request raised the warning, and a request to a hung node took 30 s to fail. A timer now compares the age of the data with its interval. An overview with an unchanged time
  does not count as fresh, so a stuck collector shows too.
- **Suspensions, traps and dead letters on the overview** come from the component list's cached scan. A counter of suspended components in each shard would be free to read, but every new leader would have to
  count them. The first screenshot of an outage showed "Suspended 0" from a scan that preceded it. A sum now shows `≥` or a dash while any shard is silent, and an old scan shows its age.
- **Paging** beyond the 10,000 matches that a scan keeps repeats the scan for each page, which bounds the memory by the page's offset.
- A search reuses a cached scan only if it extends that scan's query. A whole ID matches only itself, so its scan answers no longer query.

## Details as of 0.4

| Data | Refreshed | Cost to the cluster |
|---|---|---|
| Nodes, shards and plots | Every second, plus one second for each 100 nodes | One status request per node. No commit, and no quorum is needed. |
| Upgrades | With each sample | One commit, only in a shard with a new or unfinished upgrade. A leader remembers its latest 32. |
| Rollouts | Every 5 s while the overview or their list is open, and one rollout every 2 s | A commit per page in the control group, and for one rollout one in the shard of each target shown. |
| Component list | While it or the overview is open, every 5 to 120 s: 2 ms for each live component | One commit per 256 components. |
| One component | Every 3 s while it is open | A few commits in its shard. |

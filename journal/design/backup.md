# Backup and restore

Shards commit independently. Snapshots taken one after another can hold a message's effect without its send, or neither
the message nor its effect. A backup needs a consistent cut, and an exchange cannot pause for one.

## Taking the cut

[Scheduled cuts](scheduled-cuts.md) have since replaced the hold and the two captures of the control group.

| Option | Outcome |
|---|---|
| Pause all shards, then take snapshots | Reasoned only. Every caller would wait for the slowest shard. |
| Replicate a cut number in each shard's log | Reasoned only. It would survive a change of leader, but every follower would hold a snapshot, and the kernel would have to seal a batch at the cut. |
| Keep the cut in the leader's memory and name it in frames | Built. |

The kernel runs ahead of commit, which at first suggested that it must take part. It need not. The applied state is
already a state that a crash could leave, and a frame is released only after its writes are applied. So the host takes a
snapshot of the applied state, marks every frame released after that, and takes its own snapshot before it hands a marked
frame to its kernel. Acknowledgements travel in the same frames, so an outbox row cannot vanish early either. Outside a
backup the cost is one byte per frame.

A cut is first *prepared* on every shard. Without that step a new leader would capture on seeing an old mark, and marks
would have no end. The preparation also takes a log entry, which keeps a deposed leader from serving an old state.

One case remains: a leader is deposed after its capture without knowing it, and its successor sends unmarked frames. The
protocol does not prevent this; the client detects it. Channels are the only coupling between shards, so a cut is
consistent exactly if each receiver's cursor lies within its sender's outbox. That check runs on the rows of every cut and
every archive.

The control group has no channel, and no single time for its capture works. Before the shards, it can lack the module of
a queued upgrade. After them, it can name a component that the cut lacks. It is captured twice.

**A test that proved less than it seemed to.** The test with 32 concurrent traders takes six cuts. With the marks removed
from frames it still passed: on one machine the capture requests arrive almost together. A second test now captures one
shard, sends a call through it, and only then captures the other. It fails without the marks.

**Clients are a channel too.** The first design marked only frames. A client could withdraw in a shard that had captured and then deposit
in one that had not, so the backup held the deposit alone. Marking every response and request was only reasoned about: it fails when two
client processes talk to each other. Instead a shard holds its responses from its capture until the command reports that all shards have
captured. That report takes a commit, which shows that no successor has answered. After 500 ms the shard releases them and refuses the cut,
so a command that dies cannot stop the cluster.

## Restoring

Writing each node's store offline was considered and not built: it needs the archive on every machine, and a way to found
a Raft group on existing state. Loading through the logs of a running, empty cluster needs neither, and gets replication
and crash recovery for nothing. A small loader leads each shard instead of its kernel until the last chunk is committed.

Two restores of one archive share no state, so a counter cannot give them different generations, and a clock would make a
guarantee depend on clocks. The generation is random, excluding those in the archive. It is stored in each shard's header
as well as in the cluster map, because a kernel can start on a node whose map is out of date. Shards that the archive lacks
get it too, since the original cluster may have created them after the backup.

Sessions are closed by the existing idle check: the restore moves its alarm to time 0, and the check closes any session
of another generation. No second clean-up path exists.

## Measurements

`settlement --scale 1 --rate 8000` on six 2-core machines, with the command on the generator's machine. The processors differ between
machines. The three variants alternated within one run, which passed the checker. The first backup of each had 14.4 million rows
(129 MiB), and the others, after the hub's sweep, 11.6 million. Latencies are in ms; those in brackets are from the 8 s after that backup.

| Variant | Duration, s | Bystanders' p99 | Their worst 1 s p99 | Hub callers' worst 1 s p99 |
|---|---|---|---|---|
| Read on the shard's thread, no rate limit | 28, 17, 18 | 28 (23), 38 (43), 41 (36) | 75 (27), 87 (89), 89 (53) | 78 (42), 46 (17), 21 (21) |
| Read on a background thread | 29, 17, 17 | 27 (25), 74 (53), 96 (74) | 33 (30), 111 (88), 140 (133) | 58 (29), 19 (27), 132 (18) |
| The same, at 8 MiB/s per node | 38, 19, 18 | 33 (27), 48 (42), 65 (66) | 62 (33), 101 (54), 115 (133) | 47 (26), 29 (24), 30 (20) |

The last is the default. It adds about 2 ms to the bystanders' median and up to 7 ms to their p99. **Neither change shows a gain** beyond the
variation of the periods without a backup: all three variants keep one chunk per node in flight, so round trips already set the rate.
Both are kept as bounds for a faster network or a slower disk, which were not measured. One run each at 4 and 16 MiB/s took 32 and 15 s.

A second run took a backup 2 s after the hub's upgrade, in 27 s, with a worst 1-second p99 of 90 ms for bystanders and 110 ms for the hub's
callers. That run was ended before its checker. The archive was restored onto four of the machines:

- It took 38 s with one commit for each chunk, and 22 s with chunks joined up to 512 KiB (one run each).
- The hub had 138,783 rejections left to send. 31 s later it decided exactly 200,000 promises again, and its 3.2 million entries were swept.
- The 4,974 escrows held exactly their deposits in total, with nothing locked. No component had a trap, a dead letter or a queued event.
- A recount found no mismatch, a new component's ID had the printed generation, and the two restores had different generations.

## Earlier measurements

These are from one 32-core machine with a load average of 80 to 150.

`settlement --scale 1 --rate 5000`, three nodes, 14.4 million rows, 8.4 bytes per row after LZ4. Seven backups ran during
one run, whose history passed the checker.

- Backup took 19 to 34 s, of which the command used about 3.5 s of CPU in three of the four timed runs. One 64 KiB chunk per shard is in flight, so the
  hub shard's round trips probably set the time. Larger chunks were not tried, because each blocks a leader while it is read.
- Restore took 39, 46 and 69 s on 1, 3 and 5 nodes, and a recount 45, 59, 66 and 132 s. The 32 cores had a load average of 80 to 150.
- Archives had 115 to 120 MiB. `backup` peaked at 32 MB of memory, `restore` at 34 MB, and the largest restoring node at 210 MB.
- One backup was cut in the middle of the hub's sweep. On five nodes, the sweep's remaining 1.7 million entries were
  freed, the hub again decided exactly 200,000 promises, and a recount found no mismatch.
- The recount needed 6.5 GB; see [recount.md](recount.md).

The effect on latency could not be separated from the machine's noise. In alternating periods, the median 1-second p99 over
all calls was 1,305, 461 and 397 ms without a backup, and 599, 597 and 1,189 ms with one. The run's worst second, a p99 of
13 s, fell within an earlier backup. It was never reproduced. The probable cause is the hub's upgrade on starved cores: with three nodes
on three shared cores and no backup, that alone gave a worst 1-second p99 of 5.4 s.

A change of leader restarts the whole backup, which will hurt a cluster that changes leaders more often than a backup lasts.

## Changes of leader

A capture belonged to a leadership, so one transfer in any shard, at any time until its last chunk, restarted the whole
backup. Starved leaders hand over, failback returns, and the balancer moves shards, so the larger the cluster and its state, the
less likely it was that any of the five attempts would finish.

A capture is a snapshot of committed rows, and needs no leadership once every shard has resumed. So the node now keeps it, and
the client reads from that node. Only the capture's own few round trips remain exposed. Suspending transfers during a backup was
rejected without a trial: a starved leader would delay calls for as long as the backup lasts.

On five local nodes, with 16 MiB read at `--rate 1` and the control leader's node drained about every 5 s, the old build failed after 24 s.
The new one finished its first attempt in 20 s, across four drains. That was one run each, and it was not repeated on many machines. An attempt
that fails during the capture costs little, so there are now ten.

A node that stops still takes its captures with it, so each node of a rolling restart ended one attempt, and ten of them the backup. For an hour such
attempts now do not count. The command asks the holder whether it still has the cut, so that damaged rows do count. `known/restarts_exhaust_backup_attempts`,
which a model wrote, tests it. The backup still finishes only once no holder restarts during its read. Captures that survive a restart would need
checkpoints on disk, which were not built.

## Details as of 0.4

Every shard and the control group must be available. If a leader learns of the cut too late or changes at its instant, a node stops before
its rows are read, or a shard is added around the cut, the backup starts again; after ten attempts it fails and leaves no file.
For an hour, attempts that a stopped node ends while their rows are read do not count, so the backup outlasts a rolling restart.
It fails at once while a restore or a replacement is unfinished, or a forced shard does not serve. A leader holds at most
eight images of each token, and drops one that is unused for 60 s.

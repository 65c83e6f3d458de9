# One client token could exhaust a node's memory

**Found by** a model acting as tester.

| Symptom | Cause | Fix |
|---|---|---|
| Unread rejections took 1 GiB, against a budget of 64 MiB. | A response was charged 128 bytes whatever the text of its trap or refusal, and a report 64 KiB. | These are charged their encoded size as well. |
| 400,000 pending keyed commands took 650 MiB, also after the client had disconnected. | The leader kept each one's key and reply addresses, with no limit. | Each client has 64 MiB for them in each shard. Beyond that, new calls and watches are refused before they are saved, and a request for a pending result is told to come again. |

Evicting old addresses instead was rejected without being built: a connected client would resend each evicted request, and so evict
another, without end.

**Tests.** The reproductions `stress/unread_responses` and `stress/pending_command_memory`, and a unit test in
`crates/kernel/src/session/reply_budget.rs`.

**Cost.** A client can have about 400,000 pending commands in a shard, or 57,000 with keys of 1 KiB. The limit is for each shard, so a node's
bound grows with the shards that it leads.

# Who can write the audit log

Nodes and clients wrote records through the same request, with keys in one namespace. An operator could send the key that a shard would use next, which is its number, epoch and a counter,
and the shard's record of a termination was then dropped as a repetition. Going through every privileged request found more:

| Fault | Fix |
|---|---|
| A client's key pre-empts a node's. | Nodes' keys begin with a byte that no text has, and the gateway refuses `record_actions` from clients. Keys that were planted before the upgrade match nothing either. |
| A client's text imitates a record. | It is stored as `note "TEXT"`, escaped. |
| A backup was recorded only because the command chose to, so a backup token could read everything unseen. A restore was recorded only if it finished. | The node records them before it forwards the request. |
| An import or a `force-recover` was recorded once for each session or process, so a harmless early attempt stood in for a later one. | The key includes the minute. |
| A spawn had no record, apart from the import of the `Spawner`. | The session's shard records it. |
| A message that left its promise after its session had closed was attributed to `key of node N`. | The record names the session, and at first had the token `unknown`. |

Removing `record_action` would have been simpler, but the released `backup` and `recount` send it. Unpredictable keys were the other option: a viewer can read epochs, and the kernel has no secret.

A record for each cut or each shard's capture would let a backup token grow the log without bound, and a reused cut ID would hide later captures. One for each token and minute does neither.

At the upgrade, a batch that the control group had stored and its shard had not yet deleted is recorded twice.

A `vouch` or `force-recover` cannot wait for the control group, which may be the group that is down. Its record at first waited in the node's memory, and was lost if the process exited.
It is now a metadata value of the node's log, submitted before the override's own writes. The log keeps a prefix, so no stored effect survives without its record, and the response need not wait for a sync.
Each start resends the records, and their keys make that harmless. A disk that is lost first still loses them.

Each such message now [carries its token](../bugs/token-of-delayed-request.md).

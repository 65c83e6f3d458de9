# The changes of 0.3, and what each cost

Release 0.3 fixed faults one at a time. This is each fix with its cost in availability, storage or speed.

## Messages, timers and proofs

| Change | Cost |
|---|---|
| A termination proof follows its component's results through fan-outs, other shards, followers, joins and `retry_on_upgrade()`, also across leader changes and if it arrives as a result. It also follows an error that backs off. A timer follows joined and retried results too. | A proof waits while a shard that takes part in those results or watches is unreachable. If its component has resolved a component's promise or a client's pipelined call, it waits without a limit while any shard is, or while a failed link between two others holds an outcome. Each new proof ends its receiver's back-off of `Failed` rejections ([exceptions](../../docs/scheduling.md)). |
| A proof in a message or a result follows the results of its receiver's earlier watches. | While such a watch's shard is unreachable, the sender's later messages and the receiver's later timers wait too, without a limit. Behind a result, its decider's later messages to that receiver do, and all components' if it came through a follower. An upgrade whose arguments hold such a proof is refused meanwhile. |
| A proof follows the results of the watches that its component's last messages cause. | |
| A proof, and the cancellation of its component's pipelined messages, follow every outcome that was in transit at the termination, through any followers and fan-outs. The proof arrives over slow links, and while others keep subscribing to its component's results or extending any chain of promises. | The proof of a component that has resolved or sent to a promise takes at least two round trips to other shards. It also waits for the unrelated fan-outs and chains of followers that are in progress. Each frame has two more bytes, and a forwarded outcome up to six. A shard keeps the IDs of up to 100,000 recent followers and pipelined calls in memory. |
| A proof follows a join that has its component's result, if the join completes within 10 s of that result. | The proof waits that long at most, and a further 10 s after a leader change. If it is in a message or a result, so do the receiver's later timers. |
| A proof follows its component's results that contain other proofs, and its errors that come through tail calls or promises. | Each promise stores its decider, so the upgrade from 0.2 rewrites every promise's row. An outcome for a follower or a proxy in another shard takes one more channel item. |
| A relayed proof follows a result that its component has relayed and that contains another proof, in chains of up to 16 followers. | A relayed outcome stores and sends the IDs of up to 16 followers, and a waiting follower stores its component's ID. |
| A message to a promise that another shard has resolved is delivered, before its sender's proof, also if that promise is the sender's own call or begins a chain. | The proof of a component that has ever sent to an unsettled promise waits until every shard has answered, and again for each further link of its longest chain. |
| If the retry of a `retry_on_upgrade()` call, or a call whose rejection it passes on, traps or is refused by the kernel, the rejection has the upgrade as a cause. Its outcome is therefore unknown, not a definite failure. | |
| A timer of 10 ms or more [polls every shard](../../docs/guarantees.md#timers), so it follows a message that a burst, a leader change or an outage of under 3 s delays, and a result through up to four further shards ([exceptions](../../docs/known-issues.md)). | A round trip to every shard, and up to 3 s of lateness while any shard is slow or unavailable, also for the component's later timers of 10 ms or more. Shorter ones and back-off pass it after 0.1 s. For 3 s after a result crosses shards or a leader changes, a poll takes two round trips, and up to five with followers. Each shard beyond 17 adds 1 ms between polls. |
| A direct message follows those that its sender had pipelined to a promise that has resolved. A client's `send` to a resolved promise returns once the target has it, even if the promise was never watched. | That `send` takes three commits across shards. A `send` to an unresolved one takes a round trip to the promise's shard, and waits while that is unavailable. |
| Later, unrelated work no longer withholds timers and proofs, and a due timer keeps its position through a leader change. | |
| A leader's pause of over 0.5 s no longer counts toward timers and session deadlines. | They are later by that time. |
| A delivery that sends to a resolved chain of promises can exit. | |
| A handler that `on_trap = suspend` holds, or that was redelivered and is still queued, becomes a dead letter when its component terminates. | |
| A join whose outcomes exceed 32 MiB obeys `on_trap = suspend`, like any other trap. | To pass it, upgrade to a version that cancels the watch or does not suspend. |
| Arguments that exhaust a component's memory or fuel while it decodes them get `InvalidArguments`, instead of a trap that can suspend it. So do those that take over half of the one that the method then exhausts. | Rebuild the module. Such a call no longer suspends the component, even if the method is at fault. |
| The back-offs of independent retries no longer add up, also in loops that join calls. A relayed upgrade marker becomes a cause after 16 rejections, which ends the retries. | |
| Cycles of small messages, cycles through a promise of the sender's shard, and handlers that schedule handlers, get enough credit to finish. | An endless cycle stores up to 262,144 messages. |
| One client's HTTP sends no longer hold the other HTTP callers of a component. | Sends that outrun a downstream component get 429 earlier. |
| Redelivered dead letters keep their order, and a spawn stays in its tree. A letter keeps its context after a termination, and `list --problems` shows its component. A client's one-way message in transit to a lost shard becomes one. | |
| A retry that ends in a cycle of promises has an unknown outcome. A method's error for a retry is definite, whatever its text. | The kernel's errors are up to 8 bytes longer. One that was stored before the upgrade counts as a method's. |
| A durable resolver that a component sends to itself stays durable. | |
| Retries of a relayed upgrade marker also end after 16 rejections if each waits for a timer. | They back off like a handler's, by up to 1 s, and no longer outwait a callee that needs longer to replace its promise. One more row for each such timer. |
| A result that its handler stores counts once toward the storage quota. | |
| A timer keeps waiting for a backlog that advances in chunks or shares its link, and through a change of its own leader. | Such a backlog repeats its reports twice a second. After a leader change during a backlog, overdue timers poll again, for up to 3 s. |
| A one-way message whose tail call or deferred result fails leaves a [dead letter](../../docs/concepts.md#deliveries). | One row while such a result is pending. A dropped resolver, a lost shard or an upgrade that rejects it leaves a letter too, but the component's own termination does not. |
| A result that exhausts its watcher's memory or fuel while it is decoded becomes `InvalidResult` instead of a trap that can suspend the watcher. A join still traps. Passing on a rejection of about 2 MiB does not trap. | Rebuild the module. Such a rejection loses its largest errors. |

## Upgrades of components

| Change | Cost |
|---|---|
| An upgrade or rollback is refused if it would misread an idle record, a message in flight or an awaited result, or misplace an added field. | The [steps for authors](../../CHANGELOG.md#upgrading-from-02-component-authors). |
| `migrate` rewrites the records of a version that was rolled back. | |
| Where two collections' value types share a name, `migrate` no longer runs the other type's step or default, and upgrades compare the defaults of both. | `migrate` [fails](../../docs/upgrades.md#large-migrations) where the types disagree. A module of the 0.1 SDK with two collections of one value type must first be rebuilt or rewrite its entries itself. Two versions of one crate whose stored types differ no longer build together: rename one with `#[data(name)]`. |
| A handler or a migration step of another object of the root's kind no longer runs on the root. | If there are or were such objects, a pending handler of that kind cannot gain `self`. While one is pending, an upgrade from or to a module of an earlier SDK needs `--allow-removed-methods`, and `migrate` can need a rebuild. |
| `migrate` no longer binds the step or the default of such an object's collection entry to the root. | While the root's kind has several objects, `migrate` [fails](../../docs/upgrades.md#large-migrations) at an entry that needs the running one. A module of an earlier SDK must then be rebuilt before `migrate` runs any step or default function on an entry or a non-root object. |
| An upgrade to a module of an earlier SDK is refused if it adds a field whose default reads the time, which would change with each read. | Rebuild the module. The test can add 100 ms to the pause of an upgrade that adds a default. |
| A default that reads the time or the incarnation is stored when it is first read, once the module is rebuilt. | That read writes the record. |
| A variant or a field that a rollback found unused does not block later upgrades once the component has grown. | |
| An interrupted `deploy`, `upgrade` or `rollback` takes effect once when it is repeated. The repeated `deploy` prints the first run's component and exits with 0. | Two or three more commits, and one permanent row for each name. A repeated `deploy` needs the first run's shard. |
| `rollout rollback` undoes exactly that rollout's upgrades, also those in flight. The traps of a canary count after its rollback or termination. | A rollout halts when an upgraded component is lost with its shard. |
| A rollout starts no batch after an abort during its trap check, counts the traps of an unrecorded target that terminated, and sees the delivery in which a canary exits. | One more request for each trap check. A leader keeps the activity of 4,096 terminated components. |
| `rollout rollback` cancels the queued upgrades of a restored backup, and leaves out those of the Rust client's `upgrade`. `rollback` piped into `head` no longer makes the next one a repetition. | After a restore, targets with queued events show a cancelled attempt. |
| The testkit's `for_each_step` injects an upgrade at the first steps too. `restart_with_storage_quota` is new. | |

## Sessions and clients

| Change | Cost |
|---|---|
| A session's reference name never designates another object, even after the session is opened again, and stays the same after a release. | Longer names. |
| A sequence number is never issued twice. | Longer numbers. |
| A keyed call does not run again after the close of a session that has a key, after a token rotation or a restore that ends its HTTP session, or as a resend that outlasts its key. `POST /v1/sessions` accepts an `Idempotency-Key`. | A keyed call that stays unsaved for over half the idle timeout can fail with an unknown outcome. |
| A keyed repeat that a partition or a paused node delays past its key's expiry is refused ([exceptions](../../docs/known-issues.md)). | A key can be refused for 3 minutes after its expiry, and by a paused node until 10 s after the pause. Each expired key keeps two rows for one more retention, and at least an hour. |
| A keyed call whose key has expired and been reused gets `no_stored_result` instead of the later call's answer. | One field in `accepted` and in `fetch`. |
| In a session, a key's `conflict` has an unknown outcome, since the call may have run before its name was deployed again. So has a keyed HTTP request, fetch or `vatwork call` to a shard that waits for `replace-shards`, or to a component that it has lost. | Libraries of 0.2 still read the first as definite. gRPC reports it as `is_key_ambiguous`. A program that repeats on every unknown outcome must stop at a `conflict`. |
| In a partition, the Python client keeps changing nodes until one reaches its shard. It serves its other sessions while it connects. | An election of over 2 s can make it change nodes. One more thread and connection during a change. |
| Periodic fetches no longer use up a client's budget for pending commands. | Up to 16 MiB more of a leader's memory for each client. |
| Every open of a session raises its idle timeout to the requested one, also for the keys already stored. | A shared session lives as long as any of its users requests. |
| A disconnected HTTP `watch` or `monitor` without a key is cancelled. | |
| Imports that wait for the control group no longer block a session, nor its release or close. Abandoned sessionless calls no longer leave a session each. | One more control request for each HTTP import. A Rust import is repeated if a release of its name overlaps it. |
| A `discard_results` no longer overtakes an earlier `fetch` that waits in its shard. | Such a discard waits for the session's queued commands. |
| An HTTP key does not run again after its name is deployed again, and `results/KEY` returns the earlier outcome. | Until the earlier component's keys expire, a keyed request takes one more round trip and needs that component's shard. |
| A keyed `POST /v1/sessions` finds its session after its `component` moves to another shard. A session's first and last 256 ended IDs answer its keys. | Opening a new one needs every shard that the name has been in. |
| A node in a minority, or in a half that knows no control leader, answers an unknown token with `unavailable` within 1 s, so a client with a valid token survives an outage. | |
| A repeated keyed call is no `conflict` if its maps have another order, or its references were released. An invalid command does not use up its key. | The shard encodes a keyed call's arguments once more. |
| A refused resend reports an unknown outcome, because the first attempt can still run. | So does a resent command that is permanently invalid. |
| The outcome of a saved call is stored above twice the client's quota too, while the client stores less than each disk has available. After that a waiting call still gets it, unless it has references. | A client's pending calls can take it far past `client_quota_mib`, by up to one result each. |
| Beyond three times a client's quota, a numbered command fails with `Invalid` instead of waiting. | That refusal is not stored, so a resend gets `NoStoredResult`. |
| A keyed HTTP/1.1 repeat that is pipelined behind a blocked request, or behind more bytes than the node's socket holds, does not run again after its key's expiry. | On a connection whose pipeline does not drain for an hour, new keys in sessions are refused. After a backlog of 16 KiB, a connection's requests count as equally old until it has been idle for 10 s in total. |
| A Python or Rust session with a key and a `shard` refuses an idempotency key that ran in the session with that key in another shard, if a name had moved between the two when the session imported it, and the key is still stored when the node checks it. Before, the call ran again. [Other cases remain](../../docs/known-issues.md). | Such a session's imports take two more requests to the control group. After a move, each call with a new key queries all of the name's shards, and waits while one is unavailable, as does a later Rust `release`. A different call under that key is refused too. |
| A new sessionless HTTP request that reuses a key never gets the outcome of the name's earlier component. | One more row for each sessionless key. |
| Python's `start_call` leaves no gap when its target is overloaded: only the method itself raises `target_queue`. | The calls that were already started wait instead, so their delay is not limited to 100 ms. |
| Unread rejections and pending commands count toward a client's memory budgets. | About 400,000 pending commands for each client and shard. |
| A reference to a shard or a component that does not exist is refused. | An import by ID from another shard waits for that shard. |
| A delayed release no longer removes a newer import. | A name that is imported while the session has it stays, at 192 bytes, until the session is closed. |
| The objects in a sessionless keyed HTTP result are freed with the key, also after a node crash. | |
| Calls no longer hang when they are relayed around a failed link, or when many wait for one key. At the limit for pending commands, an unkeyed HTTP call gets 429. A connected session does not expire. | |
| Rust: automatic cleanup does not release a reference that a keyed result returns. | It stays until `release`, also in a session without a key. |
| Python: a dataclass that derives from `dict` keeps its fields, and a dataclass's class is refused. A keyed session accepts new keys after its `with` block. | Encoding arguments is two to four times slower, and 10 to 20 times for a subclass of a built-in type, such as an `IntEnum`. Such a session is kept alive while it is referenced. |
| A keyed HTTP request or `vatwork call` that fails before its key is looked up has an unknown outcome, as during a `deploy`, an outage or at the session limit. | So has one with a misspelled name or a wrong token. |
| `close()` reports refused calls whose error the program has not read, in Python and Rust. | |
| An empty session key is refused, instead of opening one shared session. Python and Rust refuse a key that starts with U+0000, which `close()` deleted. | Such a session is reachable only by its ID. |
| The order of a keyed call's fields does not matter beside a map `{None: N}` either. | |
| `vatwork call` reports the call's effect if its output cannot be written. | |
| Rust: dropping a client cancels no call, a release before a discard takes effect, and a large result arrives on a slow link. Receiving a name again cancels its pending release. | A dropped client reconnects until its calls are saved. A shared name that is received again needs another `release`. |
| Python: `pending` continues any operation that timed out. Neither a `KeyboardInterrupt` nor one node that lacks a new token stops a session. A takeover no longer fences a saved keyed call. A client that was inherited through `fork` fails at once. | A revocation is reported 2 s later. |

## Replication and operations

| Change | Cost |
|---|---|
| Reinstalled founders form no second cluster, and a sole voter on an old disk does not lead a group that has grown, even if release 0.1 or 0.2 wrote the copy. | `node bootstrap`, and the sole voter's wait. |
| `vouch` and `force-recover` refuse where the nodes have evidence that commits would be lost, and report each refusal. `force-recover` also refuses if any reachable replica knows a leader. | |
| A second copy of `force-recover` or `vouch`, or one that arrives after its command's timeout, is refused. | `force-recover` and `vouch` must reach their node directly, and are not resent. |
| Any node that has a revocation which a forced control group lost repeats it. | If no operator token remains, run `token recover`. |
| `replace-shards` keeps the stale replica's idempotency keys, and its dead letters for intact components' roots can be redelivered. | The command holds an entry for each session and each changed result in memory. |
| `replace-shards` keeps the keys of sessionless HTTP calls. A keyed call to a lost component has an unknown outcome. | Such a key's session stays until its keys expire. |
| `replace-shards` prints the lost components before it deletes them. `cluster status --json` warns of expiring certificates. | |
| A forced recovery deletes no shard that the survivor's map lacks, and loses no message to one. | After one of the control group, `add-shard` skips 32,768 IDs. |
| A group of two voters survives one lost disk. Nodes rejoin without a founder's address, and a restore finishes without a dead node. | |
| A move whose leader cannot reach the new node gets another node or leader after a further replacement timeout. | |
| Damage that erases the end of a log is reported, by a sole voter also after a power loss. | The new file `store/log/synced-position`, and one buffered write for each sync. A sole voter syncs twice for each commit, which was not measured. |
| A leader's free disk space limits the log that it retains, and the log that waits for truncation. A few idle entries no longer retain old segments. | On a nearly full disk: earlier snapshots, more flushes, and commits that wait for a flush. Up to 1/16 more log writes. |
| The scrub no longer fills a nearly full disk with obsolete files, and the storage quota leaves space for the compactions that are due. | Under heavy writes near a full disk, growth waits earlier. |
| When two forced survivors of one shard meet, neither is deleted: one serves, and the other is fenced. | One new peer message. An operator must wipe the fenced node. |
| A fence survives restarts, and `cluster status` warns of every fenced replica. | One metadata value in the log. After a fenced history is chosen, its other nodes must be wiped too. |
| A forced group fences returning voters even while it lacks a quorum or one of its followers is recovering. | The shard is unavailable until that group has a quorum. |
| The cluster map records each forced recovery. Voters that return without the survivor no longer serve, and of two survivors the later one prevails. | A forced shard waits up to 3 s for the control group. A restarted node serves once its peers have answered or timed out, after at most 3 s. If a survivor is lost, its shard needs another `force-recover`. |
| A forced survivor outside its shard's placement is found and serves. Placements replace and avoid fenced replicas. | Two new elements of the cluster map. |
| The map of a fenced survivor of the control group no longer hides the serving one's tokens and revocations. | Nodes can use the other map until the serving control group's next commit. Once the control group has been forced, the map does not order two survivors of a shard. |
| A backup outlasts a rolling restart, and works while a shard is cut off from the control group. | It retries for up to an hour. Each capture stores its audit record on the node too; across a partition it waits 2 s, and only that disk has the record meanwhile. |
| A `deploy` or `restore` that lost its last response succeeds when it is repeated on the same machine. | An empty file in `~/.local/state/vatwork/runs` during that request, which a failed run leaves. |
| A large commit on slow nodes does not depose its leader. | The new default of `worker_count`. |
| A transfer on a link that slowed while it was idle no longer delays other shards' calls. | After a pause, a transfer starts again with a window of 128 KiB. |
| A backup's read is resent at once when the node with its capture fails. | |
| A stalled disk or a full pipe on standard error no longer stops upgrades. Status and `/readyz` report the disk. | Log records beyond 8 MiB are dropped while the pipe is full. |
| `backup` refuses an unfinished restore, which status now shows, and a forced shard that does not serve. An archive has every name and shard of its cut. Backups, recounts and restores work although 0.2 accepted a reference to a shard that does not exist. | A backup starts again if a name or a rollout's state changes, or a shard or rollout is added, around its cut. |
| `deploy` and `upload` are refused during an unfinished restore. Repeating a finished restore says so. Shards resume only once their leaders know the dedicated shards. | |
| A repeated or resumed `restore` no longer clears a shard that was added meanwhile, and overlapping runs add no surplus shard. | `cluster add-shard` is refused during an unfinished restore. |
| The timers of an idle shard keep their remaining delay in a backup. The temporary store that converts an old archive is private, and is deleted if its disk fails. | One log entry for each backup in each shard with a timer. |
| `dead-letters --redeliver-all` and `--discard-all` go on after a refused letter. | |
| A delayed `drain`, `undrain`, `set-replicas` or `version` request does not undo a later one. Listings, status and the dashboard use the newest cluster map. | `token list` and `cluster version` wait while the control group is down. |
| A delayed copy of a refused `token create` or `token revoke` has no effect. One of a finished `deploy` does not fail the name's next deployment, and a delayed open does not undo `session close`. | The two token commands need upgraded nodes, and one more commit. One more row for each session. |
| `token revoke` names the nodes that lack the revocation, and succeeds when it revokes its own token. | The command takes up to 5 s longer. |
| An audit record keeps its token's label after a revocation or a restore. That of a request which waited for a promise names the token that sent it. | A request that was already waiting before the upgrade has the token `unknown`. |
| `VatworkDeadLetters` fires for a letter whose leader died before any scrape. | It fires again if the leader changes within 2 minutes of a letter. One more commit after that time. |
| Alerts fire for overload at the default scrape interval, a disk that fills across a leader change, a trap in `#[on_restore]`, the dead letters of `replace-shards`, and an expiring authority. | |

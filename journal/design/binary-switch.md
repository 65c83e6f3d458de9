# Switching a cluster to the next release

## The problem

No two releases so far could run together, so each upgrade meant stopping every node by hand and starting it again. The rolling path translates bytes, and cannot
express a new table or protocol. A simultaneous restart already stalled calls for only 1.7 to 3.9 s, but it needed a script on every machine, nothing checked the new binary first,
and one node that did not return kept all of its shards unavailable.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How the binary reaches a node | Upload through the API; replace the installed file, as TigerBeetle does; a second path | A second path. An upload would let an operator token run native code on every machine. A replaced file would be started by the supervisor after any crash, convert the store, and be unable to talk to the cluster. |
| What starts the switch | The file's appearance; a command | A command. The switch stalls calls and cannot be undone, so the operator chooses the moment. |
| Who checks that every node is ready | The command; the map; the controller's memory | The controller, from reports that expire after 3 s. A check in the command alone would let one raw request stop every node for ever. The map would need a conversion, and could outlive the file. |
| How a node learns of the rise | The map only; any packet | Both. Before it stops, a node sends its peers a packet of only the two version bytes. Otherwise each hop would cost one restart. A later build answers an earlier one with a heartbeat, so a node that was dead switches when it returns. |
| What a supervisor starts afterwards | The node overwrites the installed binary; the old binary executes the new one | The second. The service cannot write outside its data directory, and should not. |
| Machine code | Compile after the switch; before it | Before: the node passes its modules to the staged binary, which fills `code/`. A new Wasmtime invalidates every cached file. A module that only the new build refuses stops the switch. |

## What failed

The first version treated the switch as an ordinary restart. Its test stopped one of three nodes just before the rise, and the other two never served again:
[recovery](recovery-rule.md) waits for every voter, because a disk may have been rolled back. The design that this work started from had measured just that
("three of nine shards stayed unavailable"), and I had read it as a property of kills, not of every switch.

Across an `exec` no rollback is possible, so the old binary now passes the replicas that were not recovering in an environment variable, and they skip recovery.
A file would have survived into a snapshot of the disk. The claim is void just after a pause, after a gap of 12 s, and for a log that was repaired while it opened.
A node that was killed has no claim, so two kills in one group still make it wait for both.

An independent test then found that a replica without a leader counted as recovering, so a kill just before the rise still stopped the victim's shards. It also found that
my measuring script loaded a second cluster, which `vatwork bench` starts unless it gets `--config`. I had explained its stalls of 5 s by the machine's load, and had overlooked that the recount saw nine rows.

The check of old modules at the first start would have stopped the next release *after* the switch, when refusing helps nobody. It now applies only to stores from before format 4.

## Measurements

`scripts/test-binary-switch` swaps two fields of a stored row and two of the packet header, and switches a cluster to that build under 5,000 messages/s of `chain`. One node is killed
during the switch, and returns after 10 s. The builds had no LTO and the same Wasmtime, and all nodes shared one machine. The checker and the recount passed in every run.

| Machine | Slowest call with 3 nodes, s | With 9 nodes |
|---|---|---|
| Idle | 0.78; 0.40 | 0.85 |
| Load average 40 to 130 | 5.6; 5.5; 3.8 | 1.11; 0.95 |

In the two slow runs that I examined, shards served again 0.85 s after the first node had stopped. Calls had taken 300 ms even before, and the backlog caused overload refusals.
Neither large stores nor 80 nodes were measured.

## Not built

The listening sockets close across the `exec`. The libraries reconnect and resend, but a plain HTTP client sees a refused connection or a 503.
Passing the descriptors on would queue those connections instead.

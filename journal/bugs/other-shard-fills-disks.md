# One shard filled the disks of another

**Found by** a model acting as tester, on 0.4 with default settings, in three ways. Each stopped a majority of a shard's nodes with exit code 74, again at each start.

| Trigger | Cause |
|---|---|
| A session's one-way messages become dead letters in another shard | Admission read only the disks of the session's shard. The target's shard did signal an exceeded quota, but a session's shard dropped that signal. |
| A moved component appends events | The host checked its own quota, and the home stored the events. |
| A component of 1,800 MiB moves to disks with 896 MiB available | The offer was compared with the storage quota, which is twice the available space. That factor suits only growth that lowers the quota at each step. Other accepted moves did not count. |

**The rule.** A shard cannot refuse what arrives in a channel, because its sender has committed it. So the sender must know the receiver's space before it commits.

**Fix.**

- Every frame has one byte with its shard's level: sufficient, below the reserve, or below half of it. Since frames acknowledge whatever a shard sends, it learns of a shortage
  within one window of the channel, even after a failover. It then applies the receiver's own rule: an append waits for the home, and a client's message is refused.
  Using a known shortage asks for another frame once a second. Letting the knowledge expire would have been simpler, but would pass one window at each expiry.
- The level alone would let one client take a shard to half of its reserve, where all clients are refused. So the existing signal now reaches sessions too, with the client's quota,
  and with the client's account for the dead letters of tail calls.
- A move must fit into the available space of every replica, less the images that are accepted and not yet imported. As with quotas, a minority cannot exclude small components.
  Keys need no estimate: an offer precedes each round of their copy.

**Tests.** Five in `crates/kernel/tests/kernel/disk_limits.rs`, from `dead_letters_of_a_session_in_another_shard_stop_at_its_client_quota` on. Each fails with the former checks.

**Cost.** One byte in each frame, and a look-up in an empty map for each message of a client and each delivery. Moves that need between one and two times the available space are refused.
An aborted move holds its space for up to 20 s. The first message after a shortage has ended can be refused once more.

**Limits of the fix.**

- The quota in another shard applies to each session, and not to the sum of a client's. Many sessions can take that shard to half of its reserve, but no further. Five did in `limits/many_sessions_stop_other_shard`, and another client's call was refused.
- A new leader of the destination forgets the accepted images, so a move that it accepts while another still arrives is checked only against the measured space.
- Two shards that share a node accept their moves independently. In `limits/concurrent_moves_fill_node`, three moves of 64 MiB were accepted with 96 MiB available. Three of 120 MiB stopped the node.
- A node whose disk is full cannot open its store, so no `terminate` can free space (`limits/full_node_cannot_free_space`).

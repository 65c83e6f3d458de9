# Format version 3 needs a stop of all nodes

**Problem.** The corrections to founding, sessions and the order of proofs add peer messages, channel items and tables. Release 0.2 promised that later releases install node by node.

**Options.**

| Option | Result |
|---|---|
| Run at version 2 until the cluster version rises | Not built. A node of 0.2 cannot take part in the new barriers or the founding protocol, so each fix would keep its faulty path beside the right one, and a mixed cluster would still lose data. |
| Write only version 3 | Chosen. Each fix replaces what it corrects. |

**Cost.** One stop of the whole cluster, and no return to 0.2 except through a backup.

**Test.** `released_data.rs` opens the stores, the archive and the modules that `c0f0042` wrote, which are in `formats/v2`, as it does those of 0.1.

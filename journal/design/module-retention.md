# A shard keeps the modules of its latest exits

## Problem

Release 0.3 deleted a module with its last instance. With a contract for each trade, a shard is often empty between two trades, so each spawn fetched the module
from the control group and wrote it to the log again: 232 KB for each trade instead of 5 KB. Without the control group, 0 of 40 trades/s settled.

## Options

| Option | Verdict |
|---|---|
| Keep it for a time, as dry runs did for 1 s | Any time is too short for a sparse module during a long outage, and it bounds nothing. |
| Keep every unused module up to a number of bytes | Upgrades would fill that with versions that nothing starts again, and each replica loads the code of every stored module. |
| **Keep the modules of the 32 latest exits and dry runs** | Chosen. Typically 7 MB in a shard that has had so many, and 256 MiB at the limit of a module's size. The dry runs' timer is gone. |

A failed spawn retains nothing, so invalid requests cannot evict a module in use. The order is volatile: a new leader retains all unused modules that it finds.

A new leader used to read each unused module, to find one whose chunks were incomplete. With 32 of them that would lengthen every failover, so it now finds that out at the first use.

## Left open

A shard that has never run a module still needs the control group for it. Its waiting spawn makes it [report full load](spawn-placement.md), so later spawns go elsewhere.

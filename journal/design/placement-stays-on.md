# Automatic placement stays on

Under 0.4, an automatic move could [reorder messages](../bugs/move-forgets-resolution.md), and let a keyed call run twice. Placement was to be off by default for as long as either was known.

After the fixes, no move under 0.5 is known to break a documented order or repeat a key. The remaining reordering concerns components that 0.4 has moved, which turning placement off would not help. So it stays on.

Evidence that would change this:

- **Two orders that the manual does not promise** can still change with a move, by reading. Later calls' results can overtake earlier ones and the messages that are pipelined to those.
  A resolution that the component has heard from another may be unknown to its new shard. Neither has a test.
- **Refusals without a fault, or calls slower than with placement off.** Three runs on 80 machines had no refusal. Their [slowest call](stability-on-80-machines.md#the-slowest-call) took 0.39 to 0.50 s, against 0.20 to 0.53 s, so that margin is thin.

## A lead that was the checker's error

A model acting as tester ran a random workload of trades under moves and faults. In 2 of 5 runs its checker saw a timer pass a message by 12 and 34 ms, and in none of 3 on 0.4.

The checker dates a message by `get_unix_time_us()`, which is the start of the sender's slice. But a message is sent when its delivery commits. We repeated the workload with a build that logs each commit's real time.

| Runs of 30 s, with faults and about 100 moves each | Reports | The delivery committed |
|---|---|---|
| 6 as before | 0 | |
| 12, each confined to one core | 1, by 1.0 ms | 39.6 ms after the timer was due |
| 4 in which a twentieth of the senders compute for tens of milliseconds | 1, by 2.5 ms | 66 ms after |
| 2 like those on 0.4, not traced, with no fault and no requested move | 4 | |

So no traced timer passed a message that had been sent, and the report needs neither a move nor 0.5. Even in the first six runs, 204 commits were over 12 ms after their time, and 17 over 34 ms.
The two original runs had no trace. In the one whose log remains, all listed reports have one sender and one time, which fits a single long delivery.

# A client ran `cancel_spawn` by redelivering it

**Found by** a model acting as tester, on real processes.

**Symptom.** A component's one-way `cancel_spawn` was refused. A client token with its `Admin` redelivered the letter, which stored a permanent row and made a later spawn with that key fail.

**Cause.** The kernel trusts an operators' method if a session has sent it directly. A redelivery makes the requester the sender, and marked only messages to an `Admin` as indirect.

**Fix.** It marks those to the `Spawner` too. No other kernel object has an operators' method.

**Test.** `redelivered_cancellation_of_a_spawn_is_refused`. It was not run without the fix; the script that it replaces fails on 0.4.

**Cost.** None.

# A promise argument lost a field that moved to a nested struct

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A queued call had a `Promise<Order>`. An upgrade without flags moved `limit` to `Order.options`, and 700 read as `None`.

**Cause.** `compare_structs` detects a [replaced field](promised-arguments.md) only within one struct, and an outcome ignores unknown fields.

**Fix.** The check refuses an upgrade in which one struct of a promised value loses a field, and another gains one with that name or alias. A field that
both moves and gets a new name cannot be told from an unrelated removal and addition, which stay accepted.

**Test.** The reproduction `state/promise_argument_moved_field`.

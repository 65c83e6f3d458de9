# A promise argument lost a field that moved to a nested struct

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A queued call had a `Promise<Order>`. An upgrade without flags moved `limit` to `Order.options`, and 700 read as `None`.

**Cause.** `compare_structs` detects a [replaced field](promised-arguments.md) only within one struct, and an outcome ignores unknown fields.

**Fix.** The check refuses an upgrade in which one struct of a promised value loses a field, and another gains one with a default. A stored record has the same rule.

**Failed attempt.** The first fix required the two fields to share a name or an alias, and covered only promises in signatures. It missed a field that
was also renamed, and the outcomes of pending watchers and stored promises.

**Tests.** `promised_field_cannot_move_to_another_struct_under_a_new_name`, and the reproduction `state/promise_argument_moved_field`.

**Cost.** An unrelated removal and addition in the promises of one parameter list or one live record are refused too.

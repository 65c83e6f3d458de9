# An upgrade changed the meaning of messages and awaited results

**Found by** a model acting as tester, on a three-node cluster without faults.

**Symptom.** Three accepted upgrades misread values that another component had encoded.

1. After an alias was deleted, a pending watcher read a payment of 500 as `None`, and a queued message became a dead letter.
2. With a second, empty `Map<u64, Promise<bool>>`, a step on the type of a stored promise was accepted, and 700 cents read as 7.
3. With `--allow-removed-methods`, a saved deposit of 7 units was credited as 7 cents, if the step also dropped an optional field or the message waited for a promise.

**Cause.** (1) The comparison matched only the names that the old type writes, but a sender may use any name that it reads. (2) Collections of promises share one entry
schema, whose layout omitted the types that differed. (3) A step counted as a reinterpretation only if *every* old value decodes, and was refused only while the
component's own queue held a message.

**Fix.** `layouts/comparison/inputs.rs` has the rules for inputs: a lost alias breaks them, and a moved alias or a changed default reinterprets them. A step reinterprets a
parameter unless the encodings are provably disjoint. A reinterpretation is always refused, because no shard knows of every message in flight; a new parameter name makes
the old messages fail visibly instead. Each handle of a shared entry schema now declares its value type, and the promises are compared for each handle. A module of 0.2
lacks that declaration, so none of its types may change while such promises are stored.

A new field in `CollectionType` would have made the layouts of existing modules undecodable, and another entry schema name would have refused every rebuild. So the
declaration is an unreferenced `Map` from the handle to the type, which older nodes ignore.

A tester then got past the first fix in three ways, and found one needless refusal. A step went unseen if its parameter also changed its container, as from `Option<T>` to `T`:
the comparison now continues into the parts that can still decode. A step on a result or a stored `Resolver<T>` was read with the old unit, and is now refused like one on a
parameter. Collections of collections of promises share an entry schema too, so every handle declares its value type. And a default whose kind changed but whose value did not was refused:
the values are now compared where both are known.

**Tests.** `lifecycle/compatibility/tests/messages.rs`, and the reproductions `state/dropped_alias_in_messages`, `state/shared_promise_schema`, `state/queued_argument_step`,
`state/shared_promise_schema --nested`, `state/required_argument_step`, `state/pending_result_step` and `state/container_default_refused`.

**Cost.** A step on a parameter or result type that keeps its encoding now needs a new parameter or method name. Dropping a parameter's alias needs `--allow-removed-methods`.

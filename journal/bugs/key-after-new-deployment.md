# A repeated key ran on a name's next component

**Found by** models acting as testers. The manual stated it. The developer, also a model, found the variant with a session while reading the code.

**Symptom.** A keyed HTTP request ran on a component. The component was terminated and its name deployed again. The repeated request ran on the new one,
and so did a first attempt that had waited in a node that was cut off. If the new component was in another shard, repeating a keyed `POST /sessions` opened a second session, without the first one's keys.

**Cause.** Keys are stored in a component's shard, but the caller holds only the name, and nothing led from the name to its earlier components.

| Option | Result |
|---|---|
| Answer with the predecessor's outcome | [Tried](../design/idempotency-keys.md#one-request-on-two-components). It loses a new request that reuses the key, which the manual allowed. |
| Leave it, because the manual promised a new component without keys | The first decision. But a payment runs twice. |
| Refuse only in a node that read the request before the name moved | Reasoned only. It misses the caller's own repeat. |
| Refuse the key, and let `results/{key}` return the predecessor's outcome | Built. A repeat and a new request have the same bytes, and a refusal harms neither. |

**Fix.** Unbinding a name records its component in the control group; a conversion fills in earlier ones from the audit log. Before a keyed request, a node asks each predecessor's shard for the key.
A predecessor has ended, so no key can run on it after that answer. It leaves the list when its shard reports that no client has keys for it. An expiry time would have depended on a clock, and
failed after a restore. A keyed `POST /sessions` looks for its session in every shard that the name has been in.

**Tests.** `key_does_not_run_again_after_its_name_is_deployed_again`, `known/repeated_key_runs_again`, `connectors/delayed_key_runs_on_successor`.
`paused_node_sends_nothing_to_the_previous_binding_of_a_name` and the workload `connectors/random_client_history` asserted the second run. They now assert the refusal, and that a new key reaches the new component.

**Cost.** A caller that reused keys for a new component needs new ones. While a client has keys in a predecessor, each of its keyed requests takes one more round trip, and waits if that shard is unavailable.
A node makes one more request to the control group when it caches a name.

# A repeated key runs on a name's next component

**Found by** models acting as testers. The manual states it. **Not fixed.**

**Symptom.** A keyed HTTP request runs on a component. The component is terminated and its name deployed again. The repeated request runs on the new one,
and so does a first attempt that waited in a node that was cut off.

**Cause.** A sessionless request names no component, and a key belongs to one.

**Why it stays.** The manual promises that a new component starts without keys, and that a request sent after `deploy` reaches it, whatever a node has cached.
Such a request has the same bytes as a repeat or a delayed attempt, and a paused node cannot tell when it was sent. Answering it with the predecessor's
outcome [was tried](idempotency-keys.md#one-request-on-two-components), and lost the new request. Refusing it would break both promises for 24 hours after each
deployment, and `paused_node_sends_nothing_to_the_previous_binding_of_a_name` asserts them. A node's own resends are recognized by their trace ID.

**Left to try.** That argument does not cover a running node that read the request and was then cut off. It could answer with an unknown outcome
if the binding has changed since. It must tell that case from a pause, after which the request may be new.

A session's reference designates one component, so a key that is used through it runs once.

**Tests.** `known/repeated_key_runs_again` and `connectors/delayed_key_runs_on_successor` are expected to fail.

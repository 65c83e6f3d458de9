# A keyed call failed with "no effect", and then ran

Found by a model acting as tester, on real processes.

**Symptom.** A call's first attempt waited in a paused node. Its resend was refused at the client's quota, with a known outcome. Storage was freed, the node resumed, and the call ran.

**Cause.** The shard does not keep such a refusal under a key. The clients allowed for an earlier attempt only when the refusal was for overload.

**Fix.** If a keyed command was sent more than once, `invalid` has an unknown outcome: `ResendRefused` in Rust, `resend_refused` over HTTP, `is_outcome_unknown` in Python.
So has `permission_denied` for any resent command, because it can depend on the relaying node.

**Rejected.** Storing the refusal: it would grow a client that is at its quota, and the next submission under that key would replace it.

**Cost.** A command that is invalid for good also has an unknown outcome if a fault made the client resend it.

**Tests.** `refusal_of_a_resent_keyed_command_leaves_its_outcome_unknown`, its Python counterpart, `connectors/refused_keyed_call_runs_later`.

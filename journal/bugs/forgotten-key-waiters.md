# Requests that waited under one key were answered 5 minutes late

**Found by** a model acting as tester, over HTTP.

**Symptom.** After 300 polls of a pending key, or with 24 waiters for a result of 1 MB, some requests were answered only after 300 s.

**Cause.** The kernel silently forgot all but 256 waiters. It refused copies beyond 16 MiB so that their clients would repeat them, but the Rust
client, which also serves HTTP, ignored that refusal for an accepted command.

**Fix.** A forgotten waiter is refused as overloaded, and the client fetches again after the delay that such a refusal names.

**Tests.** `every_waiter_for_a_key_gets_the_outcome_or_is_told_to_repeat` in the kernel, and the reproduction `clients/repeated_key_waiters_hang`.

**Cost.** Each live waiter beyond 256 for one key fetches once a second.

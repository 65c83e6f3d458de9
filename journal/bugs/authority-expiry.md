# No warning before the authority's certificate expired

**Found by** a model acting as tester, on real processes.

**Symptom.** An operator's own authority was about to expire, and status and the alert said nothing. `curl` and Python then refuse every node.

**Cause.** A node took its expiry from its TLS library, which ignores the validity of a trust anchor.

**Fix.** The expiry is also bounded by the longest-lived trusted certificate that has issued the node's chain.

**Test.** `authority_expires_with_the_last_certificate_of_the_issuing_key` in `crates/node/src/tls.rs`.

**Cost.** None.

# A raised retention lets a long-delayed repeat run again

**Found by** a model acting as tester, on real processes.

**Symptom.** A partition holds an HTTP repeat for over two retentions, and an open raises `idle_timeout_s` meanwhile. The payment runs twice.

**Cause.** The `ExpiredKey` row is gone, and `backdate_deadline` subtracts the delay from a deadline that has the new retention.

**Fix.** None yet.

**Test.** `connectors/raise_readmits_forgotten_key`, which is expected to fail.

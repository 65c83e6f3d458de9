# `vouch` formed a second cluster on reinstalled founders

Suspected by a model acting as tester, and reproduced on real processes.

**Symptom.** Founders 2 and 3 were installed again while founder 1 was down. After `vouch` for both, they served an empty cluster.

**Cause.** Only the first founder needed a permit, and `vouch` lets the others go on without it.

**Fix.** `vouch` ends a founder's wait for the control group only if that founder has a permit. `cluster init` writes one for each founder, and `node bootstrap` works on each.

**Cost.** If a founder is missing at the first start and the directories were copied, each node that is vouched for needs `node bootstrap` and a restart first.

**Tests.** `reinstalled_founders_form_no_second_cluster_when_an_operator_vouches` in `crates/host/tests/cluster/founding.rs`, and `replication/vouch_without_permit_forks`.

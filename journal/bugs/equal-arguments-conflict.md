# Equal arguments under one key were a conflict

Found by models acting as testers, on real processes.

**Symptom.** A repeated keyed call got `conflict` and "no effect", although it had run, if it built an equal `Counter`, `defaultdict`, `HashMap` or `$map` in another order.
A key also made valid arguments invalid: the content of a tagged enum came before its tag, and a `u128` in it was refused.

**Cause.** The kernel hashed a command's bytes, so three clients sorted what they sent, each only partly, and the Rust client not at all.

**Fix.** The kernel hashes the arguments with every map sorted, and delivers them as they were sent. The clients no longer sort maps.
A set is an array on the wire, so its sender sorts it: Python's sets, also nested ones, and Rust's `HashSet`.

A fingerprint that 0.2 stored hashes the bytes as its client sent them. If the canonical one differs, the kernel therefore also tries the received bytes and the orders of
0.2's JSON parser and Python client. The first version sorted every map in those, but a tester showed that 0.2 left a `$map` or a `Counter` alone, which the kernel cannot recognize. It now tries up to 64 subsets of the maps.

**What remains.** A repeat across the upgrade is a conflict, and does not run, if 0.2's order depended on what is not sent: a `HashMap` or `HashSet`, or Python keys such as enums.
So is one with a mixture of sorted and unsorted maps beyond that search.

**Cost.** The shard decodes and encodes the arguments of a keyed call once more. For a conflict it does so at least three times, and for up to 128 KiB more.

**Tests.** The unit tests of `fingerprint.rs`, `equal_hash_sets_have_equal_encodings`, `keyed_call_keeps_the_order_of_its_maps_and_is_repeated_in_any_order`,
`async_clients/equal_arguments_conflict`, `libraries/keyed_call_encoding`.

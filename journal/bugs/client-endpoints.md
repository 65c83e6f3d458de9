# Every client endpoint in one failure domain

**Found by** a model acting as tester, who listed 48 hosts zone by zone and killed the first zone.

**Symptom.** Every shard was available, but no command or new client could connect.

**Cause.** `client.toml` got the first 16 members, whatever their failure domains. `cluster init --add` added none beyond 16, and an added
node's seeds were the first four.

**Fix.** Endpoints and seeds are chosen from the domains in turn. `--add` exceeds the limit for a domain that has no endpoint, and removes
nothing that an operator may have written. Listing every node was rejected, because a client would try a thousand addresses.

**Tests.** `endpoints_span_the_failure_domains` in `crates/cli/tests/clients/cluster_commands.rs`, and the reproduction
`scale/endpoints_in_one_domain`.

**Cost.** None. An existing `client.toml` stays as it is.

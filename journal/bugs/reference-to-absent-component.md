# A mistyped `$ref` designated a later component

**Found by** a model acting as tester.

**Symptom.** `deploy` accepted `root:ID` of a component that did not exist in another shard. Calls to it later ran on the component that got that ID.

**Cause.** An import checks only the components of its session's shard.

**Fix.** The node that accepts an import asks the component's shard first. The first fix did so only in the command line, to spare programs the dependence on that shard, which left them with the fault.

**Tests.** `absent_component_of_another_shard_cannot_be_imported`, and the reproduction `connectors/reference_to_absent_component`.

**Cost.** One query for each import by ID from another shard, which waits while that shard is unavailable.

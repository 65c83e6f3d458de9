# A mistyped `$ref` designated a later component

**Found by** a model acting as tester.

**Symptom.** `deploy` accepted `root:ID` of a component that did not exist in another shard. Calls to it later ran on the component that got that ID.

**Cause.** An import checks only the components of its session's shard.

**Fix.** The command line asks the component's shard first. A program's own `import` of an ID is unchanged, so that it needs no other shard to be available.

**Test.** The reproduction `connectors/reference_to_absent_component`.

**Cost.** One query for each such ID.

# A replacement judged the recipient of a dead letter by its home

**Symptom.** A model acting as tester found it on real processes. A payment for a running component could not be redelivered, because its home had been replaced. One for a component that was lost with its host was reported as redelivered, and became a letter of its home.

**Cause.** The test for an intact recipient read the shard in the component's ID.

**Fix.** It asks for the component's fate, as the rest of the replacement does.

**Test.** `lost_message_can_be_redelivered_if_and_only_if_the_host_of_its_recipient_is_intact`, which fails without the fix.

**Cost.** None.

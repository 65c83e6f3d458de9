# A redelivered proof overtook redelivered payments

- **Found by:** a model acting as a tester.
- **How it showed:** `dead-letters --redeliver-all` delivered payments 0 and 1, the termination proof, and then payments 2 to 4.
- **Cause:** Messages joined the lane of the operator's session and notifications joined another. A proof waits only for its original sender's lane.
- **Fix:** Every letter for the component itself joins its notification lane, which is first in, first out. Redelivering one letter at a time in the command would not have ordered them for a suspended component.
- **Test:** `redelivered_proof_follows_the_messages_that_were_redelivered_before_it` and `operator/redelivery_order`.
- **Cost:** A large redelivery delays the component's later notifications, as any earlier notification does.

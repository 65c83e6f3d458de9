# A dead letter of `replace-shards` could not reach its running recipient

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** `--redeliver-all` refused a message from a lost sender to an intact component, with `the component has terminated`.
- **Cause:** The replacement holds no counts for its dead letters, so it removed every reference, including the target. A root needs no count.
- **Fix:** A letter keeps its target and arguments if all its references are roots, and its recipient's shard has survived. The refusal of any other says that it has lost its recipient or references.
- **Test:** `operator/replacement_refuses_live_recipient`.
- **Cost:** None.

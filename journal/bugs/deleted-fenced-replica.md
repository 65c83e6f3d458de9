# A fenced replica was deleted after the forced survivor had left

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The fenced nodes were stopped, and the survivor's node was drained. When they started again, all three deleted the only copies of their confirmed writes.
- **Cause:** The restart cleared the fence. To a membership that was never forced, the survivor's address is the only evidence of divergence, and it was gone.
- **Fix:** The [fence is stored](restart-reverses-fence.md), and a fenced replica ignores every removal.
- **Test:** `known/fenced_replica_is_deleted`.
- **Limit:** If the survivor leaves before the first contact, the old voters are deleted like any [returning voters](returning-voters.md) whose writes `--accept-data-loss` gave up.

# Three simulator seeds fail after the fixes to proofs and recovery

**Found by** a model, in seeds 0 to 14,999 on `834f90b`. All of seeds 0 to 39,999 had passed on `9ffa241`, so these are probably regressions.

| Seed | Symptom |
|---|---|
| 6,771 | A shard still has work 180 s after the faults stop. Deliveries continue until the end. |
| 9,367 | A call that should have an outcome is refused with `PermissionDenied`: "node=9 has been removed". |
| 9,695 | A node takes 100,000 steps at one instant, just after it becomes a shard's leader. |

**Open; the causes are not traced.** None has a scripted test or was tried on real processes. A seed reproduces only on its commit:

```sh
git checkout 834f90b
cargo run --profile simulation -p vatwork-sim -- 9695 --trace
```

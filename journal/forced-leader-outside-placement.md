# A forced survivor outside the placement sometimes does not serve

- **Found by:** a model acting as a developer, on real processes.
- **How it showed:** `known/restart_reverses_fence` failed now and then before its restart. The old voters returned within a second of `force-recover`, and were fenced. The survivor logged no loss of leadership, but status showed no leader, and calls timed out. That step failed in 2 of 8 runs before the [latest change to fences](running-survivor-displaced.md), and in 3 of 8 after it.
- **Cause:** Unknown. The placement lists only the fenced nodes, so a guess is that the other nodes do not find the survivor. Passing runs have that placement too.
- **Fix:** None tried.
- **Test:** Only that reproduction shows it, in some runs, so it is marked `fail`. Its variant `--placed` waits until the placement includes the survivor, keeps every assertion, and passed 20 of 20 runs. That supports the guess.

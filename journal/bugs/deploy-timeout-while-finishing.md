# A retry loop deployed twice after a timeout in the last request

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The node paused after `deploy` had printed its result. The command exited with 1, the component terminated, and the next run created another.
- **Cause:** A timeout of `finish_deployment` fails the command, although that request can still commit. The retry then finds a finished reservation.
- **Fix:** Once the result is printed and [that is recorded](deploy-repeats-successful-run.md), only a takeover fails the command. Any other error is a warning, as in `upgrade`.
- **Test:** `replication/deploy_fails_after_finishing`. When a second request was added after the output, it paused at the wrong one and passed although every run failed. It now pauses at the last, and passes only if a run exits with 0.
- **Cost:** If that request never commits, the next equal `deploy` counts as a repetition, or is refused. The warning says so.

# No audit record had the token of a rollout's dry run

**Found by** a model acting as tester, on real processes.

**Symptom.** A release token read a balance through the error of its module's `#[on_upgrade]`, in `rollout start --dry-run`. The log named only `rollout driver`.

**Cause.** A preview runs with the driver's authority, and nothing recorded its caller.

**Fix.** The node records the token, the module and the selector before it starts a preview. The record's key is its text and the minute, not the preview's key, with which a caller could skip records.

**Test.** `release_token_releases_and_rolls_back_only_its_components` checks the record. That assertion was not run without the fix; the script that it replaces fails on 0.4.

**Cost.** One commit for each preview.

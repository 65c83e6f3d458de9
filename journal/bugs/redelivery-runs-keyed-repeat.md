# Redelivery ran a refused repeat

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed one-way message to a promise was a repeat, and became a dead letter. `dead-letters --redeliver-all` ran it a second time.

**Cause.** A dead letter has no claim of its key.

| Option | Verdict |
|---|---|
| Drop the repeat | Its sender has been told that it is saved, and it may be another message under the same key. |
| Keep the claim in the letter | It would run once the key has expired, and the letters of 0.4 have none. |
| **Keep the letter, and refuse its redelivery** | Chosen. Its stored cause identifies it, also if 0.4 wrote it. |

Any other keyed letter has either stored its key, or has a target that rejects it again. The exception was a letter for the quota, which [no longer arises](acknowledged-key-is-refused.md).

**Test.** `dead_letter_of_a_repeat_cannot_be_redelivered`, which failed without the fix.

**Cost.** None.

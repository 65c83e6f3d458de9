# A former host deleted the keys of the name's next component

**Found by** a model acting as tester, on real processes.

**Symptom.** A component with 100,000 keys left a saturated shard and terminated. Its successor moved into that shard, and 79,000 repeats ran a second time. No fault was needed.

**Cause.** The former host deletes its copy of the keys in the background. An arrival waited only for a deletion of the same component, but keys belong to the scope. The copy skipped the rows that
were still present, and the deletion then took them. `deploy --shard` had no check at all.

| Option | Verdict |
|---|---|
| Never delete, and let the copies expire | The simplest. But each former host would count every key toward the client's quota for a day. |
| Make each arrival wait for the deletion | A deployment would wait for a saturated shard's background work. |
| **Cancel the deletion when keys of its scope arrive** | Chosen. Moves and deployments both pass `store_key_page` before the component runs, even without keys. |

**Fix.** An export's row has the flag `deletes_keys`, which that function clears. It also covers an export that has not ended, whose component was lost with its destination. The conversion clears it
for exports of 0.4, since their successors may be there already.

**Test.** `former_host_deletes_no_key_that_a_successor_has_inherited`, which failed without the fix. The random model did not find this bug, because its deletions take one step.

**Cost.** One lookup for each page of keys. After a cancellation, the rest expire by their alarms.

# A release overwrote a later `tag set`

**Found by** a model acting as tester, on real processes.

**Symptom.** `tag set` succeeded while a release awaited its promotion. The release then moved the tag to its own module, and neither command said so.

**Cause.** Neither looked at the other.

**Fix.** `tag set` is refused while an unfinished release has yet to move the tag to another module. That includes a halted or an interrupted one.
Setting the tag's present module is still accepted, so a resent request succeeds. So is deleting it, which a release does not undo.

The first version exempted a release that preceded a later move of the tag, because `resume` refuses it. A model acting as tester set the tag, rolled the later release back, and resumed the earlier one,
which overwrote the tag. The exemption is deleted, and the test's last case, which asserted it, now expects the refusal.

Halting the release at its move was rejected: it would first have upgraded every component, and it needs the tag's earlier module in a stored row.

**Test.** `tag_is_not_set_while_a_release_would_overwrite_it`. Seen to fail with the fix disabled.

**Cost.** After a halt, `tag set` needs `rollout abort` first, even if later releases have completed. It reads the rollouts' rows. A release that 0.4 left unfinished can still overwrite a `tag set` of 0.4.

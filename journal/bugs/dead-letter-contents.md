# Dead letters lost their contents

- **Found by:** a model acting as a tester.
- **How it showed:** After a component terminated, the letters of its failed handlers showed `Context null`, and redelivery deleted them and reported success. Redelivering a letter of `replace-shards` erased the only record of its sender and target.
- **Cause:** A letter referred to the watcher's row, which the sweeper removes at termination. Redelivery took the letter before it knew whether the recipient existed.
- **Fix:** A letter keeps a printable copy of its context in a table of its own. A conversion makes the copy for stored letters. Redelivery to a terminated or lost recipient is refused before the letter is touched.
- **Failed attempt:** The first fix had no conversion. Another tester, also a model, showed that letters of release 0.2 still lost their context (`operator/dead_letters_of_release_0_2`).
- **Test:** `letter_of_a_terminated_component_keeps_its_context_and_is_not_redelivered`, `kernel/dead_letter_context`, `operator/dead_letters_after_termination` and `operator/redelivery_after_replacement`.
- **Cost:** One more row for each failed notification, in a new table of format version 3.

# A new token silently lacked its application's keys

**Found by** models acting as testers, over HTTP.

**Symptom.** A repeated keyed payment ran twice if the token was created in the target cluster before a restore, or if its rotation added a root.

**Cause.** In both cases the token became a new client without anybody having chosen that. The check for an earlier token compared the whole
grant, and before a restore there is no earlier token to find.

**Fix.** `--replaces` accepts added roots. A token with an earlier one's label and any of its roots needs `--replaces` or `--new-client`, and so does
any token during a restore. `restore` refuses, before it changes anything, a target with a token that resembles an archived one.

A grant still cannot shrink within a client, because its sessions hold references to the removed roots. Letting the target's token adopt the archived
client was rejected: nodes would learn of that at different times, and one with an older map would run the call again.

**Tests.** `token_that_resembles_an_earlier_one_never_silently_lacks_its_keys`, and the reproductions `known/repeated_key_runs_again --restore` and `--grant`.

**Cost.** A script that reuses a label with overlapping roots needs a flag. One that creates its tokens before a restore must do so afterwards.

# A moved predecessor's keyed outcomes were not found

**Found by** models acting as testers, on real processes. The developer, also a model, found the third case while reading the code.

| After a component has moved | Effect |
|---|---|
| It terminates, rejects a keyed HTTP call with 410, and its name is deployed again | A copy of the request ran on the successor. |
| It serves a key, a token rotation or a restore ends its sessions, and its name is deployed again | `results/{key}` answered 404, and the predecessor left the name's history for ever. |
| It serves a key, and `bind_name` gives its name to another component | The repeat ran again. |

**Cause.** The gateway had three searches, which asked different shards. Each relied on the home's session being open while any other is. That is false once sessions end, because the home's has no keys.
And a terminated component stores no row, so nothing led to a rejection in its last host.

**Fix.** One search, `search_key`, serves repeats, fetches and the removal of predecessors. The target's row names a session, and that session names its component. So an inherited key needs no history of the
name, which also recovers the outcomes of predecessors that 0.4 has removed. A predecessor stays while it has keys that the current component has not inherited.

A terminated component now refuses a sessionless key from any session but its home's, as `Moved`. So each result either has a row or is in the home. The search also asks the last host, for rejections that 0.4 stored;
those are not found once the exit record is collected. The first idea was to store a row for a terminated component. A row that follows the successor's copy would not be inherited, so the search would still be needed.

**Tests.** `outcomes_in_former_hosts_outlast_their_sessions_and_a_successor` has all three cases. `only_the_home_stores_the_rejection_of_a_new_sessionless_key_by_a_terminated_component` failed without the fix.
The first was not run without it; the testers' scripts of the first two cases failed before it, and pass now.

**Cost.** A keyed request needs a moved predecessor's last host as well as its home, until it finds no keys there. A fetch takes one more query. A keyed request no longer opens a session in a moved component's home.

# Python's `with` block deleted a keyed session's outcomes

- **Found by:** a model that read the manual; another reproduced it.
- **How it showed:** A timeout left the `with` block, which closed the session. The repeated payment then ran twice.
- **Cause:** `__exit__` closed every session. The manual warned against closing one with a key, but showed `with` everywhere else.
- **Fix:** For a session with a key, `__exit__` waits until the calls are saved, discards their numbered results and stops the keep-alives. The first version left those results, and a tester filled a quota with them (`clients/keyed_session_leaks_results`). The second discarded the results of calls in progress too, as another tester found (`connectors/python_exit_discards_pending_result`). With such calls, the discards now follow their answers, the [next open of the key](fenced-python-discards.md), or the client's `close()`, which waits up to 2 s for them. Closing only when no exception is raised would not do: a process can crash just after the block.
- **Test:** `test_leaving_a_keyed_session_keeps_its_outcomes` and `known/session_close_deletes_keys`.
- **Cost:** Such a session keeps its references until it expires or `close()` is called.

# A restarted node found its log locked

- **Found by:** a model that ran the test suite on 2 cores; another reproduced it.
- **How it showed:** A node that was started right after a kill exited, because its log directory was locked. One cluster test failed now and then for this reason.
- **Cause:** The launcher waits for the lock on the pid file. The operating system closes a killed process's files one at a time, so the log's lock can outlast that one.
- **Fix:** Opening the log retries the lock for 10 s. Waiting longer in the launcher would not have helped under systemd or a shell loop.
- **Test:** `open_waits_for_the_lock_of_an_exiting_process` and `known/restart_finds_log_locked`.
- **Cost:** A second node on a directory that is really in use reports that after 10 s, if the pid file has not stopped it first.

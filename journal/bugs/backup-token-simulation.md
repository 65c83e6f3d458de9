# Simulated backups with a backup token made no progress

- **Found by:** the simulator.
- **How it showed:** A backup missed the run's deadline, with about 32 s between its attempts.
- **Wrong guess:** [Packet loss](../design/costly-requests.md#one-rule-for-holds), because `Capture` was 500 ms late. The trace of seed 880 shows that the faults had stopped, and that the request was submitted late.
- **Cause:** A defect of the simulator. While its operator waited for a query, no task ran. A cut held that query's response, so the backup's next step followed only when the hold expired. Each such attempt cost the token the debt of a whole hold.
- **Fix:** The operator sends those queries once the backup has finished. Deadlines and faults are unchanged, and so are the nodes.
- **Test:** `backups_with_a_backup_token_complete_and_keep_every_guarantee`. With `--backup-token`, one of the 278 seeds below 1,500 that take a backup failed before the fix, and none of the 1,123 below 6,000 after it.
- **Cost:** None.

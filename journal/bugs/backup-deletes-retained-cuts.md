# A restart or a step of the clock deleted a backup's retained cuts

**Found by** two models acting as testers. A directory with `--retention 7days` was continued once without the option, and lost its history within seconds. And after the command's wall clock had been a day
ahead for 5 s, the retained cuts were deleted, all later ones were dated tomorrow, `restore --at` took a wrong one, and a dead backup reported no lag.

**Cause.** The directory did not store its retention. One reading of one wall clock dated a cut, and dates never decrease.

**Fix.** The file `settings` holds the retention; if it is damaged, the command asks for the option instead of guessing. A cut's date is the lower median of the command's clock and those of the leaders' nodes.
Refusing a cut while the clocks disagree was rejected, because a wrong clock would then stop the backup. A running backup measures its lag on the monotonic clock too, and `--status` fails for a date in the future.

**Limit.** If most of those clocks step ahead together, cuts still expire early.

**Tests.** `retention_and_id_outlast_a_restart_and_a_lost_retention_is_not_guessed` and `no_single_clock_dates_a_cut_in_the_future` test new functions, so they cannot run without the fix.
`reports/clock_step_breaks_backup_times` failed before it.

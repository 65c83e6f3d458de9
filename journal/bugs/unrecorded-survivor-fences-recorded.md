# An unrecorded survivor fences the recorded one

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The control group had its quorum throughout, and recorded only the second survivor. That confirmed increments 1 to 10. The first had confirmed none. After it resumed, increments returned 1 to 5.
- **Cause:** The map records a count and no identity. Both survivors have count 1, so `is_superseded` holds for neither, and `has_priority_over` prefers the higher range of serials, which follows from the node ID.
- **Fix:** None tried. The map would have to record the survivor's identity, and the membership would have to carry it, which release 0.2 could not decode.
- **Tests:** `known/unrecorded_survivor_fences_recorded`, expected to fail.

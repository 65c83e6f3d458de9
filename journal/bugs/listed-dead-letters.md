# `list --problems` omitted dead letters

- **Found by:** a model acting as a tester.
- **How it showed:** The alert for dead letters fired, and the command that it names printed an empty list.
- **Cause:** The command hid terminated components, and the kernel's listing began after `cSHARD.0.0`.
- **Fix:** Both now list every holder of dead letters.
- **Test:** `operator/problems_omit_dead_letters`.
- **Cost:** None.

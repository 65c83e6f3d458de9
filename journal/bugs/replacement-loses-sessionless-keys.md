# A sessionless keyed HTTP call ran again after `replace-shards`

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The repeat of a call that had completed long before the loss got `not_found` with `outcome_unknown: false`. After its name was deployed again, it ran a second time.
- **Cause:** The [replacement](replacement-loses-keys.md) dropped these keys on the wrong assumption that they matter only to the lost component. They also guard its name's next component. The gateway passed the failed import on as having had no effect.
- **Fix:** The replacement keeps them like other keys, so the repeat gets `key_of_predecessor`. A fetch from a predecessor no longer imports its root, so it returns the outcome. A keyed request whose name resolves to a component without a row has an unknown outcome.
- **Test:** `operator/replacement_loses_sessionless_keys`.
- **Cost:** The session stays until its keys expire. Until the name is deployed again, a new key also gets an unknown outcome, and a fetch gets `not_found`.

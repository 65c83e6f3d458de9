# `cluster status --json` omitted expiring certificates

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** Only the text warned of a certificate with three days left.
- **Cause:** That warning was written while formatting the text.
- **Fix:** It is one of the report's `warnings`.
- **Tests:** `operator/json_status_omits_expiry`.
- **Cost:** The text's line now begins with `Warning:`.

# Dropping a `Reference` released a name that another process held

- **Found by:** a model acting as tester, on real processes.
- **How it showed:** One user of a keyed session released a name and received it again. Later another user received it in a keyed result. When the first dropped its `Reference`, the other's calls became `Invalid`.
- **Cause:** The Rust client marks a name at `release`, and sends the release once no `Reference` remains. Only a raw name cleared the mark, so the old release waited for the new `Reference`.
- **Fix:** Every new `Reference` clears the mark. A `release` of a name that still has a `Reference` waits for its drop, as before.
- **Test:** `connectors/drop_after_release_breaks_other_user`.
- **Cost:** A shared name that is received again before the cleanup round stays held until another `release`.

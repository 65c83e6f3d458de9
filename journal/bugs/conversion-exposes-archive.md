# Converting an old backup exposes its rows

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** During `recount` of a backup of release 0.2, its rows were in files of mode 0644, in a directory of mode 0755. On a full `TMPDIR` the command exited with 74 and left that directory.
- **Cause:** `convert_archive` in `crates/backup/src/conversion.rs` opens RocksDB in `tempfile::tempdir()`, whose mode follows the umask. A storage failure exits the process without deleting it.
- **Fix:** The directory has mode 0700, and a storage failure deletes it before the process exits.
- **Tests:** `operator/conversion_exposes_archive`, also with `--failure`.
- **Cost:** None.

# Release 0.1's `backup` aborted against newer nodes

**Found by** a model acting as tester, who upgraded the nodes before the backup job.

**Symptom.** `backup` and `recount` ended with SIGABRT: "a control row does not match its table's type".

**Cause.** A cut is a copy of stored rows. Release 0.1 decodes them without checking their format version, and nodes served them to anyone.

**Fix.** A cut now begins with a new request variant. Nodes refuse the old one with an error that names the remedy. Commands that send
the new one check the version themselves. Serving rows in the old format would have needed a reverse conversion of every table.

**Test.** The reproduction `clients/old_binary_backup_panics`.

**Cost.** None: the commands of 0.1 and 0.2 could not back up these nodes before either.

# A delayed copy of a refused `vouch` could take effect

- **Found by:** a model acting as a tester, by reading the code.
- **How it showed:** Only in a host test, in which the node performed both copies. After the node with the newer log has failed, the second would let a rolled-back disk vote. The current command sends one copy. Five runs that held the connections of release 0.2's command got no late copy through.
- **Cause:** The request named only the node's process.
- **Fix:** A process performs each distinct vouch once. Its [expiry](timed-out-force-recover.md) distinguishes a new one.
- **Test:** `delayed_copy_of_a_vouch_is_refused_and_a_new_vouch_is_not`.
- **Cost:** The command of release 0.1 or 0.2 can vouch once for each process.

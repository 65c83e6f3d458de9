# A delayed control request undid a later one

**Found by** a model acting as tester, on real processes.

**Symptom.** A command succeeded through a second node, after the first had stopped answering. The operator then ran the opposite command.
When the first node resumed, its copy of the old request released a held version, or undid `drain` or `set-replicas`.

**Cause.** These requests are safe to repeat, but not to reorder, and carried nothing that ordered them.

**Fix.** The client first gets a sequence number from the control group. The group stores the highest number for each setting, also if the
request changed nothing or was refused, and refuses any other change with that number or a lower one.

Comparing with the expected value was rejected without being built: after `hold`, `release` and `hold`, the delayed `release` would match.
Names need no number, because only a terminated component's name can be unbound, and rollouts have revisions.

**Tests.** `delayed_request_does_not_undo_a_later_one` and `delayed_copy_of_a_refused_request_is_refused` in
`crates/control/tests/controller/requests.rs`, and `command_supersedes_a_delayed_request` in `crates/cli/tests/clients/cluster_commands.rs`.

**Cost.** One more commit for each such command. A raw gRPC request without a number is as unordered as before.

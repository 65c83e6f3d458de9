# Listings and rollouts without exit records

## Problem

Every listing read the table `components`, which also holds the exit records: up to 10,000 in each shard, so 800,000 beside 6,000 live components. A rollout listed all shards
for each count of traps, and so failed while any shard was unavailable. It also lost a target's traps once that record was collected. The dashboard kept every row.

After 60,000 exits on three shards, a rollout of one component now takes 0.5 s, `list --problems` 0.03 s, and a dashboard request 1 MiB.

## Finding live components

| Option | Verdict |
|---|---|
| Filter while scanning `components` | Saves the transfer, not the reads. |
| Move exit records to another table | No further write, but every reader of a terminated row would need two tables, the recount and the replacement included. |
| Use `stamps`, which only live components have | It lacks the components of release 0.1, which are the ones that a rollout must find. |
| **An index of live components** | Chosen. One key of about 10 bytes for each spawn and exit. The existing background scan fills it for older data, and searches use the old table until then. |

The shard applies the filter, and examines 256 components for each request. Labels have no index, so a search costs in proportion to the live components, not to its matches.
Terminated components with dead letters are found with one seek for each owner in `dead_letters`.

The dashboard streams those pages. It keeps all matches of a search up to 10,000, so that typing needs no further scan, and otherwise the first 100.

## A rollout's checks

A check asks only the shards of its targets, and only for them. The traps of a collected target have to be stored somewhere:

| Option | Verdict |
|---|---|
| The command stores them in the control group | It can be dead for longer than the record lasts, which is 80 s at 125 exits/s. |
| A sum for each rollout in each shard | A collection between two pages of a check counts a target twice or not at all. |
| Never collect such a record | Keeps its logs for ever. |
| **One row for each terminated target** | Chosen. About 150 bytes, for ever, as in the control group. A component cannot use a rollout's key, so only operators cause them. |

## A shard that does not answer during planning

Nobody can know that it holds no target: a surviving replica can lack its last commits, and spawns do not pass through the control group. Recording each shard's module fetches there
would prove it only for `--from`, and only for a shard that never ran the module. So the rollout stores the silent shards with its filter, upgrades the rest, and searches them before it
completes. Until then the command does not exit with 0, even if the shard is in fact empty. A component that another command has upgraded in the meantime is skipped, so a late `resume` downgrades nothing.

# Recounting in bounded memory

## Problem

`vatwork recount` held every row, and the reference graph in hash maps. An archive of `settlement --scale 1` (14.4 million rows,
127 MiB) needed 6.7 GB, so scale 10 would not fit on an operator's machine.

## Options

| Option | Outcome |
|---|---|
| Number the nodes, and keep a compact graph in memory | Reasoned only. It would still take tens of bytes for each reference. |
| Compare one checksum of the stored counts with one of the references | Reasoned only. It names no row and finds no cycle. It is used for the reverse entries of imports, where a difference starts the exact search. |
| Search breadth-first, with one external sort for each level | Reasoned only. A linked list of a million objects would take a million sorts. |
| **Sort facts externally, then search a table on disk depth-first** | Built. |

Each row emits facts about nodes, such as a stored count or a reference. Sorting brings each node's facts together, and one pass compares
its count and writes its targets to a table. The search of that table needs one bit for each row, and its stack. Names are issued in sequence,
so neighbours in the graph usually share a cached block. The tests and the simulator run the same code on in-memory storage.

## Measurements

The same archive, one run each, on a loaded machine. The JSON reports were identical.

| | Peak memory | User and system CPU time | Elapsed |
|---|---|---|---|
| Hash maps | 6,743 MB | 39.8 + 25.2 s | 71 s |
| External sort | 76 MB | 27.8 + 1.9 s | 30 s |

Comparing and copying keys is now 28% of the profile, and no other function exceeds 6%. Threads were not tried.

What still grows: one key for each 16 KiB block of rows, a few counters for each component, and the stack, on a long chain whose
objects each hold further references. Scale 10 was not run.

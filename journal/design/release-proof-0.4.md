# The proof of release 0.4 on separate machines

## Question

Does the final build meet its targets on 80 separate machines, against 0.3, and does it stay correct when a machine, a zone, the power or a whole site is lost?
One machine cannot say: 80 nodes at full rate need most of its 32 cores, and share one disk, one clock and a network without delay.
The same machines then run 1,000 nodes, to see whether [cheaper handshakes](thousand-nodes.md) end their collapse.

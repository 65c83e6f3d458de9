# Where the time goes on 80 machines

## Question

Release 0.4 had run only with all nodes on one machine, where they share cores and a disk and have no network delay. On 80 separate two-core machines, at full size:
how far are a trade, the hub's upgrade and the highest `lifecycle` rate from what the hardware allows, and are the machines busy, waiting for each other, or held up by a few of them?
A smaller cluster cannot answer that, because the number of messages that share a log entry, and the chance that some machine is stalled, both depend on the number of shards.

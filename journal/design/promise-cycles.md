# Cycles of promises

## Problem

The audit resolved four promises to each other in one delivery. They never settled, and no termination freed them. Only
a promise that followed itself was rejected. The simulator had an exemption for this.

Following is not the only way to wait. A resolver inside a message to a promise waits for that promise too, as the reply
of a tail call or as an argument. The edge is stored wherever the resolver happens to be, which is often a third shard.

## Options

Each promise waits for at most one other, so a cycle is found by walking forward. The question is who walks how far.
Only the last option was built.

| Option | Verdict |
|---|---|
| Walk to the end of the chain at each new link | Quadratic when a chain grows at its head. |
| Limit the length of a chain | Rejects a correct loop of asynchronous calls. |
| Pass labels backward along the subscribers (Mitchell and Merritt) | Needs no new edge, but is quadratic when a chain grows at its tail, and scans every watcher of a promise. |
| Only the oldest probe continues | Quadratic when links are created faster than probes cross shards: each runs ahead of the older ones. |
| Only the probe with the highest hash continues | ln *n* steps for each link when a chain grows at its head. |
| Probes have rounds, and the preferred ID alternates between rounds (Higham and Przytycka) | Two rounds for a chain with ordered IDs. A promise passes on at most one probe of each round. |

The last rule is known from ring elections, where its worst case is *n* log *n*. We did not prove a bound for trees.

## Results

Log bytes for each link of an acyclic chain, including the call that makes the link. Consecutive promises are in
different shards, of three. One run each; the kernel is deterministic.

| Order of the links | 400 promises | 6,400 promises |
|---|---|---|
| From the head, as a loop creates them | 421 | 441 |
| From the tail | 537 | 569 |
| Random | 641 | 656 |

A call that neither follows nor pipelines pays one byte in its resolver and one in its promise. The items that report an
edge and carry a probe wait for a frame to share, like decrements. So they cause no packet under load, but on idle shards a
cycle takes up to 0.1 s for each edge that crosses shards.

A message can wait for one promise, be forwarded, and wait for another in a different shard. The two reports can then
arrive in the wrong order, and the stale edge would hide a cycle. That is why a resolver counts its waits.

## Values that contain each other

Settled promises whose *values* contain each other are an ordinary reference cycle. They have no `revoke`, and they outlive their
creators, so nothing freed them. Only the last option was built.

| Option | Verdict |
|---|---|
| Clear the values of a terminated creator's promises | Changes the outcome for a third party that holds one. |
| Allow a value to contain only newer, or only older, promises | A stream needs the first, and a method that returns a stored promise the second. |
| Refuse the resolution that closes a cycle | Every result that contains a promise would wait for a search across shards. |
| Free what `recount` finds | Sound for any size, but needs an operator. |
| A search that counts the references inside the cycle, then checks that no count changed | An ordinary promise pays one byte, a branch for each change of its count, and a look at its outcome's slots. |

Three things were wrong in the first design:

- We assumed that garbage stays garbage. A cycle among one shard's *proxies* does not: the promises can be alive elsewhere and arrive again.
  So a proxy loses its outcome only if it is unchanged at that moment, and then fetches it again when needed.
- A counter of changes repeats when a proxy is freed and created again. Rows now keep the unique ID of the search that saw them unchanged.
- Starting a search marked its origin as changed, so two searches on one ring restarted each other for ever. The directed test found this,
  and 600 simulated seeds did not.

A search carries what it has seen, so its cost is quadratic in the size of a cycle that alternates between shards. It therefore follows 256 edges at most.

That bound was not enough. A review found that a reader who lags behind an ordinary stream starts a search at every item, and that the search
wrote a stamp into each row ahead of it: 25.9 MB in one batch, with items of 100 KB. A trace now only reads, unless an earlier one has
found the row on a cycle, and large values use up the bound sooner.

A search can also be in a shard that is [lost](lost-shards.md). We first accepted that, but it leaked in 2 of 15,000 simulated seeds.
A replacement now starts the survivors' searches again.

## What remains

A cycle beyond the bound is not freed. It is charged to the storage quota, and `vatwork recount` lists it.

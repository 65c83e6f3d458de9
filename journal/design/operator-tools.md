# Certificates, tokens and the service unit

These came from using a real cluster with only the manual.

## Replacing certificates

A leaked node key could not be revoked, although every authenticated node is fully trusted.

| Option | Outcome |
|---|---|
| A revocation list | Reasoned only. Every client would need it too. |
| Reload on a signal | Reasoned only. Connections that the old authority admitted would have to be closed anyway, and a rolling restart already does so. |
| **Trust two authorities, reissue, then drop the old one** | Built. It takes three rolling restarts. |

The launcher's readiness probe read only the first authority of `ca.pem`, which would have failed the first of them.

## Viewer and backup tokens

The dashboard and a nightly backup each needed a token that can terminate every component. A role in each request would have changed
every check in the kernel, the host and the control group. Instead the gateway marks exactly the covered requests as an operator's. A
request that its list omits is refused, so a new kind of request is closed to these tokens until someone adds it.

A viewer cannot open a session at all: it may resolve any name, and the HTTP handlers import the root of a name that they have resolved.

## Rollback

Repeating an upgrade made the current module the previous one too, so `rollback` reported success and kept the faulty code. Skipping
such incarnations would be a guess, because an upgrade to the same module can pass new arguments. The command now asks for `--to`.

## The systemd unit

It was started under systemd in an emulated Debian 12 machine, by the steps of the deployment page. The node compiled modules, exchanged
a replica with a peer, restarted after SIGKILL and SIGHUP, and stopped with code 0. The added sandbox settings lowered the exposure that
`systemd-analyze security` reports from 8.5 to 1.6.

## Commands at scale 1

On three local nodes, `list` took 0.09 s, `inspect` of the hub 0.03 s and `trace` 0.3 s. In Chromium, during the hub's upgrade, the
dashboard's overview took 0.8 s, the component list 0.4 s and a search 0.1 s.

A dry run of the hub's upgrade lists 200,000 promises and counts 3 million references. On six 2-core machines under load it took 22 s, and
raised the bystanders' p99 from 27 to 62 ms. Its pages of references are now a quarter of the size, and those of promises four times.
That took 2.1 s locally, against 7.2 s before on a busier machine. Its effect on latency was not measured again.

## Bulk actions and the audit log

Discarding 15,000 dead letters took 5 s, but more than two minutes later the audit log was still catching up. A shard copied
one record to the control group per round trip. The assumption had been that operators act rarely, which rollouts and bulk actions break.

A shard now sends up to 256 records in one request. Each keeps its own idempotency key, so a new leader can divide them differently.
Several single requests in flight would have been a smaller change, but a resend could reorder the log; that was only reasoned about.

| Time until the log holds 3,000 discards, three alternating runs on three local nodes of a loaded machine | |
|---|---|
| One record per request (release build) | 32.6, 30.3, 42.6 s |
| Batches (development build) | 0.22, 0.09, 0.25 s |

Redelivery took one command for each dead letter. `--redeliver-all` took 0.5 s for 3,000. It lists them before it starts, because a
letter that fails again is appended, and paging until the end would never finish.

## Losing every operator token

Only an operator could create a token, so losing the last one left a running cluster that nobody could administer or back up. A node's
private key already controls the cluster, so letting it issue a token grants nothing new. Only the last option was built.

| Option | Verdict |
|---|---|
| A setting that makes a node issue a token at its start | Needs a restart, and issues another if it is left on. |
| A further protocol on the peer port | A second path for requests, for one rare command. |
| The certificate authority's key signs a request | Needs a replay defence, and that key may be lost along with the token. Its directory holds the nodes' keys anyway. |
| A bearer token derived from the node's key | Uses the ordinary client, request and audit record. Only that node accepts it, only for creating tokens, and renewing its certificate ends it. |

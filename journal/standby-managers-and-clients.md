# The managers and clients of a standby

## Problem

The rules S1 to S10 were model-checked with one step per message between the sites. The code needs a link between two Raft groups, and clients that move between two maps whose node ids and incarnations coincide.

## The link between the managers

| Option | Result |
| --- | --- |
| Manager to manager, with leader discovery | Not built. It needs a second list of addresses, a second firewall rule, and the discovery again |
| **An admin request through any node of the other site** | Nodes already forward to their leader. A site knows one kind of address, which the copy and the clients need too. A site without a running node cannot answer, but then it cannot serve or be promoted either |

There are no messages per step. Each leader sends its whole summary every 250 ms and after each change, and `SiteTransitions` computes the next record from the two. So loss, repetition and a change of leader need no code:
each transition rests on a fact that stays true during one attachment, and one compare-and-set commits it. Only S8 needs a fresh fact, so its answer follows a committed entry.

The model lacked these, which were added while building:

| Addition | Reason |
| --- | --- |
| A number for each attachment | After `detach` and `attach`, a delayed "retired and sealed" would otherwise resume grants beside a site that serves again |
| The role `promoting` | A standby's report is stale when it arrives. Stopping the copy first makes the lost tail exact, so that it can be a recovery point, and R7's check of cursors gives S9 with no new code |
| A forced recovery starts at the index limit | Its usual step of 2^40 passes a ceiling that is 2^38 away |
| A forced promotion counts as a loss of named consumers | As a forced recovery does. A consumer whose name the standby never heard starts anew; closing that gap would make every creation wait for the standby |
| The standby keeps the highest `max_lease_period` of an attachment | A lease from before a reduction is still renewed with its period |
| A site counts as reachable only by its answers | Its own polls also arrive while all its nodes are down, which refused `confirm-stopped` for ever. A runbook drill found it |
| A switchover fails back by itself, a forced promotion does not | The second discards a tail, which the operator should decide |

## Clients

The design had a passive site answer with the other's endpoints, and clients keep the highest term. Instead, **map versions start at the term, and a passive node gives out the active site's map.**
Clients, gateways and the HTTP engine already keep the highest version, so no frame was added, and a standby's HTTP API serves calls. What else had to change was found one piece at a time:

| Fault | Found by | Fix |
| --- | --- | --- |
| Node 0, incarnation 1 exists at both sites, so a clock sample of one could start a session at the other | Reading `ChannelStart` | On channels the incarnation includes the term. Disjoint real incarnations were rejected, because three rules treat the first one specially |
| A client kept its connection to a passive endpoint as the link to the active node with that id | The simulator, 10 of 40 seeds | The handshake states the term |
| After a kill of the active site, about half of the calls waited 25 s, until the old site returned | `factory` on real processes | The dead nodes had spent the search tokens. One long poll at the standby now needs none |
| While grants were withheld, a quarter of the calls waited up to 30 s | The same, with a frozen site | Each retried acquisition held up its client's later writes (R22). The refusal now ends the call |
| Commands that got both sites' endpoints chose the highest map version, which is the standby's | Reading `NodeSelection` | They select a site by its role, and never fall back to the other |

## Runs on real processes

Two `dev` clusters on loopback, with `factory` and 60 readers. The machine was shared, and each row is one run.

| Run | Result |
| --- | --- |
| Three switchovers, 64 partitions, 1,750 operations/s | Calls waited up to 0.8, 1.9 and 0.5 s, and the feed lagged up to 4.5 s. No call failed, no lease was lost, and `tenure check` held every tested promise |
| The same with 4,096 partitions, at a load average near 100 | The first was cancelled at the seal timeout of 3 s, and two succeeded. Calls had taken 5 s before the first, many failed, and a stall of about 20 s at the end is unexplained. The run reached its own time limit, so it has no verdict |
| The same with 4,096 partitions, on 14 reserved cores | Calls waited up to 1.6, 0.6 and 0.6 s. No call failed, no lease was lost, and no promise was violated |
| The active site is killed, or frozen and resumed; promotion, failback, switchover | Exclusion, rising tokens, fenced writes and feed order held. `tenure check` knows no forced promotion, so it reports the lost tail and the ended leases as violations |

A holdoff of under 30 s still makes an acquisition wait, and with it its client's later writes to that partition: 911 calls waited up to 11 s.

## Revocations at both sites

A token that was revoked at the active site worked again after a promotion, unless the operator had copied the file.

| Option | Verdict |
| --- | --- |
| Each site adds what the other stores | No withdrawal could succeed: each site gets the entry back from the other |
| Each site adds what the other's files list | It misses an entry whose only file is gone, and a new leader's list is empty until its nodes report |
| Put the list in the source state | Up to 4 MB in a reply that is repeated every 250 ms, and must arrive within 2.5 s. A slow link would never recover |
| **The stored list to the standby, the files' list to the active site, in pages** | Chosen. No entry returns to its origin. Only an entry that leaves a stored list counts as withdrawn |

A switchover during a withdrawal, or a new leader at the standby, can keep an entry. That is the safe direction.

## A consumer's cursor after a forced promotion

A consumer gets `CURSOR_EXPIRED` if its copied commit has passed a lost record. That was reported as a wrong answer, and is kept.
The consumer may have acted on a change that no longer exists, and S9 refuses every such cursor. Making the commit depend on the records that it passes (S2), or moving the cursor back to the recovery point, would remove the error only by hiding that from the consumer.

## The printed holdoff

While grants were withheld, a primary reported the site's holdoff, although its record already had the longer period of an old lease. It now reports the longer one. `--holders-stopped` printed the old time too, because the reports precede it.

## The cancelled switchover of 4,096 partitions

One simulated run, whose CPUs are unlimited, looked for a cause in the protocol: 200 puts per second, and 60 ms between the sites. A switchover across a cut link was cancelled, and the longest put took 3,099 ms, for a seal timeout of 3 s.
The next one succeeded with 228 ms. No put failed. So no timer or backoff explains the 20 s at that load. It was not repeated on a saturated machine.

# Renewal timing

## Problem

Of 2,500 leases that a saturated cluster lost, 95% had their renewal sent and unanswered, and none a late timer. A renewal's delay counted up to three times: the reply stated the time left at the commit,
the client counted that from its send, and the next renewal waited for the reply. So a lease of 10 s ended at a latency of 3 to 4.4 s, although it survives a single stall of 6.2 s.
A prototype of the first and the last fix together lost 45 leases in a cold saturated start, against 14 to 311 in four runs without them.

## Decision

The client renews on schedule, whether or not the previous renewal is answered. The reply's half belongs to [record ages](record-ages.md): on the partition clock, adding the commit's delay back is unsafe.

| Rule | Why it still holds |
| --- | --- |
| R13 | Each renewal is a call of its own, and counts from its own first send. A variant that counts from the latest send is in `HoldVariants` |
| R21 | The 12% apply to each reply as before |
| R11, and the end within a period | An attempt's deadline is the holder's deadline, or the one that an unanswered renewal would give. That is at most 66% of the period after its send, as before |

With the holder's present deadline as the timeout, an overlapped renewal would time out after 38% of the period, before its predecessor's reply had extended anything.
A renewal that still waits for a primary is abandoned when the next is due, so an outage has one retry per lease and tick, as before.

**Gain.** `SlowRenewalTest` keeps a lease of 10 s at a delay of 4.8 s in either direction, and `HoldTest` at 5.5 s. The limit was 4.4 s by calculation, and is now 6.2 s.

**Cost.** A holder whose replies are lost sends two more renewals before it gives up, so its lock passes on half a period later, unless its release arrives.

## The other hops

Renewals already bypass the client's backlog and its queue of tasks, use a gateway's second connection, and have their own queue in the node. With 1,000 clients whose other calls took 5 to 9 s,
renewals took 0.3 to 0.9 s. Leases were lost all the same while renewals waited for a new connection, or the node was failed over; [admission by time](admission-by-time.md) has both.

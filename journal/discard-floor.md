# The discard floor (R10)

Request ids are kept for 90 s of partition time, and an attempt's deadline is at most 30 s away. That argument needs running clocks. A model of one
call found two ways to apply a write twice: a frozen client retries after its id was discarded, and a frozen primary adopts its secondaries' time and discards
the id while a delayed attempt's deadline, on its own clock, is still ahead. The simulator had pauses, in which clocks run, but no freezes.

Keeping ids forever is unbounded, and any longer retention only needs a longer freeze. So each record carries its primary's epoch and clock, and the
partition keeps the highest such pair that it has discarded. A call carries its origin, a pair from before its first attempt. If the id is unknown and the origin is
above the floor, the call never had a record. The origin is a raw sample: an extrapolated one can be ahead of a frozen primary's clock.

A pair is only valid if its sample comes from the process that serves its epoch. A client can still hold a dead connection to a machine that has rebooted and become primary again.
The first attempt then pairs the new epoch with the previous boot's higher clock, the second is applied, and a retry after a freeze is above the floor and is applied again. So each attempt
lowers the origin to its own pair. An attempt that takes effect has used a connection to the serving process, so no record is below the lowest pair.

## Not refusing honest calls

Answering `OUTCOME_UNKNOWN` directly would fail the first write of a client whose route or sample is old. Two rules avoid that.

- The primary says only that this attempt had no effect. If all earlier attempts were refused too, the client takes a new origin and retries. Otherwise
  it waits up to 2 s for the missing refusals, such as a former primary's redirects, and then reports `OUTCOME_UNKNOWN`.
- Before a call, a sample older than 30 s is replaced by a probe. It costs one round trip after an idle time, and replaces the probe every 10 s.

One case remained: a client whose route is more than 90 s out of date, and whose attempt at the former primary is lost, gets `OUTCOME_UNKNOWN` although nothing
was applied. A write now [confirms an old map first](stale_route_gives_unknown_outcome.md).

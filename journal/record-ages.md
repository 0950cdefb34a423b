# Expiry by record ages

## Rule 6: only a record sets a holder's deadline

A primary that was frozen states too much time left, and cannot know it. While a holder might count from any reply, a later proof of the freeze had to spare every lease that had been read.
Now a holder counts only from the first send of a request that wrote a grant or renewal, so a proof that the period has passed since that record is always enough.
The Java client already did so. An HTTP wait that could not renew now states 0, and a claim with an idempotency key credits its wait only up to the start of its last empty poll.

On the shared clock a reply cannot state the whole period. I tried to add the commit's latency back to the time left, which the holder otherwise pays twice. A member that is 5 s ahead, and whose acknowledgement
takes 5 s, causes no visible jump: the reply would state the whole period, and that member would end the lease 5 s early once promoted.

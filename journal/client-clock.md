# The client's view of a node's clock (R21)

A client cannot read the raw clock, and NTP may slew the one it has by 10%. So `NodeClock` allows 12% of each interval: downward from a sample's
arrival for an attempt's deadline, and upward from when it was requested for a read's upper estimate.

Release 0.1.0 never lowered its bound. After a node's freeze, that bound would stay ahead for the life of the connection, until the node refused every deadline as
too distant. Now each response replaces the sample, and that refusal is retried.

A primary answers locally only under a lease that began after the sample and ends after the estimate. The newest sample fails the first condition, and an old one the second. So a
busy client rotates two samples, and uses one that is 110 to 220 ms old.

Gets that needed a round trip between nodes, as `reads_delayed` over `requests`. `tenure bench` for 6 s on `tenure dev` with three nodes, uniform keys, one run each, on
a machine with a load average above 30:

| Load | 0.1.0 | Now |
| --- | --- | --- |
| 20,000 gets/s, 4 clients | 0.13% | 0.08% |
| 20,000/s, a quarter of them puts, 4 clients | 0.20% | 0.04% |
| 1,000 gets/s, 4 clients | 0.16% | 0.67% |
| 150 gets/s, 4 clients | 4.7% | 12% |
| 1,000 gets/s, 300 clients | 0.39% | 45% |

The last row is the price. Each of those clients calls a node about once a second, and 12% of a second exceeds the lease of 100 ms. A probe before the read would cost
a round trip as well. A longer `read_lease` should lower the share; that was not measured.

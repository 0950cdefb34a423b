# Stopping behind a load balancer

## Problem

A stopping server failed `/readyz`, served for one more second, closed its listener and answered the requests that it had read. Behind HAProxy 2.6, which needed 2 s to remove it, that
left no lock without an owner, but connections that arrived as the listener closed were reset. HAProxy passes that on by closing its client's connection.

## Options

A longer fixed delay slows every restart, also without a load balancer. Instead, a server that has been probed within 30 s keeps serving until no other request has come for a second, for at most 7 s.

Sixteen callers acquired locks through HAProxy while three servers got SIGTERM in turn, each with a feed and a lock wait open. One run each, on a busy machine:

| Servers | Notice | HAProxy's check | Unanswered acquisitions | Locks whose token nobody received | Exit after, s |
| --- | --- | --- | --- | --- | --- |
| Gateways | 1 s | `inter 1s fall 2` | 15 of 15,866 | 0 | 1.6 to 1.9 |
| Gateways | Until quiet | The same | 0 of 22,747 | 0 | 2.6 to 3.4 |
| Nodes | Until quiet | The same | 0 of 24,231 | 0 | 2.9 to 3.7 |
| Gateways | Until quiet | The default | 0 of 41,240 | 0 | 6.5 to 6.8 |

A load balancer that needs more than 7 s can still meet a reset. Such a request was never read, so it has no effect.

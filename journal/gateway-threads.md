# A gateway on several cores

## Problem

A gateway had one loop. With 2,000 clients that each had one get in flight, it was saturated at 33,000 gets a second, 31 µs each. In a profile, socket calls, wake-ups and TLS were about 85% of that, and the forwarding itself 11%.

## Options

The first two were reasoned about, not built.

| Option | Result |
| --- | --- |
| A loop per core, each with its own node connections | It multiplies the connections and packets of every node, and divides the batches and the shared watches |
| Socket threads that always own the clients' sockets | Two more wake-ups in each direction, also for a single call |
| **Socket threads that take sockets over while the loop is saturated** | No cost below saturation. The forwarding stays on one thread, so the simulator still runs all of it |

`MovableConnection` stands for a socket on any thread. Frames cross in one batch per iteration. A socket thread waits while 1 MiB of its input is unhandled, and the loop sees the bytes that a socket has not written, so the
limits on memory are as before. A connection moves with its next frame, so standby connections never do. TLS handshakes stay on the loop.

## Result

`bench/gateway-threads --warmup 8 --duration 5`, with five CPUs for the gateway. Each column is one run, minutes apart, on 14 reserved CPUs of a busy 32-core AMD EPYC virtual machine. They were not repeated or alternated.

| Load | 974cac74 | With threads, from 75% of a CPU |
| --- | --- | --- |
| 2,000 clients, one call each: gets per second; p50; CPU per get | 32,900; 56 ms; 31 µs | 70,300; 27 ms; 38 µs |
| 32 clients, 2,048 calls | 367,000; 4.8 ms; 2.7 µs | 429,000; 4.4 ms; 6.3 µs |
| 300 clients, 8,000 a second, just after those | 0.72 ms; 80 µs | 0.76 ms; 123 µs |
| One call at a time | 1,750; 0.49 ms | 1,570; 0.56 ms, with no socket thread in use |

In the first row the loop used 0.62 CPUs and the threads 2.0, and the generator 2.2, so the generator may have been the limit. The last row's difference is unexplained, and may be noise.

The third row showed a wrong guess. A loop that is 63% busy at 8,000 gets a second still serves 33,000, because its batches grow, so CPU time below saturation says little. And the threads stayed, since they and the loop
together never fell below the threshold of 0.5 CPUs. Threads now start at 90%, and end below 1.1 CPUs in all. The table was not measured again with these.

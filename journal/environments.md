# Hosts, names and certificates that differ

Each fault below was reproduced on real processes. The rejected options were reasoned about, not built.

| Fault | Chosen | Rejected |
| --- | --- | --- |
| A server exited with 2, and stayed down, while DNS, its address or the clock was not ready | Exit code 3, which supervisors restart | Waiting in the process: a mistyped address would hang instead of failing |
| Only a name's first address was tried | Staggered attempts, and each connection starts at the next address | Attempts alone: a paused node's kernel completes the connection, so the first address always wins |
| A redirect names a primary but not its address, and the client waited up to 4 s for a map | The redirect's incarnation marks the address as unconfirmed, and the route watch fetches it | Confirming after every failure, which adds a round trip to each failover |
| A clone and its original superseded each other every 4 to 9 s | A linked node keeps its name, and the clone exits with 2 | Exit code 3: the clone would take over at the original's next restart |
| Four libraries extract native code to the temporary directory | The build unpacks it to `lib/native` | The data directory, which may be `noexec` too, and which a client lacks |
| Errors were classified by translated text | Sockets by error number; servers set `LC_MESSAGES` to `C`, because Java shows no number for a file error | `LC_MESSAGES` in the launcher, which `LC_ALL` overrides |
| A JVM that cannot start exits with 1, which means "not found" | For a short command the launcher stays and maps the code, and `setpriv` ends the JVM with it. Other commands need their signals, and get a dry run | A dry run only with JVM options or memory limits, which missed other limits. A dry run for every command: 80 to 165 ms more for a `get` of 420 to 520 ms, and it misses a failure between loading and `main` |
| One caller reloaded a rotated certificate while the other connections used the expired one | All wait for the reload, and a feed reader ends only if every replica refuses it | |
| A chain under a root loaded, and peers then refused it | It is refused at load until `ca.pem` has the direct issuer | Trusting any path to the root: every intermediate of a shared root could issue a node's certificate |

## A shorter DNS cache

Servers first cached a name for 1 s instead of 30 s, so that a node at a new address rejoined at once. A library cannot change its application's cache. Three nodes then completed
a rolling restart at new addresses before that cache expired, and a client lost 32 of 32 locks of 2 s. So nodes keep the default, which slows such a restart to the pace of the applications' caches. Gateways keep 1 s.

With the default, two of four runs still lost 7 of 32 locks. One peer's cache expired early and it handed primaries over, while the client kept forwarding through the peer
that still had the old address. A client now leaves a forwarder that reaches nothing for it.

## Idempotency keys

The request id was one hash of the key and the whole request. Now the client id hashes the key, method and path, and the sequence hashes the parameters and body, so the primary sees a reuse
as a session with another sequence. That needs no new field or record. A reuse in another partition goes unnoticed; noticing it would take a second write, in the key's own partition, for every request.

## Cursors and proxies

A cursor of 4,096 partitions cannot fit 8 KB. Named consumers store their positions, and `POST /v1/feed` takes a cursor of any size. That leaves `EventSource`, which sends only its last id.

| Option | Verdict |
| --- | --- |
| A stream for each 512 partitions | The first answer. Eight streams exceed a browser's six connections to an HTTP/1.1 host |
| A time as the id | Not built. It repeats changes |
| Store each event's cursor | Not built. A replicated write of 11 to 33 KB per event |
| Store a base, and put the compressed difference in the id | Chosen. It is a parameter, because such a reader writes, and its ids are no longer cursors of the Java client |

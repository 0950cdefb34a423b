# HTTP feed readers of zero-filled values made a gateway exit

Found by a model tester of access control and overload. 25 readers at 5 MB/s read transactions of 4 MiB of zero bytes, and a gateway with a heap of 1 GiB exited with `OutOfMemoryError`.

**Cause.** JSON escapes a control character as six bytes. Each event was encoded into one array of up to 30 MiB, and all limits counted the raw size.

**Fix.** The events of feeds, watches and consumers are encoded in chunks of about 32 KiB, as fast as the socket takes them (`ChunkOutput`). The transfer timeout still applies to the whole event.
Other responses have a `Content-Length`, so they are charged instead: a read reserves `Json.countEscapeBytes` before it is encoded, and a claim at the arrival of its value. The bytes of a response body are unchanged.

**Tests.** `HttpServerTest.encodesALargeEventInBoundedChunks` and `boundsTheBytesThatEscapingAdds`. The reservations of reads and claims have no test.

**Cost.** One pass over the strings of each read and claim, and one socket write per chunk; neither was measured. A burst of reads or claims of such values is refused earlier.

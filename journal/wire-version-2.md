# Wire version 2

Version 1 could not change. Its handshake compared one number, nested values had no length, and two of its codecs were also storage formats:
`Result` in log records and request rows, and `MapUpdate` in manager snapshots. Fencing, write order and clocks all needed new fields.

- **Stored data has its own codecs** (`StoredResult`, `StoredMap`), with the bytes of version 1, so nothing was migrated.
- **A structure's length is a fixed four bytes.** A variable length would have to be known before encoding, or move a value of up to 1 MiB.
- **`Hello` starts with the highest version.** A 0.1.0 server reads only that field, and refuses with both numbers.
- **An unknown operation is an exception of the decoder, not a member of `Operation`.** Otherwise every exhaustive switch would need a case for it.
- **No field is reserved.** A forwarding envelope, credits and pushes can be new frame types behind a feature bit, and a limit's name or a
  retry delay can be appended to a failure. Direct clients then pay nothing for them.
- **The feature level is only checked.** Nothing raises it yet. What a release needs in advance is to stop at a level that it lacks, and to
  count as level 0 by reporting none.

Protobuf for requests was not tried: the hand-written codec lets a node send a value without copying it.

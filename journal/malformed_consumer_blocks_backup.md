# One malformed consumer failed every backup

Found by a model tester of the guards. A principal with the permission for one consumer wrote `malformed` to that consumer's definition key. Every `tenure backup` and `consumer list` then failed,
and so did `consumer delete`, so no command removed the key.

**Cause.** Nodes store any value under a consumer's prefix, and the listing let one decoding error end the whole operation.

**Fix.** A consumer whose definition or cursors cannot be decoded, merged or measured is listed as expired, with a warning that names it, so its alert fires. A backup omits its definition, and the restored cluster then
treats it as unknown, which refuses any start that could skip changes. A deletion reads only the definition's version.
Validating the value on the nodes was rejected: it would tie them to the client's formats, and leave stored values and later versions unhandled.

A reset or a deletion also reported a failure if only the removal of unused overlays failed after its commit. That is now a logged warning.

**Cost.** None.

**Test.** `UnreadableConsumerTest`.

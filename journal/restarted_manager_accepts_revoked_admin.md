# A restarted manager accepted a revoked admin

Found by a model tester of [the stored revocations](spread_revocation_ends_with_its_node.md). A manager with an outdated `access.yaml` that restarted without a leader accepted a revoked certificate for `manager declare-lost`.

**Cause.** It learned the stored revocations by applying its log, which it does only once a leader has committed an entry.

**Fix.** When it opens its store, and before it accepts a connection on its port, it reads the revocations of the snapshot and of all later entries. It enforces them beside the applied ones, until it has applied the log's last entry
or one of a later term. An uncommitted change counts too: a leader proposes one only after the nodes' files have changed.

**What remains.** A manager whose store lacks the revocation knows only its file until a leader exists. So does a restarted node or gateway, which has no stored copy; such a node serves no partition.

**Cost.** The log's commands are parsed once more at the start.

**Tests.** `StartupRecoveryTest.previewsItsLogUntilItHasAppliedIt` and `endsThePreviewOfALogThatTheLeaderTruncates`, and `ManagerServiceTest.enforcesRevocationsOfItsLogUntilItHasAppliedThatLog`.

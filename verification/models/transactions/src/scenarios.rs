//! Every checked configuration, with its bounds and its expected result.

use crate::checker::Checkable;
use crate::protocol::Invariant::{self, *};
use crate::protocol::{Protocol, ProtocolAdapter};
use std::cell::Cell;
use std::rc::Rc;

pub struct Scenario {
    pub name: &'static str,
    pub model: Box<dyn Checkable>,
    /// Set by a search of `model`.
    pub violation: Rc<Cell<Option<Invariant>>>,
    pub expected_violation: Option<Invariant>,
    pub is_random: bool,
}

fn expect_safe(name: &'static str, protocol: impl Protocol + 'static) -> Scenario {
    let violation = Rc::new(Cell::new(None));
    let model = Box::new(ProtocolAdapter { protocol, violation: violation.clone() });
    Scenario { name, model, violation, expected_violation: None, is_random: false }
}

fn expect_violation(name: &'static str, protocol: impl Protocol + 'static, invariant: Invariant) -> Scenario {
    Scenario { expected_violation: Some(invariant), ..expect_safe(name, protocol) }
}

fn use_random_walks(scenario: Scenario) -> Scenario {
    Scenario { is_random: true, ..scenario }
}

pub fn list_scenarios() -> Vec<Scenario> {
    [list_transaction_scenarios, list_copy_scenarios].iter().flat_map(|list| list()).collect()
}

#[rustfmt::skip]
fn list_transaction_scenarios() -> Vec<Scenario> {
    use crate::transaction::{Call, CallKind, Mutation::{self, *}, TransactionModel, A, B, C, D};
    let create_write = |name, written_keys| Call {
        name, kind: CallKind::Write, read_keys: 0, required_absent_keys: 0, written_keys, deleted_keys: 0,
        is_fenced: false, keeps_read_locks: false, bypasses_read_locks: false, max_attempts: 1,
    };
    let create_read = |name, read_keys| Call { kind: CallKind::Read, read_keys, ..create_write(name, 0) };
    let allow_retry = |call| Call { max_attempts: 2, ..call };
    let (put_a, put_c, put_d) = (create_write("put a", A), create_write("put c", C), create_write("put d", D));
    let (get_a, get_c) = (create_read("get a", A), create_read("get c", C));
    let (read_ac, read_acd) = (create_read("read a, c", A | C), create_read("read a, c, d", A | C | D));
    let (put_ac, put_cd) = (create_write("put a, c", A | C), create_write("put c, d", C | D));
    let (put_bd, put_ab) = (create_write("put b, d", B | D), create_write("put a, b", A | B));
    let (put_b, read_ab) = (create_write("put b", B), create_read("read a, b", A | B));
    let put_acd = create_write("put a, c, d", A | C | D);
    let test_a_put_c = Call { required_absent_keys: A, ..create_write("if a is absent, put c", C) };
    let test_c_put_a = Call { required_absent_keys: C, ..create_write("if c is absent, put a", A) };
    let read_a_put_d = Call { read_keys: A, ..create_write("get a, put d", D) };
    let locking_read = Call { read_keys: A | C, ..create_write("read a, c with intents", 0) };
    let delete_a = Call { deleted_keys: A, ..create_write("delete a", 0) };
    let delete_a_put_c = Call { deleted_keys: A, ..create_write("delete a, put c", C) };
    let keep_locks = |call| Call { keeps_read_locks: true, ..call };
    let (locked_ac, locked_acd) = (keep_locks(read_ac), keep_locks(read_acd));
    let expire_a = Call { bypasses_read_locks: true, name: "the lease of a ends", ..delete_a };
    let early_put_a = Call { bypasses_read_locks: true, name: "put a past the locks", ..put_a };
    let delete_b = Call { deleted_keys: B, ..create_write("delete b", 0) };
    let fenced_ac = Call { is_fenced: true, ..create_write("fenced put a, c", A | C) };
    let fenced_acd = Call { is_fenced: true, ..create_write("fenced put a, c, d", A | C | D) };
    let fenced_a = Call { is_fenced: true, ..create_write("fenced put a", A) };
    let fenced_b = Call { is_fenced: true, ..create_write("fenced put b", B) };
    let fenced_a_get_c = Call { is_fenced: true, read_keys: C, ..create_write("fenced get c, put a", A) };
    let next_grant = Call { kind: CallKind::NextGrant, ..create_write("next grant", 0) };

    // The array has max_failovers, max_timeouts and max_duplicate_prepares.
    let create_model = |mutation, calls: &[Call], bounds: [u8; 3]| TransactionModel {
        calls: calls.to_vec(), mutation, max_failovers: bounds[0], max_timeouts: bounds[1],
        max_duplicate_prepares: bounds[2],
    };
    let check_rules = |name, calls: &[Call], bounds| expect_safe(name, create_model(Mutation::None, calls, bounds));
    let drop_clause = |name, mutation, calls: &[Call], bounds, invariant| {
        expect_violation(name, create_model(mutation, calls, bounds), invariant)
    };
    let large_calls = [allow_retry(fenced_acd), allow_retry(delete_a_put_c), allow_retry(put_cd), read_acd, next_grant];
    let mixed_calls = [allow_retry(put_acd), allow_retry(test_a_put_c), allow_retry(put_bd), put_ab, get_a];
    vec![
        check_rules("T/safe/retries", &[Call { max_attempts: 3, ..put_ac }, get_a], [3, 1, 1]),
        check_rules("T/safe/retries-3-partitions", &[allow_retry(put_acd), get_a], [2, 1, 1]),
        check_rules("T/safe/write-skew", &[allow_retry(test_a_put_c), allow_retry(test_c_put_a)], [2, 1, 1]),
        check_rules("T/safe/refusal", &[allow_retry(test_a_put_c), put_a, delete_a, get_c], [2, 1, 1]),
        check_rules("T/safe/plain-calls", &[allow_retry(put_ac), put_a, get_a, get_c], [2, 1, 1]),
        check_rules("T/safe/gets-between-intents", &[put_ac, put_ac, get_a, get_a, get_c], [1, 0, 0]),
        check_rules("T/safe/read-in-one-partition", &[put_ac, put_ac, put_b, read_ab], [1, 1, 0]),
        check_rules("T/safe/2-wide-transactions", &[put_acd, put_acd, put_a], [2, 1, 1]),
        check_rules("T/safe/3-transactions", &[put_ac, put_cd, read_a_put_d], [2, 1, 1]),
        check_rules("T/safe/4-transactions", &[put_acd, put_ac, put_cd, put_bd, put_ab], [0, 0, 0]),
        check_rules("T/safe/fence", &[allow_retry(fenced_ac), next_grant, get_a, put_c], [1, 1, 1]),
        check_rules("T/safe/fence-3-partitions", &[allow_retry(fenced_acd), next_grant, get_a], [1, 1, 1]),
        check_rules("T/safe/fence-behind-intent", &[fenced_ac, put_cd, next_grant, put_d, get_c], [1, 0, 0]),
        check_rules("T/safe/fence-behind-write", &[fenced_a_get_c, put_c, next_grant, get_c, get_a], [2, 1, 0]),
        check_rules("T/safe/fence-single-partition", &[fenced_a, put_ac, next_grant, put_c, get_a], [1, 1, 0]),
        check_rules("T/safe/fence-behind-waiter", &[fenced_b, put_ab, put_ac, next_grant, put_c], [1, 1, 0]),
        check_rules("T/safe/read-only", &[read_ac, put_ac, delete_a_put_c, put_a], [2, 1, 0]),
        check_rules("T/safe/read-only-3-partitions", &[read_acd, put_ac, put_cd], [1, 1, 0]),
        check_rules("T/safe/read-only-fenced", &[read_ac, fenced_a_get_c, next_grant, put_a, put_c], [1, 0, 0]),
        check_rules("T/safe/read-locks", &[locked_ac, put_ac, put_a, expire_a, put_c], [1, 1, 0]),
        check_rules("T/safe/read-locks-3-partitions", &[locked_acd, put_ac, put_cd, delete_b], [1, 1, 0]),
        check_rules("T/safe/read-locks-absent-key", &[locked_ac, early_put_a, expire_a, put_c, put_c], [1, 1, 0]),
        check_rules("T/safe/read-with-intents", &[allow_retry(locking_read), put_ac, put_a], [2, 1, 0]),
        use_random_walks(check_rules("T/safe/random-fenced", &large_calls, [3, 2, 1])),
        use_random_walks(check_rules("T/safe/random-mixed", &mixed_calls, [3, 2, 1])),
        use_random_walks(drop_clause("T/random-walks-find-mutation", AcknowledgeBeforeCommit, &large_calls, [3, 2, 1],
            Atomicity)),
        drop_clause("T1/home-is-any-partition", HomeIsAnyPartition, &[put_ac, put_ac], [0, 0, 0], Progress),
        drop_clause("T1/id-is-request-id", IdIsRequestId, &[allow_retry(put_ac)], [1, 0, 0], Progress),
        drop_clause("T1/client-order-applies", ClientOrderApplies, &[put_ac, put_ac], [0, 0, 0], Progress),
        drop_clause("T2/no-intent-on-tested-key", NoIntentOnTestedKey, &[test_a_put_c, put_a, get_c], [0, 0, 0],
            StrictSerializability),
        drop_clause("T2/vote-before-commit", VoteBeforeCommit, &[put_ac], [1, 0, 0], Atomicity),
        drop_clause("T3/closed-attempt-decides", ClosedAttemptDecides, &[fenced_ac], [0, 1, 0], Atomicity),
        drop_clause("T3/no-deduplication-at-decision", NoDeduplicationAtDecision, &[allow_retry(put_ac)], [0, 0, 0],
            AtMostOnce),
        drop_clause("T3/refusal-without-record", RefusalWithoutRecord, &[allow_retry(test_a_put_c), put_a, delete_a],
            [0, 0, 0], NoEffectAfterRefusal),
        drop_clause("T4/participant-aborts-on-timeout", ParticipantAbortsOnTimeout, &[put_ac], [0, 0, 0], Atomicity),
        drop_clause("T4/participant-never-asks", ParticipantNeverAsks, &[put_ac], [1, 0, 0], Progress),
        drop_clause("T4/open-attempt-reported-aborted", OpenAttemptReportedAborted, &[put_ac], [0, 0, 0], Atomicity),
        drop_clause("T4/commit-ignores-prepare-index", CommitIgnoresPrepareIndex, &[put_ac], [0, 0, 1], AtMostOnce),
        drop_clause("T4/uncommitted-decision-reported", UncommittedDecisionReported, &[put_ac], [1, 0, 0],
            FeedOnlyCommitted),
        drop_clause("T4/uncommitted-decision-ignored", UncommittedDecisionIgnored, &[put_ac], [0, 0, 0], Atomicity),
        drop_clause("T4/deposed-home-answers", DeposedHomeAnswers, &[put_ac], [1, 0, 0], Atomicity),
        drop_clause("T5/discard-on-timeout", DiscardOnTimeout, &[put_ac], [0, 0, 0], Atomicity),
        drop_clause("T5/acknowledge-before-commit", AcknowledgeBeforeCommit, &[put_ac], [1, 0, 0], Atomicity),
        drop_clause("T5/deposed-participant-acknowledges", DeposedParticipantAcknowledges, &[put_ac], [1, 0, 0],
            Atomicity),
        drop_clause("T6/get-ignores-intent", GetIgnoresIntent, &[put_ac, get_a], [0, 0, 0], StrictSerializability),
        drop_clause("T6/get-resumes-before-commit", GetResumesBeforeCommit, &[put_ac, get_a], [0, 0, 0],
            StrictSerializability),
        drop_clause("T6/read-of-several-keys-acts-as-get", ReadOfSeveralKeysActsAsGet, &[put_ac, put_ac, put_b, read_ab],
            [0, 0, 0], StrictSerializability),
        drop_clause("T6/put-ignores-intent", PutIgnoresIntent, &[put_ac, put_a], [0, 0, 0], StrictSerializability),
        drop_clause("T6/prepare-bypasses-waiters", PrepareBypassesWaiters, &[read_a_put_d, locking_read, put_a],
            [0, 0, 0], NoStarvation),
        drop_clause("T6/resolution-waits-in-queue", ResolutionWaitsInQueue, &[put_ac, put_a], [0, 0, 0], Progress),
        drop_clause("T7/parallel-prepare-waits", ParallelPrepareWaits, &[put_acd, put_acd], [0, 0, 0], Progress),
        drop_clause("T8/fence-checked-with-prepares", FenceCheckedWithPrepares, &[fenced_ac, next_grant, get_a],
            [0, 0, 0], FencedWrite),
        drop_clause("T8/fence-checked-while-waiting", FenceCheckedWhileWaiting, &[fenced_a, put_ac, next_grant, put_c],
            [0, 0, 0], FencedWrite),
        drop_clause("T8/fence-checked-behind-uncommitted-write", FenceCheckedBehindUncommittedWrite,
            &[fenced_a_get_c, put_c, next_grant, get_c], [0, 0, 0], FencedWrite),
        // No access misses the fenced write, so R18 holds, but no serial order has it before the next grant.
        drop_clause("T8/single-partition-write-is-weaker", Mutation::None, &[fenced_b, put_ab, next_grant, get_a],
            [0, 0, 0], FencedWrite),
        drop_clause("T9/single-read-round", SingleReadRound, &[read_ac, put_ac], [0, 0, 0], StrictSerializability),
        drop_clause("T9/read-rounds-overlap", ReadRoundsOverlap, &[read_ac, put_ac], [0, 0, 0], StrictSerializability),
        drop_clause("T9/absent-key-not-compared", AbsentKeyNotCompared, &[read_ac, put_ac, delete_a_put_c], [0, 0, 0],
            StrictSerializability),
        drop_clause("T9/read-locks-delay-nothing", ReadLocksDelayNothing, &[locked_ac, put_a], [0, 0, 0], NoStarvation),
        drop_clause("T9/read-locks-in-any-order", ReadLocksInAnyOrder, &[locked_ac, put_ac], [0, 0, 0], Progress),
        drop_clause("T9/read-locks-delay-second-round", SecondRoundWaitsBehindReadLock, &[locked_ac, put_a], [0, 0, 0],
            Progress),
        drop_clause("T9/read-locks-replace-second-round", ReadLocksReplaceSecondRound,
            &[locked_ac, put_a, expire_a, put_c], [0, 0, 0], StrictSerializability),
        drop_clause("T9/read-locks-compare-all-removals", LockedReadComparesAllRemovals, &[locked_ac, delete_b],
            [0, 0, 0], NoStarvation),
        drop_clause("T9/read-locks-compare-no-removal", LockedReadComparesNoRemoval,
            &[locked_ac, early_put_a, expire_a, put_c, put_c], [0, 0, 0], StrictSerializability),
    ]
}

#[rustfmt::skip]
fn list_copy_scenarios() -> Vec<Scenario> {
    use crate::copy::{CopyModel, Mode::*, Mutation::{self, *}};
    const TWO_TRANSACTIONS: &[u8] = &[0b111, 0b011];
    const THREE_TRANSACTIONS: &[u8] = &[0b011, 0b110, 0b101];
    let check_rules = |name, mode, transactions: &[u8]| {
        expect_safe(name, CopyModel { transactions: transactions.to_vec(), mode, mutation: Mutation::None })
    };
    let drop_clause = |name, mode, mutation, invariant| {
        expect_violation(name, CopyModel { transactions: vec![0b011], mode, mutation }, invariant)
    };
    vec![
        check_rules("T/safe/copy/snapshot", Snapshot, TWO_TRANSACTIONS),
        check_rules("T/safe/copy/log", Log, TWO_TRANSACTIONS),
        check_rules("T/safe/copy/log-3", Log, THREE_TRANSACTIONS),
        check_rules("T/safe/copy/forced-recovery", ForcedRecovery, TWO_TRANSACTIONS),
        check_rules("T/safe/copy/forced-recovery-3", ForcedRecovery, THREE_TRANSACTIONS),
        drop_clause("T10/no-dependency-in-decision", Log, NoDependencyInDecision, DependencyOrder),
        drop_clause("T10/no-dependency-in-resolution", Log, NoDependencyInResolution, Atomicity),
        drop_clause("T10/no-dependency-in-discard", ForcedRecovery, NoDependencyInDiscard, PartialTransactionReported),
        drop_clause("T11/commit-beyond-cut-omitted", Log, CommitBeyondCutOmitted, Atomicity),
        drop_clause("T11/decision-needs-no-commit", Log, DecisionNeedsNoCommit, Atomicity),
        drop_clause("T11/end-read-before-last-snapshot", Snapshot, EndReadBeforeLastSnapshot, Atomicity),
        drop_clause("T11/end-ignores-intents", Snapshot, EndIgnoresIntents, Atomicity),
        drop_clause("T11/no-second-pass", Snapshot, NoSecondPass, Atomicity),
        drop_clause("T12/missing-intent-not-acknowledged", ForcedRecovery, MissingIntentNotAcknowledged, Progress),
        drop_clause("T12/report-before-resolution", ForcedRecovery, ReportBeforeResolution, PartialTransactionReported),
    ]
}

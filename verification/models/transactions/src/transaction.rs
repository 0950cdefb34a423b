//! Rules T1 to T9 of `docs/transaction-protocol.md`: commit, waiting, fences and read-only transactions.
//!
//! A write appends its call number to the key's value, so a value shows the order of its writes.
//! Each partition has at most one uncommitted record. A get reads the committed state, as the product's does.

use crate::checker::{add_step, BoundedList, Successors};
use crate::protocol::{insert_sorted, list_bits, Invariant, Protocol};
use std::fmt;

const PARTITION_COUNT: usize = 3;
const KEY_COUNT: usize = 4;
const MAX_CALL_COUNT: usize = 5;

/// Key masks. `A` and `B` are in partition 0, `C` is in partition 1 and `D` in partition 2.
pub const A: u8 = 1;
pub const B: u8 = 2;
pub const C: u8 = 4;
pub const D: u8 = 8;
const PARTITION_KEYS: [u8; PARTITION_COUNT] = [A | B, C, D];

/// The value of each key. 0 is an absent key.
type Values = [u16; KEY_COUNT];

#[derive(Clone, Copy, PartialEq)]
pub enum Mutation {
    None,
    IdIsRequestId,
    NoIntentOnTestedKey,
    VoteBeforeCommit,
    NoDeduplicationAtDecision,
    RefusalWithoutRecord,
    ClosedAttemptDecides,
    FenceCheckedWithPrepares,
    FenceCheckedWhileWaiting,
    FenceCheckedBehindUncommittedWrite,
    ParticipantAbortsOnTimeout,
    ParticipantNeverAsks,
    OpenAttemptReportedAborted,
    UncommittedDecisionReported,
    UncommittedDecisionIgnored,
    DeposedHomeAnswers,
    CommitIgnoresPrepareIndex,
    DiscardOnTimeout,
    AcknowledgeBeforeCommit,
    DeposedParticipantAcknowledges,
    GetIgnoresIntent,
    GetResumesBeforeCommit,
    ReadOfSeveralKeysActsAsGet,
    PutIgnoresIntent,
    PrepareBypassesWaiters,
    ResolutionWaitsInQueue,
    HomeIsAnyPartition,
    ParallelPrepareWaits,
    ClientOrderApplies,
    SingleReadRound,
    ReadRoundsOverlap,
    AbsentKeyNotCompared,
    ReadLocksDelayNothing,
    ReadLocksInAnyOrder,
    SecondRoundWaitsBehindReadLock,
    ReadLocksReplaceSecondRound,
    LockedReadComparesAllRemovals,
    LockedReadComparesNoRemoval,
}

#[derive(Clone, Copy, PartialEq)]
pub enum CallKind {
    Write,
    Read,
    /// The lock passes to the next holder. Its partition is not modelled.
    NextGrant,
}

/// A call. All of its keys return their previous values, so each write is also an increment.
#[derive(Clone, Copy)]
pub struct Call {
    pub name: &'static str,
    pub kind: CallKind,
    pub read_keys: u8,
    pub required_absent_keys: u8,
    pub written_keys: u8,
    pub deleted_keys: u8,
    pub is_fenced: bool,
    /// A read whose first round keeps its keys locked in memory.
    pub keeps_read_locks: bool,
    /// A write that waits for no read lock. It stands for the end of a lease, an expiry, or a write that was past the
    /// locks when the read arrived.
    pub bypasses_read_locks: bool,
    /// How many copies of the request may arrive, at any time, also after the reply.
    pub max_attempts: u8,
}

impl Call {
    fn get_changed_keys(&self) -> u8 {
        self.written_keys | self.deleted_keys
    }

    fn get_keys(&self) -> u8 {
        self.get_changed_keys() | self.read_keys | self.required_absent_keys
    }

    fn has_failed_condition(&self, values: &Values, keys: u8) -> bool {
        list_bits(self.required_absent_keys & keys).any(|key| values[key] != 0)
    }
}

#[derive(Clone)]
pub struct TransactionModel {
    pub calls: Vec<Call>,
    pub mutation: Mutation,
    pub max_failovers: u8,
    pub max_timeouts: u8,
    pub max_duplicate_prepares: u8,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct AttemptId {
    call: u8,
    number: u8,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "T{}.{}", self.call + 1, self.number)
    }
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum FenceStatus {
    Unchecked,
    Current,
    Stale,
}

/// An attempt in the memory of its home's primary.
#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    id: AttemptId,
    is_open: bool,
    is_sequential: bool,
    /// 0 until the partition has voted.
    prepare_indexes: [u8; PARTITION_COUNT],
    values: Values,
    early_fence_status: FenceStatus,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Intent {
    id: AttemptId,
    /// Distinguishes the prepare records of one attempt in one partition, as their log indexes do.
    prepare_index: u8,
    values: Values,
    /// The home's answer, from when it is sent. It may arrive at any later primary.
    is_commit: Option<bool>,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Decision {
    id: AttemptId,
    prepare_indexes: [u8; PARTITION_COUNT],
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Outcome {
    Refused,
    Succeeded(Values),
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Record {
    Prepare(Intent),
    Resolution(Intent),
    /// A decision, a refusal or a single-partition write.
    Result(Decision, Outcome),
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Payload {
    Prepare {
        prepare_index: u8,
        may_wait: bool,
    },
    Prepared {
        prepare_index: u8,
        values: Values,
    },
    ConditionFailed,
    /// A conflict, or the timeout of a prepare that a failover has dropped.
    PrepareFailed,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Message {
    id: AttemptId,
    participant: u8,
    payload: Payload,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Task {
    /// A read of one key, with the id and prepare index of the write intent that existed at its arrival.
    Get {
        awaited_intent: Option<(AttemptId, u8)>,
    },
    Read,
    Prepare {
        prepare_index: u8,
    },
    Write(FenceStatus),
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Waiter {
    id: AttemptId,
    task: Task,
}

#[derive(Clone, Copy, Hash, Default)]
struct Partition {
    intents: BoundedList<Intent, 6>,
    decisions: BoundedList<Decision, 3>,
    delete_count: u8,
    uncommitted_record: Option<Record>,
    queue: BoundedList<Waiter, 9>,
    /// Whether a deposed primary that knows no attempt still answers. Only mutations set it.
    has_deposed_primary: bool,
}

#[derive(Clone, Copy, Hash, Default)]
struct CallState {
    attempt_count: u8,
    /// The calls that had completed when this one started.
    predecessors: u8,
    stored_outcome: Option<Outcome>,
    reply: Option<Outcome>,
    applied_partitions: u8,
}

/// The progress of the one read call of several partitions.
#[derive(Clone, Copy, Hash, Default)]
struct ReadState {
    is_running: bool,
    read_counts: [u8; PARTITION_COUNT],
    values: Values,
    delete_counts: [u8; PARTITION_COUNT],
    locked_keys: u8,
    /// The locked keys that were deleted since their first read.
    removed_keys: u8,
    /// Whether a read lock was lost or bypassed, which alone may end a read with locks.
    is_disturbed: bool,
}

#[derive(Clone, Copy, Hash, Default)]
pub struct State {
    values: Values,
    partitions: [Partition; PARTITION_COUNT],
    attempts: BoundedList<Attempt, 6>,
    messages: BoundedList<Message, 14>,
    calls: [CallState; MAX_CALL_COUNT],
    read: ReadState,
    is_token_stale: bool,
    failover_count: u8,
    timeout_count: u8,
    duplicate_count: u8,
    violation: Option<Invariant>,
}

impl State {
    fn find_attempt(&self, id: AttemptId) -> Option<Attempt> {
        self.attempts.iter().find(|attempt| attempt.id == id)
    }

    fn remove_attempt(&mut self, id: AttemptId) {
        self.attempts.retain(|attempt| attempt.id != id);
    }

    fn send_message(&mut self, id: AttemptId, participant: usize, payload: Payload) {
        insert_sorted(&mut self.messages, Message { id, participant: participant as u8, payload });
    }

    fn send_reply(&mut self, call: u8, outcome: Outcome) {
        self.calls[call as usize].reply.get_or_insert(outcome);
    }

    fn drop_read_locks(&mut self, partition: usize) {
        self.read.is_disturbed |= self.read.locked_keys & PARTITION_KEYS[partition] != 0;
        self.read.locked_keys &= !PARTITION_KEYS[partition];
    }

    fn get_completed_calls(&self) -> u8 {
        (0..MAX_CALL_COUNT).map(|call| u8::from(self.calls[call].reply.is_some()) << call).sum()
    }

    fn is_quiescent(&self) -> bool {
        self.attempts.is_empty()
            && self.partitions.iter().all(|partition| {
                partition.intents.is_empty()
                    && partition.decisions.is_empty()
                    && partition.queue.is_empty()
                    && partition.uncommitted_record.is_none()
            })
    }
}

fn get_partitions(keys: u8) -> u8 {
    (0..PARTITION_COUNT).map(|partition| u8::from(PARTITION_KEYS[partition] & keys != 0) << partition).sum()
}

fn copy_values(mut target: Values, source: &Values, keys: u8) -> Values {
    list_bits(keys).for_each(|key| target[key] = source[key]);
    target
}

fn select_values(source: &Values, keys: u8) -> Values {
    copy_values([0; KEY_COUNT], source, keys)
}

impl TransactionModel {
    fn get_call(&self, id: AttemptId) -> &Call {
        &self.calls[id.call as usize]
    }

    fn get_home(&self, id: AttemptId) -> usize {
        let partitions = get_partitions(self.get_call(id).get_keys());
        let uses_lowest = self.mutation == Mutation::HomeIsAnyPartition && id.call % 2 == 1;
        (if uses_lowest { partitions.trailing_zeros() } else { partitions.ilog2() }) as usize
    }

    fn get_participants(&self, id: AttemptId) -> u8 {
        get_partitions(self.get_call(id).get_keys()) & !(1 << self.get_home(id))
    }

    fn compute_new_values(&self, call: usize, mut values: Values) -> Values {
        list_bits(self.calls[call].written_keys).for_each(|key| values[key] = values[key] << 3 | (call as u16 + 1));
        list_bits(self.calls[call].deleted_keys).for_each(|key| values[key] = 0);
        values
    }

    fn has_conflict(&self, left: AttemptId, right: AttemptId, partition: usize) -> bool {
        let (left, right) = (self.get_call(left), self.get_call(right));
        let keys = left.get_changed_keys() & right.get_keys() | left.get_keys() & right.get_changed_keys();
        keys & PARTITION_KEYS[partition] != 0
    }

    fn is_blocked_by_intent(&self, state: &State, partition: usize, waiter: Waiter) -> bool {
        let is_get = matches!(waiter.task, Task::Get { .. });
        let is_plain_write = matches!(waiter.task, Task::Write(_)) && self.get_participants(waiter.id) == 0;
        let uncommitted_record = state.partitions[partition].uncommitted_record;
        state.partitions[partition].intents.iter().any(|intent| {
            let is_ignored = match self.mutation {
                Mutation::GetIgnoresIntent => is_get,
                Mutation::GetResumesBeforeCommit => is_get && uncommitted_record == Some(Record::Resolution(intent)),
                Mutation::PutIgnoresIntent => is_plain_write,
                Mutation::NoIntentOnTestedKey => {
                    self.get_call(intent.id).get_changed_keys() & PARTITION_KEYS[partition] == 0
                }
                _ => false,
            };
            let is_awaited = match waiter.task {
                Task::Get { awaited_intent } => awaited_intent == Some((intent.id, intent.prepare_index)),
                _ => self.has_conflict(waiter.id, intent.id, partition),
            };
            is_awaited && !is_ignored
        })
    }

    /// Returns whether `earlier`, which arrived first, delays `waiter`. A get follows only checked fenced writes (R18).
    fn is_delayed_by(&self, waiter: Waiter, earlier: Waiter, partition: usize) -> bool {
        let is_ordered = match (earlier.task, waiter.task) {
            (Task::Get { .. }, _) => false,
            (_, Task::Get { .. }) => earlier.task == Task::Write(FenceStatus::Current),
            _ => true,
        };
        is_ordered && self.has_conflict(waiter.id, earlier.id, partition)
    }

    /// Returns whether `waiter` must wait, if the first `queue_index` entries of the queue precede it.
    fn is_blocked(&self, state: &State, partition: usize, waiter: Waiter, queue_index: usize) -> bool {
        let bypasses_queue =
            self.mutation == Mutation::PrepareBypassesWaiters && matches!(waiter.task, Task::Prepare { .. });
        // A get enters the queue of R18 only after its wait, so a fenced write that arrived later can precede it.
        let earlier_count = if matches!(waiter.task, Task::Get { .. }) { usize::MAX } else { queue_index };
        let mut earlier_waiters = state.partitions[partition].queue.iter().take(earlier_count);
        let follows_fenced_write = matches!(state.partitions[partition].uncommitted_record,
            Some(Record::Result(decision, _))
                if self.get_call(decision.id).is_fenced && self.has_conflict(waiter.id, decision.id, partition));
        let follows_same_client = self.mutation == Mutation::ClientOrderApplies
            && matches!(waiter.task, Task::Write(_))
            && state
                .attempts
                .iter()
                .any(|other| other.id.call < waiter.id.call && self.get_home(other.id) == partition);
        let call = self.get_call(waiter.id);
        let locked_keys = state.read.locked_keys & PARTITION_KEYS[partition];
        if call.keeps_read_locks && locked_keys != 0 && self.mutation != Mutation::SecondRoundWaitsBehindReadLock {
            return false;
        }
        if call.bypasses_read_locks {
            return self.is_blocked_by_intent(state, partition, waiter);
        }
        // The product's read sees the uncommitted rows, and answers after their commit.
        let awaits_commit = call.keeps_read_locks && state.partitions[partition].uncommitted_record.is_some();
        let awaits_read_lock =
            call.get_changed_keys() & locked_keys != 0 && self.mutation != Mutation::ReadLocksDelayNothing;
        self.is_blocked_by_intent(state, partition, waiter)
            || awaits_commit
            || awaits_read_lock
            || follows_fenced_write
            || follows_same_client
            || !bypasses_queue && earlier_waiters.any(|earlier| self.is_delayed_by(waiter, earlier, partition))
    }

    /// Returns the task of the single-partition call `id`.
    fn create_task(&self, state: &State, partition: usize, id: AttemptId) -> Task {
        let call = self.get_call(id);
        if call.kind == CallKind::Write {
            Task::Write(FenceStatus::Unchecked)
        } else if call.get_keys().count_ones() == 1 || self.mutation == Mutation::ReadOfSeveralKeysActsAsGet {
            let intent =
                state.partitions[partition].intents.iter().find(|intent| self.has_conflict(id, intent.id, partition));
            Task::Get { awaited_intent: intent.map(|intent| (intent.id, intent.prepare_index)) }
        } else {
            Task::Read
        }
    }

    /// Returns whether the fence check of `id` waits for the uncommitted record of `partition` (T8).
    fn follows_uncommitted_record(&self, state: &State, partition: usize, id: AttemptId) -> bool {
        let record_id = state.partitions[partition].uncommitted_record.map(|record| match record {
            Record::Prepare(intent) | Record::Resolution(intent) => intent.id,
            Record::Result(decision, _) => decision.id,
        });
        let is_prepare = matches!(state.partitions[partition].uncommitted_record, Some(Record::Prepare(_)));
        let waits_for_write =
            self.get_participants(id) != 0 && self.mutation != Mutation::FenceCheckedBehindUncommittedWrite;
        record_id
            .is_some_and(|record_id| (is_prepare || waits_for_write) && self.has_conflict(id, record_id, partition))
    }

    fn needs_fence_check(&self, waiter: Waiter) -> bool {
        waiter.task == Task::Write(FenceStatus::Unchecked) && self.get_call(waiter.id).is_fenced
    }

    /// Queues or evaluates a call that has just arrived. Returns the end of the step's label.
    fn submit_task(&self, state: &mut State, partition: usize, waiter: Waiter) -> &'static str {
        if self.is_blocked(state, partition, waiter, usize::MAX) || self.needs_fence_check(waiter) {
            state.partitions[partition].queue.push(waiter);
            return "queues it";
        }
        self.evaluate_task(state, partition, waiter, usize::MAX)
    }

    fn evaluate_task(&self, state: &mut State, partition: usize, waiter: Waiter, queue_index: usize) -> &'static str {
        let (id, call) = (waiter.id, self.get_call(waiter.id));
        let keys = call.get_keys() & PARTITION_KEYS[partition];
        match waiter.task {
            Task::Get { .. } | Task::Read => self.evaluate_read(state, partition, id),
            Task::Prepare { .. } if call.has_failed_condition(&state.values, keys) => {
                state.send_message(id, partition, Payload::ConditionFailed);
                "votes that a condition failed"
            }
            Task::Prepare { prepare_index } => {
                let queue = state.partitions[partition].queue;
                if queue.iter().take(queue_index).any(|earlier| self.is_delayed_by(waiter, earlier, partition)) {
                    state.violation = Some(Invariant::NoStarvation);
                }
                let values = select_values(&state.values, keys);
                let intent = Intent { id, prepare_index, values, is_commit: None };
                state.partitions[partition].uncommitted_record = Some(Record::Prepare(intent));
                if self.mutation == Mutation::VoteBeforeCommit {
                    state.send_message(id, partition, Payload::Prepared { prepare_index, values });
                }
                "appends the intent"
            }
            Task::Write(fence_status) => {
                let is_refused = fence_status == FenceStatus::Stale || call.has_failed_condition(&state.values, keys);
                self.append_result(state, id, is_refused)
            }
        }
    }

    fn append_result(&self, state: &mut State, id: AttemptId, is_refused: bool) -> &'static str {
        let home = self.get_home(id);
        let attempt = state.find_attempt(id);
        state.remove_attempt(id);
        let stored_outcome = state.calls[id.call as usize].stored_outcome;
        if let Some(outcome) = stored_outcome.filter(|_| self.mutation != Mutation::NoDeduplicationAtDecision) {
            state.send_reply(id.call, outcome);
            return "replies with the stored result";
        }
        if is_refused && self.mutation == Mutation::RefusalWithoutRecord {
            state.send_reply(id.call, Outcome::Refused);
            return "refuses the call";
        }
        let remote_values = attempt.map_or([0; KEY_COUNT], |attempt| attempt.values);
        let values = copy_values(remote_values, &state.values, self.get_call(id).get_keys() & PARTITION_KEYS[home]);
        let prepare_indexes = attempt.map_or([0; PARTITION_COUNT], |attempt| attempt.prepare_indexes);
        let outcome = if is_refused { Outcome::Refused } else { Outcome::Succeeded(values) };
        state.partitions[home].uncommitted_record = Some(Record::Result(Decision { id, prepare_indexes }, outcome));
        match (is_refused, attempt) {
            (true, _) => "appends a refusal",
            (false, Some(_)) => "appends the decision",
            (false, None) => "appends the write",
        }
    }

    fn evaluate_read(&self, state: &mut State, partition: usize, id: AttemptId) -> &'static str {
        let all_keys = self.get_call(id).get_keys();
        let keys = all_keys & PARTITION_KEYS[partition];
        if keys == all_keys {
            state.send_reply(id.call, Outcome::Succeeded(select_values(&state.values, keys)));
            return "replies";
        }
        let has_absent_key = list_bits(keys).any(|key| state.values[key] == 0);
        let is_compared = has_absent_key && self.mutation != Mutation::AbsentKeyNotCompared;
        let delete_count = if is_compared { state.partitions[partition].delete_count } else { 0 };
        let values = copy_values(state.read.values, &state.values, keys);
        let keeps_read_locks = self.get_call(id).keeps_read_locks;
        let read = &mut state.read;
        let has_removal = match self.mutation {
            _ if read.locked_keys & keys == 0 => delete_count != read.delete_counts[partition],
            Mutation::LockedReadComparesAllRemovals => delete_count != read.delete_counts[partition],
            Mutation::LockedReadComparesNoRemoval => false,
            _ => has_absent_key && read.removed_keys & keys != 0,
        };
        if read.read_counts[partition] == 1 && (values != read.values || has_removal) {
            if keeps_read_locks && !read.is_disturbed {
                state.violation = Some(Invariant::NoStarvation);
            }
            self.abandon_read(state, id);
            return "returns another version, which ends the read";
        }
        read.values = values;
        read.delete_counts[partition] = delete_count;
        read.read_counts[partition] += 1;
        read.locked_keys &= !keys;
        read.locked_keys |= if keeps_read_locks && read.read_counts[partition] == 1 { keys } else { 0 };
        if list_bits(get_partitions(all_keys)).any(|other| read.read_counts[other] < self.get_read_round_count()) {
            return "answers";
        }
        state.read = ReadState::default();
        state.send_reply(id.call, Outcome::Succeeded(values));
        "answers, which completes the read"
    }

    fn abandon_read(&self, state: &mut State, id: AttemptId) {
        state.read = ReadState::default();
        state.partitions.iter_mut().for_each(|partition| partition.queue.retain(|waiter| waiter.id != id));
    }

    fn get_read_round_count(&self) -> u8 {
        2 - u8::from(matches!(self.mutation, Mutation::SingleReadRound | Mutation::ReadLocksReplaceSecondRound))
    }

    fn apply_part(&self, state: &mut State, partition: usize, id: AttemptId, previous_values: Values) {
        let call_state = &mut state.calls[id.call as usize];
        if call_state.applied_partitions >> partition & 1 == 1 {
            state.violation = Some(Invariant::AtMostOnce);
        } else if partition != self.get_home(id) && call_state.applied_partitions >> self.get_home(id) & 1 == 0 {
            state.violation = Some(Invariant::FeedOnlyCommitted);
        }
        call_state.applied_partitions |= 1 << partition;
        let new_values = self.compute_new_values(id.call as usize, previous_values);
        let call = self.get_call(id);
        state.values = copy_values(state.values, &new_values, call.get_changed_keys() & PARTITION_KEYS[partition]);
        state.partitions[partition].delete_count += u8::from(call.deleted_keys & PARTITION_KEYS[partition] != 0);
        let locked_keys = state.read.locked_keys & PARTITION_KEYS[partition];
        state.read.removed_keys |= call.deleted_keys & locked_keys;
        state.read.is_disturbed |= call.bypasses_read_locks && call.get_changed_keys() & locked_keys != 0;
    }

    fn commit_record(&self, state: &mut State, partition: usize, sends_reply: bool) {
        match state.partitions[partition].uncommitted_record.take() {
            Some(Record::Prepare(intent)) => {
                insert_sorted(&mut state.partitions[partition].intents, intent);
                if sends_reply && self.mutation != Mutation::VoteBeforeCommit {
                    let payload = Payload::Prepared { prepare_index: intent.prepare_index, values: intent.values };
                    state.send_message(intent.id, partition, payload);
                }
            }
            Some(Record::Resolution(intent)) => {
                state.partitions[partition].intents.retain(|other| other != intent);
                if intent.is_commit == Some(true) {
                    self.apply_part(state, partition, intent.id, intent.values);
                }
            }
            Some(Record::Result(decision, outcome)) => {
                state.calls[decision.id.call as usize].stored_outcome = Some(outcome);
                if let Outcome::Succeeded(values) = outcome {
                    self.apply_part(state, partition, decision.id, values);
                    if self.get_participants(decision.id) != 0 {
                        insert_sorted(&mut state.partitions[partition].decisions, decision);
                    }
                }
                if sends_reply {
                    state.send_reply(decision.id.call, outcome);
                }
            }
            None => {}
        }
    }

    fn send_prepare(&self, state: &mut State, attempt: Attempt, participant: usize) {
        let may_wait = attempt.is_sequential || self.mutation == Mutation::ParallelPrepareWaits;
        let is_id_reused = self.mutation == Mutation::IdIsRequestId;
        let prepare_index = if is_id_reused { 4 * state.calls[attempt.id.call as usize].attempt_count } else { 1 };
        state.send_message(attempt.id, participant, Payload::Prepare { prepare_index, may_wait });
    }

    fn get_fence_status(state: &State) -> FenceStatus {
        if state.is_token_stale {
            FenceStatus::Stale
        } else {
            FenceStatus::Current
        }
    }

    fn add_arrivals(&self, state: &State, successors: &mut Successors<State>) {
        for (call_index, call) in self.calls.iter().enumerate() {
            let attempt_count = state.calls[call_index].attempt_count;
            if attempt_count == call.max_attempts {
                continue;
            }
            let mut next = *state;
            next.calls[call_index].attempt_count += 1;
            if attempt_count == 0 {
                next.calls[call_index].predecessors = state.get_completed_calls();
            }
            let number = if self.mutation == Mutation::IdIsRequestId { 1 } else { attempt_count + 1 };
            let (id, name) = (AttemptId { call: call_index as u8, number }, call.name);
            if call.kind == CallKind::NextGrant {
                next.is_token_stale = true;
                next.send_reply(id.call, Outcome::Succeeded([0; KEY_COUNT]));
                add_step!(successors, next, "the lock is granted to the next holder");
                continue;
            }
            let (home, participants) = (self.get_home(id), self.get_participants(id));
            let can_append = state.partitions[home].uncommitted_record.is_none();
            if call.kind == CallKind::Read && participants != 0 {
                next.read.is_running = true;
                add_step!(successors, next, "{id} ({name}) starts");
            } else if participants == 0 && (call.kind == CallKind::Read || call.is_fenced || can_append) {
                let task = self.create_task(state, home, id);
                let result = self.submit_task(&mut next, home, Waiter { id, task });
                add_step!(successors, next, "P{home} receives {id} ({name}) and {result}");
            } else if let Some(outcome) = state.calls[call_index].stored_outcome {
                next.send_reply(id.call, outcome);
                add_step!(successors, next, "P{home} receives {id} and replies with the stored result");
            } else if participants != 0 && state.find_attempt(id).is_none() {
                self.add_attempt_starts(&next, id, successors);
            }
        }
    }

    /// Any attempt with several participants may be parallel or sequential, which includes the policy of T7.
    fn add_attempt_starts(&self, state: &State, id: AttemptId, successors: &mut Successors<State>) {
        let (home, participants, call) = (self.get_home(id), self.get_participants(id), self.get_call(id));
        for is_sequential in [true, false].into_iter().take(participants.count_ones() as usize) {
            let mut next = *state;
            let checks_early = call.is_fenced && self.mutation == Mutation::FenceCheckedWithPrepares;
            let attempt = Attempt {
                id,
                is_open: true,
                is_sequential,
                prepare_indexes: [0; PARTITION_COUNT],
                values: [0; KEY_COUNT],
                early_fence_status: if checks_early { Self::get_fence_status(state) } else { FenceStatus::Unchecked },
            };
            insert_sorted(&mut next.attempts, attempt);
            for participant in list_bits(participants).take(if is_sequential { 1 } else { PARTITION_COUNT }) {
                self.send_prepare(&mut next, attempt, participant);
            }
            let mode = if is_sequential { "in order" } else { "in parallel" };
            let check = if checks_early { ", with the fence check" } else { "" };
            add_step!(successors, next, "P{home} opens {id} ({}) and sends prepares {mode}{check}", call.name);
        }
    }

    fn add_deliveries(&self, state: &State, add: &mut impl FnMut(State, u32, fmt::Arguments)) {
        for (message_index, Message { id, participant, payload }) in state.messages.iter().enumerate() {
            let (participant, home) = (participant as usize, self.get_home(id));
            let receiver = if matches!(payload, Payload::Prepare { .. }) { participant } else { home };
            // A fenced write is queued, so it can arrive while a record is uncommitted.
            let is_queued = matches!(payload, Payload::Prepared { .. })
                && self.get_call(id).is_fenced
                && self.mutation != Mutation::FenceCheckedWithPrepares;
            if state.partitions[receiver].uncommitted_record.is_some() && !is_queued {
                continue;
            }
            let mut next = *state;
            next.messages.remove(message_index);
            if let Payload::Prepare { prepare_index, may_wait } = payload {
                let waiter = Waiter { id, task: Task::Prepare { prepare_index } };
                let result = if !may_wait && self.is_blocked(state, participant, waiter, usize::MAX) {
                    next.send_message(id, participant, Payload::PrepareFailed);
                    "reports a conflict"
                } else {
                    self.submit_task(&mut next, participant, waiter)
                };
                add(next, line!(), format_args!("P{participant} receives a prepare of {id} and {result}"));
                if state.duplicate_count < self.max_duplicate_prepares {
                    next.duplicate_count += 1;
                    next.send_message(id, participant, Payload::Prepare { prepare_index: prepare_index + 1, may_wait });
                    let suffix = "a duplicate stays in flight";
                    add(
                        next,
                        line!(),
                        format_args!("P{participant} receives a prepare of {id} and {result}; {suffix}"),
                    );
                }
            } else if let Some(attempt) =
                state.find_attempt(id).filter(|attempt| Self::awaits_vote(attempt, participant))
            {
                let result = self.handle_vote(&mut next, attempt, participant, payload);
                add(next, line!(), format_args!("P{home} receives P{participant}'s vote on {id} and {result}"));
            }
        }
    }

    fn awaits_vote(attempt: &Attempt, participant: usize) -> bool {
        attempt.is_open && attempt.prepare_indexes[participant] == 0
    }

    fn handle_vote(&self, state: &mut State, mut attempt: Attempt, participant: usize, vote: Payload) -> &'static str {
        let id = attempt.id;
        if vote == Payload::ConditionFailed {
            return self.append_result(state, id, true);
        }
        state.remove_attempt(id);
        let Payload::Prepared { prepare_index, values } = vote else {
            return "closes the attempt";
        };
        attempt.prepare_indexes[participant] = prepare_index;
        attempt.values = copy_values(attempt.values, &values, PARTITION_KEYS[participant]);
        insert_sorted(&mut state.attempts, attempt);
        match list_bits(self.get_participants(id)).find(|&other| attempt.prepare_indexes[other] == 0) {
            Some(next_participant) if attempt.is_sequential => {
                self.send_prepare(state, attempt, next_participant);
                "sends the next prepare"
            }
            Some(_) => "waits for the other vote",
            None => {
                self.submit_task(state, self.get_home(id), Waiter { id, task: Task::Write(attempt.early_fence_status) })
            }
        }
    }

    fn add_queue_steps(&self, state: &State, partition: usize, add: &mut impl FnMut(State, u32, fmt::Arguments)) {
        let can_append = state.partitions[partition].uncommitted_record.is_none();
        for (queue_index, waiter) in state.partitions[partition].queue.iter().enumerate() {
            let (id, is_blocked) = (waiter.id, self.is_blocked(state, partition, waiter, queue_index));
            if self.needs_fence_check(waiter) {
                let is_delayed = is_blocked || self.follows_uncommitted_record(state, partition, id);
                if !is_delayed || self.mutation == Mutation::FenceCheckedWhileWaiting {
                    let mut next = *state;
                    let task = Task::Write(Self::get_fence_status(state));
                    next.partitions[partition].queue.set(queue_index, Waiter { id, task });
                    let result = if state.is_token_stale { "stale" } else { "current" };
                    add(next, line!(), format_args!("P{partition} checks the fence of {id}: {result}"));
                }
            } else if !is_blocked && (can_append || self.get_call(id).kind == CallKind::Read) {
                let mut next = *state;
                next.partitions[partition].queue.remove(queue_index);
                let result = self.evaluate_task(&mut next, partition, waiter, queue_index);
                add(next, line!(), format_args!("P{partition} dequeues {id} and {result}"));
            }
        }
    }

    /// Returns the home's answer about `intent`, or `None` while it has none.
    fn find_answer(&self, state: &State, participant: usize, intent: Intent) -> Option<bool> {
        let home = &state.partitions[self.get_home(intent.id)];
        let is_named = |decision: Decision| {
            decision.prepare_indexes[participant] == intent.prepare_index
                || self.mutation == Mutation::CommitIgnoresPrepareIndex
        };
        if let Some(decision) = home.decisions.iter().find(|decision| decision.id == intent.id) {
            return Some(is_named(decision));
        }
        match home.uncommitted_record {
            Some(Record::Result(decision, Outcome::Succeeded(_))) if decision.id == intent.id => match self.mutation {
                Mutation::UncommittedDecisionReported => Some(is_named(decision)),
                Mutation::UncommittedDecisionIgnored => Some(false),
                _ => None,
            },
            _ if state.find_attempt(intent.id).is_some_and(|attempt| attempt.is_open) => {
                (self.mutation == Mutation::OpenAttemptReportedAborted).then_some(false)
            }
            _ => (self.mutation != Mutation::ParticipantNeverAsks).then_some(false),
        }
    }

    fn add_resolution_steps(&self, state: &State, partition: usize, add: &mut impl FnMut(State, u32, fmt::Arguments)) {
        let stored = &state.partitions[partition];
        for (intent_index, intent) in stored.intents.iter().enumerate() {
            let (id, home) = (intent.id, self.get_home(intent.id));
            let set_answer = |is_commit| {
                let mut next = *state;
                let mut answered_intent = intent;
                answered_intent.is_commit = Some(is_commit);
                next.partitions[partition].intents.set(intent_index, answered_intent);
                next
            };
            if intent.is_commit.is_some() {
                let is_queued = self.mutation == Mutation::ResolutionWaitsInQueue && !stored.queue.is_empty();
                if stored.uncommitted_record.is_none() && !is_queued {
                    let mut next = *state;
                    next.partitions[partition].uncommitted_record = Some(Record::Resolution(intent));
                    add(next, line!(), format_args!("P{partition} appends the resolution of {id}"));
                }
                continue;
            }
            if let Some(is_commit) = self.find_answer(state, partition, intent) {
                let answer = if is_commit { "commit" } else { "abort" };
                add(set_answer(is_commit), line!(), format_args!("P{home} tells P{partition} to {answer} {id}"));
            }
            if self.mutation == Mutation::ParticipantAbortsOnTimeout {
                add(set_answer(false), line!(), format_args!("P{partition} aborts {id} after a timeout"));
            }
            if self.mutation == Mutation::DeposedHomeAnswers && state.partitions[home].has_deposed_primary {
                add(set_answer(false), line!(), format_args!("P{home}'s old primary tells P{partition} to abort {id}"));
            }
        }
        for (decision_index, decision) in stored.decisions.iter().enumerate() {
            if list_bits(self.get_participants(decision.id)).all(|other| self.is_acknowledged(state, other, decision)) {
                let mut next = *state;
                next.partitions[partition].decisions.remove(decision_index);
                let cause = match self.mutation {
                    Mutation::DiscardOnTimeout => "a timeout",
                    Mutation::DeposedParticipantAcknowledges => "an acknowledgement, which an old primary may send",
                    _ => "all acknowledgements",
                };
                add(next, line!(), format_args!("P{partition} discards the decision of {} after {cause}", decision.id));
            }
        }
    }

    /// A removed intent never returns, so a delayed acknowledgement equals a later one.
    fn is_acknowledged(&self, state: &State, participant: usize, decision: Decision) -> bool {
        let stored = &state.partitions[participant];
        let is_named =
            |intent: Intent| intent.id == decision.id && intent.prepare_index == decision.prepare_indexes[participant];
        !stored.intents.iter().any(is_named)
            || match self.mutation {
                Mutation::DiscardOnTimeout => true,
                Mutation::AcknowledgeBeforeCommit => {
                    matches!(stored.uncommitted_record, Some(Record::Resolution(intent)) if is_named(intent))
                }
                Mutation::DeposedParticipantAcknowledges => stored.has_deposed_primary,
                _ => false,
            }
    }

    fn add_read_steps(&self, state: &State, add: &mut impl FnMut(State, u32, fmt::Arguments)) {
        let is_multi_partition_read =
            |call: &Call| call.kind == CallKind::Read && get_partitions(call.get_keys()).count_ones() > 1;
        let Some(call) = self.calls.iter().position(is_multi_partition_read).filter(|_| state.read.is_running) else {
            return;
        };
        let id = AttemptId { call: call as u8, number: 1 };
        let partitions = get_partitions(self.calls[call].get_keys());
        let min_read_count = list_bits(partitions).map(|partition| state.read.read_counts[partition]).min();
        for partition in list_bits(partitions) {
            let read_count = state.read.read_counts[partition];
            let is_next = Some(read_count) == min_read_count || self.mutation == Mutation::ReadRoundsOverlap;
            let is_queued = state.partitions[partition].queue.iter().any(|waiter| waiter.id == id);
            let is_in_order = read_count > 0
                || !self.calls[call].keeps_read_locks
                || self.mutation == Mutation::ReadLocksInAnyOrder
                || list_bits(partitions).all(|other| other >= partition || state.read.read_counts[other] > 0);
            if is_next && is_in_order && !is_queued && read_count < self.get_read_round_count() {
                let mut next = *state;
                let result = self.submit_task(&mut next, partition, Waiter { id, task: Task::Read });
                add(next, line!(), format_args!("P{partition} receives read {} of {id} and {result}", read_count + 1));
            }
        }
    }

    fn add_faults(&self, state: &State, successors: &mut Successors<State>) {
        for attempt in state.attempts.iter().filter(|_| state.timeout_count < self.max_timeouts) {
            let (id, home) = (attempt.id, self.get_home(attempt.id));
            let mut next = *state;
            next.timeout_count += 1;
            next.remove_attempt(id);
            let is_queued = state.partitions[home].queue.iter().any(|waiter| waiter.id == id);
            if is_queued && self.mutation == Mutation::ClosedAttemptDecides {
                insert_sorted(&mut next.attempts, Attempt { is_open: false, ..attempt });
            } else {
                next.partitions[home].queue.retain(|waiter| waiter.id != id);
            }
            add_step!(successors, next, "P{home} closes {id} after a timeout");
        }
        for (partition, keys) in PARTITION_KEYS.iter().enumerate() {
            if state.read.locked_keys & keys != 0 && state.timeout_count < self.max_timeouts {
                let mut next = *state;
                next.timeout_count += 1;
                next.drop_read_locks(partition);
                add_step!(successors, next, "P{partition} drops the read's locks after a timeout");
            }
        }
        for partition in (0..PARTITION_COUNT).filter(|_| state.failover_count < self.max_failovers) {
            self.add_failovers(state, partition, successors);
        }
    }

    fn add_failovers(&self, state: &State, partition: usize, successors: &mut Successors<State>) {
        let stored = &state.partitions[partition];
        let has_volatile_state = stored.uncommitted_record.is_some()
            || !stored.queue.is_empty()
            || state.read.locked_keys & PARTITION_KEYS[partition] != 0
            || stored.intents.iter().any(|intent| intent.is_commit.is_some())
            || state.attempts.iter().any(|attempt| self.get_home(attempt.id) == partition);
        let keeps_old_primary = state.is_quiescent()
            && matches!(self.mutation, Mutation::DeposedHomeAnswers | Mutation::DeposedParticipantAcknowledges);
        if !has_volatile_state && !keeps_old_primary {
            return;
        }
        let mut next = *state;
        next.failover_count += 1;
        next.drop_read_locks(partition);
        next.partitions[partition].has_deposed_primary |= keeps_old_primary;
        next.partitions[partition].queue = BoundedList::default();
        next.attempts.retain(|attempt| self.get_home(attempt.id) != partition);
        for waiter in stored.queue.iter() {
            match waiter.task {
                Task::Prepare { .. } => next.send_message(waiter.id, partition, Payload::PrepareFailed),
                Task::Read if self.get_participants(waiter.id) != 0 => self.abandon_read(&mut next, waiter.id),
                _ => {}
            }
        }
        if let Some(Record::Prepare(intent)) = stored.uncommitted_record {
            next.send_message(intent.id, partition, Payload::PrepareFailed);
        }
        let mut add_failover = |mut next: State, result: &str| {
            let intents = next.partitions[partition].intents;
            next.partitions[partition].intents.iter_mut().for_each(|intent| intent.is_commit = None);
            add_step!(successors, next, "P{partition} fails over{result}");
            if intents != next.partitions[partition].intents {
                next.partitions[partition].intents = intents;
                add_step!(successors, next, "P{partition} fails over{result}; the home's answers are still in flight");
            }
        };
        if stored.uncommitted_record.is_none() {
            return add_failover(next, "");
        }
        let mut next_with_record = next;
        self.commit_record(&mut next_with_record, partition, false);
        add_failover(next_with_record, " and keeps its uncommitted record");
        next.partitions[partition].uncommitted_record = None;
        add_failover(next, " and loses its uncommitted record");
    }

    /// Searches for a serial order that continues `prefix`. A call without a reply may be omitted from it.
    fn has_serial_order(&self, state: &State, prefix: SerialPrefix, ignores_fences: bool) -> bool {
        if state.get_completed_calls() & !prefix.calls == 0 && (prefix.values == state.values || !state.is_quiescent())
        {
            return true;
        }
        self.calls.iter().enumerate().any(|(call_index, call)| {
            let call_state = &state.calls[call_index];
            let is_ordered = prefix.calls >> call_index & 1 == 1;
            if call_state.attempt_count == 0 || is_ordered || call_state.predecessors & !prefix.calls != 0 {
                return false;
            }
            let is_stale =
                if ignores_fences { call_state.reply == Some(Outcome::Refused) } else { prefix.is_token_stale };
            let is_refused = call.is_fenced && is_stale || call.has_failed_condition(&prefix.values, u8::MAX);
            let outcome = if is_refused {
                Outcome::Refused
            } else {
                Outcome::Succeeded(select_values(&prefix.values, call.get_keys()))
            };
            let next_prefix = SerialPrefix {
                calls: prefix.calls | 1 << call_index,
                values: if is_refused { prefix.values } else { self.compute_new_values(call_index, prefix.values) },
                is_token_stale: prefix.is_token_stale || call.kind == CallKind::NextGrant,
            };
            call_state.reply.is_none_or(|reply| reply == outcome)
                && self.has_serial_order(state, next_prefix, ignores_fences)
        })
    }
}

#[derive(Clone, Copy, Default)]
struct SerialPrefix {
    calls: u8,
    values: Values,
    is_token_stale: bool,
}

impl Protocol for TransactionModel {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_successors(&self, state: &State, successors: &mut Successors<State>) {
        let mut has_progress = false;
        let mut add = |next: State, action_kind: u32, label: fmt::Arguments| {
            has_progress = true;
            successors.add(next, action_kind, label);
        };
        for partition in 0..PARTITION_COUNT {
            if state.partitions[partition].uncommitted_record.is_some() {
                let mut next = *state;
                self.commit_record(&mut next, partition, true);
                add(next, line!(), format_args!("P{partition} commits"));
            }
            self.add_queue_steps(state, partition, &mut add);
            self.add_resolution_steps(state, partition, &mut add);
        }
        self.add_deliveries(state, &mut add);
        self.add_read_steps(state, &mut add);
        if !has_progress && !state.is_quiescent() {
            add_step!(successors, State { violation: Some(Invariant::Progress), ..*state }, "no step is enabled");
        }
        self.add_arrivals(state, successors);
        self.add_faults(state, successors);
    }

    fn find_violation(&self, state: &State) -> Option<Invariant> {
        if state.violation.is_some() {
            return state.violation;
        }
        for (call, call_state) in self.calls.iter().zip(state.calls).filter(|(_, call)| call.applied_partitions != 0) {
            if call_state.reply == Some(Outcome::Refused) {
                return Some(Invariant::NoEffectAfterRefusal);
            }
            if get_partitions(call.get_changed_keys()) & !call_state.applied_partitions != 0 && state.is_quiescent() {
                return Some(Invariant::Atomicity);
            }
        }
        if self.has_serial_order(state, SerialPrefix::default(), false) {
            None
        } else if self.has_serial_order(state, SerialPrefix::default(), true) {
            Some(Invariant::FencedWrite)
        } else {
            Some(Invariant::StrictSerializability)
        }
    }

    /// Drops the votes that no attempt can accept any more.
    fn normalize_state(&self, state: &mut State) {
        if self.mutation != Mutation::IdIsRequestId && !state.messages.is_empty() {
            let attempts = state.attempts;
            state.messages.retain(|message| {
                matches!(message.payload, Payload::Prepare { .. })
                    || attempts.iter().any(|attempt| {
                        attempt.id == message.id && Self::awaits_vote(&attempt, message.participant.into())
                    })
            });
        }
    }
}

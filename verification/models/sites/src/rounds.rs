//! The closure rounds of S2: managers and two primaries, whose maps and reports may be arbitrarily old.
//!
//! `copy.rs` shows that end positions must be read after the last snapshot. This model checks that they are.

use crate::checker::{add_step, Successors};
use crate::protocol::{Invariant, Protocol};

const PARTITION_COUNT: usize = 2;
const PHASE_COUNT: u8 = 4;
const MAX_ROUND: u8 = 3 * PHASE_COUNT - 1;

#[derive(Clone, Copy, PartialEq)]
pub enum Mutation {
    None,
    SnapshotInAnyPhase,
    NoPhaseThatEndsSnapshots,
    RoundReportedDuringSnapshot,
    EndOfEarlierRound,
}

#[derive(Clone, Copy, Default, Hash)]
struct Partition {
    map_round: u8,
    needs_snapshot: bool,
    is_downloading: bool,
    end_round: Option<u8>,
    /// Whether no partition has installed a snapshot since this one read its end position.
    is_end_current: bool,
    reported_round: Option<u8>,
    reported_need: bool,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    round: u8,
    partitions: [Partition; PARTITION_COUNT],
}

pub struct RoundsModel {
    pub mutation: Mutation,
}

impl RoundsModel {
    fn add_partition_steps(&self, state: &State, index: usize, successors: &mut Successors<State>) {
        let partition = state.partitions[index];
        let phase = partition.map_round % PHASE_COUNT;
        let update = |changed: Partition| {
            let mut next = *state;
            next.partitions[index] = changed;
            next
        };
        for map_round in partition.map_round + 1..=state.round {
            add_step!(successors, update(Partition { map_round, ..partition }), "P{index} sees round {map_round}");
        }
        add_step!(successors, update(Partition { needs_snapshot: true, ..partition }), "P{index} needs a snapshot");
        if partition.needs_snapshot && (phase == 0 || self.mutation == Mutation::SnapshotInAnyPhase) {
            add_step!(successors, update(Partition { is_downloading: true, ..partition }), "P{index} requests it");
        }
        if partition.is_downloading {
            let mut next = update(Partition { needs_snapshot: false, is_downloading: false, ..partition });
            next.partitions.iter_mut().for_each(|other| other.is_end_current = false);
            add_step!(successors, next, "P{index} installs a snapshot of this instant");
        }
        if phase == 2 && partition.end_round != Some(partition.map_round) {
            let next = update(Partition { end_round: Some(partition.map_round), is_end_current: true, ..partition });
            add_step!(successors, next, "P{index} reads and passes its end position");
        }
        let has_end = partition.end_round == Some(partition.map_round)
            || partition.end_round.is_some() && self.mutation == Mutation::EndOfEarlierRound;
        let ignores_need = self.mutation == Mutation::RoundReportedDuringSnapshot;
        let has_passed = (!partition.needs_snapshot || ignores_need) && (phase != 2 || has_end);
        let reported_round = has_passed.then_some(partition.map_round);
        let reported_need = partition.needs_snapshot && !ignores_need;
        let next = update(Partition { reported_round, reported_need, ..partition });
        add_step!(successors, next, "the managers get the report {reported_round:?} of P{index}");
    }
}

impl Protocol for RoundsModel {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_successors(&self, state: &State, successors: &mut Successors<State>) {
        (0..PARTITION_COUNT).for_each(|index| self.add_partition_steps(state, index, successors));
        let phase = state.round % PHASE_COUNT;
        let round = if phase != 0 && state.partitions.iter().any(|partition| partition.reported_need) {
            state.round + PHASE_COUNT - phase
        } else if phase < 3 && state.partitions.iter().all(|partition| partition.reported_round == Some(state.round)) {
            state.round + 1 + u8::from(phase == 0 && self.mutation == Mutation::NoPhaseThatEndsSnapshots)
        } else {
            return;
        };
        if round <= MAX_ROUND {
            add_step!(successors, State { round, ..*state }, "the managers start round {round}");
        }
    }

    fn find_violation(&self, state: &State) -> Option<Invariant> {
        let is_closed = state.round % PHASE_COUNT == 3;
        (is_closed && !state.partitions.iter().all(|partition| partition.is_end_current)).then_some(Invariant::Closure)
    }
}

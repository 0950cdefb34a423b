//! Adapts this crate's models to the checker of the fencing crate, whose `Property` lacks their invariants.

use crate::checker::{BoundedList, Model, Property, Successors};
use std::cell::Cell;
use std::hash::Hash;
use std::rc::Rc;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Invariant {
    /// One serial order respects real time, and explains every reply and the final values.
    StrictSerializability,
    /// In that order, a fenced write precedes the next grant.
    FencedWrite,
    /// All parts of a transaction are applied, or none.
    Atomicity,
    /// No part reaches the feed before its decision has committed.
    FeedOnlyCommitted,
    AtMostOnce,
    NoEffectAfterRefusal,
    /// Without any timeout or client, some step is enabled until no waiter, intent or decision remains.
    Progress,
    /// A call never waits for an intent whose prepare arrived after it, and no waiting call changes a read's locked key.
    NoStarvation,
    /// The report after a forced recovery lists every partially applied transaction.
    PartialTransactionReported,
    /// A restore has every transaction that was decided before its backup started.
    Completeness,
    /// A restore with a transaction has the records that precede its intents, on which it may have relied.
    DependencyOrder,
}

pub trait Protocol {
    type State: Copy + Hash;

    fn create_initial_state(&self) -> Self::State;
    fn add_successors(&self, state: &Self::State, successors: &mut Successors<Self::State>);
    fn find_violation(&self, state: &Self::State) -> Option<Invariant>;
    fn normalize_state(&self, _state: &mut Self::State) {}
}

pub struct ProtocolAdapter<P> {
    pub protocol: P,
    /// The invariant that ended the search. The checker's own result has only a placeholder.
    pub violation: Rc<Cell<Option<Invariant>>>,
}

impl<P: Protocol> Model for ProtocolAdapter<P> {
    type State = P::State;

    fn create_initial_state(&self) -> P::State {
        self.protocol.create_initial_state()
    }

    fn add_successors(&self, state: &P::State, successors: &mut Successors<P::State>) {
        self.protocol.add_successors(state, successors);
    }

    fn get_violation(&self, state: &P::State) -> Option<Property> {
        self.violation.set(self.protocol.find_violation(state));
        self.violation.get().map(|_| Property::NoLostUpdate)
    }

    fn normalize_state(&self, state: &mut P::State) {
        self.protocol.normalize_state(state);
    }
}

/// Keeps `list` sorted, so that the order of insertion does not distinguish states.
pub fn insert_sorted<T: Copy + Ord, const N: usize>(list: &mut BoundedList<T, N>, mut item: T) {
    for element in list.iter_mut() {
        if *element > item {
            std::mem::swap(element, &mut item);
        }
    }
    list.push(item);
}

/// Returns the indexes of the set bits of `mask`, in ascending order.
pub fn list_bits(mask: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| mask >> bit & 1 == 1)
}

//! Step 1 of R18 in one round trip: K asks all members of the lock's partition L at once.
//!
//! `fencing.rs` assumes that the answer "current" was true at some instant after the write was queued. This model checks
//! that against R1 to R4: proposals, promotions, restarts, and maps that are late on every node, K included.
//! Answers arrive in any order, and any step may be postponed forever. Secondaries never apply a record.

use crate::checker::{add_step, Model, Property, Successors};

const MAX_NODES: usize = 5;
const MAX_EPOCHS: usize = 6;
const NODE_NAMES: [char; MAX_NODES] = ['A', 'B', 'C', 'D', 'E'];

/// One clause removed or weakened.
#[derive(Clone, Copy, PartialEq)]
pub enum Mutation {
    None,
    OnlyPrimaryAnswers,
    MajorityAnswers,
    AnswerPrecedesQueueing,
    PrimaryIgnoresMembers,
    PrimaryIgnoresProposal,
    PrimaryAnswersBeforeServing,
}

#[derive(Clone, Copy)]
pub struct GrantQueryModel {
    pub mutation: Mutation,
    pub node_count: usize,
    pub initial_member_count: usize,
    pub epoch_count: u8,
    pub max_restarts: u8,
}

/// For each node, the incarnation that is a member, or 0.
type Members = [u8; MAX_NODES];

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Config {
    primary: u8,
    primary_epoch: u8,
    in_sync: Members,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    incarnation: u8,
    known_epoch: u8,
    highest_primary_epoch: u8,
    proposal: Option<Config>,
    is_serving: bool,
    has_applied_next_grant: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Query {
    epoch: u8,
    /// Bit `node` is set once that member has confirmed.
    confirmations: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct State {
    configs: [Config; MAX_EPOCHS],
    epoch: u8,
    nodes: [Node; MAX_NODES],
    restart_count: u8,
    is_next_grant_committed: bool,
    /// Only a write that is queued after the next grant can violate the property, so no other is modelled.
    is_write_queued: bool,
    query: Option<Query>,
}

fn list_nodes(members: Members) -> impl Iterator<Item = usize> {
    (0..MAX_NODES).filter(move |&node| members[node] != 0)
}

fn format_config(config: Config) -> String {
    let names: String = list_nodes(config.in_sync).map(|node| NODE_NAMES[node]).collect();
    format!("{names} with primary {}", NODE_NAMES[config.primary as usize])
}

impl State {
    fn get_known_config(&self, node: usize) -> Config {
        self.configs[self.nodes[node].known_epoch as usize]
    }

    fn is_primary(&self, node: usize) -> bool {
        let config = self.get_known_config(node);
        config.primary as usize == node
            && config.in_sync[node] == self.nodes[node].incarnation
            && config.primary_epoch == self.nodes[node].highest_primary_epoch
    }

    /// Returns the node and incarnation of each member that R1 requires.
    fn list_required_members(&self, primary: usize, includes_proposal: bool) -> Vec<(usize, u8)> {
        let proposal = self.nodes[primary].proposal.filter(|_| includes_proposal);
        [Some(self.get_known_config(primary)), proposal]
            .into_iter()
            .flatten()
            .flat_map(|config| list_nodes(config.in_sync).map(move |node| (node, config.in_sync[node])))
            .collect()
    }

    fn observe_primary_epoch(&mut self, node: usize, primary_epoch: u8) {
        let observer = &mut self.nodes[node];
        if primary_epoch > observer.highest_primary_epoch {
            observer.highest_primary_epoch = primary_epoch;
            observer.is_serving = false;
            observer.proposal = None;
        }
    }

    fn add_config(&self, config: Config) -> State {
        let mut next = *self;
        next.epoch += 1;
        next.configs[next.epoch as usize] = config;
        next
    }
}

impl GrantQueryModel {
    fn add_manager_steps(&self, state: &State, successors: &mut Successors<State>) {
        if state.epoch + 1 == self.epoch_count {
            return;
        }
        let config = state.configs[state.epoch as usize];
        let primary = state.nodes[config.primary as usize];
        if let Some(proposal) = primary.proposal.filter(|_| primary.known_epoch == state.epoch) {
            add_step!(successors, state.add_config(proposal), "the managers accept {}", format_config(proposal));
            add_step!(successors, state.add_config(config), "the managers refuse the proposal");
        }
        for node in list_nodes(config.in_sync).filter(|&node| node != config.primary as usize) {
            if config.in_sync[node] != state.nodes[node].incarnation {
                continue;
            }
            for keeps_old_primary in [true, false] {
                let mut promoted = Config { primary: node as u8, primary_epoch: state.epoch + 1, ..config };
                promoted.in_sync[config.primary as usize] *= u8::from(keeps_old_primary);
                if list_nodes(promoted.in_sync).count() >= 2 {
                    add_step!(
                        successors,
                        state.add_config(promoted),
                        "the managers promote: {}",
                        format_config(promoted)
                    );
                }
            }
        }
    }

    fn add_node_steps(&self, state: &State, node: usize, successors: &mut Successors<State>) {
        let name = NODE_NAMES[node];
        for epoch in state.nodes[node].known_epoch + 1..=state.epoch {
            let mut next = *state;
            next.nodes[node].known_epoch = epoch;
            next.nodes[node].proposal = None;
            next.observe_primary_epoch(node, state.configs[epoch as usize].primary_epoch);
            add_step!(successors, next, "{name} learns epoch {epoch}");
        }
        if state.restart_count < self.max_restarts {
            let mut next = *state;
            next.restart_count += 1;
            next.nodes[node] = Node {
                incarnation: state.nodes[node].incarnation + 1,
                known_epoch: state.epoch,
                highest_primary_epoch: state.configs[state.epoch as usize].primary_epoch,
                ..Node::default()
            };
            add_step!(successors, next, "{name} restarts");
        }
        if state.is_primary(node) {
            self.add_commit_steps(state, node, successors);
            self.add_proposal_steps(state, node, successors);
        }
    }

    /// A record commits once every required member has accepted it, so a later primary has the next grant (R1, R4).
    fn add_commit_steps(&self, state: &State, primary: usize, successors: &mut Successors<State>) {
        let primary_epoch = state.get_known_config(primary).primary_epoch;
        let mut next = *state;
        for (node, incarnation) in state.list_required_members(primary, true) {
            if state.nodes[node].incarnation != incarnation || state.nodes[node].highest_primary_epoch > primary_epoch {
                return;
            }
            next.observe_primary_epoch(node, primary_epoch);
        }
        let name = NODE_NAMES[primary];
        if !state.nodes[primary].is_serving {
            next.nodes[primary].is_serving = true;
            next.nodes[primary].has_applied_next_grant = state.is_next_grant_committed;
            add_step!(successors, next, "{name} commits its epoch-start record, and serves");
        } else if !state.is_next_grant_committed {
            next.is_next_grant_committed = true;
            next.nodes[primary].has_applied_next_grant = true;
            add_step!(successors, next, "{name} commits the next grant");
        }
    }

    /// A handover is covered by the managers' promotion that keeps the old primary.
    fn add_proposal_steps(&self, state: &State, primary: usize, successors: &mut Successors<State>) {
        if state.nodes[primary].proposal.is_some() || state.nodes[primary].known_epoch + 1 == self.epoch_count {
            return;
        }
        let config = state.get_known_config(primary);
        for node_bits in (0..1u8 << self.node_count).filter(|bits| bits >> primary & 1 == 1 && bits.count_ones() >= 2) {
            let in_sync = std::array::from_fn(|node| (node_bits >> node & 1) * state.nodes[node].incarnation);
            let mut joiners = list_nodes(in_sync).filter(|&node| in_sync[node] != config.in_sync[node]);
            let mut next = *state;
            if let Some(learner) = joiners.next() {
                if joiners.next().is_some() || state.nodes[learner].highest_primary_epoch > config.primary_epoch {
                    continue;
                }
                next.observe_primary_epoch(learner, config.primary_epoch);
            } else if in_sync == config.in_sync {
                continue;
            }
            let proposal = Config { in_sync, ..config };
            next.nodes[primary].proposal = Some(proposal);
            add_step!(successors, next, "{} proposes {}", NODE_NAMES[primary], format_config(proposal));
        }
    }

    fn confirms_query(&self, state: &State, node: usize, asked: Config) -> bool {
        let member = state.nodes[node];
        if member.incarnation != asked.in_sync[node] || member.highest_primary_epoch > asked.primary_epoch {
            return false;
        }
        if node != asked.primary as usize {
            return true;
        }
        let required = state.list_required_members(node, self.mutation != Mutation::PrimaryIgnoresProposal);
        state.is_primary(node)
            && (member.is_serving || self.mutation == Mutation::PrimaryAnswersBeforeServing)
            && member.highest_primary_epoch == asked.primary_epoch
            && (required.iter().all(|&(other, incarnation)| asked.in_sync[other] == incarnation)
                || self.mutation == Mutation::PrimaryIgnoresMembers)
            && !member.has_applied_next_grant
    }

    fn add_query_steps(&self, state: &State, successors: &mut Successors<State>) {
        if state.is_next_grant_committed && !state.is_write_queued {
            add_step!(successors, State { is_write_queued: true, ..*state }, "K queues a write with the old token");
        }
        let Some(query) = state.query else {
            if state.is_write_queued || self.mutation == Mutation::AnswerPrecedesQueueing {
                for epoch in 0..=state.epoch {
                    let next = State { query: Some(Query { epoch, confirmations: 0 }), ..*state };
                    add_step!(successors, next, "K asks {}", format_config(state.configs[epoch as usize]));
                }
            }
            return;
        };
        let asked = state.configs[query.epoch as usize];
        for node in list_nodes(asked.in_sync).filter(|&node| self.confirms_query(state, node, asked)) {
            let query = Some(Query { confirmations: query.confirmations | 1 << node, ..query });
            add_step!(successors, State { query, ..*state }, "{} confirms", NODE_NAMES[node]);
        }
    }
}

impl Model for GrantQueryModel {
    type State = State;

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.nodes[..self.node_count].iter_mut().for_each(|node| node.incarnation = 1);
        state.configs[0].in_sync[..self.initial_member_count].fill(1);
        state.nodes[0].is_serving = true;
        state
    }

    fn add_successors(&self, state: &State, successors: &mut Successors<State>) {
        self.add_manager_steps(state, successors);
        (0..self.node_count).for_each(|node| self.add_node_steps(state, node, successors));
        self.add_query_steps(state, successors);
    }

    fn get_violation(&self, state: &State) -> Option<Property> {
        let query = state.query.filter(|_| state.is_write_queued)?;
        let asked = state.configs[query.epoch as usize];
        let member_count = list_nodes(asked.in_sync).count() as u32;
        let required_count = match self.mutation {
            Mutation::OnlyPrimaryAnswers => 1,
            Mutation::MajorityAnswers => member_count / 2 + 1,
            _ => member_count,
        };
        let is_accepted =
            query.confirmations >> asked.primary & 1 == 1 && query.confirmations.count_ones() >= required_count;
        is_accepted.then_some(Property::NoStaleStart)
    }
}

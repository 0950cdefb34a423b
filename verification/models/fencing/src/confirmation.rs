//! R8: which frames of the members confirm a read at a primary that may have been deposed. No clock is used.

use crate::checker::{add_step, Model, Property, Successors};

const MEMBER_NAMES: [char; 2] = ['B', 'C'];
const QUEUE_LENGTH: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Rule {
    /// Every member has answered a ping from after the read, and acknowledged the partition on that connection.
    LaterPing,
    /// The acknowledgement of an append from after the read counts too.
    LaterPingOrAppend,
    /// Any frame counts that arrives after the read, such as one of the member's own primaries.
    AnyLaterFrame,
    /// A ping that was in flight when the read arrived counts.
    PingInFlight,
    OneMember,
    NoRevocation,
    /// A link moves to another connection without a restart, so a pong can pass a revocation.
    PongPassesRevocation,
    AcknowledgementSurvivesConnection,
}

#[derive(Clone, Copy)]
pub struct ConfirmationModel {
    pub rule: Rule,
    pub max_requests: u8,
    pub max_reconnections: u8,
}

/// A request and its answer note whether the primary sent the request after the read had arrived.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Frame {
    Ping { follows_read: bool },
    Append { follows_read: bool },
    Pong { follows_read: bool },
    Acknowledgement { follows_read: bool },
    Revocation,
    Unrelated,
}

/// One direction of a connection. A revocation always fits, because the other frames leave one entry free.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Queue([Option<Frame>; QUEUE_LENGTH + 1]);

impl Queue {
    fn count_frames(&self) -> usize {
        self.0.iter().flatten().count()
    }

    fn has_room(&self) -> bool {
        self.count_frames() < QUEUE_LENGTH
    }

    fn push_frame(&mut self, frame: Frame) {
        self.0[self.count_frames()] = Some(frame);
    }

    fn remove_frame(&mut self, index: usize) -> Option<Frame> {
        let frame = self.0[index].take();
        self.0[index..].rotate_left(1);
        frame
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Member {
    requests: Queue,
    answers: Queue,
    /// Whether the member has taken an append on the current connection, and so sends a revocation there.
    follows_on_connection: bool,
    knows_successor: bool,
    is_acknowledged: bool,
    has_confirmed: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct State {
    members: [Member; 2],
    request_count: u8,
    reconnection_count: u8,
    /// One promoted member suffices for a write, because a learner can replace the others (R3).
    has_new_write: bool,
    has_read: bool,
    is_deposed: bool,
    has_stale_read: bool,
}

impl ConfirmationModel {
    fn add_primary_steps(&self, state: &State, index: usize, successors: &mut Successors<State>) {
        let (member, name, follows_read) = (state.members[index], MEMBER_NAMES[index], state.has_read);
        if state.request_count < self.max_requests && member.requests.has_room() {
            for frame in [Frame::Ping { follows_read }, Frame::Append { follows_read }] {
                let mut next = State { request_count: state.request_count + 1, ..*state };
                next.members[index].requests.push_frame(frame);
                add_step!(successors, next, "A sends {name} {frame:?}");
            }
        }
        if state.reconnection_count < self.max_reconnections {
            let mut next = State { reconnection_count: state.reconnection_count + 1, ..*state };
            next.members[index] = Member {
                knows_successor: member.knows_successor,
                is_acknowledged: member.is_acknowledged && self.rule == Rule::AcknowledgementSurvivesConnection,
                ..Member::default()
            };
            add_step!(successors, next, "A's link to {name} changes its connection");
        }
        let is_pong_second = matches!(member.answers.0[1], Some(Frame::Pong { .. }));
        for position in 0..=usize::from(self.rule == Rule::PongPassesRevocation && is_pong_second) {
            let mut next = *state;
            let Some(frame) = next.members[index].answers.remove_frame(position) else { continue };
            next.is_deposed |= frame == Frame::Revocation;
            next.members[index].is_acknowledged |= matches!(frame, Frame::Acknowledgement { .. });
            next.members[index].has_confirmed |= state.has_read && self.is_confirmation(frame);
            add_step!(successors, next, "A receives {frame:?} from {name}");
        }
    }

    fn is_confirmation(&self, frame: Frame) -> bool {
        match frame {
            _ if self.rule == Rule::AnyLaterFrame => true,
            Frame::Pong { follows_read } => follows_read || self.rule == Rule::PingInFlight,
            Frame::Acknowledgement { follows_read } => follows_read && self.rule == Rule::LaterPingOrAppend,
            _ => false,
        }
    }

    fn add_member_steps(&self, state: &State, index: usize, successors: &mut Successors<State>) {
        let (member, name) = (state.members[index], MEMBER_NAMES[index]);
        if !member.knows_successor {
            let mut next = State { has_new_write: true, ..*state };
            next.members[index].knows_successor = true;
            if member.follows_on_connection && self.rule != Rule::NoRevocation {
                next.members[index].answers.push_frame(Frame::Revocation);
            }
            let event = if state.has_new_write { "learns of the successor" } else { "is promoted and commits a write" };
            add_step!(successors, next, "{name} {event}");
        }
        if !member.answers.has_room() {
            return;
        }
        if member.answers.count_frames() == 0 {
            let mut next = *state;
            next.members[index].answers.push_frame(Frame::Unrelated);
            add_step!(successors, next, "{name} sends a frame of another partition");
        }
        let mut next = *state;
        let answer = match next.members[index].requests.remove_frame(0) {
            Some(Frame::Ping { follows_read }) => Frame::Pong { follows_read },
            Some(Frame::Append { .. }) if member.knows_successor => Frame::Revocation,
            Some(Frame::Append { follows_read }) => {
                next.members[index].follows_on_connection = true;
                Frame::Acknowledgement { follows_read }
            }
            _ => return,
        };
        next.members[index].answers.push_frame(answer);
        add_step!(successors, next, "{name} answers with {answer:?}");
    }
}

impl Model for ConfirmationModel {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_successors(&self, state: &State, successors: &mut Successors<State>) {
        if state.is_deposed {
            return;
        }
        // Only a read that starts after the new primary's write can be stale.
        if state.has_new_write && !state.has_read {
            add_step!(successors, State { has_read: true, ..*state }, "A evaluates a read");
        }
        let confirmed_count = state.members.iter().filter(|member| member.has_confirmed && member.is_acknowledged).count();
        if confirmed_count >= if self.rule == Rule::OneMember { 1 } else { state.members.len() } {
            add_step!(successors, State { has_stale_read: true, ..*state }, "A answers the read");
        }
        for index in 0..state.members.len() {
            self.add_primary_steps(state, index, successors);
            self.add_member_steps(state, index, successors);
        }
    }

    fn get_violation(&self, state: &State) -> Option<Property> {
        state.has_stale_read.then_some(Property::NoStaleRead)
    }
}

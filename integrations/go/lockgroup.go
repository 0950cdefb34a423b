package tenure

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// maxRenewedLeases is the server's limit for one request.
const maxRenewedLeases = 4096

// LockGroup is one lease for the locks, lock sets and claims that were acquired with it as their
// [LockOptions.Group], until they are released. Its deadline is the earliest of theirs, and the loss of any is the loss of all.
type LockGroup struct {
	client   *Client
	ttl      time.Duration
	lifetime context.Context
	cancel   context.CancelCauseFunc
	mutex    sync.Mutex
	members  map[*hold]struct{}
}

// NewLockGroup creates a group whose locks have the period ttl, or 10 s if that is 0. It sends nothing.
func (c *Client) NewLockGroup(ttl time.Duration) (*LockGroup, error) {
	g := &LockGroup{client: c, ttl: cmp.Or(ttl, defaultTTL), members: map[*hold]struct{}{}}
	if g.ttl < time.Second || g.ttl > time.Hour {
		return nil, wrapError("invalid_argument", fmt.Errorf("ttl must be from 1s to 1h, but is %v", ttl))
	}
	g.lifetime, g.cancel = context.WithCancelCause(c.lifetime)
	go g.renewUntilStopped()
	go g.enforceDeadline()
	return g, nil
}

// Context is canceled at the earliest deadline of the members, or earlier if a renewal is refused,
// the group is released or the client is closed. The members' contexts derive from it.
func (g *LockGroup) Context() context.Context { return g.lifetime }

// TimeLeft returns the time until the earliest deadline, or 0 after a loss or release.
func (g *LockGroup) TimeLeft() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reviewMembers()
}

// IsHeld reads the clock, so it is correct immediately after a pause. Once false, it stays false.
func (g *LockGroup) IsHeld() bool { return g.TimeLeft() > 0 }

// Release releases every member, as [Lock.Release] does. It does nothing after a loss.
// It ends at the first failure, because each further member could take another timeout. The rest expire.
func (g *LockGroup) Release(ctx context.Context) error {
	g.mutex.Lock()
	g.reviewMembers()
	g.cancel(ErrReleased)
	g.mutex.Unlock()
	for _, member := range g.listMembers() {
		if err := member.Release(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *LockGroup) hasEnded() bool { return g != nil && !g.IsHeld() }

// reviewMembers drops the released members, ends the group if one is lost, and returns the time left. It needs the mutex.
func (g *LockGroup) reviewMembers() time.Duration {
	timeLeft := g.ttl * 88 / 100
	for member := range g.members {
		memberTimeLeft := member.TimeLeft()
		switch {
		case memberTimeLeft > 0:
			timeLeft = min(timeLeft, memberTimeLeft)
		case g.lifetime.Err() == nil && context.Cause(member.lifetime) == ErrReleased:
			delete(g.members, member)
		default:
			g.cancel(member.newLossError())
		}
	}
	if g.lifetime.Err() != nil {
		return 0
	}
	return timeLeft
}

// addMember releases the grant of member if the group has ended.
func (g *LockGroup) addMember(ctx context.Context, member *hold) error {
	member.lifetime, member.cancel = context.WithCancelCause(g.lifetime)
	g.mutex.Lock()
	added := g.lifetime.Err() == nil
	if added {
		g.members[member] = struct{}{}
	}
	g.mutex.Unlock()
	if added {
		return nil
	}
	ctx, cancel := detachContext(ctx)
	defer cancel()
	_ = g.client.call(ctx, member.release, &struct{}{}) // If this call fails, the grant expires.
	return &Error{Code: "outcome_unknown", Message: "the lock group ended during the acquisition"}
}

func (g *LockGroup) listMembers() []*hold {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.members))
}

// renewUntilStopped polls, because a new member may be due before the others.
func (g *LockGroup) renewUntilStopped() {
	for sleepFor(g.lifetime, g.ttl/50) {
		if timeLeft := g.TimeLeft(); timeLeft > 0 && computeRenewalDelay(timeLeft, g.ttl) <= 0 {
			g.renewMembers()
		}
	}
}

func (g *LockGroup) renewMembers() {
	members := g.listMembers()
	var leases []string
	for _, member := range members {
		leases = append(leases, member.leases...)
	}
	deadlines := map[string]time.Duration{}
	for chunk := range slices.Chunk(leases, maxRenewedLeases) {
		firstSendTime := readClock()
		var response struct{ Renewed []grant }
		if g.client.call(g.lifetime, newRenewalRequest("/v1/lease-renewals", fields{"leases": chunk}, g.ttl), &response) != nil {
			return
		}
		for _, renewal := range response.Renewed {
			deadlines[renewal.Lease] = renewal.computeDeadline(firstSendTime)
		}
	}
	for _, member := range members {
		deadline := deadlines[member.leases[0]]
		for _, lease := range member.leases {
			deadline = min(deadline, deadlines[lease])
		}
		if deadline == 0 {
			member.cancel(member.newLossError()) // This does nothing to a member that was released meanwhile.
		}
		member.extendDeadline(deadline)
	}
	g.TimeLeft()
}

func (g *LockGroup) enforceDeadline() {
	for timeLeft := g.TimeLeft(); timeLeft > 0; timeLeft = g.TimeLeft() {
		sleepFor(g.lifetime, min(timeLeft, maxSleep))
	}
}

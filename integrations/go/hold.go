package tenure

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrReleased is the cause of a [Lock.Context] that ended by the holder's own release.
var ErrReleased = errors.New("the lock was released")

// hold is the renewal and the holder's deadline of a [Lock], a [LockSet] or a [Lease].
type hold struct {
	client      *Client
	description string
	renewalPath string
	leases      []string
	group       *LockGroup // Renews this hold, unless it is nil.
	parent      *hold      // The lease whose deadline and renewal this lock has, unless it is nil.
	release     request
	ttl         time.Duration
	lifetime    context.Context
	cancel      context.CancelCauseFunc
	released    atomic.Bool
	mutex       sync.Mutex
	deadline    time.Duration // On the scale of readClock.
}

// Context is canceled at the holder's deadline, which precedes any other grant, or earlier
// if a renewal is refused, the lock is released or the client is closed.
func (h *hold) Context() context.Context { return h.lifetime }

// TimeLeft returns the time until the holder's deadline, or 0 after a loss or release.
func (h *hold) TimeLeft() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lifetime.Err() != nil {
		return 0
	}
	if h.parent != nil {
		return h.parent.TimeLeft()
	}
	return max(0, getTimeUntil(h.deadline))
}

// IsHeld reads the clock, so it is correct immediately after a pause. Once false, it stays false.
func (h *hold) IsHeld() bool { return h.TimeLeft() > 0 }

// Release stops the renewal and releases the grant, even if ctx is canceled; its deadline applies.
// It does nothing after a loss or release.
func (h *hold) Release(ctx context.Context) error {
	h.cancel(cmp.Or(h.checkHeld(), ErrReleased))
	if h.released.Load() || context.Cause(h.lifetime) != ErrReleased {
		return nil
	}
	ctx, cancel := detachContext(ctx)
	defer cancel()
	if err := h.client.call(ctx, h.release, &struct{}{}); err != nil && !HasCode(err, "stale_token", "lease_not_found") {
		if h.parent != nil {
			h.parent.cancel(h.parent.newLossError()) // Only the end of the lease would free the grant.
		}
		return err
	}
	h.released.Store(true)
	return nil
}

// detachContext keeps only the deadline of ctx, which may derive from the [Lock.Context] that a release cancels.
func detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithDeadline(context.WithoutCancel(ctx), deadline)
	}
	return context.WithCancel(context.WithoutCancel(ctx))
}

func (h *hold) newLossError() error {
	return &Error{Code: "stale_token", Message: h.description + " is no longer held"}
}

func (h *hold) checkHeld() error {
	if !h.IsHeld() {
		return h.newLossError()
	}
	return nil
}

func (h *hold) startRenewal(ctx context.Context, response grant, firstSendTime time.Duration) (err error) {
	if response.ValidForMillis == 0 {
		return h.newLossError()
	}
	h.deadline = response.computeDeadline(firstSendTime)
	// A wait or a retry can consume the period before the holder has started.
	for getTimeUntil(h.deadline) < h.ttl/2 {
		if h.deadline, err = h.renewLease(ctx); err != nil {
			return err
		}
	}
	if h.group != nil {
		return h.group.addMember(ctx, h)
	}
	h.lifetime, h.cancel = context.WithCancelCause(h.client.lifetime)
	go h.renewUntilStopped()
	go h.enforceDeadline()
	return nil
}

func (h *hold) renewLease(ctx context.Context) (time.Duration, error) {
	firstSendTime := readClock()
	var response grant
	err := h.client.call(ctx, newRenewalRequest(h.renewalPath, fields{}, h.ttl), &response)
	return response.computeDeadline(firstSendTime), err
}

func newRenewalRequest(target string, body fields, ttl time.Duration) request {
	return request{method: "POST", target: target, body: body.encodeJSON(), repeatable: true, attemptTimeout: min(ttl/5, defaultAttemptTimeout)}
}

// computeRenewalDelay renews about every quarter period, because a deadline is 0.88 periods after its request.
func computeRenewalDelay(timeLeft, ttl time.Duration) time.Duration { return timeLeft - ttl*63/100 }

func (h *hold) renewUntilStopped() {
	for sleepFor(h.lifetime, max(computeRenewalDelay(h.TimeLeft(), h.ttl), h.ttl/50)) && h.IsHeld() {
		deadline, err := h.renewLease(h.lifetime)
		if HasCode(err, "lease_not_found") {
			h.cancel(h.newLossError())
		}
		if err == nil {
			h.extendDeadline(deadline)
		}
	}
}

func (h *hold) extendDeadline(deadline time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if readClock() < h.deadline && deadline > h.deadline {
		h.deadline = deadline
	}
}

func (h *hold) enforceDeadline() {
	for h.IsHeld() {
		sleepFor(h.lifetime, min(h.TimeLeft(), maxSleep))
	}
	h.cancel(h.newLossError())
}

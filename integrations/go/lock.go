package tenure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const claimsPath = "/v1/claims"

// ErrReleased is the cause of a [Lock.Context] that ended by the holder's own release.
var ErrReleased = errors.New("the lock was released")

// LockOptions configures an acquisition or a claim.
type LockOptions struct {
	TTL    time.Duration // The lease period: 10 s by default.
	Wait   time.Duration // How long to wait for the lock or a job.
	Holder string        // A label for operators.
}

// Lock is a grant that is renewed in the background until it is released or lost.
type Lock struct {
	Name  string
	Token int64
	Lease string

	client   *Client
	ttl      time.Duration
	lifetime context.Context
	cancel   context.CancelCauseFunc
	released atomic.Bool
	mutex    sync.Mutex
	deadline time.Duration // On the scale of readClock.
}

// Job is a claimed key, and the lock of the same name.
type Job struct {
	Entry
	Lock *Lock
}

type grant struct {
	encodedEntry
	Lock, Lease    string
	Token          int64
	ValidForMillis int64 `json:"valid_for_ms"`
}

// computeDeadline needs no margin: the server has subtracted 12% for a slewed clock.
func (g grant) computeDeadline(firstSendTime time.Duration) time.Duration {
	return firstSendTime + time.Duration(g.ValidForMillis)*time.Millisecond
}

// AcquireLock fails with "lock_held" after options.Wait. ctx limits only the acquisition.
func (c *Client) AcquireLock(ctx context.Context, name string, options LockOptions) (*Lock, error) {
	job, err := c.requestGrant(ctx, buildPath("locks", name), fields{}, options)
	if err != nil {
		return nil, err
	}
	return job.Lock, nil
}

// ClaimNext locks the first unlocked key with the hash-tagged prefix, or returns nil after options.Wait.
func (c *Client) ClaimNext(ctx context.Context, prefix string, options LockOptions) (*Job, error) {
	if err := checkUTF8(prefix); err != nil {
		return nil, err
	}
	job, err := c.requestGrant(ctx, claimsPath, fields{"prefix": prefix}, options)
	if HasCode(err, "not_found") {
		return nil, nil
	}
	return job, err
}

func (c *Client) requestGrant(ctx context.Context, path string, body fields, options LockOptions) (*Job, error) {
	if options.Wait < 0 {
		return nil, wrapError("invalid_argument", fmt.Errorf("options.Wait must be at least 0, but is %v", options.Wait))
	}
	ttl := cmp.Or(options.TTL, 10*time.Second)
	body["ttl_ms"] = ttl.Milliseconds()
	body.setIfNotEmpty("holder", options.Holder)
	waitDeadline := readClock() + min(options.Wait, math.MaxInt64/2)
	possiblyGranted := false
	for {
		firstSendTime := readClock()
		remainingWait := max(0, waitDeadline-firstSendTime)
		// Short requests detect an unresponsive endpoint, and leave half of the retry window for their retries.
		wait := min(remainingWait, ttl/2, retryWindow/2)
		if path != claimsPath {
			body["keep_queued"] = wait < remainingWait
		}
		body["wait_ms"] = wait.Milliseconds()
		var response grant
		err := c.call(ctx, request{method: "POST", target: path, body: body.encodeJSON(), wait: wait}, &response)
		if err == nil {
			possiblyGranted = true
			lock := &Lock{Name: response.Lock, Token: response.Token, Lease: response.Lease, client: c, ttl: ttl}
			if err = lock.startRenewal(ctx, response, firstSendTime); err == nil {
				return &Job{response.decodeEntry(), lock}, nil
			}
		}
		failure := new(Error)
		if errors.As(err, &failure) && failure.Lease != "" {
			// No attempt has returned this grant, so it has no holder. If this call fails, it expires.
			_ = c.call(ctx, request{method: "DELETE", target: buildPath("leases", failure.Lease)}, &struct{}{})
		}
		// After the deadline, a request with wait_id leaves the queue.
		if failure.WaitID != "" {
			body["wait_id"] = failure.WaitID
			continue
		}
		stillQueued := body["wait_id"] != nil && !HasCode(err, "lock_held", "lease_not_found")
		possiblyGranted = possiblyGranted || stillQueued || HasCode(err, "outcome_unknown", "stale_token")
		delete(body, "wait_id")
		// A grant that was never returned has no holder, and expires with its lease.
		retryable := HasCode(err, "lock_held", "not_found", "stale_token", "lease_not_found", "outcome_unknown")
		if !retryable || ctx.Err() != nil || readClock() >= waitDeadline {
			if possiblyGranted && !HasCode(err, "outcome_unknown") {
				err = wrapError("outcome_unknown", err)
			} else if HasCode(err, "lease_not_found") {
				err = wrapError("lock_held", err) // Only the wait's own lease has ended.
			}
			return nil, err
		}
	}
}

// Context is canceled at the holder's deadline, which precedes any other grant, or earlier
// if a renewal is refused, the lock is released or the client is closed.
func (l *Lock) Context() context.Context { return l.lifetime }

// TimeLeft returns the time until the holder's deadline, or 0 after a loss or release.
func (l *Lock) TimeLeft() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() != nil {
		return 0
	}
	return max(0, getTimeUntil(l.deadline))
}

// IsHeld reads the clock, so it is correct immediately after a pause. Once false, it stays false.
func (l *Lock) IsHeld() bool { return l.TimeLeft() > 0 }

// Release stops the renewal and releases the grant, even if ctx is canceled; its deadline applies.
// It does nothing after a loss or release.
func (l *Lock) Release(ctx context.Context) error {
	l.cancel(cmp.Or(l.checkHeld(), ErrReleased))
	if l.released.Load() || context.Cause(l.lifetime) != ErrReleased {
		return nil
	}
	ctx, cancel := detachContext(ctx)
	defer cancel()
	target := buildPath("locks", l.Name) + fields{"token": l.Token}.encodeQuery()
	if err := l.client.call(ctx, request{method: "DELETE", target: target}, &struct{}{}); err != nil && !HasCode(err, "stale_token") {
		return err
	}
	l.released.Store(true)
	return nil
}

// detachContext keeps only the deadline of ctx, which may derive from the [Lock.Context] that a release cancels.
func detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithDeadline(context.WithoutCancel(ctx), deadline)
	}
	return context.WithCancel(context.WithoutCancel(ctx))
}

func (l *Lock) newLossError() error {
	return &Error{Code: "stale_token", Message: fmt.Sprintf("lock %q with token %d is no longer held", l.Name, l.Token)}
}

func (l *Lock) checkHeld() error {
	if !l.IsHeld() {
		return l.newLossError()
	}
	return nil
}

func (l *Lock) startRenewal(ctx context.Context, response grant, firstSendTime time.Duration) (err error) {
	if response.ValidForMillis == 0 {
		return l.newLossError()
	}
	l.deadline = response.computeDeadline(firstSendTime)
	// A wait or a retry can consume the period before the holder has started.
	for getTimeUntil(l.deadline) < l.ttl/2 {
		if l.deadline, err = l.renewLease(ctx); err != nil {
			return err
		}
	}
	l.lifetime, l.cancel = context.WithCancelCause(l.client.lifetime)
	go l.renewUntilStopped()
	go l.enforceDeadline()
	return nil
}

func (l *Lock) renewLease(ctx context.Context) (time.Duration, error) {
	firstSendTime := readClock()
	var response grant
	err := l.client.call(ctx, request{
		method:         "POST",
		target:         buildPath("leases", l.Lease) + "/renew",
		body:           []byte("{}"),
		repeatable:     true,
		attemptTimeout: min(l.ttl/5, defaultAttemptTimeout),
	}, &response)
	return response.computeDeadline(firstSendTime), err
}

func (l *Lock) renewUntilStopped() {
	// A deadline is 0.88 periods after its request, so this renews about every quarter period.
	for sleepFor(l.lifetime, max(l.TimeLeft()-l.ttl*63/100, l.ttl/50)) && l.IsHeld() {
		deadline, err := l.renewLease(l.lifetime)
		if HasCode(err, "lease_not_found") {
			l.cancel(l.newLossError())
		}
		l.mutex.Lock()
		if err == nil && readClock() < l.deadline && deadline > l.deadline {
			l.deadline = deadline
		}
		l.mutex.Unlock()
	}
}

func (l *Lock) enforceDeadline() {
	for l.IsHeld() {
		sleepFor(l.lifetime, min(l.TimeLeft(), maxSleep))
	}
	l.cancel(l.newLossError())
}

package tenure

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	claimsPath = "/v1/claims"
	defaultTTL = 10 * time.Second
)

// LockMode is how much of a lock a grant takes. The zero value is exclusive.
type LockMode struct {
	Shared  bool // Excludes only exclusive holders.
	Permits int  // The lock's capacity, which all its holders must state alike.
	Weight  int  // How many of the Permits the grant takes: 1 by default.
}

func (m LockMode) addFields(body fields) fields {
	if m.Shared {
		body["shared"] = true
	}
	if m.Permits != 0 {
		body["permits"] = m.Permits
	}
	if m.Weight != 0 {
		body["weight"] = m.Weight
	}
	return body
}

// LockOptions configures an acquisition or a claim.
type LockOptions struct {
	TTL    time.Duration // The lease period: 10 s by default.
	Wait   time.Duration // How long to wait for the lock or a job.
	Holder string        // A label for operators.
	Mode   LockMode      // Exclusive by default, and always for a claim.
	Group  *LockGroup    // The group that the grant joins, whose period it has.
	// For AcquireLock, instead of TTL and Group: a lease of the lock's partition, with which the grant ends.
	// It is lost if the outcome of the acquisition or of the release is unknown.
	Lease *Lease
}

func (o LockOptions) checkWait() error {
	if o.Wait < 0 {
		return wrapError("invalid_argument", fmt.Errorf("options.Wait must be at least 0, but is %v", o.Wait))
	}
	return nil
}

// selectTTL fails unless the options' group, if any, can take a grant of c.
func (o LockOptions) selectTTL(c *Client) (time.Duration, error) {
	switch {
	case o.Lease != nil:
		return 0, wrapError("invalid_argument", errors.New("options.Lease applies only to AcquireLock"))
	case o.Group == nil:
		return cmp.Or(o.TTL, defaultTTL), nil
	case o.Group.client != c:
		return 0, wrapError("invalid_argument", errors.New("options.Group was not created by this client"))
	case o.TTL != 0 && o.TTL != o.Group.ttl:
		return 0, wrapError("invalid_argument", fmt.Errorf("options.TTL is %v, but that of options.Group is %v", o.TTL, o.Group.ttl))
	case !o.Group.IsHeld():
		return 0, &Error{Code: "lease_not_found", Message: "the lock group has ended"}
	}
	return o.Group.ttl, nil
}

// Lock is a grant that is renewed in the background until it is released or lost.
type Lock struct {
	Name  string
	Token int64
	Lease string
	hold
}

func (c *Client) newLock(response grant, ttl time.Duration) *Lock {
	return &Lock{Name: response.Lock, Token: response.Token, Lease: response.Lease, hold: hold{
		client:      c,
		description: fmt.Sprintf("lock %q with token %d", response.Lock, response.Token),
		renewalPath: buildPath("leases", response.Lease) + "/renew",
		leases:      []string{response.Lease},
		release:     request{method: "DELETE", target: buildPath("locks", response.Lock) + fields{"token": response.Token}.encodeQuery()},
		ttl:         ttl,
	}}
}

// Job is a claimed key, and the lock of the same name.
type Job struct {
	Entry
	Lock    *Lock
	Attempt int64 // The claims since the key was last written, with this one.
}

// ClaimOption configures [Client.ClaimNext].
type ClaimOption func(fields) error

// WithDeadLetter makes a claim move each job that has had maxAttempts claims to prefix, and take the next.
func WithDeadLetter(maxAttempts int, prefix string) ClaimOption {
	return func(f fields) error {
		f["max_attempts"], f["dead_letter"] = maxAttempts, prefix
		return checkUTF8(prefix)
	}
}

type grant struct {
	encodedEntry
	Lock, Lease    string
	Token          int64
	Attempt        int64
	ValidForMillis int64 `json:"valid_for_ms"`
}

// computeDeadline needs no margin: the server has subtracted 12% for a slewed clock.
func (g grant) computeDeadline(firstSendTime time.Duration) time.Duration {
	return firstSendTime + time.Duration(g.ValidForMillis)*time.Millisecond
}

// AcquireLock fails with "lock_held" after options.Wait. ctx limits only the acquisition.
func (c *Client) AcquireLock(ctx context.Context, name string, options LockOptions) (*Lock, error) {
	if options.Lease != nil {
		return options.Lease.acquireLock(ctx, c, name, options)
	}
	job, err := c.requestGrant(ctx, buildPath("locks", name), fields{}, options)
	if err != nil {
		return nil, err
	}
	return job.Lock, nil
}

// RevokeLock blocks the renewals of a grant's lease, so the lock moves at its holder's deadline.
func (c *Client) RevokeLock(ctx context.Context, name string, token int64) error {
	target := buildPath("locks", name) + fields{"token": token}.encodeQuery()
	// The client's own secret would free one of its locks under the holder.
	return c.call(ctx, request{method: "DELETE", target: target, releaseSecret: rand.Text()}, &struct{}{})
}

// ClaimNext locks the first unlocked key with the hash-tagged prefix, or returns nil after options.Wait.
func (c *Client) ClaimNext(ctx context.Context, prefix string, options LockOptions, claimOptions ...ClaimOption) (*Job, error) {
	body, err := fields{"prefix": prefix}, checkUTF8(prefix)
	for _, option := range claimOptions {
		err = cmp.Or(err, option(body))
	}
	if err != nil {
		return nil, err
	}
	job, err := c.requestGrant(ctx, claimsPath, body, options)
	if HasCode(err, "not_found") {
		return nil, nil
	}
	return job, err
}

// RetryLater releases job, which is not claimed again for delay and keeps its attempts.
func (c *Client) RetryLater(ctx context.Context, job *Job, delay time.Duration) error {
	_, err := c.BeginTransaction().Delay(job.Key, delay).Release(job.Lock).Commit(ctx)
	return err
}

func (c *Client) requestGrant(ctx context.Context, path string, body fields, options LockOptions) (*Job, error) {
	if err := options.checkWait(); err != nil {
		return nil, err
	}
	ttl, err := options.selectTTL(c)
	if err != nil {
		return nil, err
	}
	body["ttl_ms"] = ttl.Milliseconds()
	body.setIfNotEmpty("holder", options.Holder)
	options.Mode.addFields(body)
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
			lock := c.newLock(response, ttl)
			lock.group = options.Group
			if err = lock.startRenewal(ctx, response, firstSendTime); err == nil {
				return &Job{response.decodeEntry(), lock, response.Attempt}, nil
			}
		}
		failure := new(Error)
		errors.As(err, &failure)
		unusedLease := failure.Lease
		if response.ValidForMillis == 0 {
			// A server that was too late to renew the grant leaves it held.
			unusedLease = cmp.Or(unusedLease, response.Lease)
		}
		if unusedLease != "" {
			// No attempt has returned this grant, so it has no holder. If this call fails, it expires.
			_ = c.call(ctx, request{method: "DELETE", target: buildPath("leases", unusedLease)}, &struct{}{})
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
		if !retryable || ctx.Err() != nil || options.Group.hasEnded() || readClock() >= waitDeadline {
			if possiblyGranted && !HasCode(err, "outcome_unknown") {
				err = wrapError("outcome_unknown", err)
			} else if HasCode(err, "lease_not_found") {
				err = wrapError("lock_held", err) // Only the wait's own lease has ended.
			}
			return nil, err
		}
	}
}

package tenure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	// maxLeasedRequestWait bounds how long a canceled acquisition under a lease stays in the queue.
	maxLeasedRequestWait = time.Second
	// refusalDelay paces a wait whose lease already holds or waits for the lock, which is refused at once.
	refusalDelay = 100 * time.Millisecond
)

// Lease is a lease of one partition, which is renewed in the background until it is released or lost.
// The keys and locks that are attached to it end with it.
type Lease struct {
	ID string
	hold
}

// GrantLease creates a lease in the partition of partitionKey, which is a key or a hash tag.
// Its period is ttl, or 10 s if that is 0. ctx limits only the grant.
func (c *Client) GrantLease(ctx context.Context, partitionKey string, ttl time.Duration) (*Lease, error) {
	if err := checkUTF8(partitionKey); err != nil {
		return nil, err
	}
	ttl = cmp.Or(ttl, defaultTTL)
	body := fields{"partition_key": partitionKey, "ttl_ms": ttl.Milliseconds()}
	firstSendTime := readClock()
	var response grant
	if err := c.call(ctx, request{method: "POST", target: "/v1/leases", body: body.encodeJSON()}, &response); err != nil {
		return nil, err
	}
	path := buildPath("leases", response.Lease)
	lease := &Lease{ID: response.Lease, hold: hold{
		client:      c,
		description: "lease " + response.Lease,
		renewalPath: path + "/renew",
		release:     request{method: "DELETE", target: path},
		ttl:         ttl,
	}}
	if err := lease.startRenewal(ctx, response, firstSendTime); err != nil {
		return nil, err
	}
	return lease, nil
}

// WithLease makes the key of a put end with a lease of its partition: [Lease.ID] or [Lock.Lease].
func WithLease(leaseID string) WriteOption {
	return func(f fields) error {
		f["lease"] = leaseID
		return nil
	}
}

// RenewLease restarts the period of a lease once. It fails with "lease_not_found" if that has ended or is revoked.
func (c *Client) RenewLease(ctx context.Context, leaseID string) error {
	return c.call(ctx, request{method: "POST", target: buildPath("leases", leaseID) + "/renew", repeatable: true}, &struct{}{})
}

// RevokeLease blocks the renewals of a lease, so it ends at its holder's deadline.
func (c *Client) RevokeLease(ctx context.Context, leaseID string) error {
	return c.call(ctx, request{method: "POST", target: buildPath("leases", leaseID) + "/revoke"}, &struct{}{})
}

// acquireLock completes a canceled acquisition in the background, because a late grant would last as long as the lease.
func (l *Lease) acquireLock(ctx context.Context, c *Client, name string, options LockOptions) (*Lock, error) {
	if l.client != c || options.TTL != 0 || options.Group != nil {
		return nil, wrapError("invalid_argument", errors.New("options.Lease must have been granted by this client, and excludes TTL and Group"))
	}
	if err := options.checkWait(); err != nil {
		return nil, err
	}
	type result struct {
		lock *Lock
		err  error
	}
	results := make(chan result)
	if ctx.Err() == nil {
		go func() {
			lock, err := l.requestLock(ctx, name, options)
			select {
			case results <- result{lock, err}:
			case <-ctx.Done():
				if lock != nil {
					_ = lock.Release(context.Background()) // A failure gives the lease up.
				}
			}
		}()
	}
	select {
	case r := <-results:
		return r.lock, r.err
	case <-ctx.Done():
		return nil, wrapTransportError(ctx.Err())
	}
}

// requestLock leaves the queue once ctx has ended. It gives the lease up if that may hold the lock after a failure,
// because only its end would free that grant.
func (l *Lease) requestLock(ctx context.Context, name string, options LockOptions) (*Lock, error) {
	body := options.Mode.addFields(fields{"lease": l.ID})
	body.setIfNotEmpty("holder", options.Holder)
	waitDeadline := readClock() + min(options.Wait, math.MaxInt64/2)
	for l.IsHeld() {
		if ctx.Err() != nil {
			waitDeadline = 0
		}
		remainingWait := max(0, getTimeUntil(waitDeadline))
		wait := min(remainingWait, l.ttl/2, maxLeasedRequestWait)
		body["wait_ms"], body["keep_queued"] = wait.Milliseconds(), wait < remainingWait
		var response grant
		err := l.client.call(l.lifetime, request{method: "POST", target: buildPath("locks", name), body: body.encodeJSON(), wait: wait}, &response)
		if err == nil {
			lock := l.client.newLock(response, l.ttl)
			lock.parent = &l.hold
			lock.lifetime, lock.cancel = context.WithCancelCause(l.lifetime)
			return lock, nil
		}
		failure := new(Error)
		errors.As(err, &failure)
		switch {
		case !l.IsHeld():
		case failure.WaitID != "":
			body["wait_id"] = failure.WaitID
		case HasCode(err, "lock_held", "stale_token"):
			if readClock() >= waitDeadline || !sleepFor(ctx, refusalDelay) {
				return nil, &Error{Code: "lock_held", Message: failure.Message}
			}
			delete(body, "wait_id")
		case HasCode(err, "outcome_unknown") || (body["wait_id"] != nil && !HasCode(err, "lease_not_found")):
			l.cancel(l.newLossError())
			return nil, wrapError("outcome_unknown", err)
		default:
			return nil, err
		}
	}
	return nil, &Error{Code: "lease_not_found", Message: fmt.Sprintf("lease %s has ended", l.ID)}
}

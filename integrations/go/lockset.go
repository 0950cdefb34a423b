package tenure

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// maxSetRequestWait is the server's limit. A set keeps its queue positions only within one request.
const maxSetRequestWait = time.Hour

// LockSet is the grants of several locks as one hold, which is renewed in the background until it is released or lost.
type LockSet struct {
	Tokens map[string]int64 // By lock name.
	hold
}

// AcquireAll acquires all locks, in options.Mode, or none. Sets never deadlock with each other.
// It fails with "lock_held" after options.Wait. ctx limits only the acquisition.
func (c *Client) AcquireAll(ctx context.Context, names []string, options LockOptions) (*LockSet, error) {
	return c.acquireSet(ctx, names, func(string) LockMode { return options.Mode }, options)
}

// AcquireAllInModes is like [Client.AcquireAll], with a mode for each lock.
func (c *Client) AcquireAllInModes(ctx context.Context, modes map[string]LockMode, options LockOptions) (*LockSet, error) {
	return c.acquireSet(ctx, slices.Sorted(maps.Keys(modes)), func(name string) LockMode { return modes[name] }, options)
}

func (c *Client) acquireSet(ctx context.Context, names []string, getMode func(string) LockMode, options LockOptions) (*LockSet, error) {
	if err := options.checkWait(); err != nil {
		return nil, err
	}
	var err error
	if options.TTL, err = options.selectTTL(c); err != nil {
		return nil, err
	}
	locks := []fields{}
	for _, name := range names {
		if err := checkUTF8(name); err != nil {
			return nil, err
		}
		locks = append(locks, getMode(name).addFields(fields{"lock": name}))
	}
	waitDeadline := readClock() + min(options.Wait, math.MaxInt64/2)
	for {
		secret := rand.Text()
		options.Wait = min(max(0, getTimeUntil(waitDeadline)), maxSetRequestWait)
		set, err := c.requestSet(ctx, locks, secret, options)
		if !HasCode(err, "outcome_unknown") {
			if HasCode(err, "lock_held") && readClock() < waitDeadline {
				continue
			}
			return set, err
		}
		cancellation := request{
			method:     "POST",
			target:     "/v1/lock-set-cancellations",
			body:       fields{"locks": locks, "unique_secret": secret}.encodeJSON(),
			repeatable: true,
		}
		if ctx.Err() != nil {
			// The server releases the locks when it sees the closed connection, unless it has answered already.
			go c.call(context.WithoutCancel(ctx), cancellation, &struct{}{})
			return nil, err
		}
		if c.call(ctx, cancellation, &struct{}{}) != nil || options.Group.hasEnded() || readClock() >= waitDeadline+c.timeout {
			return nil, err
		}
	}
}

// requestSet fails with "outcome_unknown" if a lock may be held under secret.
func (c *Client) requestSet(ctx context.Context, locks []fields, secret string, options LockOptions) (*LockSet, error) {
	ttl := options.TTL
	body := fields{"locks": locks, "unique_secret": secret, "ttl_ms": ttl.Milliseconds(), "wait_ms": options.Wait.Milliseconds()}
	body.setIfNotEmpty("holder", options.Holder)
	var response struct {
		grant
		Set   string
		Locks []grant
	}
	firstSendTime := readClock()
	acquisition := request{method: "POST", target: "/v1/lock-sets", body: body.encodeJSON(), sendOnce: true, wait: options.Wait}
	if err := c.call(ctx, acquisition, &response); err != nil {
		return nil, err
	}
	path := buildPath("lock-sets", response.Set)
	set := &LockSet{Tokens: map[string]int64{}, hold: hold{
		client:      c,
		description: fmt.Sprintf("the set of %d locks with %q", len(locks), locks[0]["lock"]),
		renewalPath: path + "/renew",
		group:       options.Group,
		release:     request{method: "DELETE", target: path, repeatable: true, releaseSecret: secret},
		ttl:         ttl,
	}}
	for _, lock := range response.Locks {
		set.Tokens[lock.Lock] = lock.Token
		set.leases = append(set.leases, lock.Lease)
	}
	if err := set.startRenewal(ctx, response.grant, firstSendTime); err != nil {
		return nil, wrapError("outcome_unknown", err)
	}
	return set, nil
}

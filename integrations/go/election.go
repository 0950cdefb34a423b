package tenure

import (
	"context"
	"iter"
	"math"
	"time"
)

// Leader is a leader as others see it.
type Leader struct {
	Candidate string
	Term      int64 // Larger than that of every earlier leader.
}

// Campaign blocks until candidate is elected, first in first out, or ctx ends. The result is the lock election,
// with the period ttl, or 10 s if that is 0. Its token is the term, and its release resigns.
func (c *Client) Campaign(ctx context.Context, election, candidate string, ttl time.Duration) (*Lock, error) {
	return c.AcquireLock(ctx, election, LockOptions{TTL: ttl, Wait: math.MaxInt64, Holder: candidate})
}

// GetLeader returns nil if election has no leader.
func (c *Client) GetLeader(ctx context.Context, election string) (*Leader, error) {
	lock, err := c.GetLockInfo(ctx, election)
	if lock == nil {
		return nil, err
	}
	return &Leader{lock.Grants[0].Holder, lock.Grants[0].Token}, nil
}

// ObserveLeader yields the leader or nil, and then each change. It reads the latest leader, so it may skip
// a short term. It ends after an error.
func (c *Client) ObserveLeader(ctx context.Context, election string) iter.Seq2[*Leader, error] {
	return func(yield func(*Leader, error) bool) {
		const unknownTerm, noTerm = -1, 0
		lastTerm := int64(unknownTerm)
		for batch, err := range c.Watch(ctx, WatchOptions{Lock: election}) {
			if err == nil && lastTerm != unknownTerm && len(batch.Changes) == 0 {
				continue
			}
			var leader *Leader
			if err == nil {
				leader, err = c.GetLeader(ctx, election)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			term := int64(noTerm)
			if leader != nil {
				term = leader.Term
			}
			if term != lastTerm && !yield(leader, nil) {
				return
			}
			lastTerm = term
		}
	}
}

package tenure

import (
	"context"
	"iter"
	"time"
)

const maxLockPageSize = 1000

// Waiter is the lease that waits for a lock. Permits and Weight are 0 for an exclusive request.
type Waiter struct {
	Lease, Holder, Principal, Address string
	Permits, Weight                   int
}

// Grant is one grant of a lock. Permits and Weight are 0 if it is exclusive.
type Grant struct {
	Token                             int64
	Lease, Holder, Principal, Address string
	Permits, Weight                   int
	TimeLeft                          time.Duration // An estimate, from which no deadline may be counted.
}

// LockInfo is the servers' view of a held lock.
type LockInfo struct {
	Name        string
	Grants      []Grant // Oldest first.
	WaiterCount int
	Waiters     []Waiter // The first 100, and none in a listing.
}

// milliseconds is a duration in JSON.
type milliseconds int64

func (m milliseconds) toDuration() time.Duration { return time.Duration(m) * time.Millisecond }

type encodedGrant struct {
	Grant
	TimeLeftMillis milliseconds `json:"time_left_ms"`
}

type encodedLock struct {
	encodedGrant
	Lock    string
	Waiters int
	Holders []encodedGrant
	Queue   []Waiter
}

func (e encodedLock) decodeLock() LockInfo {
	lock := LockInfo{Name: e.Lock, WaiterCount: e.Waiters, Waiters: e.Queue}
	if len(e.Holders) == 0 {
		e.Holders = []encodedGrant{e.encodedGrant}
	}
	for _, holder := range e.Holders {
		holder.TimeLeft = holder.TimeLeftMillis.toDuration()
		lock.Grants = append(lock.Grants, holder.Grant)
	}
	return lock
}

// findResource reports whether target exists, and decodes it into result.
func (c *Client) findResource(ctx context.Context, target, absenceCode string, result any) (bool, error) {
	err := c.call(ctx, request{method: "GET", target: target, repeatable: true}, result)
	if HasCode(err, absenceCode) {
		return false, nil
	}
	return err == nil, err
}

// GetLockInfo returns nil if the lock is free.
func (c *Client) GetLockInfo(ctx context.Context, name string) (*LockInfo, error) {
	var response encodedLock
	if found, err := c.findResource(ctx, buildPath("locks", name), "not_found", &response); !found {
		return nil, err
	}
	lock := response.decodeLock()
	return &lock, nil
}

// ListLocks yields the held locks with prefix in order of name, and ends after an error. The listing is not a snapshot.
func (c *Client) ListLocks(ctx context.Context, prefix string) iter.Seq2[LockInfo, error] {
	return func(yield func(LockInfo, error) bool) {
		query := fields{"prefix": prefix, "limit": maxLockPageSize}
		for {
			var page struct {
				Locks          []encodedLock
				NextStartAfter string `json:"next_start_after"`
			}
			if err := c.call(ctx, request{method: "GET", target: "/v1/locks" + query.encodeQuery(), repeatable: true}, &page); err != nil {
				yield(LockInfo{}, err)
				return
			}
			for _, lock := range page.Locks {
				if !yield(lock.decodeLock(), nil) {
					return
				}
			}
			if page.NextStartAfter == "" {
				return
			}
			query["start_after"] = page.NextStartAfter
		}
	}
}

// CheckToken reports whether token is that of a live grant of the lock name.
func (c *Client) CheckToken(ctx context.Context, name string, token int64) (bool, error) {
	return c.findResource(ctx, buildPath("grants", name)+fields{"token": token}.encodeQuery(), "stale_token", &struct{}{})
}

// LeaseInfo is the servers' view of a lease.
type LeaseInfo struct {
	ID          string        `json:"lease"`
	TTL         time.Duration // The period.
	TimeLeft    time.Duration // An estimate, from which no deadline may be counted.
	Revoked     bool          // Its renewals are refused.
	Keys, Locks []string
}

// GetLeaseInfo returns nil if the lease has ended.
func (c *Client) GetLeaseInfo(ctx context.Context, leaseID string) (*LeaseInfo, error) {
	var response struct {
		LeaseInfo
		TTLMillis      milliseconds `json:"ttl_ms"`
		TimeLeftMillis milliseconds `json:"time_left_ms"`
	}
	if found, err := c.findResource(ctx, buildPath("leases", leaseID), "lease_not_found", &response); !found {
		return nil, err
	}
	response.TTL, response.TimeLeft = response.TTLMillis.toDuration(), response.TimeLeftMillis.toDuration()
	return &response.LeaseInfo, nil
}

// ConsumerStatus is a named consumer in a listing.
type ConsumerStatus struct {
	Name                  string
	InstanceCount         int           `json:"instances"`
	LagRecords            int64         `json:"lag_records"` // The log records after its cursor.
	Lag                   time.Duration // The age of the oldest of them.
	Retention             time.Duration
	ExpiredPartitions     int  `json:"expired_partitions"`
	UnavailablePartitions int  `json:"unavailable_partitions"`
	SnapshotPartitions    int  `json:"snapshot_partitions"`
	AtRisk                bool `json:"at_risk"`
	Warning               string
}

// ListConsumers returns every consumer in order of name. It needs admin permission.
func (c *Client) ListConsumers(ctx context.Context) ([]ConsumerStatus, error) {
	var response struct {
		Consumers []struct {
			ConsumerStatus
			LagMillis       milliseconds `json:"lag_ms"`
			RetentionMillis milliseconds `json:"retention_ms"`
		}
	}
	if err := c.call(ctx, request{method: "GET", target: "/v1/consumers?fresh=true", repeatable: true}, &response); err != nil {
		return nil, err
	}
	var statuses []ConsumerStatus
	for _, row := range response.Consumers {
		row.Lag, row.Retention = row.LagMillis.toDuration(), row.RetentionMillis.toDuration()
		statuses = append(statuses, row.ConsumerStatus)
	}
	return statuses, nil
}

// ShardStatus is the owner and the lag of a consumer's shard.
type ShardStatus struct {
	Index                 int    `json:"shard"`
	Owner                 string // The label of an instance, or empty.
	LagRecords            int64  `json:"lag_records"`
	Lag                   time.Duration
	ExpiredPartitions     int `json:"expired_partitions"`
	UnavailablePartitions int `json:"unavailable_partitions"`
}

// ConsumerInfo has the shards of a named consumer.
type ConsumerInfo struct {
	SnapshotComplete bool // All instances have committed their snapshots.
	Shards           []ShardStatus
}

// GetConsumerInfo returns nil if the consumer does not exist.
func (c *Client) GetConsumerInfo(ctx context.Context, name string) (*ConsumerInfo, error) {
	var response struct {
		SnapshotComplete bool `json:"snapshot_complete"`
		Shards           []struct {
			ShardStatus
			LagMillis milliseconds `json:"lag_ms"`
		}
	}
	if found, err := c.findResource(ctx, buildPath("consumers", name), "not_found", &response); !found {
		return nil, err
	}
	consumer := &ConsumerInfo{SnapshotComplete: response.SnapshotComplete}
	for _, row := range response.Shards {
		row.Lag = row.LagMillis.toDuration()
		consumer.Shards = append(consumer.Shards, row.ShardStatus)
	}
	return consumer, nil
}

package main

import (
	"context"
	"log"

	tenure "tenure.internal/tenure.git/integrations/go"
)

func encodeLeader(leader *tenure.Leader) any {
	if leader == nil {
		return nil
	}
	return []any{leader.Candidate, leader.Term}
}

func encodeLock(lock tenure.LockInfo) object {
	grants, waiters := [][]any{}, []string{}
	for _, grant := range lock.Grants {
		grants = append(grants, []any{grant.Token, grant.Lease, grant.Holder, grant.Principal, grant.Weight})
	}
	for _, waiter := range lock.Waiters {
		waiters = append(waiters, waiter.Holder)
	}
	return object{"name": lock.Name, "grants": grants, "time_left": lock.Grants[0].TimeLeft.Seconds(), "waiter_count": lock.WaiterCount, "waiters": waiters}
}

// runManagementCommand runs the commands that keep no state in the adapter.
func runManagementCommand(ctx context.Context, client *tenure.Client, c command) (any, error) {
	switch c.Operation {
	case "get_leader":
		leader, err := client.GetLeader(ctx, c.Key)
		return encodeLeader(leader), err
	case "get_lock_info":
		lock, err := client.GetLockInfo(ctx, c.Key)
		if lock == nil {
			return nil, err
		}
		return encodeLock(*lock), nil
	case "list_locks":
		locks := []object{}
		for lock, err := range client.ListLocks(ctx, c.Key) {
			if err != nil {
				return nil, err
			}
			locks = append(locks, encodeLock(lock))
		}
		return locks, nil
	case "check_token":
		return client.CheckToken(ctx, c.Key, c.FencingToken)
	case "revoke_lock":
		return nil, client.RevokeLock(ctx, c.Key, c.FencingToken)
	case "get_lease_info":
		lease, err := client.GetLeaseInfo(ctx, c.Lease)
		if lease == nil {
			return nil, err
		}
		return object{"id": lease.ID, "ttl": lease.TTL.Seconds(), "time_left": lease.TimeLeft.Seconds(), "revoked": lease.Revoked, "keys": lease.Keys, "locks": lease.Locks}, nil
	case "renew_lease":
		return nil, client.RenewLease(ctx, c.Lease)
	case "revoke_lease":
		return nil, client.RevokeLease(ctx, c.Lease)
	case "list_consumers":
		statuses, err := client.ListConsumers(ctx)
		encoded := object{}
		for _, status := range statuses {
			encoded[status.Name] = []any{status.InstanceCount, status.LagRecords, status.Retention.Seconds()}
		}
		return encoded, err
	case "get_consumer_info":
		consumer, err := client.GetConsumerInfo(ctx, c.Consumer)
		if consumer == nil {
			return nil, err
		}
		shards := [][]any{}
		for _, shard := range consumer.Shards {
			shards = append(shards, []any{shard.Index, shard.Owner, shard.LagRecords})
		}
		return object{"snapshot_complete": consumer.SnapshotComplete, "shards": shards}, nil
	case "reset_consumer":
		if c.Cursor != "" {
			return nil, client.ResetConsumerToCursor(ctx, c.Consumer, c.Cursor)
		}
		return nil, client.ResetConsumer(ctx, c.Consumer, c.Start)
	case "skip_change":
		return nil, client.SkipChange(ctx, c.Consumer, c.ChangeID)
	case "delete_consumer":
		return client.DeleteConsumer(ctx, c.Consumer)
	}
	log.Fatalf("unknown operation %q", c.Operation)
	return nil, nil
}

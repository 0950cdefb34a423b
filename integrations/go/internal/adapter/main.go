// Command adapter runs the conformance suite's commands, one JSON object per line, on the Go client.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"iter"
	"log"
	"os"
	"time"

	tenure "tenure.internal/tenure.git/integrations/go"
)

type command struct {
	Operation, Key, Value, Cursor, Start, Consumer, Token string
	CAFile                                                string `json:"ca_file"`
	EndBefore                                             string `json:"end_before"`
	Limit, Permits, Weight                                int
	Endpoints, Keys                                       []string
	Timeout, TTL, Wait                                    float64
	Version                                               *int64
	Min, Max                                              *int64
	DeadLetter                                            string `json:"dead_letter"`
	MaxAttempts                                           int    `json:"max_attempts"`
	Delay                                                 float64
	Expected                                              string
	Fenced, Finite, Grouped, Reverse, Shared              bool
	Leased                                                bool
	Holder, Label, Lease                                  string
	Prefixes                                              []string
	Partitions                                            []int
	SnapshotIfExpired                                     bool   `json:"snapshot_if_expired"`
	MaxBatchChanges                                       int    `json:"max_batch_changes"`
	FencingToken                                          int64  `json:"fencing_token"`
	ChangeID                                              string `json:"change_id"`
}

type object = map[string]any

// hold is a lock, a lock set, a lock group or a lease.
type hold interface {
	Context() context.Context
	IsHeld() bool
	TimeLeft() time.Duration
	Release(context.Context) error
}

type adapter struct {
	client         *tenure.Client
	lock           *tenure.Lock
	set            *tenure.LockSet
	group          *tenure.LockGroup
	hold           hold
	job            *tenure.Job
	readBatch      func() (tenure.Batch, error, bool)
	lease          *tenure.Lease
	shardBatch     *tenure.ShardBatch
	readShardBatch func() (*tenure.ShardBatch, error, bool)
	readLeader     func() (*tenure.Leader, error, bool)
}

var decoder, encoder = json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)

func sendCallback(name string, shard tenure.Shard) (string, error) {
	var reply command
	err := errors.Join(encoder.Encode(object{"callback": name, "shard": shard.Index, "token": shard.Token}), decoder.Decode(&reply))
	return reply.Cursor, err
}

func encodeChanges(changes []tenure.Change) []object {
	encoded := []object{}
	for _, c := range changes {
		encoded = append(encoded, object{"id": c.ID, "partition": c.Partition, "kind": c.Kind, "key": c.Key, "snapshot": c.Snapshot, "value": hex.EncodeToString(c.Value)})
	}
	return encoded
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func encodeEntry(entry tenure.Entry) object {
	return object{"key": entry.Key, "value": hex.EncodeToString(entry.Value), "version": entry.Version}
}

func encodeEntries(entries map[string]tenure.Entry) object {
	encoded := object{}
	for key, entry := range entries {
		encoded[key] = encodeEntry(entry)
	}
	return encoded
}

func (a *adapter) runCommand(ctx context.Context, c command) (any, error) {
	value, err := hex.DecodeString(c.Value)
	if err != nil {
		return nil, err
	}
	var options []tenure.WriteOption
	if c.Version != nil {
		options = append(options, tenure.IfVersion(*c.Version))
	}
	if c.Fenced {
		options = append(options, tenure.FencedBy(a.lock))
	}
	if c.TTL != 0 {
		options = append(options, tenure.WithTTL(toDuration(c.TTL)))
	}
	if c.Min != nil {
		options = append(options, tenure.AtLeast(*c.Min))
	}
	if c.Max != nil {
		options = append(options, tenure.AtMost(*c.Max))
	}
	lockOptions := tenure.LockOptions{TTL: toDuration(c.TTL), Wait: toDuration(c.Wait), Holder: c.Holder}
	lockOptions.Mode = tenure.LockMode{Shared: c.Shared, Permits: c.Permits, Weight: c.Weight}
	if c.Grouped {
		lockOptions.Group = a.group
	}
	feedOptions := tenure.FeedOptions{Start: c.Start, Cursor: c.Cursor, Prefix: c.Key, UntilCaughtUp: c.Finite}
	feedOptions.Prefixes, feedOptions.Partitions, feedOptions.SnapshotIfExpired = c.Prefixes, c.Partitions, c.SnapshotIfExpired
	var consumerOptions []tenure.ConsumerOption
	if c.Label != "" {
		consumerOptions = append(consumerOptions, tenure.WithLabel(c.Label))
	}
	if c.MaxBatchChanges != 0 {
		consumerOptions = append(consumerOptions, tenure.WithMaxBatchChanges(c.MaxBatchChanges))
	}
	if c.Leased {
		options, lockOptions.Lease = append(options, tenure.WithLease(a.lease.ID)), a.lease
	}
	switch c.Operation {
	case "connect":
		config := tenure.Config{Endpoints: c.Endpoints, AccessToken: c.Token, Timeout: toDuration(c.Timeout)}
		if c.CAFile != "" {
			authority, err := os.ReadFile(c.CAFile)
			if err != nil {
				return nil, err
			}
			config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
			config.TLS.RootCAs.AppendCertsFromPEM(authority)
		}
		a.client, err = tenure.NewClient(config)
	case "close":
		a.client.Close()
	case "get":
		entry, err := a.client.Get(ctx, c.Key)
		if entry == nil {
			return nil, err
		}
		return encodeEntry(*entry), nil
	case "put":
		return a.client.Put(ctx, c.Key, value, options...)
	case "delete":
		return a.client.Delete(ctx, c.Key, options...)
	case "increment":
		return a.client.Increment(ctx, c.Key, 1, options...)
	case "get_ttl":
		entry, err := a.client.Get(ctx, c.Key)
		if err != nil {
			return nil, err
		}
		return entry.TTL.Seconds(), nil
	case "get_all_atomically":
		entries, err := a.client.GetAllAtomically(ctx, c.Keys...)
		return encodeEntries(entries), err
	case "get_all":
		entries, err := a.client.GetAll(ctx, c.Keys...)
		return encodeEntries(entries), err
	case "put_all":
		values := map[string][]byte{}
		for _, key := range c.Keys {
			values[key] = value
		}
		return a.client.PutAll(ctx, values)
	case "delete_all":
		return a.client.DeleteAll(ctx, c.Keys...)
	case "swap":
		expected, _ := hex.DecodeString(c.Expected)
		commit, err := a.client.BeginTransaction().IfValue(c.Key, expected).Get(c.Key).Get(c.Key+"count").
			Put(c.Key, value).Increment(c.Key+"count", 1, options...).Commit(ctx)
		return encodeEntries(commit.Values), err
	case "put_all_atomically":
		transaction := a.client.BeginTransaction()
		for _, key := range c.Keys {
			transaction.Put(key, value, options...)
		}
		commit, err := transaction.Commit(ctx)
		return commit.Version, err
	case "transfer":
		commit, err := a.client.BeginTransaction().Increment(c.Key, -1, options...).Increment(c.Keys[0], 1).Commit(ctx)
		return object{"version": commit.Version, "counters": commit.Counters, "id": commit.TransactionID}, err
	case "scan":
		keys := []string{}
		for entry, err := range a.client.Scan(ctx, c.Key, tenure.ScanOptions{EndBefore: c.EndBefore, Reverse: c.Reverse, Limit: c.Limit}) {
			if err != nil {
				return nil, err
			}
			keys = append(keys, entry.Key)
		}
		return keys, nil
	case "delete_prefix":
		return a.client.DeletePrefix(ctx, c.Key)
	case "acquire":
		if a.lock, err = a.client.AcquireLock(ctx, c.Key, lockOptions); err == nil {
			a.hold = a.lock
			return a.lock.Token, nil
		}
	case "acquire_all":
		if a.set, err = a.client.AcquireAll(ctx, c.Keys, lockOptions); err == nil {
			a.hold = a.set
			return a.set.Tokens, nil
		}
	case "create_group":
		a.group, err = a.client.NewLockGroup(toDuration(c.TTL))
	case "select_group":
		a.hold = a.group
	case "put_under_set":
		commit, err := a.client.BeginTransaction().IfAllHeld(a.set).Put(c.Key, value).Commit(ctx)
		return commit.Version, err
	case "claim":
		job, err := a.client.ClaimNext(ctx, c.Key, lockOptions)
		if job == nil {
			return nil, err
		}
		a.lock, a.hold = job.Lock, job.Lock
		return encodeEntry(job.Entry), nil
	case "submit_job":
		return a.client.Put(ctx, c.Key, value, tenure.WithDelay(toDuration(c.Delay)))
	case "claim_job":
		if a.job, err = a.client.ClaimNext(ctx, c.Key, lockOptions, tenure.WithDeadLetter(c.MaxAttempts, c.DeadLetter)); a.job != nil {
			return []any{a.job.Key, a.job.Attempt}, nil
		}
	case "retry_later":
		err = a.client.RetryLater(ctx, a.job, toDuration(c.Delay))
	case "finish":
		commit, err := a.client.BeginTransaction().IfVersion(a.lock.Name, *c.Version).IfHeld(a.lock).Delete(a.lock.Name).
			Put(c.Key+"result", value).Increment(c.Key+"count", 1).Release(a.lock).Commit(a.lock.Context())
		return commit.Counters, err
	case "release":
		err = a.hold.Release(a.hold.Context())
	case "is_held":
		return a.hold.IsHeld(), nil
	case "get_time_left":
		return a.hold.TimeLeft().Seconds(), nil
	case "wait_for_loss":
		select {
		case <-a.hold.Context().Done():
		case <-time.After(toDuration(c.Wait)):
		}
		cause := context.Cause(a.hold.Context())
		return cause != nil && cause != tenure.ErrReleased, nil
	case "watch":
		a.readBatch, _ = iter.Pull2(a.client.Watch(ctx, tenure.WatchOptions{Key: c.Key, Cursor: c.Cursor}))
	case "read_feed":
		a.readBatch, _ = iter.Pull2(a.client.ReadFeed(ctx, feedOptions))
	case "consume_feed":
		a.readBatch, _ = iter.Pull2(a.client.ConsumeFeed(ctx, c.Consumer, feedOptions, consumerOptions...))
	case "read_batch":
		batch, err, ok := a.readBatch()
		if !ok {
			return nil, nil
		}
		values, transactions := []string{}, [][]any{}
		for _, change := range batch.Changes {
			values = append(values, hex.EncodeToString(change.Value))
			if change.TransactionID != "" {
				transactions = append(transactions, []any{change.TransactionID, change.TransactionPartitions})
			}
		}
		return object{"values": values, "transactions": transactions, "cursor": batch.Cursor,
			"changes": encodeChanges(batch.Changes), "snapshot_complete": batch.SnapshotComplete}, err
	case "consume_exactly_once":
		listener := tenure.ShardListener{
			OnAssigned: func(shard tenure.Shard) (string, error) { return sendCallback("assigned", shard) },
			OnRevoked:  func(shard tenure.Shard) { _, _ = sendCallback("revoked", shard) },
		}
		a.readShardBatch, _ = iter.Pull2(a.client.ConsumeExactlyOnce(ctx, c.Consumer, feedOptions, listener, consumerOptions...))
	case "read_shard_batch":
		if a.shardBatch, err, _ = a.readShardBatch(); a.shardBatch != nil {
			cursors := [][]any{}
			for _, cursor := range a.shardBatch.Cursors {
				cursors = append(cursors, []any{cursor.Index, cursor.Token, cursor.Cursor})
			}
			return object{"changes": encodeChanges(a.shardBatch.Changes), "cursors": cursors}, nil
		}
	case "acknowledge":
		a.shardBatch.Acknowledge()
	case "grant_lease":
		if a.lease, err = a.client.GrantLease(ctx, c.Key, toDuration(c.TTL)); err == nil {
			a.hold = a.lease
			return a.lease.ID, nil
		}
	case "select_lease":
		a.hold = a.lease
	case "campaign":
		if a.lock, err = a.client.Campaign(ctx, c.Key, c.Holder, toDuration(c.TTL)); err == nil {
			a.hold = a.lock
			return a.lock.Token, nil
		}
	case "observe_leader":
		a.readLeader, _ = iter.Pull2(a.client.ObserveLeader(ctx, c.Key))
		fallthrough
	case "wait_for_leader_change":
		leader, err, _ := a.readLeader()
		return encodeLeader(leader), err
	default:
		return runManagementCommand(ctx, a.client, c)
	}
	return nil, err
}

func main() {
	var a adapter
	for decoder.More() {
		var c command
		if err := decoder.Decode(&c); err != nil {
			log.Fatal(err)
		}
		result, err := a.runCommand(context.Background(), c)
		var response any = object{"result": result}
		if err != nil {
			failure := &tenure.Error{Code: "invalid_configuration", Message: err.Error()}
			errors.As(err, &failure)
			response = failure
		}
		if err := encoder.Encode(response); err != nil {
			log.Fatal(err)
		}
	}
}

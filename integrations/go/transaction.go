package tenure

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"
)

// Transaction collects operations that Commit applies atomically if all conditions hold.
// The keys may be in several partitions, unless a lock is released or a key has a lease.
type Transaction struct {
	client                 *Client
	conditions, operations []fields
	fences, releasedLocks  []*hold
	err                    error
}

// Commit is a transaction's version, and the new value of each incremented key.
type Commit struct {
	Version       int64 // 0 if the keys are in several partitions.
	Counters      map[string]int64
	Values        map[string]Entry // The keys of [Transaction.Get] that existed.
	TransactionID string           // That of the changes of a write with keys of several partitions.
}

// BeginTransaction returns a builder, which sends nothing before its Commit.
func (c *Client) BeginTransaction() *Transaction {
	return &Transaction{client: c, conditions: []fields{}, operations: []fields{}}
}

// checkUTF8 rejects a name that encoding/json would silently change into another.
func checkUTF8(name string) error {
	if !utf8.ValidString(name) {
		return wrapError("invalid_argument", fmt.Errorf("key or prefix %q is not valid UTF-8", name))
	}
	return nil
}

func (t *Transaction) addOperation(key string, operation fields, options ...WriteOption) *Transaction {
	t.err = cmp.Or(t.err, checkUTF8(key), applyOptions(operation, options))
	t.operations = append(t.operations, operation)
	return t
}

// IfVersion requires key to have version. An absent key has version 0.
func (t *Transaction) IfVersion(key string, version int64) *Transaction {
	t.err = cmp.Or(t.err, checkUTF8(key))
	t.conditions = append(t.conditions, fields{"key": key, "version": version})
	return t
}

// IfValue requires key to exist and have value.
func (t *Transaction) IfValue(key string, value []byte) *Transaction {
	t.err = cmp.Or(t.err, checkUTF8(key))
	t.conditions = append(t.conditions, fields{"key": key, "value_base64": base64.StdEncoding.EncodeToString(value)})
	return t
}

// IfHeld requires the token of lock to be current.
func (t *Transaction) IfHeld(lock *Lock) *Transaction {
	t.fences = append(t.fences, &lock.hold)
	t.conditions = append(t.conditions, fields{"lock": lock.Name, "token": lock.Token})
	return t
}

// IfAllHeld requires every grant of set to be live.
func (t *Transaction) IfAllHeld(set *LockSet) *Transaction {
	t.fences = append(t.fences, &set.hold)
	for _, name := range slices.Sorted(maps.Keys(set.Tokens)) {
		t.conditions = append(t.conditions, fields{"lock": name, "token": set.Tokens[name]})
	}
	return t
}

// Get reads key, as it is before this transaction's changes, into [Commit.Values].
func (t *Transaction) Get(key string) *Transaction {
	return t.addOperation(key, fields{"get": key})
}

// Put stores value. The valid options are [WithTTL], [WithLease] and [WithDelay].
func (t *Transaction) Put(key string, value []byte, options ...WriteOption) *Transaction {
	return t.addOperation(key, fields{"put": key, "value_base64": base64.StdEncoding.EncodeToString(value)}, options...)
}

// Delete removes key if it exists.
func (t *Transaction) Delete(key string) *Transaction {
	return t.addOperation(key, fields{"delete": key})
}

// Increment adds delta to the counter key. The valid options are [AtLeast] and [AtMost].
func (t *Transaction) Increment(key string, delta int64, options ...WriteOption) *Transaction {
	return t.addOperation(key, fields{"increment": key, "delta": delta}, options...)
}

// Delay keeps claims from the job key for delay. 0 ends a delay.
func (t *Transaction) Delay(key string, delay time.Duration) *Transaction {
	return t.addOperation(key, fields{"delay": key}, WithDelay(delay))
}

// Release requires lock to be held, and releases it. Commit stops its renewal, whatever the result.
func (t *Transaction) Release(lock *Lock) *Transaction {
	t.releasedLocks = append(t.releasedLocks, &lock.hold)
	return t.addOperation(lock.Name, fields{"release": lock.Name, "token": lock.Token})
}

// Commit sends the transaction. If it releases a lock, then once it has started only the deadline of ctx applies.
func (t *Transaction) Commit(ctx context.Context) (Commit, error) {
	err := t.err
	for _, lock := range slices.Concat(t.fences, t.releasedLocks) {
		err = cmp.Or(err, lock.checkHeld())
	}
	if err != nil {
		return Commit{}, err
	}
	if ctx.Err() != nil {
		return Commit{}, wrapTransportError(fmt.Errorf("%w: %w", ctx.Err(), context.Cause(ctx)))
	}
	if len(t.releasedLocks) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = detachContext(ctx)
		defer cancel()
	}
	for _, lock := range t.releasedLocks {
		lock.cancel(ErrReleased)
	}
	body := fields{"conditions": t.conditions, "operations": t.operations}
	readOnly := !slices.ContainsFunc(t.operations, func(operation fields) bool { return operation["get"] == nil })
	var response struct {
		Version       int64
		Counters      map[string]int64
		Values        map[string]*encodedEntry
		TransactionID string `json:"transaction_id"`
	}
	if err := t.client.call(ctx, request{method: "POST", target: "/v1/transactions", body: body.encodeJSON(), repeatable: readOnly}, &response); err != nil {
		return Commit{}, err
	}
	for _, lock := range t.releasedLocks {
		lock.released.Store(true)
	}
	commit := Commit{response.Version, response.Counters, map[string]Entry{}, response.TransactionID}
	for key, entry := range response.Values {
		if entry != nil {
			commit.Values[key] = entry.decodeEntry()
		}
	}
	return commit, nil
}

package tenure

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"net/http"
	"strconv"
	"time"
)

const (
	firstPageSize = 1000
	maxPageSize   = 10_000
	// The body is a value, and the headers have its version and TTL. Other responses are JSON.
	rawEntryType = "application/vnd.tenure.entry"
)

// Entry is a key with its value and version.
type Entry struct {
	Key     string
	Value   []byte
	Version int64
	TTL     time.Duration // The time that the key had left when it was read, or 0 without a TTL.
}

type encodedEntry struct {
	Key            string
	Text           string `json:"value"`
	Binary         []byte `json:"value_base64"`
	Version        int64
	TimeLeftMillis int64 `json:"time_left_ms"`
}

func (e encodedEntry) decodeEntry() Entry {
	return Entry{e.Key, append(e.Binary, e.Text...), e.Version, time.Duration(e.TimeLeftMillis) * time.Millisecond}
}

// decodeRaw takes the fields from a response of rawEntryType.
func (e *encodedEntry) decodeRaw(header http.Header, content []byte) error {
	var versionErr, timeErr error
	e.Binary = content
	e.Version, versionErr = strconv.ParseInt(header.Get("Tenure-Version"), 10, 64)
	e.TimeLeftMillis, timeErr = strconv.ParseInt(header.Get("Tenure-Time-Left-Ms"), 10, 64)
	return errors.Join(versionErr, timeErr)
}

// WriteOption adds a condition or a TTL to a write.
type WriteOption func(fields) error

// IfVersion makes a put or delete require version. An absent key has version 0.
func IfVersion(version int64) WriteOption {
	return func(f fields) error {
		f["if_version"] = version
		return nil
	}
}

// WithTTL makes the key of a put expire after ttl.
func WithTTL(ttl time.Duration) WriteOption {
	return func(f fields) error {
		f["ttl_ms"] = ttl.Milliseconds()
		return nil
	}
}

// WithDelay keeps claims from the key of a put for delay.
func WithDelay(delay time.Duration) WriteOption {
	return func(f fields) error {
		f["delay_ms"] = toDelayMillis(delay)
		return nil
	}
}

// toDelayMillis rounds away from zero, so that a job is never claimed early and a negative delay is refused.
func toDelayMillis(delay time.Duration) int64 {
	return delay.Milliseconds() + int64(cmp.Compare(delay%time.Millisecond, 0))
}

// AtLeast makes an increment fail with "condition_failed" if the new value would be below minimum.
func AtLeast(minimum int64) WriteOption {
	return func(f fields) error {
		f["min"] = minimum
		return nil
	}
}

// AtMost makes an increment fail with "condition_failed" if the new value would be above maximum.
func AtMost(maximum int64) WriteOption {
	return func(f fields) error {
		f["max"] = maximum
		return nil
	}
}

// FencedBy makes a write fail with "stale_token" unless lock is held.
func FencedBy(lock *Lock) WriteOption {
	return func(f fields) error {
		f["lock"], f["token"] = lock.Name, lock.Token
		return lock.checkHeld()
	}
}

func applyOptions(parameters fields, options []WriteOption) error {
	for _, option := range options {
		if err := option(parameters); err != nil {
			return err
		}
	}
	return nil
}

// Get returns nil if key is absent.
func (c *Client) Get(ctx context.Context, key string) (*Entry, error) {
	response := encodedEntry{Key: key}
	err := c.call(ctx, request{method: "GET", target: buildPath("keys", key), accept: rawEntryType + ", application/json", repeatable: true}, &response)
	if HasCode(err, "not_found") {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	entry := response.decodeEntry()
	return &entry, nil
}

// GetAllAtomically reads up to 128 keys of any partitions at one instant, and returns those that exist.
func (c *Client) GetAllAtomically(ctx context.Context, keys ...string) (map[string]Entry, error) {
	if len(keys) == 0 {
		return map[string]Entry{}, nil
	}
	transaction := c.BeginTransaction()
	for _, key := range keys {
		transaction.Get(key)
	}
	commit, err := transaction.Commit(ctx)
	return commit.Values, err
}

// Put returns the new version of key.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...WriteOption) (int64, error) {
	var response struct{ Version int64 }
	err := c.writeKey(ctx, "PUT", key, value, options, &response)
	return response.Version, err
}

// Delete reports whether key existed.
func (c *Client) Delete(ctx context.Context, key string, options ...WriteOption) (bool, error) {
	var response struct{ Existed bool }
	err := c.writeKey(ctx, "DELETE", key, nil, options, &response)
	return response.Existed, err
}

func (c *Client) writeKey(ctx context.Context, method, key string, value []byte, options []WriteOption, result any) error {
	query := fields{}
	if err := applyOptions(query, options); err != nil {
		return err
	}
	return c.call(ctx, request{method: method, target: buildPath("keys", key) + query.encodeQuery(), body: value}, result)
}

// Increment returns the counter's new value.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options ...WriteOption) (int64, error) {
	body := fields{"delta": delta}
	if err := applyOptions(body, options); err != nil {
		return 0, err
	}
	var response struct{ Value int64 }
	err := c.call(ctx, request{method: "POST", target: buildPath("counters", key), body: body.encodeJSON()}, &response)
	return response.Value, err
}

// ScanOptions selects a range of keys. The bounds apply in the scan's direction.
type ScanOptions struct {
	StartAfter, EndBefore string
	Reverse               bool
	Limit                 int // 0 means no limit.
}

// DeletePrefix deletes the keys with prefix, not atomically. After "outcome_unknown", the deletion may still run.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (deletedCount int64, err error) {
	query := fields{"prefix": prefix}
	for {
		var page struct {
			Deleted        int64
			NextStartAfter string `json:"next_start_after"`
		}
		target := "/v1/keys" + query.encodeQuery()
		err = c.call(ctx, request{method: "DELETE", target: target, sendOnce: true, attemptTimeout: retryWindow}, &page)
		deletedCount += page.Deleted
		if err != nil && deletedCount > 0 {
			return deletedCount, wrapError("outcome_unknown", err)
		}
		if err != nil || page.NextStartAfter == "" {
			return deletedCount, err
		}
		query["start_after"] = page.NextStartAfter
	}
}

// Scan yields the keys with prefix in order, and ends after an error. The listing is not a snapshot.
func (c *Client) Scan(ctx context.Context, prefix string, options ScanOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		query := fields{"prefix": prefix, "reverse": options.Reverse}
		query.setIfNotEmpty("start_after", options.StartAfter)
		query.setIfNotEmpty("end_before", options.EndBefore)
		pageSize := firstPageSize
		for remainingCount := cmp.Or(options.Limit, math.MaxInt); remainingCount != 0; pageSize = maxPageSize {
			query["limit"] = min(remainingCount, pageSize)
			var page struct {
				Keys           []encodedEntry
				NextStartAfter string `json:"next_start_after"`
			}
			if err := c.call(ctx, request{method: "GET", target: "/v1/keys" + query.encodeQuery(), repeatable: true}, &page); err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Keys {
				if !yield(entry.decodeEntry(), nil) {
					return
				}
			}
			if page.NextStartAfter == "" {
				return
			}
			remainingCount -= len(page.Keys)
			query["start_after"] = page.NextStartAfter
		}
	}
}

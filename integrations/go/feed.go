package tenure

import (
	"context"
	"encoding/json"
	"iter"
	"strconv"
	"strings"
	"time"
)

// Change is a committed change, or a row of the current state if Snapshot is true.
type Change struct {
	ID        string
	Partition int
	Index     int64
	Kind      string
	Key       string
	Value     []byte `json:"value_base64"`
	Token     int64
	Lease     string
	TTLMillis int64 `json:"ttl_ms"`
	Time      time.Time
	Principal string
	Expiry    bool
	Snapshot  bool
	Permits   int // Of a shared kind, like Weight.
	Weight    int

	// Of a transaction across partitions: its id, and the partitions in which it writes.
	TransactionID         string `json:"transaction_id"`
	TransactionPartitions []int  `json:"transaction_partitions"`
}

// Batch has changes, possibly none, and the cursor after them. A named consumer's cursor is empty.
type Batch struct {
	Changes          []Change
	Cursor           string
	SnapshotComplete bool
	consumerEvent    consumerEvent
}

// consumerEvent has the fields of a named consumer's event, which need not be a batch.
type consumerEvent struct {
	eventType string
	Shard
	Receipt string
	Cursors []ShardCursor
}

// FeedOptions selects changes.
type FeedOptions struct {
	Start             string // "latest" (the default), "earliest", "snapshot" or an RFC 3339 time.
	Cursor            string // Overrides Start.
	Prefix            string
	Prefixes          []string // Up to 64, instead of Prefix.
	Kinds             []string
	Partitions        []int // All by default, or those of Cursor.
	SnapshotIfExpired bool  // Where the cursor has expired, continues with a "history_gap" and a snapshot.
	UntilCaughtUp     bool
}

func (o FeedOptions) encodeFields() fields {
	parameters := fields{"until_caught_up": o.UntilCaughtUp, "snapshot_if_expired": o.SnapshotIfExpired}
	parameters.setIfNotEmpty("from", o.Start)
	parameters.setIfNotEmpty("cursor", o.Cursor)
	parameters.setIfNotEmpty("prefix", o.Prefix)
	parameters.setIfNotEmpty("kinds", strings.Join(o.Kinds, ","))
	if len(o.Prefixes) > 0 {
		parameters["prefixes"] = o.Prefixes
	}
	var partitions []string
	for _, partition := range o.Partitions {
		partitions = append(partitions, strconv.Itoa(partition))
	}
	parameters.setIfNotEmpty("partitions", strings.Join(partitions, ","))
	return parameters
}

// WatchOptions names one Key, Lock or hash-tagged Prefix. Cursor resumes an earlier watch.
type WatchOptions struct {
	Key, Lock, Prefix, Cursor string
}

// Watch blocks until the watch has started. Its result yields the current state, and then each change.
// It ends after an error, and a second loop continues after the last batch of the first.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[Batch, error] {
	parameters := fields{}
	parameters.setIfNotEmpty("key", options.Key)
	parameters.setIfNotEmpty("lock", options.Lock)
	parameters.setIfNotEmpty("prefix", options.Prefix)
	parameters.setIfNotEmpty("cursor", options.Cursor)
	return openStream(ctx, streamRequest{client: c, method: "GET", path: "/v1/watch", parameters: parameters})
}

// ReadFeed blocks until its start is fixed. Its result yields each change once, resuming from its cursor after
// a failure. It ends after an error, and a second loop continues after the last batch of the first.
func (c *Client) ReadFeed(ctx context.Context, options FeedOptions) iter.Seq2[Batch, error] {
	return openStream(ctx, streamRequest{client: c, method: "POST", path: "/v1/feed", parameters: options.encodeFields()})
}

func decodeBatch(event map[string]string) (Batch, error) {
	var data struct {
		Changes []struct {
			Change
			Text string `json:"value"`
		}
		consumerEvent
		SnapshotComplete bool `json:"snapshot_complete"`
	}
	if err := json.Unmarshal([]byte(event["data"]), &data); err != nil {
		return Batch{}, err
	}
	data.eventType = event["event"]
	batch := Batch{Cursor: event["id"], SnapshotComplete: data.SnapshotComplete, consumerEvent: data.consumerEvent}
	for _, change := range data.Changes {
		change.Value = append(change.Value, change.Text...)
		batch.Changes = append(batch.Changes, change.Change)
	}
	return batch, nil
}

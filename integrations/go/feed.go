package tenure

import (
	"context"
	"encoding/json"
	"iter"
	"maps"
	"strings"
	"time"
)

const (
	defaultProcessingTimeout = time.Minute
	maxProcessingTimeout     = 24 * time.Hour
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
	receipt          string
}

// FeedOptions selects changes.
type FeedOptions struct {
	Start         string // "latest" (the default), "earliest", "snapshot" or an RFC 3339 time.
	Cursor        string // Overrides Start.
	Prefix        string
	Kinds         []string
	UntilCaughtUp bool
}

func (o FeedOptions) encodeFields() fields {
	parameters := fields{"until_caught_up": o.UntilCaughtUp}
	parameters.setIfNotEmpty("from", o.Start)
	parameters.setIfNotEmpty("cursor", o.Cursor)
	parameters.setIfNotEmpty("prefix", o.Prefix)
	parameters.setIfNotEmpty("kinds", strings.Join(o.Kinds, ","))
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

// ConsumeFeed blocks until an instance of the consumer name runs. Continuing the loop acknowledges a batch;
// leaving it does not, and ends the instance.
func (c *Client) ConsumeFeed(ctx context.Context, name string, options FeedOptions) iter.Seq2[Batch, error] {
	path := buildPath("consumers", name)
	firstRequest := streamRequest{client: c, method: "POST", path: path + "/feed", parameters: options.encodeFields(), isConsumer: true}
	firstBatches := openStream(ctx, firstRequest)
	return func(yield func(Batch, error) bool) {
		for r, batches := firstRequest, firstBatches; ; batches = openStream(ctx, r) {
			var err error
			var raised fields
			for batch, streamErr := range batches {
				startTime := readClock()
				if !yield(batch, streamErr) || streamErr != nil {
					return
				}
				processingTime := readClock() - startTime
				body := fields{"receipt": batch.receipt}.encodeJSON()
				if err = c.call(ctx, request{method: "POST", target: path + "/acknowledge", body: body, repeatable: true}, &struct{}{}); err != nil {
					r.parameters = adaptBatchLimits(r.parameters, batch.Changes, processingTime)
					break
				}
				if raised = raiseBatchLimit(r.parameters, int64(len(batch.Changes)), processingTime); raised != nil {
					r.parameters = raised
					break
				}
			}
			if raised == nil && !HasCode(err, "lease_not_found") {
				if err != nil {
					yield(Batch{}, err)
				}
				return
			}
		}
	}
}

// adaptBatchLimits returns a consumer's parameters after a refused acknowledgement, with which a batch ends in time.
func adaptBatchLimits(parameters fields, changes []Change, processingTime time.Duration) fields {
	timeout := defaultProcessingTimeout
	if millis, ok := parameters["processing_timeout_ms"].(int64); ok {
		timeout = time.Duration(millis) * time.Millisecond
	}
	if processingTime < timeout/2 {
		return parameters
	}
	changeTime := processingTime / time.Duration(max(1, len(changes)))
	// The server never splits the changes of one record, such as a transaction.
	recordTimes := map[[2]int64]time.Duration{}
	newTimeout := timeout
	for _, change := range changes {
		record := [2]int64{int64(change.Partition), change.Index}
		recordTimes[record] += changeTime
		newTimeout = max(newTimeout, 2*recordTimes[record])
	}
	adapted := maps.Clone(parameters)
	adapted["max_batch_changes"] = max(1, int64(timeout/4/changeTime))
	adapted["processing_timeout_ms"] = min(newTimeout, maxProcessingTimeout).Milliseconds()
	return adapted
}

// raiseBatchLimit returns a consumer's parameters with up to twice the limit, if a full batch was fast enough for a
// larger one, and otherwise nil.
func raiseBatchLimit(parameters fields, changeCount int64, processingTime time.Duration) fields {
	// The server starts a consumer with batches of this size, and adapts them itself.
	const firstBatchChanges = 30
	limit, ok := parameters["max_batch_changes"].(int64)
	if !ok || changeCount < limit {
		return nil
	}
	targetTime := time.Duration(parameters["processing_timeout_ms"].(int64)) * time.Millisecond / 4
	newLimit := changeCount * int64(targetTime) / int64(max(processingTime, targetTime/2))
	if newLimit <= changeCount {
		return nil
	}
	raised := maps.Clone(parameters)
	raised["max_batch_changes"] = newLimit
	if newLimit >= firstBatchChanges {
		delete(raised, "max_batch_changes")
	}
	return raised
}

func decodeBatch(event map[string]string) (Batch, error) {
	var data struct {
		Changes []struct {
			Change
			Text string `json:"value"`
		}
		Receipt          string
		SnapshotComplete bool `json:"snapshot_complete"`
	}
	if err := json.Unmarshal([]byte(event["data"]), &data); err != nil {
		return Batch{}, err
	}
	batch := Batch{Cursor: event["id"], SnapshotComplete: data.SnapshotComplete, receipt: data.Receipt}
	for _, change := range data.Changes {
		change.Value = append(change.Value, change.Text...)
		batch.Changes = append(batch.Changes, change.Change)
	}
	return batch, nil
}

package tenure

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"
)

const (
	defaultProcessingTimeout = time.Minute
	maxProcessingTimeout     = 24 * time.Hour
	// The server starts a consumer with batches of this size, and adapts them itself.
	firstBatchChanges = 30
)

// ConsumerOption configures an instance of a named consumer.
type ConsumerOption func(fields)

// WithLabel names the instance for operators.
func WithLabel(label string) ConsumerOption {
	return func(f fields) { f["label"] = label }
}

// WithInstanceTTL sets how long the instance keeps its shards after its server has died: 10 s by default.
func WithInstanceTTL(ttl time.Duration) ConsumerOption {
	return func(f fields) { f["ttl_ms"] = ttl.Milliseconds() }
}

// WithProcessingTimeout sets how long a batch may take: 60 s by default.
func WithProcessingTimeout(timeout time.Duration) ConsumerOption {
	return func(f fields) { f["processing_timeout_ms"] = timeout.Milliseconds() }
}

// WithMaxBatchChanges limits a batch, unless one transaction has more changes: 500 by default.
func WithMaxBatchChanges(changeCount int) ConsumerOption {
	return func(f fields) { f["max_batch_changes"] = int64(changeCount) }
}

// Shard is some of a consumer's partitions, with the fencing token of their assignment to this instance.
type Shard struct {
	Index int `json:"shard"`
	Token int64
}

// ShardCursor is the position of a shard after a batch.
type ShardCursor struct {
	Shard
	Cursor string
}

// ShardBatch has changes, possibly none, and the cursors to store in the same transaction.
type ShardBatch struct {
	Changes      []Change
	Cursors      []ShardCursor
	acknowledged bool
}

// Acknowledge declares that the transaction has committed. Otherwise the instance continues from the stored cursors.
func (b *ShardBatch) Acknowledge() { b.acknowledged = true }

// ShardListener connects an instance to the application's stored cursors. Its functions run in the loop's goroutine.
type ShardListener struct {
	// OnAssigned raises the shard's stored token to shard.Token, and returns its stored cursor or "". An error ends the loop.
	OnAssigned func(shard Shard) (cursor string, err error)
	OnRevoked  func(shard Shard) // Optional.
}

// ConsumeFeed blocks until an instance of the consumer name runs. Continuing the loop acknowledges a batch;
// leaving it does not, and ends the instance.
func (c *Client) ConsumeFeed(ctx context.Context, name string, options FeedOptions, consumerOptions ...ConsumerOption) iter.Seq2[Batch, error] {
	batches := c.openInstance(ctx, name, options.encodeFields(), ShardListener{}, consumerOptions)
	return func(yield func(Batch, error) bool) {
		for batch, err := range batches {
			if err != nil {
				yield(Batch{}, err)
				return
			}
			if !yield(Batch{Changes: batch.Changes}, nil) {
				return
			}
			batch.Acknowledge()
		}
	}
}

// ConsumeExactlyOnce blocks until an instance of the consumer name runs, whose cursors the application stores with its output.
// Store each batch in one transaction that aborts unless each stored token is the shard's, and acknowledge it.
// The result ends after an error, and supports one loop at a time.
func (c *Client) ConsumeExactlyOnce(ctx context.Context, name string, options FeedOptions, listener ShardListener, consumerOptions ...ConsumerOption) iter.Seq2[*ShardBatch, error] {
	if listener.OnAssigned == nil {
		return func(yield func(*ShardBatch, error) bool) {
			yield(nil, wrapError("invalid_argument", errors.New("listener.OnAssigned is nil")))
		}
	}
	parameters := options.encodeFields()
	parameters["application_cursors"] = true
	return c.openInstance(ctx, name, parameters, listener, consumerOptions)
}

// ResetConsumer moves a stopped consumer to start, which has the form of [FeedOptions.Start].
func (c *Client) ResetConsumer(ctx context.Context, name, start string) error {
	return c.moveConsumer(ctx, name, "/reset", fields{"from": start})
}

// ResetConsumerToCursor moves a stopped consumer to cursor.
func (c *Client) ResetConsumerToCursor(ctx context.Context, name, cursor string) error {
	return c.moveConsumer(ctx, name, "/reset", fields{"cursor": cursor})
}

// SkipChange moves a stopped consumer past a change, which must be the next in its partition.
func (c *Client) SkipChange(ctx context.Context, name, changeID string) error {
	return c.moveConsumer(ctx, name, "/skip", fields{"id": changeID})
}

func (c *Client) moveConsumer(ctx context.Context, name, pathSuffix string, body fields) error {
	return c.call(ctx, request{method: "POST", target: buildPath("consumers", name) + pathSuffix, body: body.encodeJSON()}, &struct{}{})
}

// DeleteConsumer deletes a stopped consumer with its cursor, and reports whether it existed.
func (c *Client) DeleteConsumer(ctx context.Context, name string) (bool, error) {
	var response struct{ Existed bool }
	err := c.call(ctx, request{method: "DELETE", target: buildPath("consumers", name)}, &response)
	return response.Existed, err
}

// consumerInstance acknowledges the events of an instance that a server runs.
type consumerInstance struct {
	client          *Client
	path            string
	listener        ShardListener
	maxBatchChanges int64 // The application's limit, or 0.
	shards          []Shard
}

func (c *Client) openInstance(ctx context.Context, name string, parameters fields, listener ShardListener, options []ConsumerOption) iter.Seq2[*ShardBatch, error] {
	for _, option := range options {
		option(parameters)
	}
	i := &consumerInstance{client: c, path: buildPath("consumers", name), listener: listener}
	i.maxBatchChanges, _ = parameters["max_batch_changes"].(int64)
	firstRequest := streamRequest{client: c, method: "POST", path: i.path + "/feed", parameters: parameters, onDisconnection: i.revokeShards}
	firstEvents := openStream(ctx, firstRequest)
	return func(yield func(*ShardBatch, error) bool) {
		for r, events := firstRequest, firstEvents; ; events = openStream(ctx, r) {
			var err error
			r.parameters, err = i.consumeStream(ctx, events, r.parameters, yield)
			i.revokeShards()
			if err != nil {
				yield(nil, err)
			}
			if r.parameters == nil {
				return
			}
		}
	}
}

// consumeStream returns the parameters with which the instance joins again, or nil if it has ended.
func (i *consumerInstance) consumeStream(ctx context.Context, events iter.Seq2[Batch, error], parameters fields, yield func(*ShardBatch, error) bool) (fields, error) {
	for batch, err := range events {
		if err != nil {
			return nil, err
		}
		switch event := batch.consumerEvent; event.eventType {
		case "assigned":
			cursor, err := i.listener.OnAssigned(event.Shard)
			if err != nil {
				return nil, err
			}
			i.shards = append(i.shards, event.Shard)
			if accepted, err := i.sendAcknowledgement(ctx, event.Receipt, cursor); err != nil {
				return nil, err
			} else if !accepted {
				return parameters, nil
			}
		case "revoked":
			i.revokeShard(event.Shard)
		case "changes":
			delivery := &ShardBatch{Changes: batch.Changes, Cursors: event.Cursors}
			startTime := readClock()
			if !yield(delivery, nil) {
				return nil, nil
			}
			processingTime := readClock() - startTime
			accepted := false
			if delivery.acknowledged {
				if accepted, err = i.sendAcknowledgement(ctx, event.Receipt, ""); err != nil {
					return nil, err
				}
			}
			if !accepted {
				return lowerBatchLimit(parameters, batch.Changes, processingTime), nil
			}
			if raised := i.raiseBatchLimit(parameters, int64(len(batch.Changes)), processingTime); raised != nil {
				return raised, nil
			}
		}
	}
	return nil, nil
}

// sendAcknowledgement returns false if the instance has ended.
func (i *consumerInstance) sendAcknowledgement(ctx context.Context, receipt, cursor string) (bool, error) {
	body := fields{"receipt": receipt}
	body.setIfNotEmpty("cursor", cursor)
	err := i.client.call(ctx, request{method: "POST", target: i.path + "/acknowledge", body: body.encodeJSON(), repeatable: true}, &struct{}{})
	if HasCode(err, "lease_not_found") {
		return false, nil
	}
	return err == nil, err
}

func (i *consumerInstance) revokeShard(shard Shard) {
	if index := slices.Index(i.shards, shard); index >= 0 {
		i.shards = slices.Delete(i.shards, index, index+1)
		if i.listener.OnRevoked != nil {
			i.listener.OnRevoked(shard)
		}
	}
}

func (i *consumerInstance) revokeShards() {
	for len(i.shards) > 0 {
		i.revokeShard(i.shards[0])
	}
}

func getProcessingTimeout(parameters fields) time.Duration {
	millis, _ := parameters["processing_timeout_ms"].(int64)
	return cmp.Or(time.Duration(millis)*time.Millisecond, defaultProcessingTimeout)
}

// lowerBatchLimit returns the parameters with which a batch ends in time, if the unacknowledged one was slow.
func lowerBatchLimit(parameters fields, changes []Change, processingTime time.Duration) fields {
	timeout := getProcessingTimeout(parameters)
	if processingTime < timeout/2 {
		return parameters
	}
	changeTime := processingTime / time.Duration(max(1, len(changes)))
	// The server never splits the changes of one record, such as a transaction.
	recordTimes := map[[2]int64]time.Duration{}
	newTimeout := max(timeout, 2*changeTime)
	for _, change := range changes {
		record := [2]int64{int64(change.Partition), change.Index}
		recordTimes[record] += changeTime
		newTimeout = max(newTimeout, 2*recordTimes[record])
	}
	lowered := maps.Clone(parameters)
	lowered["max_batch_changes"] = max(1, int64(timeout/4/changeTime))
	lowered["processing_timeout_ms"] = min(newTimeout, maxProcessingTimeout).Milliseconds()
	return lowered
}

// raiseBatchLimit returns the parameters with up to twice a lowered limit, if a full batch was fast enough for a
// larger one, and otherwise nil.
func (i *consumerInstance) raiseBatchLimit(parameters fields, changeCount int64, processingTime time.Duration) fields {
	limit, ok := parameters["max_batch_changes"].(int64)
	if !ok || limit == i.maxBatchChanges || changeCount < limit {
		return nil
	}
	targetTime := getProcessingTimeout(parameters) / 4
	newLimit := changeCount * int64(targetTime) / int64(max(processingTime, targetTime/2))
	if newLimit <= changeCount {
		return nil
	}
	raised := maps.Clone(parameters)
	switch {
	case newLimit < min(firstBatchChanges, cmp.Or(i.maxBatchChanges, firstBatchChanges)):
		raised["max_batch_changes"] = newLimit
	case i.maxBatchChanges != 0:
		raised["max_batch_changes"] = i.maxBatchChanges
	default:
		delete(raised, "max_batch_changes")
	}
	return raised
}

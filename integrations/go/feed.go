package tenure

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"maps"
	"strings"
	"time"
)

const streamIdleTimeout = 15 * time.Second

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

// Watch yields the current state, and then each change. It ends after an error.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[Batch, error] {
	parameters := fields{}
	parameters.setIfNotEmpty("key", options.Key)
	parameters.setIfNotEmpty("lock", options.Lock)
	parameters.setIfNotEmpty("prefix", options.Prefix)
	parameters.setIfNotEmpty("cursor", options.Cursor)
	return c.streamBatches(ctx, "GET", "/v1/watch", parameters)
}

// ReadFeed yields each change once, resuming from its cursor after a failure. It ends after an error.
func (c *Client) ReadFeed(ctx context.Context, options FeedOptions) iter.Seq2[Batch, error] {
	return c.streamBatches(ctx, "POST", "/v1/feed", options.encodeFields())
}

// ConsumeFeed runs an instance of the consumer name. Continuing the loop acknowledges a batch; leaving it does not.
func (c *Client) ConsumeFeed(ctx context.Context, name string, options FeedOptions) iter.Seq2[Batch, error] {
	path := buildPath("consumers", name)
	return func(yield func(Batch, error) bool) {
		for {
			var err error
			for batch, streamErr := range c.streamBatches(ctx, "POST", path+"/feed", options.encodeFields()) {
				if !yield(batch, streamErr) || streamErr != nil {
					return
				}
				body := fields{"receipt": batch.receipt}.encodeJSON()
				if err = c.call(ctx, request{method: "POST", target: path + "/acknowledge", body: body, repeatable: true}, &struct{}{}); err != nil {
					break
				}
			}
			if !HasCode(err, "lease_not_found") {
				if err != nil {
					yield(Batch{}, err)
				}
				return
			}
		}
	}
}

// stream is the state that outlasts a connection.
type stream struct {
	client       *Client
	method, path string
	parameters   fields
	failureCount int
}

func (c *Client) streamBatches(ctx context.Context, method, path string, parameters fields) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		s := stream{client: c, method: method, path: path, parameters: maps.Clone(parameters)}
		var deadline time.Time
		for {
			index := c.endpointIndex.Load()
			err := s.readConnection(ctx, index, yield)
			if err == nil {
				return
			}
			if !errors.As(err, new(*Error)) {
				err = wrapError("unavailable", err)
			}
			if s.failureCount++; s.failureCount == 1 {
				deadline = time.Now().Add(c.timeout)
			}
			// These two codes end one instance of a named consumer. The next request starts another.
			resumable := isRetryable(err) || HasCode(err, "stale_token", "lease_not_found")
			if !resumable || time.Now().After(deadline) || !c.failOver(ctx, index, s.failureCount) {
				if ctx.Err() != nil {
					err = ctx.Err()
				}
				yield(Batch{}, err)
				return
			}
		}
	}
}

// idleTimeoutReader runs its timer only during a read, so that the caller's processing time does not count.
type idleTimeoutReader struct {
	reader io.Reader
	timer  *time.Timer
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(streamIdleTimeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}

// readConnection returns nil when the stream has caught up or yield returns false.
func (s *stream) readConnection(ctx context.Context, index int64, yield func(Batch, error) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	unregister := context.AfterFunc(s.client.lifetime, func() { cancel(context.Cause(s.client.lifetime)) })
	defer unregister()
	timer := time.AfterFunc(streamIdleTimeout, func() { cancel(errors.New("the stream's idle timeout expired")) })
	defer timer.Stop()
	r := request{method: s.method, target: s.path}
	if s.method == "GET" {
		r.target += s.parameters.encodeQuery()
	} else {
		r.body = s.parameters.encodeJSON()
	}
	body, err := s.client.sendRequest(ctx, index, r)
	if err != nil {
		return err
	}
	defer body.Close()
	reader := bufio.NewReader(idleTimeoutReader{body, timer})
	for {
		event, err := readEvent(reader)
		if err != nil {
			return err
		}
		switch event["event"] {
		case "end":
			return nil
		case "failure":
			return decodeError([]byte(event["data"]))
		case "changes":
			batch, err := decodeBatch(event)
			if err != nil || !yield(batch, nil) {
				return err
			}
			s.parameters.setIfNotEmpty("cursor", batch.Cursor)
		}
		s.failureCount = 0
	}
}

// readEvent returns the fields of the next complete server-sent event, or none for a comment between events.
func readEvent(reader *bufio.Reader) (map[string]string, error) {
	event := map[string]string{}
	for {
		line, err := reader.ReadString('\n')
		if err != nil {
			return nil, err
		}
		name, value, hasSeparator := strings.Cut(strings.TrimRight(line, "\r\n"), ":")
		if name != "" {
			event[name] = strings.TrimPrefix(value, " ")
		} else if !hasSeparator || len(event) == 0 {
			return event, nil
		}
	}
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

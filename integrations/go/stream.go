package tenure

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

const streamIdleTimeout = 15 * time.Second

var errCaughtUp = errors.New("the stream has caught up")

type streamRequest struct {
	client          *Client
	method, path    string
	parameters      fields
	onDisconnection func() // Set for a named consumer, whose instance ends with its connection.
}

// stream reads events over successive connections.
type stream struct {
	streamRequest
	cursor          string // That of the last batch, which overrides the start in parameters.
	endpointIndex   int64
	startIndex      int64         // The client's endpointIndex at the last failure or the opening.
	reader          *bufio.Reader // nil without a connection.
	closeConnection func()
}

func createStream(r streamRequest, cursor string) *stream {
	startIndex := r.client.endpointIndex.Load()
	return &stream{streamRequest: r, cursor: cursor, endpointIndex: startIndex, startIndex: startIndex}
}

// openedStream is a stream with the result of its first read.
type openedStream struct {
	*stream
	batch *Batch
	err   error
}

// openStream blocks until the server has fixed the start, so that the result has every change requested afterwards.
func openStream(ctx context.Context, r streamRequest) iter.Seq2[Batch, error] {
	first := &openedStream{stream: createStream(r, "")}
	// A server has stored a new consumer's start before its first heartbeat.
	heartbeatSuffices := r.onDisconnection != nil || r.parameters["cursor"] != nil
	for {
		first.batch, first.err = first.readBatch(ctx)
		if first.batch != nil || first.err != nil || heartbeatSuffices {
			break
		}
	}
	runtime.AddCleanup(first, (*stream).disconnect, first.stream)
	var unusedStream atomic.Pointer[openedStream]
	unusedStream.Store(first)
	var lastCursor atomic.Value
	lastCursor.Store("")
	return func(yield func(Batch, error) bool) {
		s := unusedStream.Swap(nil)
		if s == nil {
			s = &openedStream{stream: createStream(r, lastCursor.Load().(string))}
		}
		defer runtime.KeepAlive(s)
		defer s.disconnect()
		for ; s.err == nil; s.batch, s.err = s.readBatch(ctx) {
			if s.batch != nil {
				lastCursor.Store(s.cursor)
				if !yield(*s.batch, nil) {
					return
				}
			}
		}
		if s.err != errCaughtUp {
			yield(Batch{}, s.err)
		}
	}
}

// readBatch returns the next batch, or nil for a heartbeat. It reconnects for up to the client's timeout.
func (s *stream) readBatch(ctx context.Context) (*Batch, error) {
	var deadline time.Time
	for failureCount := 1; ; failureCount++ {
		batch, err := s.attemptRead(ctx)
		if err == nil {
			return batch, nil
		}
		s.disconnect()
		if err == errCaughtUp {
			return nil, err
		}
		if s.onDisconnection != nil {
			s.onDisconnection()
		}
		if failureCount == 1 {
			deadline = time.Now().Add(s.client.timeout)
		}
		// These two codes end one instance of a named consumer. The next request starts another.
		resumable := isRetryable(err) || HasCode(err, "stale_token", "lease_not_found")
		if !resumable || time.Now().After(deadline) || !s.client.failOver(ctx, s.endpointIndex, failureCount, err) {
			if ctx.Err() != nil {
				err = ctx.Err()
			}
			return nil, err
		}
		// Calls may have found a serving endpoint while the stream was open.
		startIndex := s.client.endpointIndex.Load()
		if failureCount == 1 && startIndex != s.startIndex && (startIndex-s.endpointIndex)%int64(len(s.client.endpoints)) != 0 {
			s.endpointIndex = startIndex
		} else {
			s.endpointIndex++
		}
		s.startIndex = startIndex
	}
}

func (s *stream) attemptRead(ctx context.Context) (*Batch, error) {
	if s.reader == nil {
		if err := s.connect(ctx); err != nil {
			return nil, err
		}
	}
	event, err := readEvent(s.reader)
	if err != nil {
		return nil, wrapTransportError(err)
	}
	switch event["event"] {
	case "end":
		return nil, errCaughtUp
	case "failure":
		return nil, decodeError(http.StatusOK, []byte(event["data"]))
	case "changes", "assigned", "revoked":
		batch, err := decodeBatch(event)
		if err != nil {
			return nil, wrapTransportError(err)
		}
		s.cursor = cmp.Or(batch.Cursor, s.cursor)
		return &batch, nil
	}
	return nil, nil
}

func (s *stream) connect(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	lifetime := s.client.lifetime
	unregister := context.AfterFunc(lifetime, func() { cancel(context.Cause(lifetime)) })
	timer := time.AfterFunc(streamIdleTimeout, func() { cancel(errors.New("the stream's idle timeout expired")) })
	defer timer.Stop()
	parameters := maps.Clone(s.parameters)
	parameters.setIfNotEmpty("cursor", s.cursor)
	r := request{method: s.method, target: s.path}
	if s.method == "GET" {
		r.target += parameters.encodeQuery()
	} else {
		r.body = parameters.encodeJSON()
	}
	response, err := s.client.sendRequest(ctx, s.endpointIndex, r)
	s.closeConnection = func() {
		unregister()
		cancel(nil)
		if response != nil {
			response.Body.Close()
		}
	}
	if err == nil {
		s.reader = bufio.NewReader(idleTimeoutReader{response.Body, timer, streamIdleTimeout})
	}
	return err
}

func (s *stream) disconnect() {
	if s.closeConnection != nil {
		s.closeConnection()
	}
	s.reader, s.closeConnection = nil, nil
}

// idleTimeoutReader runs its timer only during a read, so that the caller's processing time does not count.
type idleTimeoutReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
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

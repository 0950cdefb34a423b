package tenure

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Servers deduplicate the attempts that are sent within retryWindow of the first.
	retryWindow           = 60 * time.Second
	defaultAttemptTimeout = 5 * time.Second
	// A retry allows for an upload at this rate, because socket buffers hide its progress.
	minUploadBytesPerSecond = 50_000
	maxPreallocatedBytes    = 16 << 20
)

// Error is a failed call. Code is the HTTP API's "error"; only "outcome_unknown" may have had an effect.
type Error struct {
	Code             string `json:"error"`
	Message          string `json:"message"`
	CurrentVersion   int64  `json:"current_version"`
	Key              string `json:"key"` // With "condition_failed", the key of the failed condition or increment.
	WaitID           string `json:"wait_id"`
	Lease            string `json:"lease"` // With "outcome_unknown", the lease of a grant that is not repeated.
	ServerTimeMillis int64  `json:"server_time_ms"`
	cause            error
	unanswered       bool // No server sent it.
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

func (e *Error) Unwrap() error { return e.cause }

// HasCode reports whether err is an [Error] with one of codes.
func HasCode(err error, codes ...string) bool {
	var failure *Error
	return errors.As(err, &failure) && slices.Contains(codes, failure.Code)
}

func wrapError(code string, cause error) error {
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

// wrapTransportError hides the code of any [Error] in cause: net/http returns the cause of a canceled context,
// which can be the failure of another call or the loss of a lock.
func wrapTransportError(cause error) error {
	return &Error{Code: "unavailable", Message: cause.Error(), cause: cause, unanswered: true}
}

func isRetryable(err error) bool {
	return HasCode(err, "unavailable", "overloaded", "outcome_unknown", "internal")
}

var codesByStatus = map[int][]string{
	400: {"invalid_argument", "wrong_cluster"},
	401: {"not_authenticated"},
	403: {"not_authorized", "cross_origin"},
	404: {"not_found", "lease_not_found", "unknown_path"},
	405: {"method_not_allowed"},
	409: {"condition_failed", "lock_held", "stale_token"},
	410: {"cursor_expired"},
	413: {"body_too_large"},
	415: {"unsupported_media_type"},
	422: {"idempotency_key_reused"},
	429: {"overloaded"},
	431: {"headers_too_large"},
	500: {"internal"},
	503: {"unavailable"},
	504: {"outcome_unknown"},
	507: {"disk_full"},
}

// decodeError returns the error of a response, or of a stream's event if status is 200. Any other content or
// combination of status and code is ambiguous: it comes from a proxy, which may have forwarded the request.
func decodeError(status int, content []byte) error {
	failure := new(Error)
	if json.Unmarshal(content, failure) != nil || failure.Code == "" || failure.Message == "" ||
		(status != http.StatusOK && !slices.Contains(codesByStatus[status], failure.Code)) {
		return wrapError("internal", fmt.Errorf("unexpected response with status %d: %.200q", status, content))
	}
	return failure
}

// fields holds a request's parameters: strings, integers, booleans and slices of strings or fields.
type fields map[string]any

func (f fields) setIfNotEmpty(name, value string) {
	if value != "" {
		f[name] = value
	}
}

func (f fields) encodeJSON() []byte {
	content, _ := json.Marshal(f) // It cannot fail for the types in fields.
	return content
}

func (f fields) encodeQuery() string {
	if len(f) == 0 {
		return ""
	}
	query := url.Values{}
	for name, value := range f {
		query.Set(name, fmt.Sprint(value))
	}
	return "?" + strings.ReplaceAll(query.Encode(), "+", "%20")
}

func buildPath(collection, name string) string {
	return "/v1/" + collection + "/" + url.PathEscape(name)
}

type request struct {
	method, target       string
	body                 []byte
	accept               string
	repeatable           bool   // It needs no idempotency key.
	sendOnce             bool   // Servers cannot deduplicate it, so an attempt that may still take effect is the last.
	releaseSecret        string // It replaces the client's.
	wait, attemptTimeout time.Duration
	uploadTime           time.Duration
	idempotencyKey       string
	firstAttemptMillis   int64 // With it, servers refuse an attempt that arrives after they have forgotten its key.
}

// call retries r on successive endpoints, and decodes its response into result.
func (c *Client) call(ctx context.Context, r request, result any) error {
	if !r.repeatable && !r.sendOnce {
		r.idempotencyKey = rand.Text()
		r.firstAttemptMillis = time.Now().UnixMilli() + c.clockOffsetMillis.Load()
	}
	timeout := c.timeout + r.wait
	if !r.sendOnce {
		timeout = min(timeout, retryWindow)
	}
	deadline := readClock() + timeout
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ambiguous := false
	var previousErr error
	firstIndex := c.endpointIndex.Load()
	for failureCount := 1; ; failureCount++ {
		index := firstIndex + int64(failureCount-1)
		var connectionCount atomic.Int32
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectionCount.Add(1) }}
		err := c.attemptCall(httptrace.WithClientTrace(ctx, trace), index, r, result)
		// A server records these results, so they also describe the earlier attempts.
		if err == nil || HasCode(err, "not_found", "lease_not_found", "condition_failed", "lock_held", "stale_token") {
			if failureCount > 1 {
				c.endpointIndex.Store(index)
			}
			return err
		}
		// net/http itself repeats a request on another connection if a reused one fails.
		unansweredCount := connectionCount.Load()
		failure := new(Error)
		if errors.As(err, &failure) && !failure.unanswered {
			unansweredCount--
		}
		if failure.Lease != "" {
			return err
		}
		ambiguous = ambiguous || unansweredCount > 0 || HasCode(err, "outcome_unknown", "internal")
		if failure.ServerTimeMillis != 0 {
			c.clockOffsetMillis.Store(failure.ServerTimeMillis - time.Now().UnixMilli())
			// Attempts that may take effect must share one date.
			if !ambiguous {
				r.firstAttemptMillis = failure.ServerTimeMillis
			}
		}
		// After a pause or a suspend, the clock shows the deadline before the context's timer fires.
		if isRetryable(err) && !(ambiguous && r.sendOnce) && c.failOver(ctx, index, failureCount, err) && readClock() < deadline {
			previousErr = err
			r.uploadTime = time.Duration(len(r.body)) * time.Second / minUploadBytesPerSecond
			continue
		}
		// An attempt that the call's timeout ended does not show why the others failed.
		if previousErr != nil && errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("%w; previous error: %v", err, previousErr)
		}
		if ctx.Err() != nil && !errors.Is(err, ctx.Err()) {
			err = fmt.Errorf("%w: %w", err, ctx.Err())
		}
		if ambiguous && !r.repeatable {
			return wrapError("outcome_unknown", err)
		}
		return err
	}
}

func (c *Client) attemptCall(ctx context.Context, index int64, r request, result any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := cmp.Or(r.attemptTimeout, defaultAttemptTimeout)
	timer := time.AfterFunc(timeout+r.wait+r.uploadTime, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	response, err := c.sendRequest(ctx, index, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A buffer that grows while it is read costs more than the transfer of a large value.
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPreallocatedBytes)+bytes.MinRead))
	_, err = buffer.ReadFrom(idleTimeoutReader{response.Body, timer, timeout})
	content := buffer.Bytes()
	if entry, isEntry := result.(*encodedEntry); err == nil && isEntry && response.Header.Get("Content-Type") == rawEntryType {
		err = entry.decodeRaw(response.Header, content)
	} else if err == nil {
		err = json.Unmarshal(content, result)
	}
	if err != nil {
		return wrapTransportError(err)
	}
	return nil
}

// sendRequest returns a response with status 200, and the error of any other.
func (c *Client) sendRequest(ctx context.Context, index int64, r request) (*http.Response, error) {
	if err := context.Cause(c.lifetime); err != nil {
		return nil, err
	}
	endpoint := c.endpoints[index%int64(len(c.endpoints))]
	ctx = context.WithValue(ctx, addressOffsetKey{}, int(index)/len(c.endpoints))
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, endpoint+r.target, bytes.NewReader(r.body))
	if err != nil {
		return nil, wrapError("invalid_argument", err)
	}
	httpRequest.Header = c.header.Clone()
	if r.accept != "" {
		httpRequest.Header.Set("Accept", r.accept)
	}
	if r.releaseSecret != "" {
		httpRequest.Header.Set("Tenure-Release-Secret", r.releaseSecret)
	}
	if r.idempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", r.idempotencyKey)
		httpRequest.Header.Set("Tenure-First-Attempt-Ms", fmt.Sprint(r.firstAttemptMillis))
	}
	response, err := c.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, wrapTransportError(fmt.Errorf("%s: %w", endpoint, err))
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, wrapTransportError(err)
	}
	return nil, decodeError(response.StatusCode, content)
}

// failOver moves later calls off an endpoint that has not answered, backs off each time that all have failed, and reports
// whether ctx is still active. An endpoint that refuses one call may serve the others, while the next is unresponsive.
func (c *Client) failOver(ctx context.Context, failedIndex int64, failureCount int, err error) bool {
	if errors.Is(ctx.Err(), context.Canceled) {
		return false
	}
	if failure := new(Error); !errors.As(err, &failure) || failure.unanswered {
		c.endpointIndex.CompareAndSwap(failedIndex, failedIndex+1)
	}
	// Behind a load balancer, they may lead to the failed server.
	c.transport.CloseIdleConnections()
	if failureCount%len(c.endpoints) == 0 {
		delay := time.Duration(min(failureCount, 10)) * 25 * time.Millisecond
		return sleepFor(ctx, delay+mathrand.N(delay))
	}
	return ctx.Err() == nil
}

// sleepFor reports whether ctx is still active after duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

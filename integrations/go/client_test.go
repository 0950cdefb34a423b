package tenure

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func connectToHandler(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := NewClient(Config{Endpoints: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

type scriptedResponse struct {
	status int
	body   string
}

type recordedRequest struct {
	header  http.Header
	content string // The target and the body.
}

func createError(status int, code string) scriptedResponse {
	return scriptedResponse{status, fmt.Sprintf(`{"error": %q, "message": "scripted"}`, code)}
}

func createGrant(validForMillis int) scriptedResponse {
	return scriptedResponse{200, fmt.Sprintf(`{"lock": "name", "token": 1, "lease": "1", "valid_for_ms": %d}`, validForMillis)}
}

func createBatchEvent(cursor string) string {
	return "event: changes\ndata: {\"changes\": []}\nid: " + cursor + "\n\n"
}

// connectToScript returns a client of a server that sends responses in order and repeats the last.
func connectToScript(t *testing.T, responses ...scriptedResponse) (client *Client, listRequests func() []recordedRequest) {
	var mutex sync.Mutex
	var requests []recordedRequest
	client = connectToHandler(t, func(writer http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mutex.Lock()
		response := responses[min(len(requests), len(responses)-1)]
		requests = append(requests, recordedRequest{r.Header, r.RequestURI + string(body)})
		mutex.Unlock()
		writer.WriteHeader(response.status)
		io.WriteString(writer, response.body)
	})
	return client, func() []recordedRequest {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}

func expectCode(t *testing.T, err error, code string) {
	t.Helper()
	if !HasCode(err, code) {
		t.Fatalf("got %v; expected %s", err, code)
	}
}

func TestCancellationCauseIsNotAnAnswer(t *testing.T) {
	cause := &Error{Code: "not_found", Message: "another call"}
	cancels := make(chan context.CancelCauseFunc, 1)
	client := connectToHandler(t, func(_ http.ResponseWriter, r *http.Request) {
		io.ReadAll(r.Body)
		(<-cancels)(cause)
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancelCause(t.Context())
	cancels <- cancel
	_, err := client.Increment(ctx, "counter", 1)
	expectCode(t, err, "outcome_unknown")
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("%v does not wrap context.Canceled", err)
	}
	_, err = client.Get(ctx, "key")
	expectCode(t, err, "unavailable")
	_, err = client.BeginTransaction().Delete("key").Commit(ctx)
	expectCode(t, err, "unavailable")
}

func TestProxyErrorIsAmbiguous(t *testing.T) {
	for _, response := range []scriptedResponse{createError(502, "Bad Gateway"), createError(504, "not_found"), {404, `{"error": "not_found"}`}} {
		client, listRequests := connectToScript(t, response, createError(403, "not_authorized"))
		_, err := client.Increment(t.Context(), "counter", 1)
		expectCode(t, err, "outcome_unknown")
		if requests := listRequests(); requests[0].header.Get("Idempotency-Key") != requests[1].header.Get("Idempotency-Key") {
			t.Fatal("the retry has another idempotency key")
		}
	}
}

func TestFailureAfterPossibleGrantHasUnknownOutcome(t *testing.T) {
	refusal := createError(403, "not_authorized")
	for _, responses := range [][]scriptedResponse{
		{createGrant(1), refusal},
		{createGrant(0), refusal},
		{{409, `{"error": "lock_held", "message": "scripted", "wait_id": "1-1"}`}, refusal},
		{createError(504, "outcome_unknown"), refusal, createError(409, "lock_held"), refusal},
	} {
		client, _ := connectToScript(t, responses...)
		_, err := client.AcquireLock(t.Context(), "name", LockOptions{Wait: time.Hour})
		expectCode(t, err, "outcome_unknown")
	}
}

func TestUnreceivedGrantIsReleased(t *testing.T) {
	unknown := scriptedResponse{504, `{"error": "outcome_unknown", "message": "scripted", "lease": "7"}`}
	client, listRequests := connectToScript(t, unknown, scriptedResponse{200, "{}"}, createError(403, "not_authorized"))
	_, err := client.AcquireLock(t.Context(), "name", LockOptions{})
	expectCode(t, err, "outcome_unknown")
	if requests := listRequests(); len(requests) != 2 || requests[1].content != "/v1/leases/7" {
		t.Fatalf("got requests %v; expected the deletion of lease 7 as the second", requests)
	}
}

func TestGrantWithoutTimeLeftIsReleased(t *testing.T) {
	client, listRequests := connectToScript(t, createGrant(0), scriptedResponse{200, "{}"})
	_, err := client.AcquireLock(t.Context(), "name", LockOptions{})
	expectCode(t, err, "outcome_unknown")
	if requests := listRequests(); len(requests) != 2 || requests[1].content != "/v1/leases/1" {
		t.Fatalf("got requests %v; expected the deletion of lease 1 as the second", requests)
	}
}

func TestPrefixDeletionHasUnknownOutcomeAfterFirstPage(t *testing.T) {
	client, _ := connectToScript(t, scriptedResponse{200, `{"deleted": 1, "next_start_after": "a"}`}, createError(403, "not_authorized"))
	_, err := client.DeletePrefix(t.Context(), "prefix/")
	expectCode(t, err, "outcome_unknown")
}

func readFirstCursor(t *testing.T, batches iter.Seq2[Batch, error]) string {
	for batch, err := range batches {
		if err != nil {
			t.Fatal(err)
		}
		return batch.Cursor
	}
	return ""
}

func TestStreamStartIsFixedByCallAndSecondLoopContinues(t *testing.T) {
	for _, open := range []func(*Client) iter.Seq2[Batch, error]{
		func(c *Client) iter.Seq2[Batch, error] { return c.ReadFeed(t.Context(), FeedOptions{}) },
		func(c *Client) iter.Seq2[Batch, error] { return c.Watch(t.Context(), WatchOptions{Key: "key"}) },
	} {
		client, listRequests := connectToScript(t, scriptedResponse{200, ":\n\n"},
			scriptedResponse{200, createBatchEvent("first")}, scriptedResponse{200, createBatchEvent("second")})
		batches := open(client)
		if count := len(listRequests()); count != 2 {
			t.Fatalf("the call returned after %d requests; expected 2", count)
		}
		cursors := []string{readFirstCursor(t, batches), readFirstCursor(t, batches)}
		if content := listRequests()[2].content; !slices.Equal(cursors, []string{"first", "second"}) || !strings.Contains(content, "first") {
			t.Fatalf("got cursors %v and the request %s; expected it to resume after first", cursors, content)
		}
	}
}

func TestConsumerIsCreatedByCall(t *testing.T) {
	client, listRequests := connectToScript(t, scriptedResponse{200, ":\n\n"})
	client.ConsumeFeed(t.Context(), "billing", FeedOptions{})
	if count := len(listRequests()); count != 1 {
		t.Fatalf("the call returned after %d requests; expected 1", count)
	}
}

func TestCallIsDatedAnewOnlyWhileNoAttemptCanTakeEffect(t *testing.T) {
	const refusal = `{"error": "unavailable", "message": "scripted", "server_time_ms": %d}`
	client, listRequests := connectToScript(t, scriptedResponse{503, fmt.Sprintf(refusal, 1000)}, createError(504, "outcome_unknown"),
		scriptedResponse{503, fmt.Sprintf(refusal, 5_000_000)}, scriptedResponse{200, `{"value": 1}`})
	client.Increment(t.Context(), "counter", 1)
	client.Increment(t.Context(), "counter", 1)
	var dates []int64
	for _, r := range listRequests() {
		date, _ := strconv.ParseInt(r.header.Get("Tenure-First-Attempt-Ms"), 10, 64)
		dates = append(dates, date)
	}
	if !slices.Equal(dates[1:4], []int64{1000, 1000, 1000}) || dates[4] < 5_000_000 || dates[4] > 10_000_000 || dates[0] < 10_000_000 {
		t.Fatalf("the attempts have the dates %v; expected now, three times 1000, and about 5000000", dates)
	}
}

func TestWaitWhoseOwnLeaseEndsReportsLockHeld(t *testing.T) {
	client, _ := connectToScript(t, createError(404, "lease_not_found"))
	_, err := client.AcquireLock(t.Context(), "name", LockOptions{Wait: time.Millisecond})
	expectCode(t, err, "lock_held")
}

func connectToHandlers(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var endpoints []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	client, err := NewClient(Config{Endpoints: endpoints})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestRefusalMovesOnlyItsCallToTheNextEndpoint(t *testing.T) {
	paths, resumed := make(chan string, 100), make(chan struct{})
	client := connectToHandlers(t, func(writer http.ResponseWriter, r *http.Request) {
		response := scriptedResponse{200, `{"version": 1}`}
		if r.URL.Path == "/v1/keys/refused" {
			response = createError(429, "overloaded")
		}
		writer.WriteHeader(response.status)
		io.WriteString(writer, response.body)
	}, func(writer http.ResponseWriter, r *http.Request) {
		paths <- r.URL.Path
		if r.URL.Path == "/v1/keys/refused" {
			<-resumed
		}
		io.WriteString(writer, `{"version": 1}`)
	})
	refusedPutDone := make(chan struct{})
	go func() {
		client.Put(t.Context(), "refused", nil)
		close(refusedPutDone)
	}()
	<-paths
	client.Put(t.Context(), "during", nil)
	close(resumed)
	<-refusedPutDone
	client.Put(t.Context(), "after", nil)
	close(paths)
	var laterPaths []string
	for path := range paths {
		if path != "/v1/keys/refused" {
			laterPaths = append(laterPaths, path)
		}
	}
	if !slices.Equal(laterPaths, []string{"/v1/keys/after"}) {
		t.Fatalf("the second endpoint got %v; expected only the put after it had served the retry", laterPaths)
	}
}

func TestStreamThatFailsAfterEachHeartbeatTriesEveryEndpoint(t *testing.T) {
	failingRequestCount := 0
	sendFailure := func(writer http.ResponseWriter, _ *http.Request) {
		if failingRequestCount++; failingRequestCount > 2 {
			io.WriteString(writer, "event: end\ndata: {}\n\n")
		} else {
			io.WriteString(writer, ":\n\nevent: failure\ndata: {\"error\": \"unavailable\", \"message\": \"scripted\"}\n\n")
		}
	}
	client := connectToHandlers(t, sendFailure, sendFailure, func(writer http.ResponseWriter, _ *http.Request) {
		io.WriteString(writer, "event: end\ndata: {}\n\n")
	})
	for _, err := range client.ReadFeed(t.Context(), FeedOptions{Cursor: "start"}) {
		t.Fatalf("the stream yielded a batch or the error %v; expected its end", err)
	}
	if failingRequestCount != 2 {
		t.Fatalf("the failing endpoints got %d requests; expected 2", failingRequestCount)
	}
}

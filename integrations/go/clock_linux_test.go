package tenure

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var simulatedSuspend atomic.Int64

func init() {
	readClock = func() time.Duration { return readBootClock() + time.Duration(simulatedSuspend.Load()) }
}

func TestBootClockMatchesUptime(t *testing.T) {
	before := readBootClock().Seconds()
	content, err := os.ReadFile("/proc/uptime")
	after := readBootClock().Seconds()
	var uptime float64
	fmt.Sscan(string(content), &uptime)
	if err != nil || uptime < before-0.02 || uptime > after {
		t.Fatalf("uptime is %v (error %v); expected %v to %v", uptime, err, before, after)
	}
}

func acquireAndSuspend(t *testing.T) *Lock {
	client := connectToHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		io.WriteString(writer, `{"lock": "name", "token": 1, "lease": "1", "valid_for_ms": 3168000}`)
	})
	lock, err := client.AcquireLock(t.Context(), "name", LockOptions{TTL: time.Hour})
	if err != nil || !lock.IsHeld() {
		t.Fatalf("the lock is not held; error: %v", err)
	}
	simulatedSuspend.Add(int64(time.Hour))
	return lock
}

func TestSuspendEndsHold(t *testing.T) {
	lock := acquireAndSuspend(t)
	if lock.IsHeld() {
		t.Fatal("the lock is held after its deadline")
	}
	<-lock.Context().Done()
}

func TestSuspendEndsRetries(t *testing.T) {
	var attemptCount atomic.Int32
	client := connectToHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		attemptCount.Add(1)
		simulatedSuspend.Add(int64(time.Hour))
		writer.WriteHeader(http.StatusGatewayTimeout)
	})
	_, err := client.Increment(t.Context(), "counter", 1)
	if !HasCode(err, "outcome_unknown") || attemptCount.Load() != 1 {
		t.Fatalf("got %v after %d attempts; expected outcome_unknown after 1", err, attemptCount.Load())
	}
}

func TestReleaseAfterDeadlineReportsLoss(t *testing.T) {
	lock := acquireAndSuspend(t)
	if err := lock.Release(t.Context()); err != nil || !HasCode(context.Cause(lock.Context()), "stale_token") {
		t.Fatalf("got error %v and cause %v; expected only the cause stale_token", err, context.Cause(lock.Context()))
	}
}

func TestPrefixDeletionEndsAtUnansweredAttempt(t *testing.T) {
	var attemptCount atomic.Int32
	client := connectToHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		io.WriteString(writer, `{"deleted": 0}`)
	})
	if _, err := client.DeletePrefix(t.Context(), "prefix/"); !HasCode(err, "outcome_unknown") {
		t.Fatalf("got %v; expected outcome_unknown, because the first attempt can still delete later puts", err)
	}
}

func TestConsumerShrinksBatchThatOutlastedItsTimeout(t *testing.T) {
	expectLimitsAfterSlowBatch(t, `[{"index": 1}, {"index": 2}, {"index": 3}]`, `"max_batch_changes":1,"processing_timeout_ms":24`)
}

func TestConsumerExtendsTimeoutForChangesOfOneRecord(t *testing.T) {
	expectLimitsAfterSlowBatch(t, `[{"index": 1}, {"index": 2}, {"index": 2}]`, `"max_batch_changes":1,"processing_timeout_ms":48`)
}

func TestConsumerRaisesBatchLimitAfterFastBatches(t *testing.T) {
	var responses []scriptedResponse
	for _, changeCount := range []int{30, 5, 10, 20} {
		var changes []string
		for index := range changeCount {
			changes = append(changes, fmt.Sprintf(`{"index": %d}`, index))
		}
		event := "event: changes\ndata: {\"changes\": [" + strings.Join(changes, ",") + "], \"receipt\": \"1-1\"}\n\n"
		responses = append(responses, scriptedResponse{200, event}, scriptedResponse{200, "{}"})
	}
	responses[1] = createError(404, "lease_not_found")
	client, listRequests := connectToScript(t, append(responses, scriptedResponse{200, "event: end\ndata: {}\n\n"})...)
	for batch := range client.ConsumeFeed(t.Context(), "billing", FeedOptions{}) {
		if len(batch.Changes) == 30 {
			simulatedSuspend.Add(int64(85 * time.Second))
		}
	}
	requests := listRequests()
	if len(requests) != 9 || !strings.Contains(requests[4].content, `"max_batch_changes":10,`) ||
		strings.Contains(requests[8].content, "max_batch_changes") {
		t.Fatalf("the requests are %v; expected five instances, with the limits none, 5, 10, 20 and none", requests)
	}
}

// expectLimitsAfterSlowBatch checks the request that follows a batch of changes that took an hour.
func expectLimitsAfterSlowBatch(t *testing.T, changes, expectedLimits string) {
	event := "event: changes\ndata: {\"changes\": " + changes + ", \"receipt\": \"1-1\"}\n\n"
	client, listRequests := connectToScript(t, scriptedResponse{200, event}, createError(404, "lease_not_found"),
		scriptedResponse{200, "event: end\ndata: {}\n\n"})
	for range client.ConsumeFeed(t.Context(), "billing", FeedOptions{}) {
		simulatedSuspend.Add(int64(time.Hour))
	}
	if content := listRequests()[2].content; !strings.Contains(content, expectedLimits) {
		t.Fatalf("the second instance has the request %s; expected %s", content, expectedLimits)
	}
}

// Linux routes all of 127.0.0.0/8 to the loopback interface.
func TestRetryLeavesIdleConnectionsAndGoesToNextAddress(t *testing.T) {
	listen := func(address string, status int) string {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		server := http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			io.WriteString(writer, `{"error": "unavailable", "message": "scripted"}`)
		})}
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
		return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
	}
	port := listen("127.0.0.2:0", http.StatusServiceUnavailable)
	listen("127.0.0.3:"+port, http.StatusOK)
	originalLookup := lookupHost
	lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.3"}, nil }
	defer func() { lookupHost = originalLookup }()
	client, _ := NewClient(Config{Endpoints: []string{"http://servers:" + port}})
	defer client.Close()
	if _, err := client.Put(t.Context(), "key", nil); err != nil {
		t.Fatal(err)
	}
}

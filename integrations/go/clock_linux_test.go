package tenure

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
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

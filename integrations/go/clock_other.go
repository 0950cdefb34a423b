//go:build !linux

package tenure

import (
	"sync"
	"time"
)

var (
	clockMutex    sync.Mutex
	clockOrigin   = time.Now()
	wallClockLead time.Duration
	timeSuspended time.Duration
)

// readBootClock counts each forward jump of the wall clock as a suspend, which can only shorten a hold.
func readBootClock() time.Duration {
	clockMutex.Lock()
	defer clockMutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(clockOrigin)
	lead := now.Round(0).Sub(clockOrigin) - elapsed
	if jump := lead - wallClockLead; jump.Abs() > 50*time.Millisecond {
		timeSuspended += max(0, jump)
		wallClockLead = lead
	}
	return elapsed + timeSuspended
}

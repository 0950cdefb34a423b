package tenure

import "time"

// A timer does not count a suspend, so a goroutine that waits for a deadline reads the clock this often.
const maxSleep = 250 * time.Millisecond

// readClock is the clock of all deadlines. NTP may slew it by 10%. Tests replace it.
var readClock = readBootClock

// getTimeUntil returns the time until readClock reaches deadline.
func getTimeUntil(deadline time.Duration) time.Duration { return deadline - readClock() }

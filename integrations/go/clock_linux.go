package tenure

import (
	"syscall"
	"time"
	"unsafe"
)

const clockBoottime = 7

// readBootClock includes the time suspended, which Go's monotonic clock omits.
func readBootClock() time.Duration {
	var now syscall.Timespec
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic("clock_gettime(CLOCK_BOOTTIME): " + errno.Error())
	}
	return time.Duration(now.Nano())
}

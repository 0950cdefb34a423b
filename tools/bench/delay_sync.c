// An LD_PRELOAD library that adds 5 ms to every sync. The fault harness's shim also copies every
// overwritten byte, which would distort throughput.
#include <sys/syscall.h>
#include <unistd.h>

static int delay_sync(long syscall_number, int fd) {
  usleep(5000);
  return syscall(syscall_number, fd);
}

int fsync(int fd) { return delay_sync(SYS_fsync, fd); }

int fdatasync(int fd) { return delay_sync(SYS_fdatasync, fd); }

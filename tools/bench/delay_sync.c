// An LD_PRELOAD library that adds 5 ms to every sync. If DELAY_SYNC_FILE is set, it adds the
// microseconds written in that file instead, while the file exists. The fault harness's shim also
// copies every overwritten byte, which would distort throughput.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static unsigned read_delay_micros(void) {
  const char *path = getenv("DELAY_SYNC_FILE");
  if (path == NULL) return 5000;
  FILE *file = fopen(path, "r");
  if (file == NULL) return 0;
  unsigned micros;
  if (fscanf(file, "%u", &micros) != 1) micros = 0;
  fclose(file);
  return micros;
}

static int delay_sync(long syscall_number, int fd) {
  unsigned micros = read_delay_micros();
  if (micros > 0) usleep(micros);
  return syscall(syscall_number, fd);
}

int fsync(int fd) { return delay_sync(SYS_fsync, fd); }

int fdatasync(int fd) { return delay_sync(SYS_fdatasync, fd); }

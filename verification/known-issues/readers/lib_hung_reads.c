// While the file HUNG_READS_FLAG exists, positional reads of files below HUNG_READS_DIRECTORY do not return.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_read_blocked(int descriptor) {
  const char *flag_path = getenv("HUNG_READS_FLAG"), *directory = getenv("HUNG_READS_DIRECTORY");
  if (flag_path == NULL || directory == NULL || access(flag_path, F_OK) != 0) return 0;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, directory, strlen(directory)) == 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
  while (is_read_blocked(descriptor)) usleep(5000);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) { return pread64(descriptor, buffer, length, offset); }

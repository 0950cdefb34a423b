/* While the file OUTAGE_FLAG exists, reads, writes and syncs of files below OUTAGE_PREFIX fail with EIO, as on an offline device.
   With OUTAGE_READS_ONLY, only reads fail. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_offline(int descriptor, const char *function_name) {
  if (getenv("OUTAGE_READS_ONLY") && !strstr(function_name, "read")) return 0;
  const char *flag = getenv("OUTAGE_FLAG"), *prefix = getenv("OUTAGE_PREFIX");
  char link[64], path[4096];
  int saved_errno = errno, offline = 0;
  if (flag && prefix && access(flag, F_OK) == 0) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    offline = length >= (ssize_t)strlen(prefix) && memcmp(path, prefix, strlen(prefix)) == 0;
  }
  errno = offline ? EIO : saved_errno;
  return offline;
}

#define WRAP(type, name, parameters, arguments)         \
  type name parameters {                                \
    static type(*original) parameters;                  \
    if (!original) original = dlsym(RTLD_NEXT, #name);  \
    return is_offline(fd, #name) ? -1 : original arguments; \
  }

WRAP(ssize_t, read, (int fd, void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pread, (int fd, void *b, size_t n, off_t o), (fd, b, n, o))
WRAP(ssize_t, pread64, (int fd, void *b, size_t n, off64_t o), (fd, b, n, o))
WRAP(ssize_t, write, (int fd, const void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pwrite, (int fd, const void *b, size_t n, off_t o), (fd, b, n, o))
WRAP(ssize_t, pwrite64, (int fd, const void *b, size_t n, off64_t o), (fd, b, n, o))
WRAP(int, fsync, (int fd), (fd))
WRAP(int, fdatasync, (int fd), (fd))

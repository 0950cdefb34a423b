// An LD_PRELOAD library that injects disk faults. Each line of the file SHIM_CONTROL_FILE + ".faults" is "KIND START END GLOB".
// KIND r fails reads that overlap the offsets [START, END) with EIO. KIND w fails writes that extend a file with ENOSPC.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int has_fault(char kind, int descriptor, off_t offset, size_t length) {
  char name[1024], rules[4096], path[1024] = {0}, pattern[1024], rule_kind, *position;
  struct stat status;
  if (fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  const char *directory = getenv("SHIM_DATA_DIRECTORY");
  if (readlink(name, path, sizeof path - 1) <= 0 || strncmp(path, directory, strlen(directory))) return 0;
  snprintf(name, sizeof name, "%s.faults", getenv("SHIM_CONTROL_FILE"));
  int rule_descriptor = open(name, O_RDONLY);
  if (rule_descriptor < 0) return 0;
  rules[syscall(SYS_read, rule_descriptor, rules, sizeof rules - 1)] = 0;
  close(rule_descriptor);
  if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
  for (char *line = strtok_r(rules, "\n", &position); line; line = strtok_r(NULL, "\n", &position)) {
    long start, end;
    if (sscanf(line, "%c %ld %ld %1023s", &rule_kind, &start, &end, pattern) != 4 || rule_kind != kind) continue;
    if (fnmatch(pattern, path + strlen(directory), 0)) continue;
    if (kind == 'r' && offset < end && start < offset + (off_t)length && offset < status.st_size && start < status.st_size) return errno = EIO, 1;
    if (kind == 'w' && offset + (off_t)length > status.st_size) return errno = ENOSPC, 1;
  }
  return 0;
}

static ssize_t read_at_offset(int d, void *b, size_t n, off_t o) { return has_fault('r', d, o, n) ? -1 : syscall(SYS_pread64, d, b, n, o); }
static ssize_t read_with_flags(int d, const struct iovec *v, int c, off_t o, int f) {
  return has_fault('r', d, o, v->iov_len) ? -1 : syscall(SYS_preadv2, d, v, c, o, 0, f);
}
ssize_t read(int d, void *b, size_t n) { return has_fault('r', d, -1, n) ? -1 : syscall(SYS_read, d, b, n); }
ssize_t pread(int d, void *b, size_t n, off_t o) { return read_at_offset(d, b, n, o); }
ssize_t pread64(int d, void *b, size_t n, off_t o) { return read_at_offset(d, b, n, o); }
ssize_t write(int d, const void *b, size_t n) { return has_fault('w', d, -1, n) ? -1 : syscall(SYS_write, d, b, n); }
ssize_t pwrite(int d, const void *b, size_t n, off_t o) { return has_fault('w', d, o, n) ? -1 : syscall(SYS_pwrite64, d, b, n, o); }
ssize_t pwrite64(int d, const void *b, size_t n, off_t o) { return pwrite(d, b, n, o); }

#undef fread_unlocked
size_t fread_unlocked(void *buffer, size_t size, size_t count, FILE *stream) {
  if (!has_fault('r', fileno(stream), ftell(stream), size * count)) return fread(buffer, size, count, stream);
  stream->_flags |= _IO_ERR_SEEN;
  return 0;
}

// Java's foreign function API looks symbols up in libc directly, which would bypass this library.
void *dlsym(void *handle, const char *name) {
  static void *(*real_dlsym)(void *, const char *);
  if (!real_dlsym) real_dlsym = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5");
  if (!strcmp(name, "preadv2")) return read_with_flags;
  if (!strcmp(name, "pread")) return read_at_offset;
  return real_dlsym(handle, name);
}

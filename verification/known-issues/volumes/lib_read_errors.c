// While the file OUTAGE_FLAG exists, reads of files whose path contains its first line fail with EIO. No stored byte changes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_unreadable(int descriptor) {
  char pattern[256] = {0}, link[64], path[4096] = {0};
  int saved_errno = errno, flag = syscall(SYS_openat, AT_FDCWD, getenv("OUTAGE_FLAG"), O_RDONLY), matches = 0;
  if (flag >= 0) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    matches = syscall(SYS_read, flag, pattern, sizeof pattern - 1) > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, pattern);
    syscall(SYS_close, flag);
  }
  errno = matches ? EIO : saved_errno;
  return matches;
}

static ssize_t read_at_offset(int descriptor, void *buffer, size_t length, off_t offset) {
  return is_unreadable(descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}

static ssize_t read_with_flags(int descriptor, const struct iovec *buffers, int count, off_t offset, int flags) {
  return is_unreadable(descriptor) ? -1 : syscall(SYS_preadv2, descriptor, buffers, count, offset, 0, flags);
}

ssize_t read(int descriptor, void *buffer, size_t length) { return is_unreadable(descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, length); }
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) { return read_at_offset(descriptor, buffer, length, offset); }
ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) { return read_at_offset(descriptor, buffer, length, offset); }

// RocksDB reads its manifest with stdio, which calls no function that can be replaced.
size_t fread_unlocked_replacement(void *buffer, size_t size, size_t count, FILE *file) __asm__("fread_unlocked");
size_t fread_unlocked_replacement(void *buffer, size_t size, size_t count, FILE *file) {
  if (is_unreadable(fileno(file))) {
    file->_flags |= _IO_ERR_SEEN;
    return 0;
  }
  return fread(buffer, size, count, file);
}

// Java's foreign function API looks symbols up in libc directly, which would bypass this library.
void *dlsym(void *handle, const char *name) {
  static void *(*real_dlsym)(void *, const char *);
  if (!real_dlsym) real_dlsym = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5");
  if (!strcmp(name, "preadv2")) return read_with_flags;
  if (!strcmp(name, "pread")) return read_at_offset;
  return real_dlsym(handle, name);
}

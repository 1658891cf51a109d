// Fails a process's I/O on the files below $DISK_ERRORS_PREFIX with EIO: the syncs while the file $DISK_ERRORS_SYNC exists,
// and reads, writes and syncs while the file $DISK_ERRORS_ALL exists.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_failing(int descriptor, const char *variable) {
    char link[64], path[PATH_MAX] = {0};
    const char *prefix = getenv("DISK_ERRORS_PREFIX");
    if (access(getenv(variable), F_OK) != 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, prefix, strlen(prefix)) != 0) return 0;
    errno = EIO;
    return 1;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return is_failing(descriptor, "DISK_ERRORS_ALL") ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t preadv2(int descriptor, const struct iovec *vectors, int count, off_t offset, int flags) {
    if (is_failing(descriptor, "DISK_ERRORS_ALL")) return -1;
    return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0L, flags);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
    return pread64(descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    return is_failing(descriptor, "DISK_ERRORS_ALL") ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int fdatasync(int descriptor) {
    if (is_failing(descriptor, "DISK_ERRORS_ALL") || is_failing(descriptor, "DISK_ERRORS_SYNC")) return -1;
    return syscall(SYS_fdatasync, descriptor);
}

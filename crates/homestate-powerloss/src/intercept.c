// The LD_PRELOAD library. Before each change to a tracked directory, it appends what is needed to
// undo that change to `<directory>.undo/log`. `log.rs` reads that log and `undo.rs` applies it.
//
// It keeps no table of file descriptors: each call resolves its descriptor through /proc, so
// tracking can start at any time and `dup`, `close` and inheritance need no handling. It is
// written in C because `open` is variadic.

#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

// The record layout and the kinds must match `log.rs`.
enum kind { OVERWRITE = 1, SYNC, SYNC_ALL, CREATE, REMOVE, RENAME };

struct header {
    uint64_t kind, inode, fields[3], payload_bytes;
};

// A tracked directory whose lock is held.
struct tracker {
    char undo_directory[PATH_MAX + 8];
    int log;
    pthread_mutex_t *lock;
};

// A directory entry. `inode` is 0 if the entry does not exist.
struct entry {
    char path[2 * PATH_MAX];
    const char *name;
    uint64_t parent_inode, inode;
    bool is_directory;
};

enum tracking { UNTRACKED, TRACKED, POWERED_OFF };

#define LOCK_COUNT 256
#define CHUNK_BYTES (1 << 20)
#define REAL(function)                                                                              \
    ({                                                                                              \
        static void *_Atomic address;                                                               \
        if (!address) address = dlsym(RTLD_NEXT, #function);                                        \
        (__typeof__(&function))address;                                                             \
    })
#define ALIAS(alias_name, function) extern __typeof__(alias_name) alias_name __attribute__((alias(#function)))

static pthread_mutex_t locks[LOCK_COUNT] = {[0 ... LOCK_COUNT - 1] = PTHREAD_MUTEX_INITIALIZER};

// An incomplete undo log would let a test pass without a real power loss.
static void require(bool condition, const char *operation) {
    if (condition) return;
    fprintf(stderr, "homestate-powerloss: cannot %s: %m\n", operation);
    abort();
}

static int open_directly(const char *path, int flags) {
    return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0);
}

static bool resolve_descriptor(int descriptor, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    if (length > 0) path[length] = 0;
    return length > 0;
}

static bool resolve_entry(int directory, const char *path, struct entry *entry) {
    char parent[PATH_MAX];
    size_t end = strnlen(path, PATH_MAX);
    if (end == PATH_MAX) return false;
    while (end > 1 && path[end - 1] == '/') end--;
    size_t start = end;
    while (start > 0 && path[start - 1] != '/') start--;
    snprintf(parent, sizeof parent, "%.*s.", (int)start, path);
    int descriptor = syscall(SYS_openat, directory, parent, O_PATH | O_CLOEXEC, 0);
    if (descriptor < 0) return false;
    struct stat status;
    bool is_resolved = resolve_descriptor(descriptor, entry->path) && fstat(descriptor, &status) == 0;
    close(descriptor);
    if (!is_resolved) return false;
    size_t length = strlen(entry->path);
    snprintf(entry->path + length, PATH_MAX, "/%.*s", (int)(end - start), path + start);
    entry->name = entry->path + length + 1;
    entry->parent_inode = status.st_ino;
    return true;
}

static void stat_entry(struct entry *entry) {
    struct stat status;
    entry->inode = lstat(entry->path, &status) == 0 ? status.st_ino : 0;
    entry->is_directory = entry->inode && S_ISDIR(status.st_mode);
}

static void end_tracking(struct tracker *tracker) {
    int saved_errno = errno;
    close(tracker->log);
    pthread_mutex_unlock(tracker->lock);
    errno = saved_errno;
}

// Finds the tracked directory that contains the first `length` bytes of `path`, and locks it.
static enum tracking begin_tracking(const char *path, size_t length, struct tracker *tracker) {
    char file[PATH_MAX + 32];
    while (length > 0 && length < PATH_MAX) {
        snprintf(tracker->undo_directory, sizeof tracker->undo_directory, "%.*s.undo", (int)length, path);
        snprintf(file, sizeof file, "%s/log", tracker->undo_directory);
        tracker->log = open_directly(file, O_WRONLY | O_APPEND);
        if (tracker->log >= 0) {
            unsigned hash = 0;
            for (size_t index = 0; index < length; index++) hash = hash * 31 + path[index];
            tracker->lock = &locks[hash % LOCK_COUNT];
            pthread_mutex_lock(tracker->lock);
            snprintf(file, sizeof file, "%s/powered-off", tracker->undo_directory);
            if (access(file, F_OK) != 0) return TRACKED;
            end_tracking(tracker);
            errno = EIO;
            return POWERED_OFF;
        }
        require(errno != EMFILE && errno != ENFILE, "open the undo log");
        while (length > 0 && path[--length] != '/') {}
    }
    return UNTRACKED;
}

static enum tracking track_descriptor(int descriptor, struct stat *status, struct tracker *tracker) {
    char path[PATH_MAX];
    if (fstat(descriptor, status) != 0 || !(S_ISREG(status->st_mode) || S_ISDIR(status->st_mode))) return UNTRACKED;
    if (!resolve_descriptor(descriptor, path)) return UNTRACKED;
    enum tracking tracking = begin_tracking(path, strlen(path), tracker);
    // The size may have changed before the lock was taken.
    if (tracking == TRACKED) fstat(descriptor, status);
    return tracking;
}

static enum tracking track_entry(int directory, const char *path, struct entry *entry, struct tracker *tracker) {
    if (!resolve_entry(directory, path, entry)) return UNTRACKED;
    enum tracking tracking = begin_tracking(entry->path, entry->name - 1 - entry->path, tracker);
    if (tracking == TRACKED) stat_entry(entry);
    return tracking;
}

static uint64_t get_log_length(struct tracker *tracker) { return lseek(tracker->log, 0, SEEK_END); }

static void append_record(struct tracker *tracker, struct header header, const void *payload) {
    // See `IGNORE_SYNCS_VARIABLE` in `lib.rs`.
    const char *pattern = header.kind == SYNC || header.kind == SYNC_ALL ? getenv("HOMESTATE_POWERLOSS_IGNORE_SYNCS") : NULL;
    if (pattern && strstr(tracker->undo_directory, pattern)) return;
    struct iovec parts[] = {{&header, sizeof header}, {(void *)payload, header.payload_bytes}};
    ssize_t length = syscall(SYS_writev, tracker->log, parts, 2);
    require(length == (ssize_t)(sizeof header + header.payload_bytes), "append to the undo log");
}

// Logs the file's size and its bytes in [offset, offset + length). Zero bytes are not stored.
static void log_overwrite(struct tracker *tracker, int descriptor, struct stat *status, uint64_t offset, uint64_t length) {
    uint64_t size = status->st_size;
    uint64_t remaining = offset >= size ? 0 : length < size - offset ? length : size - offset;
    if (remaining == 0) {
        append_record(tracker, (struct header){OVERWRITE, status->st_ino, {size, offset, 0}, 0}, NULL);
        return;
    }
    // Closing a second descriptor releases the process's POSIX locks, so open one only if needed.
    int reader = descriptor;
    int flags = fcntl(descriptor, F_GETFL);
    if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_DIRECT)) {
        char link[32];
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        reader = open_directly(link, O_RDONLY);
    }
    char *bytes = malloc(remaining < CHUNK_BYTES ? remaining : CHUNK_BYTES);
    while (remaining > 0) {
        ssize_t count = bytes ? pread(reader, bytes, remaining < CHUNK_BYTES ? remaining : CHUNK_BYTES, offset) : -1;
        require(count > 0, "read the bytes to be overwritten");
        uint64_t stored = count;
        while (stored > 0 && bytes[stored - 1] == 0) stored--;
        append_record(tracker, (struct header){OVERWRITE, status->st_ino, {size, offset, count}, stored}, bytes);
        offset += count;
        remaining -= count;
    }
    free(bytes);
    if (reader != descriptor) close(reader);
}

// Runs `call`, which changes `length` bytes at `offset` (-1: the file position) of `descriptor`.
#define CHANGE_BYTES(descriptor, offset, length, is_write, call)                                    \
    struct tracker tracker;                                                                         \
    struct stat status;                                                                             \
    enum tracking tracking = track_descriptor(descriptor, &status, &tracker);                       \
    if (tracking != TRACKED) return tracking == UNTRACKED ? (call) : -1;                            \
    int flags = is_write ? fcntl(descriptor, F_GETFL) : 0;                                          \
    off_t start = flags & O_APPEND ? status.st_size : (offset) < 0 ? lseek(descriptor, 0, SEEK_CUR) : (offset); \
    if (S_ISREG(status.st_mode)) log_overwrite(&tracker, descriptor, &status, start, length);       \
    __auto_type result = (call);                                                                    \
    if (result >= 0 && flags & O_DSYNC)                                                             \
        append_record(&tracker, (struct header){SYNC, status.st_ino, {get_log_length(&tracker)}, 0}, NULL); \
    end_tracking(&tracker);                                                                         \
    return result

static uint64_t sum_lengths(const struct iovec *parts, int count) {
    uint64_t total = 0;
    for (int index = 0; index < count; index++) total += parts[index].iov_len;
    return total;
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    CHANGE_BYTES(descriptor, -1, length, true, REAL(write)(descriptor, bytes, length));
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t offset) {
    CHANGE_BYTES(descriptor, offset, length, true, REAL(pwrite)(descriptor, bytes, length, offset));
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    CHANGE_BYTES(descriptor, -1, sum_lengths(parts, count), true, REAL(writev)(descriptor, parts, count));
}

ssize_t pwritev(int descriptor, const struct iovec *parts, int count, off_t offset) {
    CHANGE_BYTES(descriptor, offset, sum_lengths(parts, count), true, REAL(pwritev)(descriptor, parts, count, offset));
}

ssize_t copy_file_range(int source, off64_t *source_offset, int target, off64_t *offset, size_t length, unsigned options) {
    CHANGE_BYTES(target, offset ? *offset : -1, length, true,
                 REAL(copy_file_range)(source, source_offset, target, offset, length, options));
}

int ftruncate(int descriptor, off_t size) {
    CHANGE_BYTES(descriptor, size, UINT64_MAX, false, REAL(ftruncate)(descriptor, size));
}

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
    CHANGE_BYTES(descriptor, offset, mode & ~FALLOC_FL_KEEP_SIZE ? length : 0, false,
                 REAL(fallocate)(descriptor, mode, offset, length));
}

int truncate(const char *path, off_t size) {
    int descriptor = open_directly(path, O_RDWR);
    if (descriptor < 0) return REAL(truncate)(path, size);
    int result = ftruncate(descriptor, size), saved_errno = errno;
    close(descriptor);
    errno = saved_errno;
    return result;
}

// A sync covers the records that precede its start. The lock is not held while it runs.
static int run_sync(int descriptor, enum kind kind, int (*sync_function)(int)) {
    struct tracker tracker;
    struct stat status;
    enum tracking tracking = track_descriptor(descriptor, &status, &tracker);
    if (tracking != TRACKED) return tracking == UNTRACKED ? sync_function(descriptor) : -1;
    uint64_t covered_length = get_log_length(&tracker);
    pthread_mutex_unlock(tracker.lock);
    int result = sync_function(descriptor);
    pthread_mutex_lock(tracker.lock);
    if (result == 0) append_record(&tracker, (struct header){kind, status.st_ino, {covered_length}, 0}, NULL);
    end_tracking(&tracker);
    return result;
}

int fsync(int descriptor) { return run_sync(descriptor, SYNC, REAL(fsync)); }
int fdatasync(int descriptor) { return run_sync(descriptor, SYNC, REAL(fdatasync)); }
int syncfs(int descriptor) { return run_sync(descriptor, SYNC_ALL, REAL(syncfs)); }

// Logs an entry that a call has just created.
static void log_create(struct tracker *tracker, struct entry *entry) {
    stat_entry(entry);
    append_record(tracker, (struct header){CREATE, entry->inode, {entry->parent_inode}, strlen(entry->name)}, entry->name);
}

// Keeps a file that is about to lose a name, as the hard link `<directory>.undo/<inode>`.
static void preserve_file(struct tracker *tracker, struct entry *entry) {
    char backup[PATH_MAX + 32];
    if (!entry->inode || entry->is_directory) return;
    snprintf(backup, sizeof backup, "%s/%lu", tracker->undo_directory, entry->inode);
    require(REAL(linkat)(AT_FDCWD, entry->path, AT_FDCWD, backup, 0) == 0 || errno == EEXIST, "link a removed file");
}

int openat(int directory, const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    struct tracker tracker;
    struct entry entry;
    enum tracking tracking = flags & (O_CREAT | O_TRUNC) ? track_entry(directory, path, &entry, &tracker) : UNTRACKED;
    if (tracking != TRACKED) return tracking == UNTRACKED ? REAL(openat)(directory, path, flags, mode) : -1;
    int descriptor = REAL(openat)(directory, path, flags & ~O_TRUNC, mode);
    if (descriptor >= 0 && !entry.inode) log_create(&tracker, &entry);
    end_tracking(&tracker);
    if (descriptor >= 0 && entry.inode && flags & O_TRUNC && ftruncate(descriptor, 0) != 0) {
        close(descriptor);
        return -1;
    }
    return descriptor;
}

int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    return openat(AT_FDCWD, path, flags, mode);
}

// Runs `call`, which creates the entry `path`.
#define CREATE_ENTRY(directory, path, call)                                                         \
    struct tracker tracker;                                                                         \
    struct entry entry;                                                                             \
    enum tracking tracking = track_entry(directory, path, &entry, &tracker);                        \
    if (tracking != TRACKED) return tracking == UNTRACKED ? (call) : -1;                            \
    int result = (call);                                                                            \
    if (result == 0) log_create(&tracker, &entry);                                                  \
    end_tracking(&tracker);                                                                         \
    return result

int mkdirat(int directory, const char *path, mode_t mode) {
    CREATE_ENTRY(directory, path, REAL(mkdirat)(directory, path, mode));
}

int linkat(int source_directory, const char *source, int directory, const char *path, int flags) {
    CREATE_ENTRY(directory, path, REAL(linkat)(source_directory, source, directory, path, flags));
}

int unlinkat(int directory, const char *path, int flags) {
    struct tracker tracker;
    struct entry entry;
    enum tracking tracking = track_entry(directory, path, &entry, &tracker);
    if (tracking != TRACKED) return tracking == UNTRACKED ? REAL(unlinkat)(directory, path, flags) : -1;
    preserve_file(&tracker, &entry);
    int result = REAL(unlinkat)(directory, path, flags);
    if (result == 0) {
        struct header header = {REMOVE, entry.inode, {entry.parent_inode, entry.is_directory}, strlen(entry.name)};
        append_record(&tracker, header, entry.name);
    }
    end_tracking(&tracker);
    return result;
}

int renameat2(int source_directory, const char *source_path, int directory, const char *path, unsigned flags) {
    struct tracker tracker;
    struct entry source, target;
    enum tracking tracking = UNTRACKED;
    if (resolve_entry(source_directory, source_path, &source)) tracking = track_entry(directory, path, &target, &tracker);
    if (tracking == POWERED_OFF) return -1;
    if (tracking == UNTRACKED) return REAL(renameat2)(source_directory, source_path, directory, path, flags);
    require(!(flags & RENAME_EXCHANGE), "log RENAME_EXCHANGE");
    stat_entry(&source);
    preserve_file(&tracker, &target);
    int result = REAL(renameat2)(source_directory, source_path, directory, path, flags);
    if (result == 0) {
        char names[2 * NAME_MAX + 2];
        int length = snprintf(names, sizeof names, "%s/%s", source.name, target.name);
        uint64_t replaced_inode = target.is_directory ? 0 : target.inode;
        struct header header = {RENAME, source.inode, {source.parent_inode, target.parent_inode, replaced_inode}, length};
        append_record(&tracker, header, names);
    }
    end_tracking(&tracker);
    return result;
}

int renameat(int source_directory, const char *source, int directory, const char *path) {
    return renameat2(source_directory, source, directory, path, 0);
}
int rename(const char *source, const char *path) { return renameat2(AT_FDCWD, source, AT_FDCWD, path, 0); }
int link(const char *source, const char *path) { return linkat(AT_FDCWD, source, AT_FDCWD, path, 0); }
int mkdir(const char *path, mode_t mode) { return mkdirat(AT_FDCWD, path, mode); }
int unlink(const char *path) { return unlinkat(AT_FDCWD, path, 0); }
int rmdir(const char *path) { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }

ALIAS(open64, open);
ALIAS(openat64, openat);
ALIAS(pwrite64, pwrite);
ALIAS(pwritev64, pwritev);
ALIAS(ftruncate64, ftruncate);
ALIAS(truncate64, truncate);
ALIAS(fallocate64, fallocate);

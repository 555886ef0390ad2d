#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A fault is on while the folder $FAULTS has a file named NODE.FAULT. Those of a disk are of the node's --data-dir. */
static char node[256], folder[4096];

__attribute__((constructor)) static void begin(int count, char **words) {
    for (int at = 0; at < count; at++) {
        sscanf(words[at], "--name=%255s", node);
        sscanf(words[at], "--data-dir=%4095[^\n]", folder);
    }
}

static int has(const char *fault) {
    char path[4400];
    int before = errno;
    snprintf(path, sizeof path, "%s/%s.%s", getenv("FAULTS"), node, fault);
    int found = *node && !syscall(SYS_faccessat, AT_FDCWD, path, F_OK);
    errno = before;
    return found;
}

static int on(const char *path, const char *fault) {
    return *folder && !strncmp(path, folder, strlen(folder)) && has(fault);
}

static int on_open(int file, const char *fault) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && on(path, fault);
}

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define FAIL(when, code) if (when) { errno = code; return -1; }

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int), writes = flags & (O_WRONLY | O_RDWR | O_CREAT);
    va_end(more);
    while (writes && on(path, "frozen")) usleep(50000);
    FAIL(writes && on(path, "read_only"), EROFS)
    while (strstr(path, ".segment") && on(path, "stalled")) usleep(50000);
    FAIL(!writes && strstr(path, ".segment") && on(path, "unreadable"), EIO)
    FAIL(!writes && strstr(path, ".side") && on(path, "unreadable_side_files"), EIO)
    return REAL(open64)(path, flags, mode);
}

int unlink(const char *path) { FAIL(on(path, "read_only") && !access(path, F_OK), EROFS) return REAL(unlink)(path); }
int rename(const char *from, const char *to) { FAIL(on(to, "read_only"), EROFS) return REAL(rename)(from, to); }

int mkdir(const char *path, mode_t mode) {
    while (on(path, "frozen_folders")) usleep(50000);
    FAIL(on(path, "read_only") && access(path, F_OK), EROFS)
    return REAL(mkdir)(path, mode);
}

static int is_segments(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/segments");
}

int fsync(int file) {
    while (on_open(file, "hanging")) usleep(50000);
    if (on_open(file, "slow") && is_segments(file)) usleep(1500000);
    return REAL(fsync)(file);
}

/* "garbling" changes the middle byte of every write, and "garbling_much" that of each one of over 8 KiB. */
static const void *garbled(int file, const void *bytes, size_t count) {
    static __thread char *copy;
    if (count < 64 || !(has("garbling") && on_open(file, "garbling") || count > 8192 && on_open(file, "garbling_much")))
        return bytes;
    copy = memcpy(realloc(copy, count), bytes, count);
    copy[count / 2] ^= 1;
    return copy;
}

ssize_t write(int file, const void *bytes, size_t count) { return syscall(SYS_write, file, garbled(file, bytes, count), count); }

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    return REAL(pwrite64)(file, garbled(file, bytes, count), count, at);
}

int statx(int from, const char *path, int flags, unsigned mask, struct statx *found) {
    int outcome = REAL(statx)(from, path, flags, mask, found);
    if (!outcome && has("ageless")) found->stx_mask &= ~STATX_BTIME;
    return outcome;
}

int connect(int socket, const struct sockaddr *to, socklen_t length) {
    char fault[32];
    snprintf(fault, sizeof fault, "cut-%d", ntohs(((struct sockaddr_in *)to)->sin_port));
    FAIL(to->sa_family == AF_INET && has(fault), EHOSTUNREACH)
    return REAL(connect)(socket, to, length);
}

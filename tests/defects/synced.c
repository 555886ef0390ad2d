/* Adds the path of each file that is synced to the file $SYNCED. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int list = open(getenv("SYNCED"), O_WRONLY | O_APPEND);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(list, "%s\n", path);
    close(list);
    return syscall(SYS_fsync, file);
}

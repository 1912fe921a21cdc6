// Preloaded into a box, this makes its disk slow, hung or full, or tears a write. more_fleet.py sets the fault in the shared file $AILMENT.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { WELL, SLOW, HUNG, FULL, TEAR, BLOCK = 4096, SLOW_SYNC_US = 400000 };
static volatile struct { int fault, hits; char files[1016]; } *ailment;   // `files` is how the ailing files' paths begin

__attribute__((constructor)) static void attach(void) {
    int fd = getenv("AILMENT") ? open(getenv("AILMENT"), O_RDWR) : -1;
    if (fd < 0) return;
    ailment = mmap(0, sizeof *ailment, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static int ails(int fd, int fault) {
    if (!ailment || ailment->fault != fault) return 0;
    char link[32], path[1024] = "", *files = (char *)ailment->files;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, files, strlen(files))) return 0;
    ailment->hits++;
    return 1;
}

// The power fails in this write: every block that it touches is spoiled, and the box does nothing more.
static void tear(int fd, off_t at, size_t length) {
    char link[32], junk[BLOCK];
    struct stat file;
    fstat(fd, &file);
    if (fcntl(fd, F_GETFL) & O_APPEND) at = file.st_size;
    if (at < 0) at = lseek(fd, 0, SEEK_CUR);
    off_t end = at + length, size = end > file.st_size ? end : file.st_size;
    sprintf(link, "/proc/self/fd/%d", fd);
    int raw = open(link, O_WRONLY);
    memset(junk, 0xa5, BLOCK);
    for (off_t block = at / BLOCK * BLOCK; block < end; block += BLOCK)
        syscall(SYS_pwrite64, raw, junk, size - block < BLOCK ? size - block : BLOCK, block);
    for (;;) kill(getpid(), SIGSTOP);
}

static int may_write(int fd, off_t at, size_t length) {
    while (ails(fd, HUNG)) usleep(20000);
    if (length && ails(fd, TEAR)) tear(fd, at, length);
    if (!ails(fd, FULL)) return 1;
    errno = ENOSPC;
    return 0;
}

static int synced(long call, int fd) {
    while (ails(fd, HUNG)) usleep(20000);
    if (ails(fd, SLOW)) usleep(SLOW_SYNC_US);
    return syscall(call, fd);
}

ssize_t write(int fd, const void *bytes, size_t n) { return may_write(fd, -1, n) ? syscall(SYS_write, fd, bytes, n) : -1; }
ssize_t pwrite64(int fd, const void *bytes, size_t n, off64_t at) { return may_write(fd, at, n) ? syscall(SYS_pwrite64, fd, bytes, n, at) : -1; }
int fsync(int fd) { return synced(SYS_fsync, fd); }
int fdatasync(int fd) { return synced(SYS_fdatasync, fd); }

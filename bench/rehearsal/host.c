// A bad host, preloaded into an unchanged box or gateway: a wrong clock, a full disk, and power cuts.
//
// BAD_HOST names the server's folder. Its file `host` holds three 64-bit numbers, which whoever runs the server
// may change at any time. For a power cut, kill the server and set the third: before its next start, the writes
// that it had not synced are undone. Creating and removing a file are never undone.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
#define LOCKS 1024

struct host {
    int64_t clock_ahead_s, disk_is_full;
    // If it is not 0, it seeds the choice of which writes are lost.
    int64_t power_was_cut;
};

// For each write since a file's last sync, `unsynced/INODE` has one of these and then the bytes that it replaced.
struct undo {
    int64_t offset, replaced, old_size;
};

static volatile struct host *host;
static const char *home;
static ino_t chip;
// A write must not slip in between a sync and the forgetting of what that sync covered.
static pthread_mutex_t locks[LOCKS];

static void must(int done, const char *what) {
    if (!done) {
        perror(what);
        abort();
    }
}

static char *undo_path(char *path, ino_t inode) {
    snprintf(path, PATH_MAX, "%s/unsynced/%llu", home, (unsigned long long)inode);
    return path;
}

static void forget(ino_t inode) {
    char path[PATH_MAX];
    REAL(unlink)(undo_path(path, inode));
}

static void remember(int fd, const struct stat *file, off64_t offset, size_t length) {
    char path[PATH_MAX];
    struct undo *undo = malloc(sizeof *undo + length);
    must(undo != NULL, "bad host: malloc");
    *undo = (struct undo){offset, pread64(fd, undo + 1, length, offset), file->st_size};
    int log = open(undo_path(path, file->st_ino), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    ssize_t size = sizeof *undo + undo->replaced;
    must(undo->replaced >= 0 && log >= 0 && write(log, undo, size) == size, "bad host: cannot note a write");
    close(log);
    free(undo);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    struct stat file;
    if (!host || fstat(fd, &file)) return REAL(pwrite64)(fd, bytes, length, offset);
    if (host->disk_is_full && file.st_ino != chip && offset + (off64_t)length > file.st_size) {
        errno = ENOSPC;
        return -1;
    }
    pthread_mutex_lock(&locks[file.st_ino % LOCKS]);
    remember(fd, &file, offset, length);
    ssize_t written = REAL(pwrite64)(fd, bytes, length, offset);
    pthread_mutex_unlock(&locks[file.st_ino % LOCKS]);
    return written;
}

static int sync_with(int (*sync)(int), int fd) {
    struct stat file;
    if (!host || fstat(fd, &file)) return sync(fd);
    pthread_mutex_lock(&locks[file.st_ino % LOCKS]);
    int failed = sync(fd);
    if (!failed) forget(file.st_ino);
    pthread_mutex_unlock(&locks[file.st_ino % LOCKS]);
    return failed;
}

int fdatasync(int fd) { return sync_with(REAL(fdatasync), fd); }

int fsync(int fd) { return sync_with(REAL(fsync), fd); }

// The next file may get the same inode.
int unlink(const char *path) {
    struct stat file;
    if (host && !stat(path, &file)) forget(file.st_ino);
    return REAL(unlink)(path);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = REAL(clock_gettime)(clock, time);
    if (host && !failed && clock == CLOCK_REALTIME) time->tv_sec += host->clock_ahead_s;
    return failed;
}

// Half of the files lose all their unsynced writes, and the rest lose those after a random one.
static long lose_writes(int folder, const char *name, unsigned *seed) {
    char path[PATH_MAX];
    struct stat file;
    FILE *log = fstatat(folder, name, &file, 0) ? NULL : fopen(undo_path(path, file.st_ino), "r");
    if (!log) return 0;
    struct undo **undos = NULL, undo;
    long count = 0;
    while (fread(&undo, sizeof undo, 1, log)) {
        undos = realloc(undos, (count + 1) * sizeof *undos);
        must(undos && (undos[count] = malloc(sizeof undo + undo.replaced)), "bad host: malloc");
        *undos[count] = undo;
        // A note that was cut short is of a write that never began.
        if (fread(undos[count] + 1, 1, undo.replaced, log) < (size_t)undo.replaced) break;
        count++;
    }
    long kept = rand_r(seed) % 2 ? 0 : rand_r(seed) % (count + 1);
    int fd = openat(folder, name, O_WRONLY);
    for (long at = count; at-- > kept; free(undos[at])) {
        ssize_t written = REAL(pwrite64)(fd, undos[at] + 1, undos[at]->replaced, undos[at]->offset);
        must(written == undos[at]->replaced && !ftruncate(fd, undos[at]->old_size), "bad host: cannot undo");
    }
    close(fd);
    fclose(log);
    forget(file.st_ino);
    return count - kept;
}

__attribute__((constructor)) static void start(void) {
    if (!(home = getenv("BAD_HOST"))) return;
    int folder = open(home, O_RDONLY), settings = openat(folder, "host", O_RDWR);
    struct host *mapped = mmap(NULL, sizeof *host, PROT_READ | PROT_WRITE, MAP_SHARED, settings, 0);
    must(mapped != MAP_FAILED, "bad host: cannot map its settings");
    mkdirat(folder, "unsynced", 0700);
    struct stat file;
    if (!fstatat(folder, "chip", &file, 0)) chip = file.st_ino;
    if (mapped->power_was_cut) {
        unsigned seed = mapped->power_was_cut;
        long lost = lose_writes(folder, "chip", &seed);
        DIR *disk = fdopendir(openat(folder, "disk", O_RDONLY));
        for (struct dirent *entry; disk && (entry = readdir(disk));)
            lost += lose_writes(dirfd(disk), entry->d_name, &seed);
        if (disk) closedir(disk);
        fprintf(stderr, "bad host: the power cut lost %ld writes\n", lost);
        mapped->power_was_cut = 0;
    }
    close(settings);
    close(folder);
    host = mapped;
}

// A bad host, preloaded into an unchanged box or gateway: a wrong clock, a full, slow, hung or failing disk, a
// slow network, and power cuts.
//
// BAD_HOST names the server's folder. Its file `host` holds `struct host`, which whoever runs the server
// may change at any time. What a shorter file lacks is 0.
// For a power cut, kill the server and set `power_was_cut`: before its next start, the writes that it had not
// synced are undone, reordered or torn. So is any creation, renaming or removal since its folder's last sync.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
#define LOCKS 1024
#define SECTOR 512
#define BLOCK 4096
#define SCAN_STEP (64 * BLOCK)

struct host {
    int64_t clock_ahead_s, disk_is_full;
    // If it is not 0, it seeds the choice of which writes are lost.
    int64_t power_was_cut;
    // Noting every write is slow, so it is done only for a server that will lose power.
    int64_t notes_writes;
    int64_t sync_ms, delay_ms, loss_ppm;
    // No write or sync returns; no write finds room, even within a file; the power fails in the next write.
    int64_t disk_hangs, disk_refuses, disk_tears;
    // Those three and `sync_ms` strike only files whose paths begin like `files`, and count how often.
    int64_t strikes;
    char files[1024];
    // This call fails with this error on the disk's files, and a write also on the chip's. In each round but 0 it
    // fails only once for each file.
    int64_t failing_call, failing_error, failing_round, failures;
    // For each step in the reading of a whole segment. A small disk then takes as long to check as a large one.
    int64_t scan_ms;
    // The same for the first step alone, and in a segment of any size.
    int64_t first_scan_ms;
};

enum call { LIST = 1, OPEN, READ, WRITE, SYNC, REMOVE };

// For each write since a file's last sync, `unsynced/INODE` has one of these and then the bytes that it replaced.
struct undo {
    int64_t offset, length, replaced, old_size;
};

static volatile struct host *host;
static const char *home;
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
    *undo = (struct undo){offset, length, pread64(fd, undo + 1, length, offset), file->st_size};
    int log = open(undo_path(path, file->st_ino), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    ssize_t size = sizeof *undo + undo->replaced;
    must(undo->replaced >= 0 && log >= 0 && REAL(write)(log, undo, size) == size, "bad host: cannot note a write");
    close(log);
    free(undo);
}

// For each name that has changed since its folder's last sync, `unsynced/name-FOLDER-NAME` is a link to the file that
// it had then. If it had none, that is a symbolic link.
static char *name_note(char *note, ino_t folder, const char *name) {
    snprintf(note, PATH_MAX, "%s/unsynced/name-%llu-%s", home, (unsigned long long)folder, name);
    return note;
}

// Returns whether this is the name's first change.
static int remember_name(const char *path, int has_a_file) {
    char copy[PATH_MAX], note[PATH_MAX];
    const char *slash = strrchr(path, '/');
    struct stat folder;
    snprintf(copy, PATH_MAX, "%s", path);
    if (!host->notes_writes || stat(dirname(copy), &folder)) return 0;
    name_note(note, folder.st_ino, slash ? slash + 1 : path);
    return !(has_a_file ? link(path, note) : symlink("none", note));
}

// A box opens files without the C library, so the first write stands in for the creation.
static void remember_creation(int fd) {
    char link[32], path[PATH_MAX] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) remember_name(path, 0);
}

// With a seed, each change in this folder is undone or not. The others last. Returns how many were undone.
static long settle_names(int folder, unsigned *seed) {
    char prefix[PATH_MAX], note[PATH_MAX];
    struct stat own, old;
    long undone = 0;
    if (fstat(folder, &own)) return 0;
    char *start = strrchr(name_note(prefix, own.st_ino, ""), '/');
    *start++ = 0;
    DIR *notes = REAL(opendir)(prefix);
    for (struct dirent *entry; notes && (entry = readdir(notes));) {
        if (strncmp(entry->d_name, start, strlen(start))) continue;
        const char *name = entry->d_name + strlen(start);
        if (lstat(name_note(note, own.st_ino, name), &old)) continue;
        if (seed && rand_r(seed) % 2)
            undone += !(S_ISLNK(old.st_mode) ? unlinkat(folder, name, 0) : renameat(AT_FDCWD, note, folder, name));
        else if (old.st_nlink == 1)
            forget(old.st_ino);
        REAL(unlink)(note);
    }
    if (notes) closedir(notes);
    return undone;
}

static int is_under(const char *path, const char *part) {
    return !strncmp(path, home, strlen(home)) && !strncmp(path + strlen(home), part, strlen(part));
}

static int fails(enum call call, int fd, const char *path) {
    static _Atomic int64_t rounds[1 << 16];
    if (!host || host->failing_call != call) return 0;
    char link[32], target[PATH_MAX] = "";
    if (fd >= 0) {
        sprintf(link, "/proc/self/fd/%d", fd);
        if (readlink(link, target, sizeof target - 1) < 0) return 0;
        path = target;
    }
    if (!is_under(path, "/disk") && !(call == WRITE && is_under(path, "/chip"))) return 0;
    uint16_t hash = 0;
    while (*path) hash = 31 * hash + *path++;
    int64_t round = host->failing_round;
    if (round && rounds[hash] == round) return 0;
    rounds[hash] = round;
    host->failures++;
    errno = host->failing_error;
    return 1;
}

DIR *opendir(const char *path) { return fails(LIST, -1, path) ? NULL : REAL(opendir)(path); }

// A box opens files without the C library. It then asks what it has opened, so that stands in for the opening.
int statx(int fd, const char *path, int flags, unsigned mask, struct statx *found) {
    return fd >= 0 && fails(OPEN, fd, NULL) ? -1 : REAL(statx)(fd, path, flags, mask, found);
}

static int is_a_segment(int fd) {
    char link[32], path[PATH_MAX] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && is_under(path, "/disk/segment-");
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    // A box that only opens a segment reads one block there. One that lends it reads as much as its peer has asked for.
    int begins_a_scan = host && host->first_scan_ms && !offset && length > BLOCK && length <= SCAN_STEP && is_a_segment(fd);
    for (int64_t ms = 0; begins_a_scan && ms < host->first_scan_ms; ms += 20) usleep(20000);
    if (host && host->scan_ms && length == SCAN_STEP && offset % SCAN_STEP == 0) usleep(host->scan_ms * 1000);
    return fails(READ, fd, "") ? -1 : REAL(pread64)(fd, bytes, length, offset);
}

static int strikes(int fd, int64_t fault) {
    if (!fault) return 0;
    char link[32], path[PATH_MAX] = "";
    const char *files = (const char *)host->files;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, files, strlen(files))) return 0;
    host->strikes++;
    return 1;
}

static void spoil_block(int fd, off64_t start, off64_t size) {
    char junk[BLOCK];
    memset(junk, 0xa5, BLOCK);
    if (start < size) must(REAL(pwrite64)(fd, junk, MIN(BLOCK, size - start), start) > 0, "bad host: cannot spoil");
}

// Every block that this write touches is spoiled, and the server does nothing more.
static void fail_in_write(int fd, off64_t offset, size_t length) {
    char link[32];
    struct stat file;
    fstat(fd, &file);
    if (fcntl(fd, F_GETFL) & O_APPEND) offset = file.st_size;
    if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
    sprintf(link, "/proc/self/fd/%d", fd);
    int plain = open(link, O_WRONLY);
    for (off64_t end = offset + length, block = offset / BLOCK * BLOCK; block < end; block += BLOCK)
        spoil_block(plain, block, MAX(end, file.st_size));
    for (;;) kill(getpid(), SIGSTOP);
}

static int may_write(int fd, off64_t offset, size_t length) {
    while (strikes(fd, host->disk_hangs)) usleep(20000);
    if (length && strikes(fd, host->disk_tears)) fail_in_write(fd, offset, length);
    if (!strikes(fd, host->disk_refuses)) return 1;
    errno = ENOSPC;
    return 0;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return !host || may_write(fd, -1, length) ? REAL(write)(fd, bytes, length) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    struct stat file;
    if (!host || fstat(fd, &file)) return REAL(pwrite64)(fd, bytes, length, offset);
    if (!may_write(fd, offset, length) || fails(WRITE, fd, "")) return -1;
    if (host->disk_is_full && offset + (off64_t)length > file.st_size) {
        errno = ENOSPC;
        return -1;
    }
    if (!host->notes_writes) return REAL(pwrite64)(fd, bytes, length, offset);
    pthread_mutex_lock(&locks[file.st_ino % LOCKS]);
    if (!file.st_size) remember_creation(fd);
    remember(fd, &file, offset, length);
    ssize_t written = REAL(pwrite64)(fd, bytes, length, offset);
    pthread_mutex_unlock(&locks[file.st_ino % LOCKS]);
    return written;
}

static int sync_with(int (*sync)(int), int fd) {
    struct stat file;
    if (!host || fstat(fd, &file)) return sync(fd);
    if (fails(SYNC, fd, "")) return -1;
    while (strikes(fd, host->disk_hangs)) usleep(20000);
    if (strikes(fd, host->sync_ms)) usleep(host->sync_ms * 1000);
    if (!host->notes_writes) return sync(fd);
    pthread_mutex_lock(&locks[file.st_ino % LOCKS]);
    int failed = sync(fd);
    if (!failed) forget(file.st_ino);
    if (!failed && S_ISDIR(file.st_mode)) settle_names(fd, NULL);
    pthread_mutex_unlock(&locks[file.st_ino % LOCKS]);
    return failed;
}

int fdatasync(int fd) { return sync_with(REAL(fdatasync), fd); }

int fsync(int fd) { return sync_with(REAL(fsync), fd); }

// The next file may get the same inode.
int unlink(const char *path) {
    struct stat file;
    if (fails(REMOVE, -1, path)) return -1;
    if (host && !stat(path, &file) && !remember_name(path, 1)) forget(file.st_ino);
    return REAL(unlink)(path);
}

int rename(const char *from, const char *to) {
    if (host) remember_name(to, !access(to, F_OK));
    return REAL(rename)(from, to);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = REAL(clock_gettime)(clock, time);
    if (host && !failed && clock == CLOCK_REALTIME) time->tv_sec += host->clock_ahead_s;
    return failed;
}

// While the host is slow, whatever the server does to an internet socket waits in one queue. A socket is closed only
// in its turn, so its number is not given to another meanwhile. The kernel's own packets, such as TCP's handshake
// and acknowledgements, are not delayed.
struct late {
    struct late *next;
    int64_t due_ms;
    int fd, how;
    enum { SEND, SHUT_DOWN, CLOSE } deed;
    struct msghdr message;
    struct iovec rest;
    _Alignas(struct cmsghdr) char bytes[];
};

#define SOCKETS (1 << 20)
static struct late *first, **last = &first;
static struct { _Atomic unsigned waiting; unsigned full_in_round; } sockets[SOCKETS];
static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t courier_started = PTHREAD_ONCE_INIT;

static int64_t now_ms(void) {
    struct timespec now;
    REAL(clock_gettime)(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int option(int fd, int name) {
    int value = -1;
    getsockopt(fd, SOL_SOCKET, name, &value, &(socklen_t){sizeof value});
    return value;
}

static int is_late(int fd) {
    if (!host || fd < 0 || fd >= SOCKETS) return 0;
    if (sockets[fd].waiting) return 1;
    int domain = host->delay_ms || host->loss_ppm ? option(fd, SO_DOMAIN) : -1;
    return domain == AF_INET || domain == AF_INET6;
}

// Whether it is done with. What a broken socket will not take is dropped, and the server finds out when it reads.
static int carry_out(struct late *late) {
    if (late->deed == CLOSE) return REAL(close)(late->fd), 1;
    if (late->deed == SHUT_DOWN) return REAL(shutdown)(late->fd, late->how), 1;
    ssize_t sent = REAL(sendmsg)(late->fd, &late->message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return errno != EAGAIN;
    late->rest.iov_base = (char *)late->rest.iov_base + sent;
    return (late->rest.iov_len -= sent) == 0;
}

static void *courier(void *unused) {
    for (unsigned round = 1;; round++, usleep(1000)) {
        int64_t now = now_ms();
        pthread_mutex_lock(&queue);
        for (struct late **at = &first, *late; (late = *at) && late->due_ms <= now;) {
            // Once its number is free, a new socket must not seem to have anything waiting.
            int is_held_up = sockets[late->fd].full_in_round == round;
            if (!is_held_up && late->deed == CLOSE) sockets[late->fd].waiting--;
            if (is_held_up || !carry_out(late)) {
                sockets[late->fd].full_in_round = round;
                at = &late->next;
                continue;
            }
            if (late->deed != CLOSE) sockets[late->fd].waiting--;
            if (!(*at = late->next)) last = at;
            free(late);
        }
        pthread_mutex_unlock(&queue);
    }
    return unused;
}

static void start_courier(void) {
    must(!pthread_create(&(pthread_t){0}, NULL, courier, NULL), "bad host: cannot start a thread");
}

static struct late *make_late(int fd, int deed, size_t length) {
    struct late *late = malloc(sizeof *late + length);
    must(late != NULL, "bad host: malloc");
    *late = (struct late){.due_ms = now_ms() + host->delay_ms, .fd = fd, .deed = deed};
    return late;
}

static void put_off(struct late *late) {
    pthread_once(&courier_started, start_courier);
    pthread_mutex_lock(&queue);
    sockets[late->fd].waiting++;
    *last = late;
    last = &late->next;
    pthread_mutex_unlock(&queue);
}

static ssize_t send_late(int fd, const struct msghdr *message) {
    size_t length = 0;
    for (size_t n = 0; n < message->msg_iovlen; n++) length += message->msg_iov[n].iov_len;
    if (option(fd, SO_TYPE) == SOCK_DGRAM && random() % 1000000 < host->loss_ppm) return length;
    struct late *late = make_late(fd, SEND, message->msg_controllen + message->msg_namelen + length);
    late->message = (struct msghdr){.msg_iov = &late->rest, .msg_iovlen = 1};
    char *end = late->bytes;
    if ((late->message.msg_controllen = message->msg_controllen))
        end = mempcpy(late->message.msg_control = end, message->msg_control, message->msg_controllen);
    if ((late->message.msg_namelen = message->msg_namelen))
        end = mempcpy(late->message.msg_name = end, message->msg_name, message->msg_namelen);
    late->rest = (struct iovec){end, length};
    for (size_t n = 0; n < message->msg_iovlen; n++)
        end = mempcpy(end, message->msg_iov[n].iov_base, message->msg_iov[n].iov_len);
    put_off(late);
    return length;
}

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    return is_late(fd) ? send_late(fd, message) : REAL(sendmsg)(fd, message, flags);
}

int sendmmsg(int fd, struct mmsghdr *messages, unsigned count, int flags) {
    if (!is_late(fd)) return REAL(sendmmsg)(fd, messages, count, flags);
    for (unsigned n = 0; n < count; n++) messages[n].msg_len = send_late(fd, &messages[n].msg_hdr);
    return count;
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (!is_late(fd)) return REAL(writev)(fd, parts, count);
    return send_late(fd, &(struct msghdr){.msg_iov = (struct iovec *)parts, .msg_iovlen = count});
}

ssize_t send(int fd, const void *bytes, size_t length, int flags) {
    if (!is_late(fd)) return REAL(send)(fd, bytes, length, flags);
    return send_late(fd, &(struct msghdr){.msg_iov = &(struct iovec){(void *)bytes, length}, .msg_iovlen = 1});
}

int shutdown(int fd, int how) {
    if (!is_late(fd)) return REAL(shutdown)(fd, how);
    struct late *late = make_late(fd, SHUT_DOWN, 0);
    late->how = how;
    return put_off(late), 0;
}

int close(int fd) { return is_late(fd) ? put_off(make_late(fd, CLOSE, 0)), 0 : REAL(close)(fd); }

// Each sector of the write has reached the disk or not, whatever became of the others. The file keeps its length.
static void tear(int fd, const struct undo *undo, unsigned *seed) {
    for (int64_t at = 0, end; at < undo->length; at = end) {
        end = MIN(undo->length, at + SECTOR - (undo->offset + at) % SECTOR);
        char old[SECTOR] = {0};
        if (at < undo->replaced) memcpy(old, (const char *)(undo + 1) + at, MIN(end, undo->replaced) - at);
        if (rand_r(seed) % 2) must(REAL(pwrite64)(fd, old, end - at, undo->offset + at) == end - at, "bad host: cannot tear");
    }
}

// The disk was in the middle of one of the write's blocks, and all of that is lost, old bytes included.
static void spoil(int fd, const struct undo *undo, off64_t size, unsigned *seed) {
    spoil_block(fd, (undo->offset + rand_r(seed) % MAX(undo->length, 1)) / BLOCK * BLOCK, size);
}

// Of its unsynced writes a file loses all, or those after a random one, or random sectors, or those and a whole block.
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
    enum { ALL, LAST, SECTORS, SECTORS_AND_BLOCK, FATES } fate = rand_r(seed) % FATES;
    long kept = fate == LAST ? rand_r(seed) % (count + 1) : 0;
    int fd = openat(folder, name, O_WRONLY);
    for (long at = count; at-- > kept; free(undos[at])) {
        if (fate >= SECTORS) {
            tear(fd, undos[at], seed);
            if (fate == SECTORS_AND_BLOCK && at == 0) spoil(fd, undos[at], file.st_size, seed);
            continue;
        }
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
    if (mapped->power_was_cut) {
        unsigned seed = mapped->power_was_cut;
        int files = openat(folder, "disk", O_RDONLY);
        long lost = settle_names(folder, &seed);
        lost += settle_names(files, &seed);
        lost += lose_writes(folder, "chip", &seed);
        DIR *disk = fdopendir(files);
        for (struct dirent *entry; disk && (entry = readdir(disk));)
            lost += lose_writes(dirfd(disk), entry->d_name, &seed);
        if (disk) closedir(disk);
        fprintf(stderr, "bad host: the power cut lost or tore %ld writes\n", lost);
        mapped->power_was_cut = 0;
    }
    close(settings);
    close(folder);
    host = mapped;
}

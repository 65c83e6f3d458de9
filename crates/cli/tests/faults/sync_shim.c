// Preloaded into a node. It appends "write INODE OFFSET LENGTH" to $SYNC_SHIM_DIRECTORY/journal
// before each overwrite, and "sync INODE 0 SIZE" after each successful sync.
// While $SYNC_SHIM_DIRECTORY/failure exists, every sync fails.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int directory, journal;

__attribute__((constructor)) static void open_journal(void) {
    directory = open(getenv("SYNC_SHIM_DIRECTORY"), O_DIRECTORY);
    journal = openat(directory, "journal", O_WRONLY | O_CREAT | O_APPEND, 0600);
}

static int sync_file(long syscall_number, int descriptor) {
    struct stat status;
    if (faccessat(directory, "failure", F_OK, 0) == 0) {
        // A reply that does not wait for this sync has time to reach the client.
        usleep(300000);
        errno = EIO;
        return -1;
    }
    if (fstat(descriptor, &status) != 0 || syscall(syscall_number, descriptor) != 0) return -1;
    dprintf(journal, "sync %lu 0 %ld\n", status.st_ino, status.st_size);
    return 0;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) {
    struct stat status;
    if (fstat(descriptor, &status) != 0) return -1;
    dprintf(journal, "write %lu %ld %zu\n", status.st_ino, offset, length);
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

// Preloaded into a node. After each successful sync it appends the file's inode and synced size to
// $SYNC_SHIM_DIRECTORY/synced. While $SYNC_SHIM_DIRECTORY/failure exists, every sync fails.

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
    journal = openat(directory, "synced", O_WRONLY | O_CREAT | O_APPEND, 0600);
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
    dprintf(journal, "%llu %lld\n", (unsigned long long)status.st_ino, (long long)status.st_size);
    return 0;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

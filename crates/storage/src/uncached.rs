//! Reads files from the device: the page cache would hide damage, and be displaced by a scrub.

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

/// A multiple of every device's block size, as direct reads require of buffers and offsets.
const ALIGNMENT_BYTES: usize = 4096;
/// A write to the same file can wait for one read.
pub(crate) const READ_BYTES: usize = 128 << 10;

/// `None` if the file system has no direct I/O.
#[cfg(target_os = "linux")]
pub(crate) fn open_direct(path: &Path) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;
    File::options().read(true).custom_flags(libc::O_DIRECT).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn open_direct(_path: &Path) -> Option<File> {
    None
}

/// Evicts the clean pages of `file`.
pub(crate) fn evict_cached_pages(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// Reads one file from its start, through the page cache only if the file system requires that.
pub struct UncachedReader<F> {
    file: File,
    offset: u64,
    buffer: Vec<u8>,
    unread_range: Range<usize>,
    on_read: F,
}

impl<F: FnMut(usize)> UncachedReader<F> {
    /// `on_read` receives the size of each read from the device, and may sleep.
    pub fn open(path: &Path, on_read: F) -> io::Result<Self> {
        let file = open_direct(path).map_or_else(|| File::open(path), Ok)?;
        let buffer = vec![0; READ_BYTES + ALIGNMENT_BYTES];
        Ok(Self { file, offset: 0, buffer, unread_range: 0..0, on_read })
    }
}

impl<F: FnMut(usize)> Read for UncachedReader<F> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        // Only the end of the file leaves an offset that is not aligned.
        if self.unread_range.is_empty() && self.offset.is_multiple_of(ALIGNMENT_BYTES as u64) {
            let start = self.buffer.as_ptr().align_offset(ALIGNMENT_BYTES);
            let target = &mut self.buffer[start..start + READ_BYTES];
            let byte_count = self.file.read_at(target, self.offset)?;
            self.offset += byte_count as u64;
            self.unread_range = start..start + byte_count;
            (self.on_read)(byte_count);
        }
        let byte_count = (&self.buffer[self.unread_range.clone()]).read(output)?;
        self.unread_range.start += byte_count;
        Ok(byte_count)
    }
}

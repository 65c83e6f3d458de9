//! The history file, version 1.
//!
//! ```text
//! "VATWHIST" | version: u32 | (length: u32 | events in postcard encoding)* | 0: u32
//! ```
//!
//! Integers are little-endian. The final zero distinguishes a complete history from a truncated
//! one, which would otherwise be reported as lost messages.

use std::io::{self, Read, Write};

use crate::Event;

const MAGIC: [u8; 8] = *b"VATWHIST";
const FORMAT_VERSION: u32 = 1;
const MAX_BLOCK_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("not a history file: it does not start with \"VATWHIST\"")]
    InvalidMagic,
    #[error("unsupported history version={version}: expected version={FORMAT_VERSION}")]
    UnsupportedVersion { version: u32 },
    #[error("the history is truncated: it has no end marker")]
    Truncated,
    #[error("the history has data after its end marker")]
    TrailingData,
    #[error("history block length={length} exceeds limit={MAX_BLOCK_BYTES}")]
    OversizedBlock { length: usize },
    #[error("invalid event: {0}")]
    InvalidEvent(postcard::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for HistoryError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

/// Encoded events. Each thread fills its own block, so that recording needs no shared lock.
#[derive(Default)]
pub struct EventBlock(Vec<u8>);

impl EventBlock {
    pub fn push(&mut self, event: &Event) {
        postcard::to_io(event, &mut self.0).expect("every event can be encoded into a Vec");
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

/// Writes a history file. It is incomplete until [`finish`](Self::finish).
pub struct HistoryWriter<W>(W);

impl<W: Write> HistoryWriter<W> {
    pub fn new(mut destination: W) -> Result<Self, HistoryError> {
        destination.write_all(&MAGIC)?;
        destination.write_all(&FORMAT_VERSION.to_le_bytes())?;
        Ok(Self(destination))
    }

    /// Writes the events of `block` and clears it.
    pub fn write_block(&mut self, EventBlock(bytes): &mut EventBlock) -> Result<(), HistoryError> {
        if bytes.len() > MAX_BLOCK_BYTES {
            return Err(HistoryError::OversizedBlock { length: bytes.len() });
        }
        if !bytes.is_empty() {
            self.0.write_all(&(bytes.len() as u32).to_le_bytes())?;
            self.0.write_all(bytes)?;
            bytes.clear();
        }
        Ok(())
    }

    /// Copies the events of another history file, without decoding them.
    pub fn append_history(&mut self, source: impl Read) -> Result<(), HistoryError> {
        read_blocks(source, |block| self.write_block(block))
    }

    pub fn finish(mut self) -> Result<W, HistoryError> {
        self.0.write_all(&0u32.to_le_bytes())?;
        self.0.flush()?;
        Ok(self.0)
    }
}

/// Calls `visit` with each event of a history file, holding one block in memory at a time.
pub fn read_history(source: impl Read, mut visit: impl FnMut(Event)) -> Result<(), HistoryError> {
    read_blocks(source, |block| {
        let mut remainder = block.0.as_slice();
        while !remainder.is_empty() {
            let event;
            (event, remainder) =
                postcard::take_from_bytes(remainder).map_err(HistoryError::InvalidEvent)?;
            visit(event);
        }
        Ok(())
    })
}

fn read_blocks(
    mut source: impl Read,
    mut visit: impl FnMut(&mut EventBlock) -> Result<(), HistoryError>,
) -> Result<(), HistoryError> {
    match read_array(&mut source) {
        Ok(MAGIC) => {}
        Ok(_) | Err(HistoryError::Truncated) => return Err(HistoryError::InvalidMagic),
        Err(error) => return Err(error),
    }
    let version = u32::from_le_bytes(read_array(&mut source)?);
    if version != FORMAT_VERSION {
        return Err(HistoryError::UnsupportedVersion { version });
    }
    let mut block = EventBlock::default();
    loop {
        match u32::from_le_bytes(read_array(&mut source)?) as usize {
            0 if source.read(&mut [0])? == 0 => return Ok(()),
            0 => return Err(HistoryError::TrailingData),
            length if length > MAX_BLOCK_BYTES => {
                return Err(HistoryError::OversizedBlock { length });
            }
            length => block.0.resize(length, 0),
        }
        source.read_exact(&mut block.0)?;
        visit(&mut block)?;
    }
}

fn read_array<const N: usize>(source: &mut impl Read) -> Result<[u8; N], HistoryError> {
    let mut bytes = [0; N];
    source.read_exact(&mut bytes)?;
    Ok(bytes)
}

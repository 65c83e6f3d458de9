//! Writes the history while the load runs.

use std::{
    fmt::Debug,
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use vatwork_checker::{Event, EventBlock, HistoryError, HistoryWriter};

const BLOCK_BYTES: usize = 64 << 10;

struct Output {
    /// `None` once the history is finished.
    writer: Option<HistoryWriter<File>>,
    first_error: Option<HistoryError>,
}

impl Output {
    fn write_block(&mut self, block: &mut EventBlock) {
        match self.writer.as_mut().map(|writer| writer.write_block(block)) {
            Some(Ok(())) => return,
            Some(Err(error)) => _ = self.first_error.get_or_insert(error),
            None => {}
        }
        *block = EventBlock::default();
    }
}

/// The history file of one generator process.
pub(crate) struct History {
    path: PathBuf,
    output: Arc<Mutex<Output>>,
    recorders: Vec<Recorder>,
}

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create history={path:?}"))?;
        let output = Output { writer: Some(HistoryWriter::new(file)?), first_error: None };
        Ok(Self { path: path.to_owned(), output: Arc::new(output.into()), recorders: Vec::new() })
    }

    /// Creates a recorder with its own buffer, for one thread.
    pub fn create_recorder(&mut self) -> Recorder {
        let recorder = Recorder { block: Arc::default(), output: self.output.clone() };
        self.recorders.push(recorder.clone());
        recorder
    }

    /// Flushes every recorder, adds the histories of other processes, and returns the file's path.
    pub fn finish(self, other_histories: Vec<File>) -> Result<PathBuf> {
        for recorder in &self.recorders {
            let mut block = recorder.block.lock();
            self.output.lock().write_block(&mut block);
        }
        let mut output = self.output.lock();
        let mut writer = output.writer.take().expect("only this method takes the writer");
        let result = output.first_error.take().map_or(Ok(()), Err).and_then(|()| {
            other_histories.into_iter().try_for_each(|file| writer.append_history(file))?;
            writer.finish()
        });
        result.with_context(|| format!("cannot write history={:?}", self.path))?;
        Ok(self.path)
    }
}

/// Appends events to the history. Clones share one buffer. A write error fails the run at its end.
#[derive(Clone)]
pub struct Recorder {
    block: Arc<Mutex<EventBlock>>,
    output: Arc<Mutex<Output>>,
}

impl Recorder {
    /// Records a violation unless `actual == expected`.
    pub fn check_value<T: Debug + PartialEq>(&self, name: &str, actual: T, expected: T) {
        self.record(compare_values(name, actual, expected));
    }

    pub fn record(&self, event: Event) {
        let mut block = self.block.lock();
        block.push(&event);
        if block.get_byte_count() >= BLOCK_BYTES {
            self.output.lock().write_block(&mut block);
        }
    }
}

/// Returns a violation unless `actual == expected`.
pub fn compare_values<T: Debug + PartialEq>(name: &str, actual: T, expected: T) -> Event {
    if actual == expected {
        Event::AnswersVerified { count: 1 }
    } else {
        Event::WrongAnswer { description: format!("{name}={actual:?}: expected {expected:?}") }
    }
}

//! The files that the command line reads.

use bytes::Bytes;
use vatwork_backup::archive::{ArchiveReader, ArchiveWriter, Header};
use vatwork_checker::{Event, EventBlock, HistoryWriter, check_history};
use vatwork_kernel::CutChecker;
use vatwork_types::{
    backup::decode_chunk,
    state::{Write, WriteSet},
};

use crate::{
    choices::create_scripts,
    kernels::{Kernels, SHARDS},
};

pub fn check_history_file(input: &[u8]) {
    if let Ok(report) = check_history(input) {
        assert!(report.event_count <= input.len() as u64);
    }
}

/// Decodes events from small random bytes, so that their identifiers often match.
pub fn create_histories() -> Vec<Vec<u8>> {
    let create_history = |script: Vec<u8>| {
        let mut block = EventBlock::default();
        for chunk in script.chunks(12) {
            let mut bytes: Vec<_> = chunk.iter().map(|byte| byte % 3).collect();
            bytes[0] = chunk[0] % 32;
            postcard::from_bytes::<Event>(&bytes).iter().for_each(|event| block.push(event));
        }
        let mut writer = HistoryWriter::new(Vec::new()).unwrap();
        writer.write_block(&mut block).unwrap();
        writer.finish().unwrap()
    };
    create_scripts().into_iter().map(create_history).collect()
}

/// Also reads `input` as a single chunk, because no mutation passes an archive's checksums.
pub fn read_backup(input: &[u8]) {
    check_chunk(input);
    if let Ok((mut reader, _)) = ArchiveReader::open(input) {
        while let Ok(Some((_, chunk))) = reader.read_chunk() {
            assert!(check_chunk(&chunk), "a damaged chunk passed its checksum");
        }
    }
}

/// Returns whether the rows are well-formed.
fn check_chunk(chunk: &[u8]) -> bool {
    let mut checker = CutChecker::new(SHARDS);
    let is_valid = decode_chunk(chunk).is_ok_and(|rows| checker.add_rows(SHARDS[0], &rows).is_ok());
    let _ = checker.check_channels();
    is_valid
}

pub fn create_backups() -> Vec<Vec<u8>> {
    let mut rows = WriteSet::default();
    Kernels::start_idle().create_reader(SHARDS[0]).scan(&[], &[u8::MAX], &mut |key, value| {
        rows.push(Write::Put { key, value });
        std::ops::ControlFlow::Continue(())
    });
    let chunk: Bytes = rows.into_bytes();
    let mut writer = ArchiveWriter::new(Vec::new(), Header::default()).unwrap();
    writer.write_chunk(SHARDS[0], chunk.clone()).unwrap();
    vec![chunk.into(), writer.finish().unwrap()]
}

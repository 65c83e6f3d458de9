//! The auditor's multiset, as an external merge sort.

use std::{borrow::Cow, convert::Infallible};

use grenad::{CompressionType, MergeFunction};
use vatwork_kernel::Sorter;

use super::FirstError;

const RUN_BYTES: usize = 32 << 20;
/// Each run is an open file. Reaching this count merges them all into one.
const MAX_RUN_COUNT: usize = 500;

/// A key is an element. Its value is empty for the multiplicity 1, and otherwise a `u64`.
pub struct FileSorter {
    sorter: grenad::Sorter<SumMultiplicities>,
    error: FirstError,
}

struct SumMultiplicities;

fn decode_multiplicity(value: &[u8]) -> u64 {
    value.try_into().map_or(1, u64::from_le_bytes)
}

impl MergeFunction for SumMultiplicities {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        let sum: u64 = values.iter().map(|value| decode_multiplicity(value)).sum();
        Ok(if sum == 1 { Cow::Borrowed(&[]) } else { sum.to_le_bytes().to_vec().into() })
    }
}

impl FileSorter {
    pub fn new(error: FirstError) -> Self {
        let mut builder = grenad::Sorter::builder(SumMultiplicities);
        builder.dump_threshold(RUN_BYTES).allow_realloc(false).max_nb_chunks(MAX_RUN_COUNT);
        builder.chunk_compression_type(CompressionType::Snappy).index_levels(2);
        Self { sorter: builder.build(), error }
    }
}

impl Sorter for FileSorter {
    fn insert_element(&mut self, element: &[u8]) {
        // After a failure, each insertion would sort the full buffer again.
        if !self.error.is_set() {
            self.error.record_result(self.sorter.insert(element, []));
        }
    }

    fn visit_sorted(self: Box<Self>, visit: &mut dyn FnMut(&[u8], u64)) {
        let Self { sorter, error } = *self;
        let Some(mut runs) = error.record_result(sorter.into_stream_merger_iter()) else { return };
        while let Some((element, value)) = error.record_result(runs.next()).flatten() {
            visit(element, decode_multiplicity(value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn multiplicities_are_summed_across_runs() {
        let mut sorter = Box::new(FileSorter::new(FirstError::default()));
        let mut expected = [0; 256];
        let bytes = (0..3 * RUN_BYTES / 1024).map(|index| (index % 255) as u8).chain([255]);
        for byte in bytes {
            sorter.insert_element(&[byte; 1024]);
            expected[usize::from(byte)] += 1;
        }
        let mut actual = Vec::new();
        sorter.visit_sorted(&mut |element, multiplicity| actual.push((element[0], multiplicity)));
        assert_eq!(actual, Vec::from_iter((0..=255).zip(expected)));
    }
}

//! Reads a fuzzer's input as a sequence of choices.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Once exhausted, it always chooses 0.
pub struct Choices<'a>(pub &'a [u8]);

impl<'a> Choices<'a> {
    pub fn take_byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn choose_index(&mut self, count: usize) -> usize {
        usize::from(self.take_byte()) % count
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.choose_index(items.len())].clone()
    }

    pub fn take_bytes(&mut self, max_length: usize) -> &'a [u8] {
        let length = self.choose_index(max_length + 1).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }
}

pub fn create_scripts() -> Vec<Vec<u8>> {
    (0..64).map(|seed| ChaCha8Rng::seed_from_u64(seed).random_iter().take(1500).collect()).collect()
}

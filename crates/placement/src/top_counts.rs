//! Decaying weights of the most frequent keys of a stream, in constant memory.

/// A new key replaces the lightest one, and among equals the least recent. No weight is ever overestimated.
pub struct TopCounts<K, const N: usize>([(K, f32); N]);

impl<K: Copy + PartialEq, const N: usize> TopCounts<K, N> {
    /// `key` is the heaviest until another has a weight.
    pub fn new(key: K) -> Self {
        Self([(key, 0.0); N])
    }

    pub fn add_weight(&mut self, key: K, weight: f32) {
        let mut index = self.0.iter().position(|entry| entry.0 == key).unwrap_or_else(|| {
            self.0[N - 1] = (key, 0.0);
            N - 1
        });
        self.0[index].1 += weight;
        while index > 0 && self.0[index].1 >= self.0[index - 1].1 {
            self.0.swap(index, index - 1);
            index -= 1;
        }
    }

    pub fn scale_weights(&mut self, factor: f32) {
        self.0.iter_mut().for_each(|entry| entry.1 *= factor);
    }

    pub fn get_heaviest(&self) -> (K, f32) {
        self.0[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_key_is_found_among_many_rare_ones_and_is_not_overestimated() {
        let mut counts = TopCounts::<u32, 4>::new(0);
        (0..1000).for_each(|index| counts.add_weight(if index % 4 == 3 { 3 } else { index }, 1.0));
        let (key, weight) = counts.get_heaviest();
        assert!(key == 3 && (240.0..=250.0).contains(&weight), "key={key} weight={weight}");
    }
}

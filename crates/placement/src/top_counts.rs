//! Decaying weights of the most frequent keys of a stream, in constant memory.

#[derive(Clone, Copy)]
pub struct Entry<K> {
    pub key: K,
    pub weight: f32,
    /// The observations behind `weight`, which decay with it.
    pub count: f32,
}

/// A new key replaces the lightest one, and among equals the least recent. No weight is ever overestimated.
pub struct TopCounts<K, const N: usize>([Entry<K>; N]);

impl<K: Copy + PartialEq, const N: usize> TopCounts<K, N> {
    /// `key` is the heaviest until another has a weight.
    pub fn new(key: K) -> Self {
        Self([Entry { key, weight: 0.0, count: 0.0 }; N])
    }

    pub fn add_weight(&mut self, key: K, weight: f32, count: f32) {
        let mut index = self.0.iter().position(|entry| entry.key == key).unwrap_or_else(|| {
            self.0[N - 1] = Entry { key, weight: 0.0, count: 0.0 };
            N - 1
        });
        self.0[index].weight += weight;
        self.0[index].count += count;
        while index > 0 && self.0[index].weight >= self.0[index - 1].weight {
            self.0.swap(index, index - 1);
            index -= 1;
        }
    }

    /// Removes up to `weight` from `key`.
    pub fn subtract_weight(&mut self, key: K, weight: f32) {
        let Some(entry) = self.0.iter_mut().find(|entry| entry.key == key) else { return };
        let weight = weight.min(entry.weight);
        entry.count *= 1.0 - weight / entry.weight.max(f32::MIN_POSITIVE);
        entry.weight -= weight;
        self.0.sort_by(|left, right| right.weight.total_cmp(&left.weight));
    }

    pub fn find_entry(&self, is_match: impl Fn(K) -> bool) -> Option<Entry<K>> {
        self.0.iter().find(|entry| entry.weight > 0.0 && is_match(entry.key)).copied()
    }

    pub fn scale_weights(&mut self, factor: f32) {
        for entry in &mut self.0 {
            entry.weight *= factor;
            entry.count *= factor;
        }
    }

    pub fn get_heaviest(&self) -> Entry<K> {
        self.0[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_key_is_found_among_many_rare_ones_and_is_not_overestimated() {
        let mut counts = TopCounts::<u32, 4>::new(0);
        (0..1000)
            .for_each(|index| counts.add_weight(if index % 4 == 3 { 3 } else { index }, 1.0, 1.0));
        let Entry { key, weight, .. } = counts.get_heaviest();
        assert!(key == 3 && (240.0..=250.0).contains(&weight), "key={key} weight={weight}");
    }
}

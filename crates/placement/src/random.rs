//! A seeded generator whose step costs a multiplication, since every message takes one.

use std::time::Duration;

pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32))
    }

    /// Uniform in `0..limit`.
    pub fn draw_index(&mut self, limit: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (((self.0 >> 32) * u64::from(limit)) >> 32) as u32
    }

    /// Uniform from half of `mean` to one and a half times it.
    pub fn draw_duration(&mut self, mean: Duration) -> Duration {
        mean * (500 + self.draw_index(1000)) / 1000
    }
}

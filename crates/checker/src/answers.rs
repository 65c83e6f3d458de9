//! The content of replies.
//!
//! Each addition takes a counter from state `(position - 1, total - amount)` to `(position,
//! total)`. If every total is right, the differences of the states' hashes form a telescoping sum
//! from the initial state to the final one. So one word for each counter checks every reply.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, report::Findings};

#[derive(Default)]
struct Counter {
    addition_count: u64,
    hash_difference: u64,
    /// The number of additions and the total.
    final_state: Option<(u32, u64)>,
}

#[derive(Default)]
pub(crate) struct Answers {
    counters: FxHashMap<Actor, Counter>,
}

impl Answers {
    pub fn observe(&mut self, event: &Event, findings: &mut Findings) {
        match *event {
            Event::CounterAdded { counter, position, amount, total } => {
                let counter = self.counters.entry(counter).or_default();
                let previous = (position.wrapping_sub(1), total.wrapping_sub(amount));
                let difference = subtract_hashes((position, total), previous);
                counter.hash_difference = counter.hash_difference.wrapping_add(difference);
                counter.addition_count += 1;
            }
            Event::CounterRead { counter, count, total } => {
                self.counters.entry(counter).or_default().final_state = Some((count, total));
            }
            Event::AnswersVerified { count } => findings.add_evidence(Guarantee::Answers, count),
            Event::WrongAnswer { ref description } => {
                findings.check(Guarantee::Answers, false, || description.clone());
            }
            _ => {}
        }
    }

    pub fn check(self, findings: &mut Findings) {
        for (actor, counter) in self.counters {
            // With a reply missing, the sum has a gap and is no evidence either way.
            let Some((count, total)) = counter.final_state else { continue };
            if u64::from(count) != counter.addition_count {
                continue;
            }
            let is_valid = counter.hash_difference == subtract_hashes((count, total), (0, 0));
            findings.add_evidence(Guarantee::Answers, counter.addition_count);
            findings.require(Guarantee::Answers, is_valid, || {
                format!("counter={actor} returned a total that is not the sum of its additions")
            });
        }
    }
}

fn subtract_hashes(after: (u32, u64), before: (u32, u64)) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    hasher.hash_one(after).wrapping_sub(hasher.hash_one(before))
}

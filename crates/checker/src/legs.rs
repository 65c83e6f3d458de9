//! Each account has finished exactly the legs that the clients' answers imply, with their outcomes.
//! Memory is one entry for each account, whatever the number of trades.

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, report::Findings};

/// The number of legs, and the sum of their hashes.
type Digest = (u64, u64);

#[derive(Default)]
pub(crate) struct Legs {
    answered: FxHashMap<Actor, Digest>,
    finished: Vec<(Actor, Digest)>,
}

impl Legs {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::LegsAnswered { account, count, hash_sum } => {
                let total = self.answered.entry(account).or_default();
                *total = (total.0.saturating_add(count), total.1.wrapping_add(hash_sum));
            }
            Event::LegsFinished { account, count, hash_sum } => {
                self.finished.push((account, (count, hash_sum)));
            }
            _ => {}
        }
    }

    pub fn check(self, findings: &mut Findings) {
        for (account, finished) in self.finished {
            let answered = self.answered.get(&account).copied().unwrap_or_default();
            findings.add_evidence(Guarantee::Funds, finished.0);
            findings.require(Guarantee::Funds, finished == answered, || {
                format!(
                    "account={account} finished legs with (count, hash_sum)={finished:?}, but the \
                     clients' answers imply {answered:?}"
                )
            });
        }
    }
}

//! G2: a name never changes its referent. G7: a name that was never given is refused.

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, Name, report::Findings};

#[derive(Default)]
pub(crate) struct Names {
    identities: FxHashMap<Actor, FxHashMap<Name, u64>>,
}

impl Names {
    pub fn observe(&mut self, event: &Event, findings: &mut Findings) {
        match *event {
            Event::NameBound { holder, name, identity } => {
                let table = self.identities.entry(holder).or_default();
                // A holder's first name has nothing to collide with.
                findings.add_evidence(Guarantee::G2, u64::from(!table.is_empty()));
                let first_identity = *table.entry(name).or_insert(identity);
                findings.require(Guarantee::G2, first_identity == identity, || {
                    format!(
                        "holder={holder}: name={}.{} designated identity={first_identity} and \
                         identity={identity}",
                        name.epoch, name.counter
                    )
                });
            }
            Event::ForgedNameUsed { holder, name: Name { epoch, counter }, was_refused } => {
                findings.check(Guarantee::G7, was_refused, || {
                    format!("holder={holder} used name={epoch}.{counter}, which it was never given")
                });
            }
            Event::NamesIssued { holder, count, out_of_order_count } => {
                findings.add_evidence(Guarantee::G2, count.saturating_sub(1));
                findings.require(Guarantee::G2, out_of_order_count == 0, || {
                    format!("holder={holder} got out_of_order_count={out_of_order_count} names")
                });
            }
            _ => {}
        }
    }
}

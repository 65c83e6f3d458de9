//! The call graphs of the benchmarks, and of other shapes.

use std::cell::Cell;

use rand::{
    Rng, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
};

pub type Random = rand_chacha::ChaCha8Rng;

/// A client's call to `target`, and the sender and receiver of each message that it causes.
#[derive(Default)]
pub struct Operation {
    pub target: usize,
    pub messages: Vec<(usize, usize)>,
}

pub trait Traffic {
    fn count_components(&self) -> usize;
    /// Operations per second.
    fn get_rate(&self) -> u32;
    fn draw_operation(&self, random: &mut Random, operation: &mut Operation);
}

fn create_zipf(count: usize, skew: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-skew))).unwrap()
}

const CONTRACTS_PER_MARKET: usize = 40;
const ACCOUNTS_PER_MARKET: usize = 199;

/// The `settlement` benchmark. The components are the hub, the registries, the contracts and the accounts.
pub struct Settlement {
    market_count: usize,
    /// The share of trades in the account's one foreign market.
    pub cross_share: f64,
    /// The share of trades whose counterparty is drawn from all markets.
    pub unrelated_share: f64,
    /// Changing this puts the accounts in other markets.
    pub drift: usize,
    accounts: WeightedIndex<f64>,
    ranks: WeightedIndex<f64>,
}

impl Settlement {
    pub fn new(market_count: usize) -> Self {
        Self::with_skew(market_count, 0.99)
    }

    pub fn with_skew(market_count: usize, skew: f64) -> Self {
        Self {
            market_count,
            cross_share: 0.0,
            unrelated_share: 0.0,
            drift: 0,
            accounts: create_zipf(market_count * ACCOUNTS_PER_MARKET, skew),
            ranks: create_zipf(ACCOUNTS_PER_MARKET, skew),
        }
    }

    pub fn get_account(&self, market: usize, rank: usize) -> usize {
        let first_account = 1 + self.market_count * (1 + CONTRACTS_PER_MARKET);
        first_account + rank * self.market_count + (market + rank * self.drift) % self.market_count
    }

    pub fn get_registry(&self, market: usize) -> usize {
        1 + market
    }

    fn get_contract(&self, market: usize, index: usize) -> usize {
        1 + self.market_count * (1 + index) + market
    }
}

#[derive(Clone, Copy)]
pub enum SetupPhase {
    /// The hub subscribes to each contract, and lists each account in its registry.
    Creation,
    /// The hub lists each account in a second registry. Each account subscribes to the hub and to each contract of its market, 40 times in all to each kind.
    Approval,
    /// The hub sends two batches of permits to each account.
    Permits,
}

/// One phase of the set-up of `settlement`, which visits the members in order.
pub struct Setup<'a> {
    settlement: &'a Settlement,
    phase: SetupPhase,
    rate: u32,
    next_member: Cell<usize>,
}

impl<'a> Setup<'a> {
    /// `rate` is in members per second.
    pub fn new(settlement: &'a Settlement, phase: SetupPhase, rate: u32) -> Self {
        Self { settlement, phase, rate, next_member: Cell::new(settlement.get_contract(0, 0)) }
    }
}

impl Traffic for Setup<'_> {
    fn count_components(&self) -> usize {
        self.settlement.count_components()
    }

    fn get_rate(&self) -> u32 {
        self.rate
    }

    fn draw_operation(&self, _: &mut Random, operation: &mut Operation) {
        let (settlement, member) = (self.settlement, self.next_member.get());
        self.next_member.set(member + 1);
        operation.target = 0;
        let market = (member - 1) % settlement.market_count;
        let is_account = member >= settlement.get_account(0, 0);
        match (self.phase, is_account) {
            _ if member >= self.count_components() => {}
            (SetupPhase::Creation, false) => operation.messages.push((0, member)),
            (SetupPhase::Creation, true) => {
                operation.messages.push((0, settlement.get_registry(market)))
            }
            (SetupPhase::Approval, true) => {
                let foreign_registry =
                    settlement.get_registry((market + 1) % settlement.market_count);
                operation.messages.extend([(0, foreign_registry), (0, member)]);
                for index in 0..CONTRACTS_PER_MARKET {
                    let contract = settlement.get_contract(market, index);
                    operation.messages.extend([(member, 0), (member, contract)]);
                }
            }
            (SetupPhase::Permits, true) => operation.messages.extend([(0, member); 4]),
            _ => {}
        }
    }
}

impl Traffic for Settlement {
    fn count_components(&self) -> usize {
        1 + self.market_count * (1 + CONTRACTS_PER_MARKET + ACCOUNTS_PER_MARKET)
    }

    fn get_rate(&self) -> u32 {
        600 * self.market_count as u32
    }

    fn draw_operation(&self, random: &mut Random, operation: &mut Operation) {
        let (count, index) = (self.market_count, self.accounts.sample(random));
        let (mut market, rank) = (index % count, index / count);
        let account = self.get_account(market, rank);
        match random.random_range(0..12) {
            0 => {}
            kind => return operation.target = if kind <= 2 { 0 } else { account },
        }
        let mut contract_index = random.random_range(0..CONTRACTS_PER_MARKET);
        if random.random_bool(self.cross_share) {
            market = (market + 1 + rank % (count - 1)) % count;
            contract_index = rank % CONTRACTS_PER_MARKET;
        }
        let party_market = match random.random_bool(self.unrelated_share) {
            true => random.random_range(0..count),
            false => market,
        };
        let party_rank = self.ranks.sample(random);
        let party = [party_rank, (party_rank + 1) % ACCOUNTS_PER_MARKET]
            .map(|rank| self.get_account(party_market, rank))
            .into_iter()
            .find(|party| *party != account)
            .unwrap();
        let (registry, contract) =
            (self.get_registry(market), self.get_contract(market, contract_index));
        operation.target = contract;
        for (payer, payee) in [(account, party), (party, account)] {
            let messages = [(contract, registry), (contract, payer), (contract, payer)];
            operation.messages.extend(messages.into_iter().chain([(payer, payee)]));
        }
    }
}

/// The `lifecycle` benchmark. A contract's messages count as its hub's. The components are the hubs and the accounts.
pub struct Lifecycle(WeightedIndex<f64>);

impl Lifecycle {
    pub const HUB_COUNT: usize = 8;
    const ACCOUNT_COUNT: usize = 6000;

    pub fn new() -> Self {
        Self(create_zipf(Self::ACCOUNT_COUNT, 0.85))
    }
}

impl Traffic for Lifecycle {
    fn count_components(&self) -> usize {
        Self::HUB_COUNT + Self::ACCOUNT_COUNT
    }

    fn get_rate(&self) -> u32 {
        1000
    }

    fn draw_operation(&self, random: &mut Random, operation: &mut Operation) {
        let [buyer, seller] = [(); 2].map(|()| Self::HUB_COUNT + self.0.sample(random));
        let hub = buyer % Self::HUB_COUNT;
        operation.target = hub;
        operation.messages.extend([(hub, buyer), (hub, seller), (hub, buyer), (hub, seller)]);
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// Clients call single components.
    Singles,
    /// Each message passes along a chain of this many components.
    Chains(usize),
    /// Every component calls component 0.
    Star,
    /// Each component calls the next or the previous one.
    Ring,
    /// Each component calls one of its two fixed, arbitrary callees.
    Sparse,
    /// Each component calls any other.
    Unrelated,
}

pub struct Graph {
    shape: Shape,
    pub rate: u32,
    component_count: usize,
    components: WeightedIndex<f64>,
}

impl Graph {
    pub fn new(shape: Shape, component_count: usize, skew: f64, rate: u32) -> Self {
        Self { shape, rate, component_count, components: create_zipf(component_count, skew) }
    }
}

impl Traffic for Graph {
    fn count_components(&self) -> usize {
        self.component_count
    }

    fn get_rate(&self) -> u32 {
        self.rate
    }

    fn draw_operation(&self, random: &mut Random, operation: &mut Operation) {
        let (count, target) = (self.component_count, self.components.sample(random));
        operation.target = target;
        let peer = match self.shape {
            Shape::Singles => target,
            Shape::Chains(length) => {
                operation.target = target % (count / length) * length;
                let senders = operation.target..operation.target + length - 1;
                return operation.messages.extend(senders.map(|sender| (sender, sender + 1)));
            }
            Shape::Star => 0,
            Shape::Ring => (target + if random.random() { 1 } else { count - 1 }) % count,
            Shape::Sparse => {
                let edge = 2 * target as u64 + random.random_range(0..2);
                Random::seed_from_u64(edge).random_range(0..count)
            }
            Shape::Unrelated => self.components.sample(random),
        };
        operation.messages.extend((peer != target).then_some((target, peer)));
    }
}

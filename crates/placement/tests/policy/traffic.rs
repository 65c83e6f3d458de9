//! The call graphs of the benchmarks, and of other shapes.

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
        Self {
            market_count,
            cross_share: 0.0,
            unrelated_share: 0.0,
            drift: 0,
            accounts: create_zipf(market_count * ACCOUNTS_PER_MARKET, 0.99),
            ranks: create_zipf(ACCOUNTS_PER_MARKET, 0.99),
        }
    }

    pub fn get_account(&self, market: usize, rank: usize) -> usize {
        let first_account = 1 + self.market_count * (1 + CONTRACTS_PER_MARKET);
        first_account + rank * self.market_count + (market + rank * self.drift) % self.market_count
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
        let (registry, contract) = (1 + market, 1 + count + contract_index * count + market);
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

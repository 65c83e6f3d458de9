//! How many components, references and promises a scale has, and which component has which.
//!
//! Members are numbered registries first, then contracts, then accounts. A market is one registry
//! with its contracts and accounts; both are assigned to markets round-robin, so that the most
//! active accounts are in different markets. An account approves every contract of its market.
//! For trades between markets, it is also listed in one other market and approves one contract there.

use std::ops::Range;

use anyhow::{Result, ensure};
use settlement::{MemberId, hub::Role};

pub const HUB: MemberId = 0;

const MIN_SCALE: f64 = 0.001;
const MAX_SCALE: f64 = 100.0;
const CONTRACTS_PER_MARKET: u32 = 40;

#[derive(Clone, Debug)]
pub struct Layout {
    pub registries: Range<MemberId>,
    pub contracts: Range<MemberId>,
    pub accounts: Range<MemberId>,
    /// The references that the hub exports to the accounts.
    pub permit_count: u64,
    /// Each approval leaves one promise that the hub decides and one that the contract decides.
    pub approval_count: u64,
    /// The contracts that are terminated under load.
    pub terminated_contracts: Range<MemberId>,
    upgrade_count: u32,
    has_foreign_contracts: bool,
}

impl Layout {
    pub fn new(scale: f64, has_foreign_contracts: bool) -> Result<Self> {
        ensure!(
            (MIN_SCALE..=MAX_SCALE).contains(&scale),
            "scale={scale} is outside the settlement workload's range {MIN_SCALE}..={MAX_SCALE}"
        );
        let scale_count = |count: u32| (f64::from(count) * scale).round() as u32;
        let component_count = scale_count(6_000).max(12);
        let contract_count = component_count.div_ceil(6);
        let first_contract = 1 + contract_count.div_ceil(CONTRACTS_PER_MARKET);
        let first_account = first_contract + contract_count;
        ensure!(
            !has_foreign_contracts || contract_count > CONTRACTS_PER_MARKET,
            "--cross-market needs two markets, but scale={scale} has one: use 0.05 or more"
        );
        let foreign_count = if has_foreign_contracts { component_count - first_account } else { 0 };
        Ok(Self {
            has_foreign_contracts,
            registries: 1..first_contract,
            contracts: first_contract..first_account,
            accounts: first_account..component_count,
            permit_count: scale_count(3_000_000).into(),
            approval_count: (scale_count(200_000) + foreign_count).into(),
            terminated_contracts: first_contract..first_contract + scale_count(10).max(1),
            upgrade_count: scale_count(300).max(6),
        })
    }

    /// The hub and its members.
    pub fn list_components(&self) -> Range<MemberId> {
        HUB..self.accounts.end
    }

    /// The contracts that are not terminated under load.
    pub fn list_surviving_contracts(&self) -> Range<MemberId> {
        self.terminated_contracts.end..self.contracts.end
    }

    pub fn get_role(&self, member: MemberId) -> Role {
        if self.registries.contains(&member) {
            Role::Registry
        } else if self.contracts.contains(&member) {
            Role::Contract
        } else {
            Role::Escrow
        }
    }

    pub fn list_members(&self, role: Role) -> Range<MemberId> {
        match role {
            Role::Registry => self.registries.clone(),
            Role::Contract => self.contracts.clone(),
            Role::Escrow => self.accounts.clone(),
        }
    }

    /// The members that have `role` in the market of `member`.
    pub fn list_market_members(
        &self,
        member: MemberId,
        role: Role,
    ) -> impl ExactSizeIterator<Item = MemberId> + Clone + use<> {
        let market_count = self.registries.len() as u32;
        let market = (member - self.list_members(self.get_role(member)).start) % market_count;
        let members = self.list_members(role);
        (members.start + market..members.end).step_by(market_count as usize)
    }

    /// Element `index` of [`Self::list_market_members`], wrapping around at its end.
    pub fn get_market_member(&self, member: MemberId, role: Role, index: usize) -> MemberId {
        let mut members = self.list_market_members(member, role);
        members.nth(index % members.len()).expect("index is below the length")
    }

    /// In a small market an account approves contracts repeatedly, to reach `approval_count`.
    pub fn list_approved_contracts(&self, account: MemberId) -> impl Iterator<Item = MemberId> {
        let indexes = 0..self.get_account_share(account, self.approval_count) as usize;
        indexes.map(move |index| self.get_approved_contract(account, index))
    }

    /// Element `index` of [`Self::list_approved_contracts`]. A foreign contract is the last.
    pub fn get_approved_contract(&self, account: MemberId, index: usize) -> MemberId {
        let is_last = index as u64 + 1 == self.get_account_share(account, self.approval_count);
        let foreign_contract = is_last.then(|| self.get_foreign_contract(account)).flatten();
        foreign_contract.unwrap_or_else(|| self.get_market_member(account, Role::Contract, index))
    }

    /// The contract of another market that `account` approves. It is never terminated. The accounts
    /// of one market are spread over all the others.
    pub fn get_foreign_contract(&self, account: MemberId) -> Option<MemberId> {
        let market_count = self.registries.len() as u32;
        let (rank, market) = {
            let index = account - self.accounts.start;
            (index / market_count, index % market_count)
        };
        let other_count = self.has_foreign_contracts.then(|| market_count - 1)?;
        let registry = self.registries.start + (market + 1 + rank % other_count) % market_count;
        let contracts = self.list_market_members(registry, Role::Contract);
        let contracts = contracts.filter(|id| !self.terminated_contracts.contains(id));
        contracts.cycle().nth((rank % CONTRACTS_PER_MARKET) as usize)
    }

    /// The part of `total` that `account` has when it is divided evenly.
    pub fn get_account_share(&self, account: MemberId, total: u64) -> u64 {
        let account_count = self.accounts.len() as u64;
        let index = u64::from(account - self.accounts.start);
        total / account_count + u64::from(index < total % account_count)
    }

    /// The members of the wave of upgrades: each role in proportion to its size, the most active
    /// account among them, and no contract that is terminated.
    pub fn list_upgraded_members(&self) -> impl Iterator<Item = MemberId> {
        let contract_count = self.upgrade_count.div_ceil(6);
        let registry_count = contract_count.div_ceil(CONTRACTS_PER_MARKET);
        let account_count = (self.upgrade_count - contract_count - registry_count) as usize;
        let accounts = self.accounts.clone().step_by(self.accounts.len() / account_count);
        (self.registries.clone().take(registry_count as usize))
            .chain(self.contracts.clone().rev().take(contract_count as usize))
            .chain(accounts.take(account_count))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn scale_1_has_the_specified_sizes() {
        let layout = Layout::new(1.0, false).unwrap();
        assert_eq!(layout.list_components().len(), 6_000);
        assert_eq!((layout.permit_count, layout.approval_count), (3_000_000, 200_000));
        assert_eq!(layout.list_upgraded_members().collect::<BTreeSet<_>>().len(), 300);
    }

    #[test]
    fn every_account_approves_its_whole_market_at_any_scale() {
        for scale in [0.001, 0.0037, 0.01, 0.04, 0.041, 0.3, 1.0, 1.7] {
            let layout = Layout::new(scale, false).unwrap();
            let mut approval_count = 0;
            for account in layout.accounts.clone() {
                let approved: Vec<_> = layout.list_approved_contracts(account).collect();
                let market: Vec<_> = layout.list_market_members(account, Role::Contract).collect();
                assert!(approved.starts_with(&market), "scale={scale} account={account}");
                assert!(market.iter().any(|id| !layout.terminated_contracts.contains(id)));
                assert!(layout.list_market_members(account, Role::Escrow).len() >= 2);
                approval_count += approved.len() as u64;
            }
            assert_eq!(approval_count, layout.approval_count, "scale={scale}");
            let mut upgraded_members = layout.list_upgraded_members();
            assert!(upgraded_members.all(|id| !layout.terminated_contracts.contains(&id)));
        }
    }

    #[test]
    fn foreign_contract_is_an_extra_approval_in_another_market() {
        for scale in [0.05, 0.3, 1.0] {
            let (local, layout) =
                (Layout::new(scale, false).unwrap(), Layout::new(scale, true).unwrap());
            for account in layout.accounts.clone() {
                let foreign = layout.get_foreign_contract(account).unwrap();
                let expected = local.list_approved_contracts(account).chain([foreign]);
                assert!(layout.list_approved_contracts(account).eq(expected));
                assert!(
                    layout.list_market_members(account, Role::Contract).all(|id| id != foreign)
                );
                assert!(!layout.terminated_contracts.contains(&foreign));
            }
        }
        assert!(Layout::new(0.04, true).unwrap_err().to_string().contains("two markets"));
    }

    #[test]
    fn scale_outside_the_range_is_refused() {
        for scale in [0.0, -1.0, f64::NAN, 1e9] {
            let message = Layout::new(scale, false).unwrap_err().to_string();
            assert!(message.contains(&format!("scale={scale}")), "{message}");
        }
    }
}

//! The admin hub: an ordinary component that holds the `Spawner`, creates every other component
//! and watches it. Version 2 requires a reason for a termination, and can suspend a member.
//!
//! Methods that wait for the kernel return a tail call or keep a durable resolver, so an upgrade of
//! the hub leaves no administrative request with an unknown outcome.

use vatwork_sdk::prelude::*;

use crate::{
    MemberId,
    audit::{AuditLog, AuditLogRef, FixedState, Receipt, Topic},
    contract::{ContractArguments, Price},
    escrow::{EscrowArguments, EscrowRef},
    exit_notifier::{ExitNotifier, ExitNotifierRef},
    funds::Funds,
    permit::create_permit,
    registry::RegistryRef,
    subscription::{RetryPolicy, Subscription},
};

/// The most permits that one call issues, which bounds its fuel and output.
pub const MAX_PERMIT_BATCH_SIZE: u32 = 500;
/// The members that `get_fixed_state` describes.
const SAMPLED_MEMBER_COUNT: usize = 1000;
/// One permit in this many is registered to its holder. The others are bearer permits.
const REGISTERED_PERMIT_INTERVAL: u64 = 16;

#[data]
pub struct Hub {
    spawner: SpawnerRef,
    retry_policy: RetryPolicy,
    members: Map<MemberId, Member>,
    last_member_id: MemberId,
    /// The sum of all deposits, which no balance can exceed.
    issued_funds: Funds,
    permit_count: u64,
    exit_notifier: ExitNotifierRef,
    audit_log: AuditLogRef,
    /// Whether contracts and accounts are spawned in the shard of their registry.
    #[serde(default)]
    colocates_markets: bool,
}

#[data]
struct Member {
    role: Role,
    root: AnyRef,
    admin: AdminRef,
    is_terminated: bool,
    closing_price: Option<Price>,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Registry,
    Contract,
    Escrow,
}

#[data]
pub struct CreatedMember {
    pub id: MemberId,
    pub root: AnyRef,
}

#[data]
#[derive(Debug)]
pub struct MemberStatus {
    pub role: Role,
    pub is_terminated: bool,
    pub closing_price: Option<Price>,
    pub receipt: Receipt,
}

#[data]
#[derive(Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum HubError {
    UnknownMember { member: MemberId },
    WrongRole { member: MemberId, expected: Role, actual: Role },
    IssuedFundsOverflow { issued_funds: Funds, deposit: Funds },
    TooManyPermits { count: u32, limit: u32 },
    MissingReason,
}

#[object]
impl Hub {
    /// `retry_policy` applies to every subscription of the hub and of its accounts.
    #[init]
    fn new(
        spawner: SpawnerRef,
        retry_policy: RetryPolicy,
        colocates_markets: Option<bool>,
    ) -> Self {
        Self {
            spawner,
            retry_policy,
            members: Map::new(),
            last_member_id: 0,
            issued_funds: Funds::default(),
            permit_count: 0,
            exit_notifier: ExitNotifier::default().export(),
            audit_log: AuditLog::default().export(),
            colocates_markets: colocates_markets.unwrap_or(false),
        }
    }

    pub fn create_registry(&mut self, module: ModuleHash) -> Reply<CreatedMember> {
        self.spawn_member(Role::Registry, module, None, |_| ())
    }

    pub fn create_contract(
        &mut self,
        module: ModuleHash,
        registry: MemberId,
    ) -> Result<Reply<CreatedMember>, HubError> {
        let registry = self.find_member_in_role(registry, Role::Registry)?.root.cast();
        Ok(self.spawn_member(Role::Contract, module, Some(registry), |id| ContractArguments {
            id,
            registry,
        }))
    }

    /// Creates an escrow that holds `deposit`, and lists it in `registry`.
    pub fn create_account(
        &mut self,
        module: ModuleHash,
        registry: MemberId,
        deposit: Funds,
    ) -> Result<Reply<CreatedMember>, HubError> {
        let registry = self.find_member_in_role(registry, Role::Registry)?.root.cast();
        let Self { issued_funds, exit_notifier, retry_policy, .. } = *self;
        let overflow = HubError::IssuedFundsOverflow { issued_funds, deposit };
        self.issued_funds = issued_funds.checked_add(deposit).ok_or(overflow)?;
        Ok(self.spawn_member(Role::Escrow, module, Some(registry), |account| EscrowArguments {
            account,
            deposit,
            exit_notifier,
            retry_policy,
        }))
    }

    /// Debits `amount` of cash from `account`. The ledger's consumer then has a bank pay it to `payee`.
    pub fn pay_out(
        &self,
        account: MemberId,
        amount: u64,
        payee: String,
    ) -> Result<Reply<()>, HubError> {
        let escrow: EscrowRef = self.find_member_in_role(account, Role::Escrow)?.root.cast();
        Ok(escrow.pay_out(account, amount, payee).erase_error().tail_call())
    }

    /// Lists `account` in the registry of a second market.
    pub fn list_account(
        &self,
        account: MemberId,
        registry: MemberId,
    ) -> Result<Reply<()>, HubError> {
        let escrow = self.find_member_in_role(account, Role::Escrow)?.root.cast();
        let registry: RegistryRef = self.find_member_in_role(registry, Role::Registry)?.root.cast();
        Ok(registry.register_account(account, escrow).erase_error().tail_call())
    }

    /// Lets `contracts` settle trades of `account`.
    pub fn approve_contracts(
        &self,
        account: MemberId,
        contracts: Vec<MemberId>,
    ) -> Result<Reply<()>, HubError> {
        let escrow: EscrowRef = self.find_member_in_role(account, Role::Escrow)?.root.cast();
        let find_contract =
            |id| Ok((id, self.find_member_in_role(id, Role::Contract)?.root.cast()));
        let contracts =
            contracts.into_iter().map(find_contract).collect::<Result<_, HubError>>()?;
        Ok(escrow.approve_contracts(contracts).tail_call())
    }

    /// Gives `count` new permits to `account`, and returns the first one's serial number.
    pub fn issue_permits(
        &mut self,
        account: MemberId,
        count: u32,
        is_durable: bool,
    ) -> Result<Reply<u64>, HubError> {
        if count > MAX_PERMIT_BATCH_SIZE {
            return Err(HubError::TooManyPermits { count, limit: MAX_PERMIT_BATCH_SIZE });
        }
        let escrow: EscrowRef = self.find_member_in_role(account, Role::Escrow)?.root.cast();
        let first_serial = self.permit_count;
        self.permit_count += u64::from(count);
        let permits = (first_serial..self.permit_count).map(|serial| {
            let holder = serial.is_multiple_of(REGISTERED_PERMIT_INTERVAL).then_some(escrow);
            create_permit(serial, holder, is_durable)
        });
        let permit_store = escrow.get_permit_store().call().pipeline();
        Ok(permit_store.store_permits(first_serial, permits.collect()).tail_call())
    }

    pub fn upgrade_member(
        &self,
        member: MemberId,
        module: ModuleHash,
    ) -> Result<Reply<UpgradeReport>, HubError> {
        let admin = self.find_member(member)?.admin;
        Ok(admin.upgrade(module, &(), UpgradeOptions::default()).tail_call())
    }

    /// Only a contract can be terminated: it holds no funds.
    pub fn terminate_contract(
        &self,
        contract: MemberId,
        reason: String,
    ) -> Result<Reply<()>, HubError> {
        if cfg!(feature = "v2") && reason.is_empty() {
            return Err(HubError::MissingReason);
        }
        Ok(self.find_member_in_role(contract, Role::Contract)?.admin.terminate(reason).tail_call())
    }

    /// A suspended member keeps its messages queued until it is resumed.
    #[cfg(feature = "v2")]
    pub fn set_suspended(
        &self,
        member: MemberId,
        is_suspended: bool,
    ) -> Result<Reply<()>, HubError> {
        let admin = self.find_member(member)?.admin;
        Ok(if is_suspended { admin.suspend().tail_call() } else { admin.resume().tail_call() })
    }

    pub fn get_member_status(
        &self,
        member: MemberId,
        memo: Option<String>,
    ) -> Result<MemberStatus, HubError> {
        let Member { role, is_terminated, closing_price, .. } = self.find_member(member)?;
        let receipt = self.audit_log.issue_receipt(memo);
        Ok(MemberStatus { role, is_terminated, closing_price, receipt })
    }

    pub fn get_exit_notifier(&self) -> ExitNotifierRef {
        self.exit_notifier
    }

    pub fn get_fixed_state(&self) -> FixedState {
        let members = self.members.iter().take(SAMPLED_MEMBER_COUNT);
        let members =
            members.map(|(id, Member { role, root, .. })| format!("{id} {role:?} {root};"));
        let fields =
            vec![members.collect(), self.members.len().to_string(), self.exit_notifier.to_string()];
        FixedState { incarnation: get_incarnation(), fields }
    }

    pub fn get_audit_log(&self) -> AuditLogRef {
        self.audit_log
    }

    fn find_member(&self, member: MemberId) -> Result<Member, HubError> {
        self.members.get(&member).ok_or(HubError::UnknownMember { member })
    }

    fn find_member_in_role(&self, id: MemberId, expected: Role) -> Result<Member, HubError> {
        let member = self.find_member(id)?;
        if member.role != expected {
            return Err(HubError::WrongRole { member: id, expected, actual: member.role });
        }
        Ok(member)
    }

    fn spawn_member<A: Data>(
        &mut self,
        role: Role,
        module: ModuleHash,
        registry: Option<RegistryRef>,
        build_arguments: impl FnOnce(MemberId) -> A,
    ) -> Reply<CreatedMember> {
        self.last_member_id += 1;
        let id = self.last_member_id;
        let labels = [("role".to_owned(), format!("{role:?}").to_ascii_lowercase())].into();
        let placement = match registry {
            Some(registry) if self.colocates_markets => Placement::Near(registry.into()),
            _ => Placement::Any,
        };
        let (options, listed_in) =
            (SpawnOptions { labels, placement }, registry.filter(|_| role == Role::Escrow));
        let (reply, resolver) = defer_result();
        self.spawner
            .spawn::<AnyRef>(module, &build_arguments(id), options)
            .watch(Self::handlers().add_member(id, role, listed_in, resolver.into_durable()));
        reply
    }

    #[handler]
    fn add_member(
        &mut self,
        id: MemberId,
        role: Role,
        listed_in: Option<RegistryRef>,
        resolver: Resolver<CreatedMember>,
        spawned: Outcome<Spawned<AnyRef>>,
    ) {
        let Spawned { root, admin } = match spawned {
            Ok(spawned) => spawned,
            Err(rejection) => {
                resolver.reject(rejection);
                return;
            }
        };
        let member = Member { role, root, admin, is_terminated: false, closing_price: None };
        self.members.insert(&id, member);
        self.audit_log.record_member_name(id, root);
        root.monitor().watch(Self::handlers().handle_exit(id));
        if role == Role::Contract {
            let subscription = Subscription { index: id, contract_id: id, contract: root.cast() };
            self.subscribe_to_closing_price(subscription);
        }
        let created = CreatedMember { id, root };
        if let Some(registry) = listed_in {
            let registration = registry.register_account(id, root.cast());
            registration.watch(Self::handlers().finish_registration(created, resolver));
        } else {
            resolver.resolve(created);
        }
    }

    #[handler]
    fn finish_registration(
        created: CreatedMember,
        resolver: Resolver<CreatedMember>,
        registration: Outcome<()>,
    ) {
        resolver.settle(registration.map(|()| created));
    }

    #[handler]
    fn handle_exit(&mut self, id: MemberId, proof: Outcome<Termination>) -> Result<()> {
        let publish_exit = ExitNotifier::handlers_for(self.exit_notifier).publish_exit(id, proof?);
        set_timer(Duration::ZERO, publish_exit);
        self.members.update(&id, |member| member.is_terminated = true);
        Ok(())
    }

    /// The hub creates this promise and the contract decides it, so it survives a hub upgrade.
    fn subscribe_to_closing_price(&self, subscription: Subscription) {
        let promise = subscription.await_closing_price(self.retry_policy);
        promise.watch(Self::handlers().handle_closing_price(subscription));
    }

    #[handler]
    fn handle_closing_price(
        &mut self,
        subscription: Subscription,
        outcome: Outcome<Option<Price>>,
    ) {
        self.audit_log.record_outcome(Topic::ClosingPrice, subscription, &outcome);
        match outcome {
            Ok(price) => {
                self.members
                    .update(&subscription.contract_id, |member| member.closing_price = price);
            }
            Err(rejection) if rejection.is_decider_upgraded() => {
                self.subscribe_to_closing_price(subscription);
            }
            // The contract ended without closing, which `handle_exit` records.
            Err(_) => {}
        }
    }
}

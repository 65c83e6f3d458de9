//! Typed clients of the kernel's `Spawner` and `Admin` objects.

use std::collections::BTreeMap;

use serde::Serialize;
use vatwork_abi::{
    ModuleHash,
    codec::Slot,
    services::{
        self, DeadLetterArguments, MoveArguments, MoveReport, ServiceError, SpawnArguments,
        TerminateArguments, UpgradeArguments, UpgradeOptions, UpgradeReport,
    },
};

use crate::{
    AnyRef, Call, Reference,
    data::implement_named_data,
    prelude::{data, interface},
    record::encode,
};

/// The shard of a new component: `Any`, `Shard(number)` or `Near(reference.into())`.
pub type Placement = services::Placement<AnyRef>;

implement_named_data!(
    ModuleHash,
    MoveReport,
    Placement,
    ServiceError,
    UpgradeOptions,
    UpgradeReport
);

/// The authority to create components. A refusal is a `Failed` holding a [`ServiceError`].
#[interface]
pub trait Spawner {}

#[data]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[serde(default)]
pub struct SpawnOptions {
    /// Operators select components by label.
    pub labels: BTreeMap<String, String>,
    pub placement: Placement,
}

/// A new component.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spawned<Root> {
    pub root: Root,
    pub admin: AdminRef,
}

impl SpawnerRef {
    /// `arguments` is a struct of the `#[init]` parameters, or `&()` if there are none.
    pub fn spawn<Root: Reference>(
        self,
        module: ModuleHash,
        arguments: &impl Serialize,
        SpawnOptions { labels, placement }: SpawnOptions,
    ) -> Call<Spawned<Root>> {
        let placement = match placement {
            Placement::Any => services::Placement::Any,
            Placement::Shard(shard) => services::Placement::Shard(shard),
            Placement::InitialShard(shard) => services::Placement::InitialShard(shard),
            Placement::Near(reference) => {
                services::Placement::Near(Slot(reference.get_local_name()))
            }
        };
        let arguments =
            SpawnArguments { module, arguments: encode(arguments), labels, placement, key: None };
        self.0.invoke(services::SPAWN, &arguments)
    }
}

/// The authority to manage one component. A refusal is a `Failed` holding a [`ServiceError`].
#[interface]
pub trait Admin {
    /// Holds the component's queue.
    fn suspend(&self);
    fn resume(&self);
    /// Migrates every record of an old schema version, and returns their count.
    fn migrate(&self) -> u64;
}

impl AdminRef {
    /// `arguments` is a struct of the `#[on_upgrade]` parameters, or `&()` if there are none.
    pub fn upgrade(
        self,
        module: ModuleHash,
        arguments: &impl Serialize,
        options: UpgradeOptions,
    ) -> Call<UpgradeReport> {
        let arguments = encode(arguments);
        self.0.invoke(
            services::UPGRADE,
            &UpgradeArguments { module: Some(module), arguments, options, key: None },
        )
    }

    /// Upgrades to the previous module.
    pub fn rollback(
        self,
        arguments: &impl Serialize,
        options: UpgradeOptions,
    ) -> Call<UpgradeReport> {
        let arguments = encode(arguments);
        self.0.invoke(
            services::UPGRADE,
            &UpgradeArguments { module: None, arguments, options, key: None },
        )
    }

    /// Calls `move`. Nobody else notices the move, except by its pause.
    pub fn move_to(self, arguments: MoveArguments) -> Call<MoveReport> {
        self.0.invoke(services::MOVE, &arguments)
    }

    pub fn terminate(self, reason: impl Into<String>) -> Call<()> {
        self.0.invoke(services::TERMINATE, &TerminateArguments { reason: reason.into() })
    }

    pub fn redeliver_dead_letter(self, sequence: u64) -> Call<()> {
        self.0.invoke(services::REDELIVER_DEAD_LETTER, &DeadLetterArguments { sequence })
    }

    pub fn discard_dead_letter(self, sequence: u64) -> Call<()> {
        self.0.invoke(services::DISCARD_DEAD_LETTER, &DeadLetterArguments { sequence })
    }
}

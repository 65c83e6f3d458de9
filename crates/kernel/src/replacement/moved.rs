//! Decides what becomes of each component that has [moved](crate::moves) from, to or through a lost shard.
//!
//! A component continues only if the survivors have all its rows, in their tables or in a channel between two of them.
//! An image in a survivor's outbox for a lost shard does not count: that shard may have imported it, and run its inbox.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{ComponentId, ShardId};

use crate::{
    audit::{
        Readers,
        moves::{MoveIndex, MovedComponent, Transfer},
        read_row, visit_rows,
    },
    identity::HolderId,
    lifecycle::exit_records::CollectedExit,
    storage::{
        routes::{Route, RouteState},
        rows::Status,
        schema::{ComponentKey, DeciderKey, ImageExportKey, ImageImportKey, TreeNodeKey},
    },
};

#[derive(Clone, Copy)]
pub enum Fate {
    /// `exit` is present if it has a proof. `source` is a lost shard that has sent every page, but not the handover.
    Hosted { host: ShardId, exit: Option<CollectedExit>, source: Option<ShardId> },
    /// A survivor has yet to send some of its rows to a lost shard.
    PartlyExported(Transfer),
    /// A survivor has some of its rows, or expects them, from a lost shard.
    PartlyImported(Transfer),
    /// The survivors are still discarding its rows after an earlier replacement, and will report its loss.
    Discarding,
    /// No survivor has any of its rows.
    Lost,
}

/// A component for which a survivor has a route.
pub struct RoutedComponent {
    pub fate: Fate,
    /// For the replacements of `routed_shards`. `None` if the home rejects the component's messages.
    pub route: Option<Route>,
    /// The lost ones among its home, and the shards to which a survivor sends references without an introduction.
    pub routed_shards: BTreeSet<ShardId>,
    /// Whether a survivor is its home, and has a route.
    pub is_routed_by_home: bool,
    /// The lost shards that the survivors' routes name. Not empty if it is lost with a shard.
    pub lost_hosts: BTreeSet<ShardId>,
}

pub fn list_routed_components(
    survivors: &Readers,
    moves: &MoveIndex,
    lost_shards: &BTreeSet<ShardId>,
) -> BTreeMap<ComponentId, RoutedComponent> {
    let mut open_receivers = BTreeMap::<ComponentId, BTreeSet<ShardId>>::new();
    for reader in survivors.values() {
        visit_rows(*reader, |TreeNodeKey(_, component), node| {
            if moves.components.contains_key(&component) {
                open_receivers.entry(component).or_default().extend(node.open_receivers);
            }
        });
    }
    let describe_component = |(&component, moved): (&ComponentId, &MovedComponent)| {
        let fate = decide_fate(survivors, component, moved);
        let latest = moved.routes.values().max_by_key(|route| (route.version, route.is_open()));
        let hold_at = |host| latest.map(|route| Route { host, state: RouteState::Held, ..*route });
        // The host's own release follows a route that is held, even if it is later than the cut.
        let route = match fate {
            Fate::Hosted { host, .. } => {
                latest.copied().filter(|route| route.is_open()).or(hold_at(host))
            }
            Fate::PartlyExported(transfer) => hold_at(transfer.source),
            Fate::PartlyImported(transfer) => hold_at(transfer.destination),
            Fate::Discarding => moved.transfer.and_then(|transfer| hold_at(transfer.destination)),
            Fate::Lost => None,
        };
        let hosts = moved.routes.values().map(|route| route.host);
        let mut lost_hosts = BTreeSet::from_iter(hosts.filter(|host| lost_shards.contains(host)));
        let is_routed_by_home = moved.routes.contains_key(&component.shard);
        // The release from its last host has reached no survivor.
        if lost_hosts.is_empty()
            && matches!(fate, Fate::Lost)
            && (is_routed_by_home || lost_shards.contains(&component.shard))
        {
            lost_hosts.extend(lost_shards.first());
        }
        let mut routed_shards = BTreeSet::from([component.shard]);
        if let Fate::Hosted { exit: None, .. } = fate {
            routed_shards.extend(open_receivers.remove(&component).unwrap_or_default());
        }
        routed_shards.retain(|shard| !survivors.contains_key(shard));
        (component, RoutedComponent { fate, route, routed_shards, is_routed_by_home, lost_hosts })
    };
    let components = moves.components.iter();
    components.filter(|(_, moved)| !moved.has_end_in_transit).map(describe_component).collect()
}

fn decide_fate(survivors: &Readers, component: ComponentId, moved: &MovedComponent) -> Fate {
    let get_holder = |shard| HolderId::from_component(shard, component);
    let mut lost_source = None;
    if let Some(transfer @ Transfer { source, destination }) = moved.transfer {
        match (survivors.get(&source), survivors.get(&destination)) {
            (Some(reader), None) => {
                let export = read_row(*reader, ImageExportKey(get_holder(source)));
                // After its last page, the lost shard may even have passed it on to a survivor.
                if export.is_some_and(|export| !export.is_sent()) {
                    return Fate::PartlyExported(transfer);
                }
            }
            (None, Some(reader))
                if moved.hosts.is_empty()
                    || read_row(*reader, ImageImportKey(get_holder(destination))).is_some() =>
            {
                return Fate::PartlyImported(transfer);
            }
            (None, _) => lost_source = Some(source),
            (Some(_), Some(_)) if moved.hosts.is_empty() => return Fate::Discarding,
            (Some(_), Some(_)) => {}
        }
    }
    let Some((&host, &reader)) = moved.hosts.iter().find_map(|host| survivors.get_key_value(host))
    else {
        return Fate::Lost;
    };
    let status = read_row(reader, ComponentKey(get_holder(host))).map(|row| row.status);
    let exit = matches!(status, Some(Status::Terminated { has_proof: true, .. })).then(|| {
        CollectedExit { is_private: read_row(reader, DeciderKey(get_holder(host))).is_none() }
    });
    Fate::Hosted { host, exit, source: lost_source }
}

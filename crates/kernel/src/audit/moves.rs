//! Finds the host of each component that has [moved](crate::moves), and checks that it is the only one and that every
//! open route names it.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{ComponentId, ShardId};

use super::{Findings, Readers, read_row, visit_items_in_transit, visit_rows};
use crate::{
    channels::frame::Item,
    identity::{HolderId, HolderKind, ObjectId},
    lifecycle::exit_records::ExitBits,
    moves::{MoveSignal, image::Row},
    references::residence::Residence,
    storage::{
        routes::Route,
        rows::{ShardOrigin, Status},
        schema::*,
    },
};

/// A move between its commit point and its handover. The component's rows can be in both shards, and between them.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub source: ShardId,
    pub destination: ShardId,
}

/// What the shards store about one component that has begun to move.
#[derive(Default)]
pub struct MovedComponent {
    /// The shards that have its row in `components`, or will get it from a page in transit.
    pub hosts: BTreeSet<ShardId>,
    pub is_live: bool,
    pub routes: BTreeMap<ShardId, Route>,
    pub transfer: Option<Transfer>,
    /// Its last host has deleted its rows, and the home has yet to learn that.
    pub has_end_in_transit: bool,
    /// It is [lost](crate::moves), and the rest of its image is being discarded.
    is_discarded: bool,
}

/// Memory is linear in the number of routes and residences.
#[derive(Default)]
pub struct MoveIndex {
    pub components: BTreeMap<ComponentId, MovedComponent>,
    residences: BTreeMap<(ShardId, ComponentId), Residence>,
}

impl MoveIndex {
    pub fn read(readers: &Readers) -> Self {
        let mut index = Self::default();
        readers.iter().for_each(|(shard, reader)| index.read_shard(*shard, *reader));
        visit_items_in_transit(readers, |source, destination, item| match item {
            Item::Image(page) if matches!(page.rows[..], [Row::Header(_)]) => {
                let moved = index.obtain_component(page.component);
                moved.hosts.insert(destination);
                moved.is_live = true;
            }
            Item::Move(component, signal) => match *signal {
                MoveSignal::Handover => {
                    index.obtain_component(component).transfer =
                        Some(Transfer { source, destination })
                }
                MoveSignal::SourceLost => index.obtain_component(component).is_discarded = true,
                MoveSignal::Collection | MoveSignal::Loss => {
                    index.obtain_component(component).has_end_in_transit = true
                }
                _ => {}
            },
            _ => {}
        });
        for (component, moved) in &mut index.components {
            let home = readers.get(&component.shard);
            let key = ComponentKey(HolderId::from_home(*component));
            if let Some(row) = home.and_then(|home| read_row(*home, key)) {
                moved.add_host(component.shard, &row.status);
            }
            moved.is_discarded |=
                moved.transfer.is_some_and(|transfer| transfer.source == transfer.destination);
            moved.is_live &= !moved.is_discarded;
        }
        index
    }

    fn obtain_component(&mut self, component: ComponentId) -> &mut MovedComponent {
        self.components.entry(component).or_default()
    }

    fn read_shard(&mut self, shard: ShardId, reader: &dyn vatwork_types::state::StateReader) {
        visit_rows(reader, |RouteKey(component), route| {
            self.obtain_component(component).routes.insert(shard, route);
        });
        visit_rows(reader, |ComponentKey(holder), row| {
            if let HolderKind::Foreign(_) = holder.kind {
                self.obtain_component(holder.to_component(shard)).add_host(shard, &row.status);
            }
        });
        visit_rows(reader, |ImageExportKey(holder), export| {
            if !export.is_sent() {
                let transfer = Transfer { source: shard, destination: export.destination };
                self.obtain_component(holder.to_component(shard)).transfer = Some(transfer);
            }
        });
        visit_rows(reader, |ArrivalKey(component), arrival| {
            let transfer = Transfer { source: arrival.source, destination: shard };
            self.obtain_component(component).transfer.get_or_insert(transfer);
        });
        visit_rows(reader, |LostImageKey(component), _| {
            self.obtain_component(component).is_discarded = true
        });
        visit_rows(reader, |ResidenceKey(holder), residence| {
            self.residences.insert((shard, holder.to_component(shard)), residence);
        });
    }

    /// The home, if no shard has the rows.
    pub fn get_host(&self, component: ComponentId) -> ShardId {
        let hosts = self.components.get(&component).map(|moved| &moved.hosts);
        hosts.and_then(BTreeSet::first).copied().unwrap_or(component.shard)
    }

    pub fn find_transfer(&self, component: ComponentId) -> Option<Transfer> {
        self.components.get(&component)?.transfer
    }

    /// Whether `shard` has no row in `remote_objects` for `object`.
    pub fn is_local_object(&self, shard: ShardId, object: ObjectId) -> bool {
        let residence = self.residences.get(&(shard, object.owner));
        residence.map_or(object.owner.shard == shard, |residence| residence.is_local(object.name))
    }

    pub(super) fn check_hosts(&self, readers: &Readers, mismatches: &mut Findings) {
        for (&component, moved) in self.components.iter().filter(|(_, moved)| !moved.is_discarded) {
            let MovedComponent { hosts, routes, transfer, .. } = moved;
            let Some(&host) = hosts.first().filter(|_| hosts.len() == 1) else {
                if !hosts.is_empty()
                    || !(moved.has_end_in_transit || has_ended(readers, component, moved))
                {
                    mismatches.push(format!("component={component} has hosts={hosts:?}"));
                }
                continue;
            };
            for shard in routes
                .keys()
                .copied()
                .chain([component.shard])
                .chain(transfer.is_none().then_some(host))
            {
                let route = routes.get(&shard).copied().unwrap_or(Route::from_home(component));
                let is_correct = match route.is_open() {
                    true => route.host == host && transfer.is_none(),
                    false => transfer.is_some() || (route.host == shard) == (host == shard),
                };
                // A termination dissolves the tree, so the other shards no longer matter.
                if !is_correct && (moved.is_live || shard == host || shard == component.shard) {
                    mismatches.push(format!(
                        "component={component} is in shard={host}, but shard={shard} has {route:?}"
                    ));
                }
            }
        }
    }

    /// The exit of a component finds its messages to promises only in its host.
    pub(super) fn check_dependents(&self, readers: &Readers, mismatches: &mut Findings) {
        for (&shard, &reader) in readers {
            visit_rows(reader, |PipelinedKey(promise, _), message| {
                let component = message.sender.to_component();
                if !message.sender.holder.is_session()
                    && let Some(moved) = self.components.get(&component)
                    && moved.is_live
                    && moved.transfer.is_none()
                    && !moved.hosts.contains(&shard)
                {
                    mismatches.push(format!(
                        "component={component} has left a message to {promise} in shard={shard}"
                    ));
                }
            });
        }
    }

    pub(super) fn describe_unfinished_moves(&self, readers: &Readers, findings: &mut Findings) {
        for (component, moved) in &self.components {
            if let Some(Transfer { source, destination }) = moved.transfer {
                findings.push(format!(
                    "component={component} is moving from shard={source} to shard={destination}"
                ));
            } else if let Some((shard, route)) =
                moved.routes.iter().find(|(_, route)| !route.is_open())
            {
                findings.push(format!("component={component} has {route:?} in shard={shard}"));
            }
        }
        for (shard, reader) in readers {
            let mut components = BTreeSet::new();
            visit_rows(*reader, |HeldMessageKey(component, _), _| components.extend([component]));
            visit_rows(*reader, |ImageExportKey(holder), _| {
                components.extend([holder.to_component(*shard)])
            });
            visit_rows(*reader, |ImageImportKey(holder), _| {
                components.extend([holder.to_component(*shard)])
            });
            components.retain(|component| self.find_transfer(*component).is_none());
            for component in components {
                findings.push(format!("shard={shard} has rows of a move of component={component}"));
            }
        }
    }
}

impl MovedComponent {
    fn add_host(&mut self, shard: ShardId, status: &Status) {
        self.hosts.insert(shard);
        self.is_live |= !matches!(status, Status::Terminated { .. });
    }
}

/// Whether the home of `component` has no route any more, and says that it has terminated or is lost.
fn has_ended(readers: &Readers, component: ComponentId, moved: &MovedComponent) -> bool {
    let (holder, Some(&home)) = (HolderId::from_home(component), readers.get(&component.shard))
    else {
        return false;
    };
    !moved.routes.contains_key(&component.shard)
        && (read_row(home, ExitBits::get_key(holder))
            .is_some_and(|bits| bits.find_exit(holder).is_some())
            || read_row(home, LostComponentKey(component)).is_some()
            || read_row(home, HeaderKey(()))
                .is_some_and(|header| header.origin != ShardOrigin::Original))
}

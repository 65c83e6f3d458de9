//! Chooses the addresses of local nodes.
//!
//! Each cluster has its own random address in 127.0.0.0/8. Its ports therefore need no reservation
//! while a node is down: other clusters bind other addresses, and outgoing connections take their
//! source ports on 127.0.0.1.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
};

use anyhow::{Context, Result};
use vatwork_node::{Address, Member};
use vatwork_types::NodeId;

use crate::{ClusterDirectory, NodeSpecification};

/// The failure domain of every node of a local cluster.
pub const LOCAL_FAILURE_DOMAIN: &str = "localhost";

pub(crate) struct AddressAllocator {
    host: String,
    used_addresses: BTreeSet<Address>,
}

impl AddressAllocator {
    /// Continues with the host of the nodes that are already in `directory`, avoiding their ports.
    pub(crate) fn new(directory: &ClusterDirectory) -> Result<Self> {
        let mut used_addresses = BTreeSet::new();
        for node in directory.list_nodes() {
            let config = directory.load_node_config(node)?;
            used_addresses.extend([
                config.peer_address,
                config.peer_listen_address,
                config.client_address,
            ]);
        }
        let host = match used_addresses.first() {
            Some(address) => address.get_host().to_owned(),
            None => choose_loopback_address().to_string(),
        };
        Ok(Self { host, used_addresses })
    }

    /// A proxied node advertises its proxy's address and listens on another.
    pub(crate) fn allocate_node(
        &mut self,
        id: NodeId,
        is_proxied: bool,
    ) -> Result<NodeSpecification> {
        let member = Member {
            id,
            peer_address: self.allocate_address()?,
            client_address: self.allocate_address()?,
            failure_domain: LOCAL_FAILURE_DOMAIN.to_owned(),
        };
        let peer_listen_address = is_proxied.then(|| self.allocate_address()).transpose()?;
        Ok(NodeSpecification { member, peer_listen_address, client_listen_address: None })
    }

    fn allocate_address(&mut self) -> Result<Address> {
        // Rejected ports stay bound, so that each attempt gets a new one.
        let mut rejected_listeners = Vec::new();
        loop {
            let listener = TcpListener::bind((self.host.as_str(), 0))
                .with_context(|| format!("cannot bind a free port on host={}", self.host))?;
            let address: Address = listener.local_addr()?.to_string().parse()?;
            if self.used_addresses.insert(address.clone()) {
                return Ok(address);
            }
            rejected_listeners.push(listener);
        }
    }
}

fn choose_loopback_address() -> Ipv4Addr {
    // Other systems route only 127.0.0.1 by default.
    if !cfg!(target_os = "linux") {
        return Ipv4Addr::LOCALHOST;
    }
    let choose_octet = || rand::random_range(1..=254);
    Ipv4Addr::new(127, choose_octet(), choose_octet(), choose_octet())
}

//! TCP proxies in front of the peer ports, which partition local nodes without privileges.
//!
//! A blocked direction discards bytes silently, as a failed network does. A stream that lost bytes
//! cannot continue, so healing closes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vatwork_node::{Address, Handshake};
use vatwork_types::NodeId;

/// `(sender, receiver)`.
type Direction = (NodeId, NodeId);

#[derive(Default)]
pub(crate) struct PartitionProxies {
    state: Arc<Mutex<ProxyState>>,
    listeners: Mutex<BTreeMap<NodeId, (SocketAddr, thread::JoinHandle<()>)>>,
}

#[derive(Default)]
struct ProxyState {
    blocked_directions: BTreeSet<Direction>,
    truncated_streams: Vec<TcpStream>,
    is_stopped: bool,
}

impl PartitionProxies {
    /// Forwards connections from `address` to `target_address`, unless `node` has a proxy.
    pub(crate) fn start_proxy(
        &self,
        node: NodeId,
        address: &Address,
        target_address: Address,
    ) -> Result<()> {
        let mut listeners = self.listeners.lock();
        if listeners.contains_key(&node) {
            return Ok(());
        }
        let listener = TcpListener::bind(address.as_str()).with_context(|| {
            format!("cannot bind the proxy of node={node} to address={address}")
        })?;
        let local_address = listener.local_addr()?;
        let state = self.state.clone();
        let accept_thread = thread::spawn(move || {
            for inbound in listener.incoming().flatten().take_while(|_| !state.lock().is_stopped) {
                let (state, target_address) = (state.clone(), target_address.clone());
                thread::spawn(move || forward_connection(&state, inbound, node, &target_address));
            }
        });
        listeners.insert(node, (local_address, accept_thread));
        Ok(())
    }

    pub(crate) fn block_traffic(&self, senders: &[NodeId], receivers: &[NodeId]) {
        let mut state = self.state.lock();
        for &sender in senders {
            state.blocked_directions.extend(receivers.iter().map(|&receiver| (sender, receiver)));
        }
    }

    pub(crate) fn unblock_traffic(&self) {
        let mut state = self.state.lock();
        state.blocked_directions.clear();
        state.truncated_streams.drain(..).for_each(|stream| close_stream(&stream));
    }
}

impl Drop for PartitionProxies {
    fn drop(&mut self) {
        self.state.lock().is_stopped = true;
        for (address, accept_thread) in std::mem::take(self.listeners.get_mut()).into_values() {
            // One more connection makes the blocked `accept` return.
            if TcpStream::connect(address).is_ok() {
                let _ = accept_thread.join();
            }
        }
    }
}

fn forward_connection(
    state: &Mutex<ProxyState>,
    inbound: TcpStream,
    receiver: NodeId,
    target_address: &Address,
) -> io::Result<()> {
    let mut handshake = [0; Handshake::BYTE_COUNT];
    (&inbound).read_exact(&mut handshake)?;
    let sender = Handshake::from_bytes(&handshake).map_err(io::Error::other)?.sender;
    let outbound = TcpStream::connect(target_address.as_str())?;
    let forward_direction = |direction, source: &mut dyn Read, destination: &TcpStream| {
        let result = copy_bytes(state, direction, source, destination);
        close_stream(&inbound);
        close_stream(&outbound);
        result
    };
    thread::scope(|scope| {
        scope.spawn(|| forward_direction((receiver, sender), &mut &outbound, &inbound));
        forward_direction((sender, receiver), &mut handshake.chain(&inbound), &outbound)
    })
}

fn copy_bytes(
    state: &Mutex<ProxyState>,
    direction: Direction,
    source: &mut dyn Read,
    mut destination: &TcpStream,
) -> io::Result<()> {
    destination.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    loop {
        let byte_count = source.read(&mut buffer)?;
        if byte_count == 0 {
            return Ok(());
        }
        let mut state = state.lock();
        if state.blocked_directions.contains(&direction) {
            state.truncated_streams.push(destination.try_clone()?);
            drop(state);
            return io::copy(source, &mut io::sink()).map(drop);
        }
        drop(state);
        destination.write_all(&buffer[..byte_count])?;
    }
}

fn close_stream(stream: &TcpStream) {
    // This fails only if the stream is already disconnected.
    let _ = stream.shutdown(Shutdown::Both);
}

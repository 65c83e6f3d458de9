//! Turns a TCP connection into a mutually authenticated stream to a known node of this cluster.

use std::{
    io::{self, Read, Write},
    net::{self, ToSocketAddrs},
    time::Duration,
};

use rustls::{
    ClientConnection, CommonState, StreamOwned, client::verify_server_name,
    pki_types::CertificateDer, server::ParsedCertificate,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use vatwork_types::NodeId;

use super::handshake::Handshake;
use crate::tls::{TlsConfigs, get_server_name, verify_same_cluster};

/// TCP's own retransmission backoff would delay reconnection after a partition by up to minutes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection ends when sent bytes stay unacknowledged for this long.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(1));
/// Without this buffer, rustls reads 4 KiB per system call.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The ciphertext that one system call can write.
const TLS_BUFFER_LIMIT: Option<usize> = Some(1 << 20);

pub(crate) type InboundStream = tokio_rustls::server::TlsStream<BufReader<TcpStream>>;
pub(crate) type PeerStream = Box<TlsStream<BufReader<TcpStream>>>;

pub(crate) struct Authenticator {
    identity: Handshake,
    own_certificate: CertificateDer<'static>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Authenticator {
    pub(crate) fn new(identity: Handshake, tls: &TlsConfigs) -> Self {
        Self {
            identity,
            own_certificate: tls.own_certificate.clone(),
            connector: tls.outbound_peer.clone().into(),
            acceptor: tls.inbound_peer.clone().into(),
        }
    }

    pub(crate) fn get_local_node(&self) -> NodeId {
        self.identity.sender
    }

    pub(super) async fn connect_peer(&self, peer: NodeId, address: &str) -> io::Result<PeerStream> {
        let socket = connect_socket(address).await?;
        timeout(HANDSHAKE_TIMEOUT, self.authenticate_outbound(peer, socket)).await?
    }

    /// Connects to `peer` for `protocol`, outside the runtime. `timeout` applies to each operation.
    pub(crate) fn connect_blocking(
        &self,
        peer: NodeId,
        address: &str,
        protocol: &[u8],
        timeout: Duration,
    ) -> io::Result<impl Read + Write + use<>> {
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in address.to_socket_addrs()? {
            result =
                result.or_else(|_: io::Error| net::TcpStream::connect_timeout(&address, timeout));
        }
        let mut socket = result?;
        socket.set_nodelay(true)?;
        set_timeouts(&socket, timeout)?;
        socket.write_all(&self.identity.to_bytes())?;
        socket.read_exact(&mut [0; Handshake::BYTE_COUNT])?;
        let (config, name) = (self.connector.config().clone(), get_server_name(peer));
        let connection = ClientConnection::new_with_alpn(config, name, vec![protocol.into()]);
        let mut connection = connection.map_err(refuse_peer)?;
        while connection.is_handshaking() {
            connection.complete_io(&mut socket)?;
        }
        self.verify_peer(peer, &connection)?;
        Ok(StreamOwned::new(connection, socket))
    }

    pub(super) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(NodeId, InboundStream)> {
        timeout(HANDSHAKE_TIMEOUT, self.authenticate_inbound(socket)).await?
    }

    async fn authenticate_outbound(
        &self,
        peer: NodeId,
        socket: TcpStream,
    ) -> io::Result<PeerStream> {
        let (claimed_node, socket) = self.exchange_handshakes(socket).await?;
        if claimed_node != peer {
            return Err(refuse_peer(format!(
                "expected node={peer}, but node={claimed_node} answered"
            )));
        }
        let mut stream = self.connector.connect(get_server_name(peer), socket).await?;
        stream.get_mut().1.set_buffer_limit(TLS_BUFFER_LIMIT);
        self.verify_peer(peer, stream.get_ref().1)?;
        Ok(Box::new(stream.into()))
    }

    async fn authenticate_inbound(&self, socket: TcpStream) -> io::Result<(NodeId, InboundStream)> {
        let (claimed_node, socket) = self.exchange_handshakes(socket).await?;
        let mut stream = self.acceptor.accept(socket).await?;
        let connection = stream.get_mut().1;
        connection.set_buffer_limit(TLS_BUFFER_LIMIT);
        self.verify_peer(claimed_node, connection)?;
        Ok((claimed_node, stream))
    }

    /// Checks that the certificate of a completed TLS handshake belongs to the node `peer` of this cluster.
    fn verify_peer(&self, peer: NodeId, connection: &CommonState) -> io::Result<()> {
        let certificate = (connection.peer_certificates().and_then(<[_]>::first))
            .ok_or(rustls::Error::NoCertificatesPresented)
            .and_then(ParsedCertificate::try_from)
            .map_err(refuse_peer)?;
        verify_server_name(&certificate, &get_server_name(peer)).map_err(refuse_peer)?;
        verify_same_cluster(self.identity.cluster_id, &self.own_certificate, &certificate)
            .map_err(refuse_peer)
    }

    /// Returns the ID that the remote node claims, which is not verified yet.
    async fn exchange_handshakes(
        &self,
        mut socket: TcpStream,
    ) -> io::Result<(NodeId, BufReader<TcpStream>)> {
        configure_socket(&socket)?;
        socket.write_all(&self.identity.to_bytes()).await?;
        let mut bytes = [0; Handshake::BYTE_COUNT];
        socket.read_exact(&mut bytes).await?;
        let Handshake { cluster_id, sender, .. } =
            Handshake::from_bytes(&bytes).map_err(refuse_peer)?;
        if cluster_id != self.identity.cluster_id {
            let expected = self.identity.cluster_id;
            return Err(refuse_peer(format!(
                "peer has cluster_id={cluster_id}, expected {expected}"
            )));
        }
        if sender == self.identity.sender {
            return Err(refuse_peer(format!("peer has this node's own node_id={sender}")));
        }
        Ok((sender, BufReader::with_capacity(READ_BUFFER_BYTES, socket)))
    }
}

/// Tries each resolved address in turn. The timeout excludes name resolution.
async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for resolved_address in tokio::net::lookup_host(address).await? {
        let attempt = timeout(CONNECT_TIMEOUT, TcpStream::connect(resolved_address));
        result = attempt.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(crate) fn set_timeouts(socket: &net::TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    socket.set_tcp_keepalive(&KEEPALIVE)
}

/// Has the kind that rustls gives to certificate errors.
pub(crate) fn refuse_peer(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

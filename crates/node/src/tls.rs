//! TLS 1.3 configurations. Peers authenticate each other by certificate; clients authenticate the
//! node by certificate and themselves by token.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use rustls::{
    CertificateError, ClientConfig, NamedGroup, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};
use vatwork_api::{
    TLS_SERVER_NAME, format_node_tls_name, read_text_file, token::derive_recovery_token,
};
use vatwork_types::NodeId;

use crate::{ClusterId, NodeConfig, code_exchange::CODE_PROTOCOL_NAME};

pub(crate) fn get_server_name(node: NodeId) -> ServerName<'static> {
    format_node_tls_name(node).try_into().expect("the name is a valid DNS name")
}

/// The DNS names by which a certificate proves its cluster, if that has inherited its authority from another one.
/// The first lets the predecessor, whose certificates have neither, refuse it too.
pub fn format_successor_tls_names(cluster_id: ClusterId) -> [String; 2] {
    [format!("successor.{TLS_SERVER_NAME}"), format!("cluster-{cluster_id}.{TLS_SERVER_NAME}")]
}

/// Checks that the certificate `peer` has the same names of [`format_successor_tls_names`] as `own`. Their common
/// authority does not prove that they belong to the same cluster.
pub(crate) fn verify_same_cluster(
    cluster_id: ClusterId,
    own: &CertificateDer<'_>,
    peer: &ParsedCertificate<'_>,
) -> Result<()> {
    let own = ParsedCertificate::try_from(own)?;
    for text in format_successor_tls_names(cluster_id) {
        let name = ServerName::try_from(text.as_str())?;
        let has_name = |certificate| verify_server_name(certificate, &name).is_ok();
        ensure!(
            has_name(&own) == has_name(peer),
            "the peer's certificate is for another cluster: only one of the two nodes has name={text}"
        );
    }
    Ok(())
}

pub(crate) struct TlsConfigs {
    pub own_certificate: CertificateDer<'static>,
    pub outbound_peer: Arc<ClientConfig>,
    pub inbound_peer: Arc<ServerConfig>,
    pub inbound_client: ServerConfig,
    pub expiry: UnixTime,
}

impl TlsConfigs {
    pub(crate) fn load(config: &NodeConfig) -> Result<Self> {
        let roots = Arc::new(read_roots(&config.ca_certificate_file)?);
        let chain = read_certificates(&config.certificate_file)?;
        let expiry = verify_own_certificate(config, &chain, roots.clone())?;
        let authorities = read_certificates(&config.ca_certificate_file)?;
        let expiry = expiry.min(find_authority_expiry(config.get_node(), &chain, &authorities));
        let key_file = &config.private_key_file;
        let key = read_private_key(key_file)?;

        let provider = create_crypto_provider();
        let mut outbound_peer = ClientConfig::builder_with_provider(create_dialing_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .with_context(|| format!("cannot use private_key_file={key_file:?}"))?;
        outbound_peer.resumption = Resumption::disabled();
        let mut inbound_peer = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?,
            )
            .with_single_cert(chain.clone(), key.clone_key())?;
        inbound_peer.send_tls13_tickets = 0;
        // A connection for packets names no protocol.
        inbound_peer.alpn_protocols = vec![CODE_PROTOCOL_NAME.into()];
        let own_certificate = chain[0].clone();
        let inbound_client = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        Ok(Self {
            own_certificate,
            outbound_peer: Arc::new(outbound_peer),
            inbound_peer: Arc::new(inbound_peer),
            inbound_client,
            expiry,
        })
    }
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    let read_key = || anyhow::Ok(PrivateKeyDer::from_pem_slice(read_text_file(path)?.as_bytes())?);
    read_key().with_context(|| format!("cannot read private_key_file={path:?}"))
}

/// The token with which the holder of the node's private key can create other tokens.
pub fn load_recovery_token(config: &NodeConfig) -> Result<String> {
    Ok(derive_recovery_token(read_private_key(&config.private_key_file)?.secret_der()))
}

/// Reports at start what every peer would otherwise report at each connection.
fn verify_own_certificate(
    config: &NodeConfig,
    chain: &[CertificateDer<'_>],
    roots: Arc<RootCertStore>,
) -> Result<UnixTime> {
    let NodeConfig { certificate_file, ca_certificate_file, node_id, .. } = config;
    verify_chain(config.get_node(), chain, roots).with_context(|| {
        format!(
            "certificate_file={certificate_file:?} is not valid for node_id={node_id} under \
             ca_certificate_file={ca_certificate_file:?}"
        )
    })
}

/// Checks that one of the authorities has issued the certificate to `node`.
pub fn verify_node_certificate(
    node: NodeId,
    certificate_pem: &str,
    authorities_pem: &str,
) -> Result<()> {
    let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())?;
    verify_chain(node, &[certificate], parse_roots(authorities_pem)?.into()).map(drop)
}

/// A configuration for a node's client port that trusts every certificate in `authorities_pem`.
pub fn create_client_tls_config(authorities_pem: &str) -> Result<Arc<ClientConfig>> {
    let config = ClientConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(parse_roots(authorities_pem)?)
        .with_no_client_auth();
    Ok(config.into())
}

fn parse_roots(authorities_pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authorities_pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    Ok(roots)
}

/// Returns the last time at which `chain` is valid.
fn verify_chain(
    node: NodeId,
    chain: &[CertificateDer<'_>],
    roots: Arc<RootCertStore>,
) -> Result<UnixTime> {
    let verify_at = create_verifier(node, chain, roots)?;
    verify_at(UnixTime::now())?;
    Ok(find_expiry(verify_at))
}

/// When the last of the `authorities` that have issued `chain` expires. Nodes ignore that time, but
/// OpenSSL and browsers do not.
fn find_authority_expiry(
    node: NodeId,
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> UnixTime {
    let expiries = authorities.iter().filter_map(|authority| {
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone()).ok()?;
        let roots = Arc::new(roots);
        verify_chain(node, chain, roots.clone()).ok()?;
        // The verifier checks the validity period before it refuses an authority as a server.
        Some(find_expiry(create_verifier(node, std::slice::from_ref(authority), roots).ok()?))
    });
    expiries.max().unwrap_or_else(UnixTime::now)
}

fn create_verifier(
    node: NodeId,
    chain: &[CertificateDer<'_>],
    roots: Arc<RootCertStore>,
) -> Result<impl Fn(UnixTime) -> Result<(), rustls::Error>> {
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots, create_crypto_provider()).build()?;
    let name = get_server_name(node);
    Ok(move |time| verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], time).map(drop))
}

/// The verifier reports the end of each certificate that has expired, so no parser is needed.
fn find_expiry(verify_at: impl Fn(UnixTime) -> Result<(), rustls::Error>) -> UnixTime {
    let mut expiry = UnixTime::since_unix_epoch(Duration::MAX);
    while let Err(rustls::Error::InvalidCertificate(error)) = verify_at(expiry)
        && let CertificateError::ExpiredContext { not_after, .. } = error
    {
        expiry = not_after;
    }
    expiry
}

fn read_roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots.add(certificate).with_context(|| format!("invalid ca_certificate_file={path:?}"))?;
    }
    Ok(roots)
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let describe_failure = || format!("cannot read certificates from file={path:?}");
    let text = read_text_file(path).with_context(describe_failure)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .with_context(describe_failure)?;
    ensure!(!certificates.is_empty(), "file={path:?} holds no PEM certificate");
    Ok(certificates)
}

/// Uses *ring*, which builds in seconds. rustls deprecates it only for lacking post-quantum
/// key exchange.
#[allow(deprecated)]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// Offers a peer only X25519. A rustls server chooses P-384 whenever it is offered, which takes most
/// of a handshake's CPU time. See `journal/design/thousand-nodes.md`.
fn create_dialing_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(create_crypto_provider());
    provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
    provider.into()
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair};
    use rustls::{ClientConnection, HandshakeKind, ServerConnection};

    use super::*;

    #[test]
    fn authority_expires_with_the_last_certificate_of_the_issuing_key() {
        let (node, keys) = (NodeId(1), [(); 3].map(|()| KeyPair::generate().unwrap()));
        let [issuing_key, other_key, node_key] = &keys;
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let node_parameters = CertificateParams::new([format_node_tls_name(node)]).unwrap();
        let issuer = Issuer::from_params(&parameters, issuing_key);
        let chain = [node_parameters.signed_by(node_key, &issuer).unwrap().der().clone()];
        let authorities = [(issuing_key, 100), (issuing_key, 200), (other_key, 300)];
        let authorities = authorities.map(|(key, expiry_days)| {
            let mut parameters = parameters.clone();
            parameters.not_after = (std::time::UNIX_EPOCH + get_expiry(expiry_days)).into();
            parameters.self_signed(key).unwrap().der().clone()
        });
        let expected = UnixTime::since_unix_epoch(get_expiry(200));
        assert_eq!(find_authority_expiry(node, &chain, &authorities), expected);
    }

    #[test]
    fn predecessor_and_its_successors_refuse_each_other() {
        let cluster_ids = [1, 2, 3].map(|byte| ClusterId([byte; 16]));
        let certificates = cluster_ids.map(|cluster_id| {
            let is_successor = cluster_id != cluster_ids[0];
            let names = format_successor_tls_names(cluster_id).into_iter().filter(|_| is_successor);
            let names = Vec::from_iter(names.chain([format_node_tls_name(NodeId(1))]));
            rcgen::generate_simple_self_signed(names).unwrap().cert.der().clone()
        });
        for (cluster_id, own) in cluster_ids.into_iter().zip(&certificates) {
            for peer in &certificates {
                let result = verify_same_cluster(cluster_id, own, &peer.try_into().unwrap());
                assert_eq!(result.is_ok(), own == peer, "{result:?}");
            }
        }
    }

    #[test]
    fn pem_files_are_read_with_byte_order_marks_and_crlf() {
        let identity = rcgen::generate_simple_self_signed([]).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        let convert_text = |text: String| format!("\u{feff}{}", text.replace('\n', "\r\n"));
        std::fs::write(&file, convert_text(identity.cert.pem()).repeat(2)).unwrap();
        assert_eq!(read_certificates(file.path()).unwrap(), vec![identity.cert.der().clone(); 2]);
        std::fs::write(&file, convert_text(identity.signing_key.serialize_pem())).unwrap();
        let key = read_private_key(file.path()).unwrap();
        assert_eq!(key.secret_der(), identity.signing_key.serialize_der());
    }

    #[test]
    fn peers_agree_on_x25519_in_the_first_round_trip() {
        let identity =
            rcgen::generate_simple_self_signed([format_node_tls_name(NodeId(1))]).unwrap();
        let client_config = ClientConfig::builder_with_provider(create_dialing_provider())
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_root_certificates(parse_roots(&identity.cert.pem()).unwrap())
            .with_no_client_auth();
        let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
        let server_config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key)
            .unwrap();
        let mut client =
            ClientConnection::new(client_config.into(), get_server_name(NodeId(1))).unwrap();
        let mut server = ServerConnection::new(server_config.into()).unwrap();

        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();
        server.read_tls(&mut hello.as_slice()).unwrap();
        server.process_new_packets().unwrap();
        let group = server.negotiated_key_exchange_group().map(|group| group.name());
        assert_eq!(group, Some(NamedGroup::X25519));
        assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
    }

    /// Counts from the year 2033.
    fn get_expiry(day_count: u64) -> Duration {
        Duration::from_secs(2_000_000_000) + Duration::from_hours(24 * day_count)
    }
}

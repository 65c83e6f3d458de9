//! A cluster's certificate authority.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints, SignatureAlgorithm,
};
use vatwork_api::format_node_tls_name;
use vatwork_node::Member;
use vatwork_types::NodeId;

/// In a large cluster a node makes hundreds of handshakes, and P-384 takes over ten times the CPU.
static KEY_ALGORITHM: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
/// A certificate that expires is valid from this long ago, for nodes whose clocks are behind.
const BACKDATING: Duration = Duration::from_hours(24);

pub(crate) struct CertificateAuthority {
    parameters: CertificateParams,
    key: KeyPair,
    /// The client hosts of earlier clusters. Any of them can be pointed at any node.
    pub inherited_hosts: Vec<String>,
    /// The names that tell this cluster's nodes from those of other clusters with the same authority.
    pub cluster_names: Vec<String>,
}

/// PEM text.
pub(crate) struct Identity {
    pub certificate: String,
    pub private_key: String,
}

impl CertificateAuthority {
    pub(crate) fn generate(authority_id: &str) -> Result<Self> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        Ok(Self {
            parameters: build_authority_parameters(authority_id),
            key,
            inherited_hosts: Vec::new(),
            cluster_names: Vec::new(),
        })
    }

    /// Returns the key, and a self-signed certificate whose name constraints exclude
    /// `revoked_nodes`. Whoever trusts it refuses every certificate that names one of them.
    pub(crate) fn export_identity(&self, revoked_nodes: &[NodeId]) -> Result<Identity> {
        let names = revoked_nodes.iter().map(|&node| format_node_tls_name(node));
        let mut parameters = self.parameters.clone();
        parameters.name_constraints = (!revoked_nodes.is_empty()).then(|| NameConstraints {
            permitted_subtrees: Vec::new(),
            excluded_subtrees: names.map(GeneralSubtree::DnsName).collect(),
        });
        let certificate = parameters.self_signed(&self.key)?.pem();
        Ok(Identity { certificate, private_key: self.key.serialize_pem() })
    }

    pub(crate) fn from_private_key(authority_id: &str, private_key: &str) -> Result<Self> {
        let key = KeyPair::from_pem(private_key)?;
        Ok(Self {
            parameters: build_authority_parameters(authority_id),
            key,
            inherited_hosts: Vec::new(),
            cluster_names: Vec::new(),
        })
    }

    /// The certificate names the node ID, which peers verify; the common server name, which client
    /// libraries verify; and the client hosts, which `curl` and browsers verify.
    pub(crate) fn issue_node_identity(
        &self,
        member: &Member,
        validity: Option<Duration>,
    ) -> Result<Identity> {
        let node_name = format_node_tls_name(member.id);
        let names = [&node_name, vatwork_api::TLS_SERVER_NAME, member.client_address.get_host()];
        let aliases = self
            .cluster_names
            .iter()
            .chain(&self.inherited_hosts)
            .map(String::as_str)
            .filter(|host| !names.contains(host));
        let names = Vec::from_iter(names.into_iter().chain(aliases).map(str::to_owned));
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        if let Some(validity) = validity {
            parameters.not_before = (SystemTime::now() - BACKDATING).into();
            parameters.not_after = (SystemTime::now() + validity).into();
        }
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let issuer = Issuer::from_params(&self.parameters, &self.key);
        let certificate = parameters.signed_by(&key, &issuer)?.pem();
        Ok(Identity { certificate, private_key: key.serialize_pem() })
    }
}

fn build_authority_parameters(authority_id: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, format!("Vatwork cluster {authority_id}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

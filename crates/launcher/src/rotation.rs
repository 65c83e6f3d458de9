//! Replaces the certificates in a [`ClusterDirectory`]. Nodes read them when they start.
//!
//! Each file is replaced atomically, and an interrupted step can be run again.

use std::{fs::File, io::Write, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use vatwork_node::verify_node_certificate;
use vatwork_types::NodeId;

use crate::{
    ClusterDirectory,
    certificates::CertificateAuthority,
    provisioning::{
        CA_CERTIFICATE_FILE, CA_KEY_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE,
        REVOCATION_FILE_PREFIX, read_text_file,
    },
};

const PEM_END_LINE: &str = "-----END CERTIFICATE-----";

impl ClusterDirectory {
    /// Creates an authority that is trusted beside the earlier ones, and issues all later
    /// certificates. It comes first in `ca.pem`.
    pub fn add_authority(&self) -> Result<()> {
        let authority_id = self.get_authority_id(&self.load_cluster_file()?)?;
        let authority = CertificateAuthority::generate(&authority_id)?
            .export_identity(&self.list_revoked_nodes())?;
        self.set_trusted_authorities(&(authority.certificate + &self.read_authorities()?))?;
        replace_file(self.get_path(), CA_KEY_FILE, &authority.private_key)
    }

    /// Gives every node a new key and certificate. Without a `validity`, they never expire.
    pub fn renew_certificates(&self, validity: Option<Duration>) -> Result<()> {
        let authority = self.load_authority(&self.load_cluster_file()?)?;
        let trusted_authorities = self.read_authorities()?;
        for node in self.list_nodes() {
            let member = self.load_node_config(node)?.to_member();
            let identity = authority.issue_node_identity(&member, validity)?;
            verify_node_certificate(node, &identity.certificate, &trusted_authorities)
                .with_context(|| {
                    format!("{CA_KEY_FILE} matches no authority in {CA_CERTIFICATE_FILE}")
                })?;
            let directory = self.get_node_directory(node);
            replace_file(&directory, NODE_KEY_FILE, &identity.private_key)?;
            replace_file(&directory, NODE_CERTIFICATE_FILE, &identity.certificate)?;
        }
        Ok(())
    }

    /// Trusts only the newest authority. Changes nothing if a node still depends on another.
    pub fn remove_old_authorities(&self) -> Result<()> {
        let authorities = self.read_authorities()?;
        let newest = authorities.split_inclusive(PEM_END_LINE).next().unwrap_or_default();
        for node in self.list_nodes() {
            let path = self.get_node_directory(node).join(NODE_CERTIFICATE_FILE);
            verify_node_certificate(node, &read_text_file(&path)?, newest).with_context(|| {
                format!("file={path:?} is not valid under the newest authority, so renew it first")
            })?;
        }
        self.set_trusted_authorities(&format!("{newest}\n"))
    }

    /// Reissues `ca.pem` so that it excludes the removed `node`, and drops that node's endpoint from
    /// `client.toml`. The other nodes keep their certificates.
    pub fn revoke_node(&self, node: NodeId) -> Result<()> {
        ensure!(
            self.list_issued_nodes()?.contains(&node),
            "directory={:?} has issued no certificate to node={node}",
            self.get_path()
        );
        let authority = self.load_authority(&self.load_cluster_file()?)?;
        ensure!(
            self.read_authorities()?.matches(PEM_END_LINE).count() == 1,
            "{CA_CERTIFICATE_FILE} has several authorities, so run `remove-old-authorities` first"
        );
        let mut revoked_nodes = self.list_revoked_nodes();
        if !revoked_nodes.contains(&node) {
            revoked_nodes.push(node);
        }
        let certificate = authority.export_identity(&revoked_nodes)?.certificate;
        let mut endpoints = Vec::new();
        for other_node in self.list_nodes().into_iter().filter(|&other_node| other_node != node) {
            let path = self.get_node_directory(other_node).join(NODE_CERTIFICATE_FILE);
            verify_node_certificate(other_node, &read_text_file(&path)?, &certificate)
                .with_context(|| format!("{CA_KEY_FILE} has not issued file={path:?}"))?;
            endpoints.push(self.load_node_config(other_node)?.client_address.to_string());
        }
        replace_file(self.get_path(), &format!("{REVOCATION_FILE_PREFIX}{node}"), "")?;
        self.set_trusted_authorities(&certificate)?;
        let Ok(revoked_config) = self.load_node_config(node) else { return Ok(()) };
        let revoked_endpoint = revoked_config.client_address.to_string();
        self.update_client_config(|config| {
            if !endpoints.contains(&revoked_endpoint) {
                config.endpoints.retain(|endpoint| *endpoint != revoked_endpoint);
            }
            if config.endpoints.is_empty() {
                config.endpoints = endpoints;
            }
        })
    }

    fn set_trusted_authorities(&self, certificates: &str) -> Result<()> {
        self.update_client_config(|config| config.ca_certificate = certificates.to_owned())?;
        for node in self.list_nodes() {
            replace_file(&self.get_node_directory(node), CA_CERTIFICATE_FILE, certificates)?;
        }
        replace_file(self.get_path(), CA_CERTIFICATE_FILE, certificates)
    }
}

/// The new file is durable, and readable by its owner only.
pub(crate) fn replace_file(directory: &Path, name: &str, contents: &str) -> Result<()> {
    let path = directory.join(name);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot replace file={path:?}"))
}

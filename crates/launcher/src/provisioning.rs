//! Writes a cluster's credentials and configuration files.
//!
//! ```text
//! cluster.toml   identity and initial membership; written last, so it marks a complete directory
//! ca.pem         certificates of the trusted authorities, newest first
//! ca-key.pem     the newest one's private key, needed only to issue certificates
//! authority-id   the ID in the authorities' names, if they come from another cluster
//! earlier-hosts  that cluster's client hosts, one a line, which every certificate also names
//! named-cluster  marks a successor whose certificates also name its cluster ID
//! client.toml    endpoints and the first operator token
//! last-node-id   the highest ID that was issued to an added node, or left to the predecessor
//! revoked-N      marks node N as removed: `ca.pem` excludes it, and its directory is ignored
//! node-N/        all that node N needs: node.toml, cluster.toml, ca.pem, node.pem, node-key.pem
//! ```
//!
//! Directories have mode 0700 and files mode 0600. Adding nodes extends `client.toml`, and the
//! `node.toml` of a sole founder. No other configuration or credential is ever overwritten here.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    num::NonZeroU32,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result, ensure};
use vatwork_api::{ClientConfig, token::generate_token};
use vatwork_control::{DEFAULT_REPLICA_COUNT, get_default_shard_count};
use vatwork_node::{
    Address, ClusterFile, ClusterId, InitialToken, Member, NodeConfig, NodeSettings, SeedList,
    check_distinct_members, format_successor_tls_names, write_bootstrap_permit,
};
use vatwork_types::{NodeId, cluster_map::Grant};

use crate::{certificates::CertificateAuthority, rotation::replace_file};

const CLUSTER_FILE: &str = "cluster.toml";
const CLIENT_FILE: &str = "client.toml";
pub(crate) const CA_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const CA_KEY_FILE: &str = "ca-key.pem";
const NODE_CONFIG_FILE: &str = "node.toml";
pub(crate) const NODE_CERTIFICATE_FILE: &str = "node.pem";
pub(crate) const NODE_KEY_FILE: &str = "node-key.pem";
const AUTHORITY_ID_FILE: &str = "authority-id";
const EARLIER_HOSTS_FILE: &str = "earlier-hosts";
const NAMED_CLUSTER_FILE: &str = "named-cluster";
const LAST_NODE_FILE: &str = "last-node-id";
const NODE_DIRECTORY_PREFIX: &str = "node-";
pub(crate) const REVOCATION_FILE_PREFIX: &str = "revoked-";

/// The added nodes that a node lists, to find the cluster when its founders are gone or empty.
const MAX_SEED_COUNT: usize = 4;
/// A successor's node IDs follow the next multiple of this. The predecessor can still add nodes, and once it
/// revokes one, its clients refuse every node with that ID.
const NODE_ID_RANGE_SIZE: u32 = 10_000;
/// Every handshake transfers the certificate that names them.
const MAX_INHERITED_HOST_COUNT: usize = 64;
/// A client learns the other nodes from any one of its endpoints.
const MAX_CLIENT_ENDPOINT_COUNT: usize = 16;

/// `None` selects the default for the number of nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterShape {
    pub shard_count: Option<u32>,
    pub replica_count: Option<u32>,
}

#[derive(Clone, Debug)]
pub struct NodeSpecification {
    pub member: Member,
    /// `None` binds the advertised address.
    pub peer_listen_address: Option<Address>,
    pub client_listen_address: Option<Address>,
}

/// The directory that holds one cluster's files.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

/// What is the same in every node's directory.
struct NodeTemplate {
    authority: CertificateAuthority,
    ca_certificate: String,
    cluster_file_text: String,
}

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn is_initialized(&self) -> bool {
        self.0.join(CLUSTER_FILE).exists()
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.0.join(CLIENT_FILE)
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("{NODE_DIRECTORY_PREFIX}{node}"))
    }

    pub fn get_node_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(NODE_CONFIG_FILE)
    }

    pub fn load_cluster_file(&self) -> Result<ClusterFile> {
        Ok(ClusterFile::load(&self.0.join(CLUSTER_FILE))?)
    }

    pub fn load_node_config(&self, node: NodeId) -> Result<NodeConfig> {
        Ok(NodeConfig::load(Some(&self.get_node_config_path(node)), NodeSettings::default())?)
    }

    /// The nodes that have a directory and are not revoked, in ascending order.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.list_numbered_entries(NODE_DIRECTORY_PREFIX);
        let revoked_nodes = self.list_revoked_nodes();
        nodes.retain(|node| !revoked_nodes.contains(node));
        nodes
    }

    pub(crate) fn list_revoked_nodes(&self) -> Vec<NodeId> {
        self.list_numbered_entries(REVOCATION_FILE_PREFIX)
    }

    fn list_numbered_entries(&self, prefix: &str) -> Vec<NodeId> {
        let parse_node =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut nodes: Vec<NodeId> = entries.filter_map(parse_node).map(NodeId).collect();
        nodes.sort();
        nodes
    }

    /// An ID that was never issued. That of a removed node stays refused, even if its directory
    /// has been deleted.
    pub fn get_next_node_id(&self) -> Result<NodeId> {
        let mut nodes = [self.list_nodes(), self.list_revoked_nodes()].concat();
        let path = self.0.join(LAST_NODE_FILE);
        if path.exists() {
            let id = read_text_file(&path)?.trim().parse();
            nodes.push(NodeId(id.with_context(|| format!("file={path:?} holds no node ID"))?));
        }
        if self.is_initialized() {
            nodes.extend(self.load_cluster_file()?.nodes.iter().map(|member| member.id));
        }
        Ok(NodeId(nodes.iter().max().map_or(1, |node| node.0 + 1)))
    }

    /// The IDs that this cluster has issued, and those of its predecessors that `ca.pem` excludes.
    pub fn list_issued_nodes(&self) -> Result<BTreeSet<NodeId>> {
        let first_id = self.load_cluster_file()?.nodes.iter().map(|member| member.id.0).min();
        let own_nodes = (first_id.unwrap_or(1)..self.get_next_node_id()?.0).map(NodeId);
        Ok(own_nodes.chain(self.list_revoked_nodes()).collect())
    }

    /// Prepares a new cluster that the clients of the one in `predecessor` trust. Its nodes get distant IDs
    /// and certificates that name it, so no key of the predecessor's nodes, present or future, gives access to it.
    pub fn inherit_authority(&self, predecessor: &Self) -> Result<()> {
        ensure!(!self.is_initialized(), "directory={:?} already holds a cluster", self.0);
        let cluster = predecessor.load_cluster_file()?;
        let authority = predecessor.load_authority(&cluster)?;
        let earlier_nodes = Vec::from_iter(predecessor.list_issued_nodes()?);
        let last_reserved_id = (predecessor.get_next_node_id()?.0)
            .checked_next_multiple_of(NODE_ID_RANGE_SIZE)
            .context("the predecessor has used the last range of node IDs")?;
        let identity = authority.export_identity(&earlier_nodes)?;
        let authority_id = predecessor.get_authority_id(&cluster)?;
        let hosts = predecessor.list_client_hosts(&cluster, authority.inherited_hosts);
        let key_path = self.0.join(CA_KEY_FILE);
        ensure!(
            !key_path.exists() || read_text_file(&key_path)? == identity.private_key,
            "file={key_path:?} holds the key of another authority"
        );
        write_private_files(&self.0, &[])?;
        for node in earlier_nodes {
            replace_file(&self.0, &format!("{REVOCATION_FILE_PREFIX}{node}"), "")?;
        }
        replace_file(&self.0, LAST_NODE_FILE, &format!("{last_reserved_id}\n"))?;
        replace_file(&self.0, NAMED_CLUSTER_FILE, "")?;
        replace_file(&self.0, CA_KEY_FILE, &identity.private_key)?;
        replace_file(&self.0, CA_CERTIFICATE_FILE, &identity.certificate)?;
        replace_file(&self.0, EARLIER_HOSTS_FILE, &(hosts.join("\n") + "\n"))?;
        replace_file(&self.0, AUTHORITY_ID_FILE, &format!("{authority_id}\n"))
    }

    /// Returns `inherited_hosts` and those of the nodes, without duplicates and up to the limit.
    fn list_client_hosts(
        &self,
        cluster: &ClusterFile,
        inherited_hosts: Vec<String>,
    ) -> Vec<String> {
        let mut members = cluster.nodes.clone();
        // A copy of the directory may lack the nodes' files.
        let configs = self.list_nodes().into_iter().flat_map(|node| self.load_node_config(node));
        members.extend(configs.map(|config| config.to_member()));
        let own_hosts = interleave_failure_domains(&members)
            .map(|member| member.client_address.get_host().to_owned());
        let mut seen_hosts = BTreeSet::new();
        let hosts = inherited_hosts
            .into_iter()
            .chain(own_hosts)
            .filter(|host| seen_hosts.insert(host.clone()));
        hosts.take(MAX_INHERITED_HOST_COUNT).collect()
    }

    pub(crate) fn get_authority_id(&self, cluster: &ClusterFile) -> Result<String> {
        let path = self.0.join(AUTHORITY_ID_FILE);
        match path.try_exists()? {
            true => Ok(read_text_file(&path)?.trim().to_owned()),
            false => Ok(cluster.cluster_id.to_string()),
        }
    }

    /// Creates a new cluster whose initial members are `nodes`.
    pub fn initialize_cluster(
        &self,
        shape: ClusterShape,
        nodes: &[NodeSpecification],
    ) -> Result<()> {
        ensure!(!self.is_initialized(), "directory={:?} already holds a cluster", self.0);
        let token = generate_token("operator", Grant::Operator);
        let operator_token =
            InitialToken { id: token.id.0.to_be_bytes(), secret_hash: token.record.secret_hash };
        let cluster = build_cluster_file(shape, nodes, operator_token)?;
        if !self.0.join(AUTHORITY_ID_FILE).exists() {
            let authority = CertificateAuthority::generate(&self.get_authority_id(&cluster)?)?
                .export_identity(&[])?;
            let files = [
                (CA_KEY_FILE, &authority.private_key),
                (CA_CERTIFICATE_FILE, &authority.certificate),
            ];
            write_private_files(&self.0, &files)?;
        }
        let members = interleave_failure_domains(&cluster.nodes).take(MAX_CLIENT_ENDPOINT_COUNT);
        let client_config = ClientConfig {
            endpoints: members.map(|member| member.client_address.to_string()).collect(),
            token: token.text,
            ca_certificate: self.read_authorities()?,
        };
        write_private_files(&self.0, &[(CLIENT_FILE, &toml::to_string(&client_config)?)])?;
        let template = self.load_node_template(&cluster)?;
        self.create_node_directories(&template, nodes, |_| None)?;
        for node in nodes {
            write_bootstrap_permit(&self.get_node_directory(node.member.id))?;
        }
        write_private_files(&self.0, &[(CLUSTER_FILE, &template.cluster_file_text)])
    }

    /// Creates directories for `nodes`, which join the existing cluster when they start.
    pub fn add_nodes(&self, nodes: &[NodeSpecification]) -> Result<()> {
        let mut members = Vec::new();
        for node in self.list_nodes() {
            members.push(self.load_node_config(node)?.to_member());
        }
        members.extend(nodes.iter().map(|node| node.member.clone()));
        check_distinct_members(&members).map_err(Error::msg)?;
        let cluster = self.load_cluster_file()?;
        let template = self.load_node_template(&cluster)?;
        let last_node = nodes.iter().map(|node| node.member.id.0).max().unwrap_or(0);
        let last_node = last_node.max(self.get_next_node_id()?.0 - 1);
        replace_file(&self.0, LAST_NODE_FILE, &format!("{last_node}\n"))?;
        let is_added =
            |member: &&Member| cluster.nodes.iter().all(|founder| founder.id != member.id);
        let list_seeds = |node: NodeId| {
            let candidates = members.iter().filter(is_added).filter(|member| member.id != node);
            let seeds = interleave_failure_domains(candidates).take(MAX_SEED_COUNT);
            let seeds = seeds.map(|member| (member.id, member.peer_address.to_string()));
            Some(SeedList(seeds.collect())).filter(|seeds| !seeds.0.is_empty())
        };
        // A repetition is refused once the directories exist, so no failure may leave them.
        self.add_client_endpoints(&members, nodes)?;
        self.create_node_directories(&template, nodes, list_seeds)?;
        if let [founder] = &cluster.nodes[..]
            && let Some(seeds) = list_seeds(founder.id)
            && let Err(error) = self.add_seeds(founder.id, seeds)
        {
            for node in nodes {
                fs::remove_dir_all(self.get_node_directory(node.member.id))?;
            }
            return Err(error);
        }
        Ok(())
    }

    /// Keeps the other lines of the file, if it still exists, and the seeds that it has.
    fn add_seeds(&self, node: NodeId, mut seeds: SeedList) -> Result<()> {
        let path = self.get_node_config_path(node);
        if !path.exists() {
            return Ok(());
        }
        seeds.0.extend(self.load_node_config(node)?.seeds.0);
        let text = read_text_file(&path)?;
        let is_seeds_line =
            |line: &&str| line.split('=').next().is_some_and(|key| key.trim() == "seeds");
        let seeds_line =
            toml::to_string(&NodeSettings { seeds: Some(seeds), ..Default::default() })?;
        let lines = text.lines().filter(|line| !is_seeds_line(line)).chain([seeds_line.as_str()]);
        let text = Vec::from_iter(lines).join("\n");
        toml::from_str::<NodeSettings>(&text)
            .with_context(|| format!("cannot add seeds to file={path:?}"))?;
        replace_file(&self.get_node_directory(node), NODE_CONFIG_FILE, &text)
    }

    /// Keeps every endpoint. Above the limit, adds a node only if its failure domain has none, until
    /// the endpoints span as many domains as the limit.
    fn add_client_endpoints(&self, members: &[Member], nodes: &[NodeSpecification]) -> Result<()> {
        self.update_client_config(|config| {
            for member in interleave_failure_domains(nodes.iter().map(|node| &node.member)) {
                let endpoint = member.client_address.to_string();
                let is_listed =
                    |other: &&Member| config.endpoints.contains(&other.client_address.to_string());
                let listed_members = members.iter().filter(is_listed);
                let domains =
                    BTreeSet::from_iter(listed_members.map(|other| &other.failure_domain));
                let adds_domain = domains.len() < MAX_CLIENT_ENDPOINT_COUNT
                    && !domains.contains(&member.failure_domain);
                if (config.endpoints.len() < MAX_CLIENT_ENDPOINT_COUNT || adds_domain)
                    && !config.endpoints.contains(&endpoint)
                {
                    config.endpoints.push(endpoint);
                }
            }
        })
    }

    /// Does nothing without a `client.toml`: an operator may keep the first token elsewhere.
    pub(crate) fn update_client_config(
        &self,
        update: impl FnOnce(&mut ClientConfig),
    ) -> Result<()> {
        let path = self.get_client_config_path();
        if path.exists() {
            let mut config = ClientConfig::load(&path)?;
            update(&mut config);
            config.save(&path)?;
        }
        Ok(())
    }

    pub(crate) fn load_authority(&self, cluster: &ClusterFile) -> Result<CertificateAuthority> {
        let path = self.0.join(CA_KEY_FILE);
        let mut authority = CertificateAuthority::from_private_key(
            &self.get_authority_id(cluster)?,
            &read_text_file(&path)?,
        )
        .with_context(|| format!("file={path:?} holds no usable private key"))?;
        let hosts_path = self.0.join(EARLIER_HOSTS_FILE);
        if hosts_path.try_exists()? {
            authority.inherited_hosts =
                read_text_file(&hosts_path)?.split_whitespace().map(str::to_owned).collect();
        }
        // The nodes of a successor that release 0.4 has created lack these names, and would refuse them.
        if self.0.join(NAMED_CLUSTER_FILE).try_exists()? {
            authority.cluster_names = format_successor_tls_names(cluster.cluster_id).into();
        }
        Ok(authority)
    }

    pub(crate) fn read_authorities(&self) -> Result<String> {
        read_text_file(&self.0.join(CA_CERTIFICATE_FILE))
    }

    fn load_node_template(&self, cluster: &ClusterFile) -> Result<NodeTemplate> {
        Ok(NodeTemplate {
            authority: self.load_authority(cluster)?,
            ca_certificate: self.read_authorities()?,
            cluster_file_text: toml::to_string(cluster)?,
        })
    }

    /// A failed write leaves none of the directories, so that the command can be repeated.
    fn create_node_directories(
        &self,
        template: &NodeTemplate,
        nodes: &[NodeSpecification],
        list_seeds: impl Fn(NodeId) -> Option<SeedList>,
    ) -> Result<()> {
        let describe_failure = || format!("cannot add a node to directory={:?}", self.0);
        let staging_directory = tempfile::tempdir_in(&self.0).with_context(describe_failure)?;
        let staging = Self(staging_directory.path().into());
        for node in nodes {
            staging.write_node_directory(template, node, list_seeds(node.member.id))?;
        }
        for id in nodes.iter().map(|node| node.member.id) {
            let path = self.get_node_directory(id);
            fs::rename(staging.get_node_directory(id), &path)
                .with_context(|| format!("cannot create directory={path:?}"))?;
        }
        File::open(&self.0).and_then(|file| file.sync_all()).with_context(describe_failure)
    }

    fn write_node_directory(
        &self,
        template: &NodeTemplate,
        node: &NodeSpecification,
        seeds: Option<SeedList>,
    ) -> Result<()> {
        let member = &node.member;
        let identity = template.authority.issue_node_identity(member, None)?;
        let settings = NodeSettings {
            node_id: NonZeroU32::new(member.id.0),
            data_dir: Some(".".into()),
            cluster_file: Some(CLUSTER_FILE.into()),
            ca_certificate_file: Some(CA_CERTIFICATE_FILE.into()),
            certificate_file: Some(NODE_CERTIFICATE_FILE.into()),
            private_key_file: Some(NODE_KEY_FILE.into()),
            peer_address: Some(member.peer_address.clone()),
            client_address: Some(member.client_address.clone()),
            peer_listen_address: node.peer_listen_address.clone(),
            client_listen_address: node.client_listen_address.clone(),
            failure_domain: Some(member.failure_domain.clone()),
            seeds,
            ..NodeSettings::default()
        };
        let files = [
            (CLUSTER_FILE, &template.cluster_file_text),
            (CA_CERTIFICATE_FILE, &template.ca_certificate),
            (NODE_CERTIFICATE_FILE, &identity.certificate),
            (NODE_KEY_FILE, &identity.private_key),
            (NODE_CONFIG_FILE, &toml::to_string(&settings)?),
        ];
        write_private_files(&self.get_node_directory(member.id), &files)
    }
}

/// Takes the failure domains in turn, so that any prefix spans as many of them as it can.
fn interleave_failure_domains<'a>(
    members: impl IntoIterator<Item = &'a Member>,
) -> impl Iterator<Item = &'a Member> {
    let (mut counts_by_domain, mut ranked_members) = (BTreeMap::<_, usize>::new(), Vec::new());
    for member in members {
        let rank = counts_by_domain.entry(&member.failure_domain).or_default();
        ranked_members.push((*rank, member));
        *rank += 1;
    }
    ranked_members.sort_by_key(|&(rank, _)| rank);
    ranked_members.into_iter().map(|(_, member)| member)
}

fn build_cluster_file(
    shape: ClusterShape,
    nodes: &[NodeSpecification],
    operator_token: InitialToken,
) -> Result<ClusterFile> {
    let node_count = u32::try_from(nodes.len())?;
    let cluster = ClusterFile {
        cluster_id: ClusterId(rand::random()),
        shard_count: shape.shard_count.unwrap_or_else(|| get_default_shard_count(node_count)),
        replica_count: shape.replica_count.unwrap_or(DEFAULT_REPLICA_COUNT),
        operator_token,
        nodes: nodes.iter().map(|node| node.member.clone()).collect(),
    };
    cluster.check_consistency().map_err(Error::msg)?;
    Ok(cluster)
}

pub(crate) fn read_text_file(path: &Path) -> Result<String> {
    vatwork_api::read_text_file(path).with_context(|| format!("cannot read file={path:?}"))
}

/// Durably creates each `(name, contents)` in `directory`, readable by the owner only.
fn write_private_files(directory: &Path, files: &[(&str, &String)]) -> Result<()> {
    let describe_failure = || format!("cannot create directory={directory:?}");
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .with_context(describe_failure)?;
    for (name, contents) in files {
        let path = directory.join(name);
        write_private_file(&path, contents)
            .with_context(|| format!("cannot create file={path:?}"))?;
    }
    File::open(directory).and_then(|file| file.sync_all()).with_context(describe_failure)
}

fn write_private_file(path: &Path, contents: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn specify_node(id: u32, host: &str) -> NodeSpecification {
        let member = Member {
            id: NodeId(id),
            peer_address: format!("{host}:7401").parse().unwrap(),
            client_address: format!("{host}:7400").parse().unwrap(),
            failure_domain: host.to_owned(),
        };
        NodeSpecification { member, peer_listen_address: None, client_listen_address: None }
    }

    fn create_cluster(parent: &Path) -> ClusterDirectory {
        let directory = ClusterDirectory::new(parent.join("cluster"));
        let nodes = [specify_node(1, "alpha"), specify_node(2, "[::1]")];
        directory.initialize_cluster(ClusterShape::default(), &nodes).unwrap();
        directory
    }

    #[test]
    fn generated_files_are_private_and_loadable() {
        let parent = tempfile::tempdir().unwrap();
        let directory = create_cluster(parent.path());
        for path in [directory.0.clone(), directory.get_node_directory(NodeId(2))] {
            for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
                assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0, "{entry:?}");
            }
        }
        let config = directory.load_node_config(NodeId(2)).unwrap();
        assert_eq!(ClusterFile::load(&config.cluster_file).unwrap().nodes[1], config.to_member());
        let client_config = ClientConfig::load(&directory.get_client_config_path()).unwrap();
        assert_eq!(client_config.endpoints, ["alpha:7400", "[::1]:7400"]);
    }

    #[test]
    fn existing_cluster_is_never_overwritten() {
        let parent = tempfile::tempdir().unwrap();
        let directory = create_cluster(parent.path());
        let expected = directory.load_cluster_file().unwrap();
        let nodes = [specify_node(1, "beta")];
        assert!(directory.initialize_cluster(ClusterShape::default(), &nodes).is_err());
        assert_eq!(directory.load_cluster_file().unwrap(), expected);
    }

    #[test]
    fn added_node_needs_an_unused_id_and_address() {
        let parent = tempfile::tempdir().unwrap();
        let directory = create_cluster(parent.path());
        assert!(directory.add_nodes(&[specify_node(2, "beta")]).is_err());
        assert!(directory.add_nodes(&[specify_node(3, "alpha")]).is_err());
        directory.add_nodes(&[specify_node(3, "beta")]).unwrap();
        assert_eq!(directory.get_next_node_id().unwrap(), NodeId(4));
        fs::remove_dir_all(directory.get_node_directory(NodeId(3))).unwrap();
        assert_eq!(directory.get_next_node_id().unwrap(), NodeId(4));
    }

    #[test]
    fn successors_share_no_node_id_with_the_later_nodes_of_their_predecessors() {
        let parent = tempfile::tempdir().unwrap();
        let mut predecessor = create_cluster(parent.path());
        let mut expected_nodes = BTreeSet::from([NodeId(1), NodeId(2)]);
        for expected_id in [10_001, 20_001] {
            let successor = ClusterDirectory::new(parent.path().join(expected_id.to_string()));
            successor.inherit_authority(&predecessor).unwrap();
            let id = successor.get_next_node_id().unwrap();
            assert_eq!(id, NodeId(expected_id));
            successor
                .initialize_cluster(ClusterShape::default(), &[specify_node(id.0, "a")])
                .unwrap();
            expected_nodes.insert(id);
            assert_eq!(successor.list_issued_nodes().unwrap(), expected_nodes);

            let added_id = predecessor.get_next_node_id().unwrap();
            predecessor.add_nodes(&[specify_node(added_id.0, "b")]).unwrap();
            predecessor.revoke_node(added_id).unwrap();
            let path = successor.get_node_directory(id).join(NODE_CERTIFICATE_FILE);
            let (certificate, authorities) =
                (read_text_file(&path).unwrap(), predecessor.read_authorities().unwrap());
            vatwork_node::verify_node_certificate(id, &certificate, &authorities).unwrap();
            predecessor = successor;
        }
    }

    #[test]
    fn added_nodes_become_endpoints_and_seeds_of_the_sole_founder() {
        let parent = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(parent.path());
        directory.initialize_cluster(ClusterShape::default(), &[specify_node(1, "a")]).unwrap();
        assert_eq!(directory.load_cluster_file().unwrap().replica_count, 3);
        let path = directory.get_node_config_path(NodeId(1));
        fs::write(&path, format!("# A comment\n{}", read_text_file(&path).unwrap())).unwrap();
        directory.add_nodes(&[specify_node(2, "b")]).unwrap();
        directory.add_nodes(&[specify_node(3, "c")]).unwrap();

        let client_config = ClientConfig::load(&directory.get_client_config_path()).unwrap();
        assert_eq!(client_config.endpoints, ["a:7400", "b:7400", "c:7400"]);
        let get_seeds =
            |node| String::from(directory.load_node_config(NodeId(node)).unwrap().seeds);
        assert_eq!([1, 2, 3].map(get_seeds), ["2=b:7401,3=c:7401", "", "2=b:7401"]);
        assert!(read_text_file(&path).unwrap().starts_with("# A comment\n"));
    }
}

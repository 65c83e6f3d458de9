//! `cluster up`, `cluster down`, `cluster init` and `node run`, as an operator uses them.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::Arc,
    time::Duration,
};

use rustls::{
    ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tempfile::TempDir;
use vatwork_client::ClientConfig;
use vatwork_launcher::{ClusterDirectory, ClusterOptions, LocalCluster};
use vatwork_node::{Address, CODE_PROTOCOL_NAME, Handshake, create_crypto_provider};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::support::{BINARY, expect_failure, expect_success, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A working directory with a cluster in `data`, which is stopped on drop.
struct Workspace(TempDir);

impl Workspace {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_data_directory(&self) -> PathBuf {
        self.0.path().join("data")
    }

    fn start_cluster(&self, node_count: u32) -> (LocalCluster, ClusterDirectory) {
        let options = ClusterOptions::new(BINARY, self.get_data_directory(), node_count);
        (LocalCluster::start(options).unwrap(), ClusterDirectory::new(self.get_data_directory()))
    }

    /// Three nodes started by `cluster up`, and a counter whose total is 2.
    fn start_counter_cluster(&self) -> LocalCluster {
        let module = Path::new(BINARY).with_file_name("../components/counter_v1.wasm");
        fs::copy(module, self.0.path().join("counter.wasm")).unwrap();
        self.expect_success("cluster up --nodes 3 --data-dir data");
        self.expect_success("deploy counter counter.wasm");
        assert_eq!(self.expect_success(r#"call counter increment {"amount":2}"#), "2");
        LocalCluster::open(BINARY.as_ref(), &self.get_data_directory()).unwrap()
    }

    fn run_command(&self, arguments: &str) -> Output {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.0).env("VATWORK_CONFIG", "data/client.toml");
        command.args(arguments.split(' ')).output().unwrap()
    }

    #[track_caller]
    fn expect_success(&self, arguments: &str) -> String {
        expect_success(self.run_command(arguments))
    }

    #[track_caller]
    fn expect_error(&self, arguments: &str, expected: &str) {
        expect_failure(self.run_command(arguments), expected);
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.run_command("cluster down --data-dir data");
    }
}

#[test]
fn cluster_up_restarts_only_stopped_nodes_and_keeps_their_data() {
    let workspace = Workspace::new();
    let cluster = workspace.start_counter_cluster();
    let read_pid =
        |node| fs::read_to_string(cluster.get_node_directory(NodeId(node)).join("pid")).unwrap();
    let original_pids = [1, 2].map(read_pid);
    cluster.kill_node(NodeId(2)).unwrap();
    workspace.expect_success("cluster up --data-dir data");
    assert_eq!(read_pid(1), original_pids[0]);
    assert_ne!(read_pid(2), original_pids[1]);

    let report = workspace.expect_success("cluster down --data-dir data --json");
    assert_eq!(report, r#"{"stopped_node_count":3}"#);
    workspace.expect_success("cluster up --nodes 4 --data-dir data");
    assert_eq!(workspace.expect_success("call counter get"), "2");
    assert!(cluster.get_pid(NodeId(4)).is_some());
}

#[test]
fn cluster_up_grows_a_one_node_cluster_and_renews_its_token() {
    let workspace = Workspace::new();
    workspace.expect_success("cluster up --nodes 1 --data-dir data");
    let first_tokens = workspace.expect_success("token list --json");
    workspace.expect_success("cluster up --nodes 3 --data-dir data");
    let tokens: Vec<serde_json::Value> =
        serde_json::from_str(&workspace.expect_success("token list --json")).unwrap();
    assert!(matches!(&tokens[..], [token] if !first_tokens.contains(&token["id"].to_string())));
}

/// A paused process stands for one that has been killed and still holds its lock.
#[test]
fn cluster_up_restarts_a_node_that_was_still_exiting_when_the_command_began() {
    let workspace = Workspace::new();
    let cluster = workspace.start_counter_cluster();
    cluster.kill_node(NodeId(3)).unwrap();
    cluster.pause_node(NodeId(1)).unwrap();
    cluster.pause_node(NodeId(2)).unwrap();
    let report = std::thread::scope(|scope| {
        let command = scope.spawn(|| workspace.expect_success("cluster up --data-dir data"));
        // Nodes start in order, so the command has found the other two running.
        wait_until(|| cluster.get_pid(NodeId(3)).is_some());
        (1..=2).for_each(|node| cluster.kill_node(NodeId(node)).unwrap());
        command.join().unwrap()
    });
    assert!(report.contains("3-node cluster is ready"), "{report}");
    assert_eq!(workspace.expect_success("call counter get"), "2");
}

#[test]
fn removed_node_exits_and_does_not_block_cluster_up() {
    let workspace = Workspace::new();
    let (cluster, _) = workspace.start_cluster(4);
    workspace.expect_success("cluster drain 1");
    workspace.expect_success("cluster remove 1");
    wait_until(|| cluster.get_pid(NodeId(1)).is_none());
    let report = workspace.expect_success("cluster up --data-dir data");
    assert!(report.contains("3-node cluster is ready"), "{report}");
}

#[test]
fn corrupt_block_is_repaired_when_its_node_starts() {
    let workspace = Workspace::new();
    let cluster = workspace.start_counter_cluster();
    cluster.stop().unwrap();
    let entries = fs::read_dir(cluster.get_store_directory(NodeId(1)).join("state")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let table_file = paths.filter(|path| path.extension() == Some("sst".as_ref())).max().unwrap();
    let mut contents = fs::read(&table_file).unwrap();
    // The database still opens. Its first block holds the control group's applied index.
    contents[..16].fill(0xAB);
    fs::write(table_file, contents).unwrap();

    workspace.expect_success("cluster up --data-dir data");
    assert!(cluster.get_node_directory(NodeId(1)).join("store.damaged-1").exists());
    assert_eq!(workspace.expect_success("call counter get"), "2");
}

#[test]
fn invalid_invocations_name_the_cause_and_leave_the_node_running() {
    let workspace = Workspace::new();
    workspace.expect_error("cluster down --data-dir data", "holds no cluster");
    workspace.expect_error("cluster up --data-dir data --replicas 6", "replica_count=6");
    workspace.expect_error("cluster init --output-dir data localhost localhost", "is repeated");
    workspace.expect_error("cluster init --output-dir data a/b", "host=\"a/b\"");
    workspace
        .expect_error("cluster init --output-dir data localhost@", "domain after `@` is empty");
    let (cluster, _) = workspace.start_cluster(1);
    workspace.expect_error("cluster up --data-dir data --shards 9", "shard_count=9");
    workspace.expect_error("cluster init --output-dir data localhost", "already holds a cluster");
    let run_node = "node run --config data/node-1/node.toml";
    let pid = cluster.get_pid(NodeId(1)).unwrap();
    workspace.expect_error(run_node, &format!("in use by pid={pid}"));
    workspace.expect_error(&format!("{run_node} --node-id 2"), "not valid for node_id=2");
    workspace.expect_error(&format!("{run_node} --data-dir other"), "bind peer_listen_address");
    workspace.expect_error("node run", "--node-id");
    assert_eq!(cluster.get_pid(NodeId(1)), Some(pid));
}

#[test]
fn nodes_from_cluster_init_find_each_other_by_host_name() {
    let workspace = Workspace::new();
    let listeners = [(); 4].map(|()| std::net::TcpListener::bind("localhost:0").unwrap());
    let ports = listeners.each_ref().map(|listener| listener.local_addr().unwrap().port());
    for (ports, command) in ports.chunks(2).zip(["cluster init", "cluster init --add"]) {
        let flags = format!("--peer-port {} --client-port {}", ports[0], ports[1]);
        workspace.expect_success(&format!("{command} --output-dir data {flags} localhost@rack"));
    }
    drop(listeners);
    // The added node is ready only once it has joined through the first.
    workspace.expect_success("cluster up --nodes 2 --data-dir data");
    let cluster = LocalCluster::open(BINARY.as_ref(), &workspace.get_data_directory()).unwrap();
    assert_eq!(cluster.get_client_address(NodeId(2)).unwrap(), format!("localhost:{}", ports[3]));
}

fn connect_socket(address: &Address) -> TcpStream {
    let socket = TcpStream::connect(address.as_str()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Presents the certificate in `node_directory`, if there is one.
fn start_tls(
    directory: &ClusterDirectory,
    socket: TcpStream,
    node_directory: Option<PathBuf>,
    protocol: Option<&[u8]>,
) -> StreamOwned<ClientConnection, TcpStream> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(directory.get_path().join("ca.pem")).unwrap()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(create_crypto_provider());
    let builder =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let mut config = match node_directory {
        None => builder.with_no_client_auth(),
        Some(path) => {
            let certificate = CertificateDer::from_pem_file(path.join("node.pem")).unwrap();
            let key = PrivateKeyDer::from_pem_file(path.join("node-key.pem")).unwrap();
            builder.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    config.alpn_protocols.extend(protocol.map(Vec::from));
    let server_name = socket.peer_addr().unwrap().ip().into();
    StreamOwned::new(ClientConnection::new(Arc::new(config), server_name).unwrap(), socket)
}

#[test]
fn monitoring_endpoints_require_a_token() {
    let workspace = Workspace::new();
    let (cluster, directory) = workspace.start_cluster(1);
    let address = directory.load_node_config(NodeId(1)).unwrap().client_address;
    let token = ClientConfig::load(&cluster.get_client_config_path()).unwrap().token;
    let fetch_path = |path: &str, token: &str| {
        let mut stream = start_tls(&directory, connect_socket(&address), None, None);
        let headers =
            format!("Host: {address}\r\nConnection: close\r\nAuthorization: Bearer {token}");
        write!(stream, "GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    for (path, expected) in [
        ("/healthz", "\nok\n"),
        ("/readyz", "\nready\n"),
        ("/metrics", "\nvatwork_replica_is_leader{shard=\"1\"} 1\n"),
    ] {
        let response = fetch_path(path, &token);
        assert!(response.starts_with("HTTP/1.1 200") && response.contains(expected), "{response}");
        assert!(fetch_path(path, "invalid").starts_with("HTTP/1.1 401"), "{path}");
    }
}

#[test]
fn peer_port_accepts_only_the_certificate_of_the_claimed_node() {
    let workspace = Workspace::new();
    let (cluster, directory) = workspace.start_cluster(1);
    workspace.expect_success("cluster init --add --output-dir data 127.0.0.2 127.0.0.3");
    workspace.expect_success("cluster init --output-dir other 127.0.0.1 127.0.0.2");
    let address = directory.load_node_config(NodeId(1)).unwrap().peer_address;
    let cluster_id = directory.load_cluster_file().unwrap().cluster_id;
    for (node_directory, expected) in [
        (Some("data/node-2"), true),
        (Some("data/node-3"), false),
        (Some("other/node-2"), false),
        (None, false),
    ] {
        let mut socket = connect_socket(&address);
        socket
            .write_all(
                &Handshake {
                    cluster_id,
                    sender: NodeId(2),
                    newest_version: FormatVersion::CURRENT,
                }
                .to_bytes(),
            )
            .unwrap();
        socket.read_exact(&mut [0; Handshake::BYTE_COUNT]).unwrap();
        let path = node_directory.map(|name| workspace.0.path().join(name));
        let mut stream = start_tls(&directory, socket, path, None);
        // Only an accepted connection answers an orderly close with one of its own.
        let result = stream.flush().and_then(|()| {
            stream.conn.send_close_notify();
            stream.read_to_end(&mut Vec::new())
        });
        assert_eq!(result.is_ok(), expected, "{node_directory:?}: {result:?}");
    }
    cluster.wait_until_ready().unwrap();
}

/// Connects as `node`, to the peer port of node 1.
fn connect_as_peer(
    directory: &ClusterDirectory,
    node: NodeId,
    protocol: Option<&[u8]>,
) -> StreamOwned<ClientConnection, TcpStream> {
    let mut socket = connect_socket(&directory.load_node_config(NodeId(1)).unwrap().peer_address);
    let cluster_id = directory.load_cluster_file().unwrap().cluster_id;
    let handshake = Handshake { cluster_id, sender: node, newest_version: FormatVersion::CURRENT };
    socket.write_all(&handshake.to_bytes()).unwrap();
    socket.read_exact(&mut [0; Handshake::BYTE_COUNT]).unwrap();
    start_tls(directory, socket, Some(directory.get_node_directory(node)), protocol)
}

#[test]
fn certificate_of_a_removed_node_opens_no_link_and_fetches_no_machine_code() {
    let (workspace, node) = (Workspace::new(), NodeId(4));
    let (cluster, directory) = workspace.start_cluster(4);
    let read_fingerprint = || {
        connect_as_peer(&directory, node, Some(CODE_PROTOCOL_NAME)).read_exact(&mut [0; 32]).is_ok()
    };
    // The node closes the connection after a short notice. Otherwise this times out.
    let expect_closed =
        |mut stream: StreamOwned<_, _>| stream.read_to_end(&mut Vec::new()).unwrap();
    assert!(read_fingerprint());
    workspace.expect_success("cluster drain 4");
    cluster.kill_node(node).unwrap();
    let mut open_link = connect_as_peer(&directory, node, None);
    open_link.flush().unwrap();
    // A configuration outside the directory leaves `ca.pem` as it is, so only the nodes' check applies.
    fs::copy(directory.get_client_config_path(), workspace.0.path().join("copy.toml")).unwrap();
    workspace.expect_success("cluster remove 4 --config copy.toml");
    expect_closed(open_link);

    cluster.terminate_node(NodeId(1)).unwrap();
    cluster.start_node(NodeId(1)).unwrap();
    cluster.wait_until_ready().unwrap();
    assert!(expect_closed(connect_as_peer(&directory, node, None)) < 100);
    assert!(!read_fingerprint());
}

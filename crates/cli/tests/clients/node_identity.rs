//! Requests to one particular node, through a TCP load balancer.

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use vatwork_client::{Client, ClientConfig, Error, Operator};
use vatwork_types::{NodeId, control::ControlRequest};

use crate::support::TestCluster;

/// Relays each connection to the next of `targets` that accepts it. Returns its own address.
async fn start_load_balancer(targets: Vec<String>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let mut targets = targets.iter().cycle();
        while let Ok((mut inbound, _)) = listener.accept().await {
            let mut outbound = loop {
                if let Ok(outbound) = TcpStream::connect(targets.next().unwrap()).await {
                    break outbound;
                }
            };
            tokio::spawn(async move { copy_bidirectional(&mut inbound, &mut outbound).await });
        }
    });
    address
}

#[tokio::test]
async fn only_the_requested_node_answers_through_a_load_balancer() {
    let cluster = TestCluster::start(3);
    let config = cluster.load_config();
    let endpoints = vec![start_load_balancer(config.endpoints.clone()).await];
    let config = ClientConfig { endpoints, ..config };
    let nodes = [1, 2, 3].map(NodeId);
    let mut operators = Vec::new();
    // Each client first meets another node at the load balancer's address.
    for _ in nodes {
        operators.push(Operator::new(&Client::connect(&config).await.unwrap()));
    }
    for operator in operators.iter().rev() {
        for node in nodes {
            assert_eq!(operator.get_node_status(node).await.unwrap().node, node);
        }
    }

    cluster.nodes.kill_node(nodes[0]).unwrap();
    for operator in &operators {
        let result = operator.send_control_to_node(nodes[0], ControlRequest::GetClusterMap).await;
        assert!(matches!(result, Err(Error::Unreachable(_))), "{result:?}");
        operator.send_control_to_node(nodes[1], ControlRequest::GetClusterMap).await.unwrap();
    }
}

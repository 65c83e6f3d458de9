//! `vatwork cluster set-primary-domain`, and the warnings about failure domains.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;
use vatwork_launcher::LOCAL_FAILURE_DOMAIN;
use vatwork_types::{ShardId, cluster_map::ClusterMap, control::ControlRequest};

use crate::{connection::ConnectionOptions, output::OutputOptions};

const MIN_DOMAIN_COUNT: usize = 3;
/// By default each machine is a domain, so there can be hundreds.
const MAX_WARNING_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// A failure domain that `cluster status` lists
    #[arg(required_unless_present = "none")]
    domain: Option<String>,
    /// Balance the leaders over all domains again
    #[arg(long, conflicts_with = "domain")]
    none: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run_set_primary_domain(
    Arguments { domain, output, connection, .. }: Arguments,
) -> Result<()> {
    connection.run_command(async |operator| {
        operator.send_control(ControlRequest::SetPrimaryDomain { domain: domain.clone() }).await?;
        let summary = match &domain {
            Some(domain) => format!("Leaders prefer the failure domain {domain:?}"),
            None => "Leaders prefer no failure domain".to_owned(),
        };
        output.print_summary(&json!({"primary_domain": domain}), summary)
    })
}

pub fn list_domain_warnings(map: &ClusterMap) -> Vec<String> {
    let mut domains = Vec::from_iter(map.find_critical_domains());
    // A cluster of `cluster up` is on one machine by design.
    domains.retain(|(domain, _)| domain != LOCAL_FAILURE_DOMAIN);
    domains.sort_by_key(|(_, shards)| (shards[0] != ShardId::CONTROL, usize::MAX - shards.len()));
    let remedy = describe_remedy(map);
    let mut warnings =
        Vec::from_iter(domains.iter().take(MAX_WARNING_COUNT).map(|(domain, shards)| {
            let groups = match (shards[0] == ShardId::CONTROL, shards.len()) {
                (true, 1) => "the control group".to_owned(),
                (true, count) => format!("the control group and shard_count={}", count - 1),
                (false, count) => format!("shard_count={count}"),
            };
            format!("the loss of failure domain {domain:?} would stop {groups}: {remedy}")
        }));
    if domains.len() > MAX_WARNING_COUNT {
        warnings.push(format!(
            "the loss of any of domain_count={} others would stop a shard too: --json lists them",
            domains.len() - MAX_WARNING_COUNT
        ));
    }
    if let Some(domain) = map.primary_domain.as_deref()
        && !map.count_nodes_by_domain().contains_key(domain)
    {
        warnings.push(format!(
            "the primary domain {domain:?} has no node that can hold replicas: add one, or run \
             `vatwork cluster set-primary-domain`"
        ));
    }
    warnings.extend(describe_similar_domains(map));
    warnings
}

/// A second spelling makes one site count as two domains, which hides the warning about its loss.
fn describe_similar_domains(map: &ClusterMap) -> Option<String> {
    let mut spellings = BTreeMap::new();
    map.count_nodes_by_domain().into_keys().find_map(|domain| {
        let other = spellings.insert(domain.trim().to_lowercase(), domain)?;
        Some(format!(
            "the failure domains {other:?} and {domain:?} count as two: if they fail together, \
             correct failure_domain in node.toml, and restart that node"
        ))
    })
}

fn describe_remedy(map: &ClusterMap) -> String {
    let domain_count = map.count_nodes_by_domain().len();
    if domain_count < MIN_DOMAIN_COUNT {
        let replicas =
            if map.replica_count < 3 { ", and run `vatwork cluster set-replicas 3`" } else { "" };
        format!("add nodes until there are {MIN_DOMAIN_COUNT} failure domains{replicas}")
    } else if map.can_tolerate_domain_loss(map.replica_count as usize) {
        match map.down_nodes.is_empty() {
            true => "wait for the replicas to move".to_owned(),
            false => "restart or replace the nodes that are down".to_owned(),
        }
    } else if map.replica_count == 5 {
        "add nodes to the smaller domains, or run `vatwork cluster set-replicas 3`".to_owned()
    } else {
        let is_even = map.replica_count == 4 && map.can_tolerate_domain_loss(5);
        format!("run `vatwork cluster set-replicas {}`", if is_even { 5 } else { 3 })
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{
        NodeId,
        cluster_map::{NodeDescriptor, ShardPlacement},
    };

    use super::*;

    /// Node `n` is in the domain that the `n`th letter names. Two shards and the control group use the first nodes.
    fn create_map(domains: &str, replica_count: u32) -> ClusterMap {
        let descriptors = domains.chars().map(|domain| NodeDescriptor {
            peer_address: String::new(),
            client_address: String::new(),
            failure_domain: domain.to_string(),
        });
        let placement = ShardPlacement::new((1..=replica_count).map(NodeId).collect(), NodeId(1));
        ClusterMap {
            replica_count,
            nodes: (1..).map(NodeId).zip(descriptors).collect(),
            shards: (0..3).map(|shard| (ShardId(shard), placement.clone())).collect(),
            ..ClusterMap::default()
        }
    }

    #[test]
    fn each_domain_whose_loss_stops_a_group_is_named_with_a_remedy() {
        for (domains, replica_count, expected_domains, remedy) in [
            ("abc", 3, "", ""),
            ("aabbc", 5, "", ""),
            ("aab", 3, "a", "add nodes until there are 3 failure domains"),
            ("aabb", 4, "ab", "add nodes until there are 3 failure domains"),
            ("aabcb", 4, "a", "set-replicas 5`"),
            ("abc", 2, "ab", "set-replicas 3`"),
            ("aaabc", 5, "a", "add nodes to the smaller domains"),
            ("aaabcb", 5, "a", "wait for the replicas to move"),
        ] {
            let warnings = list_domain_warnings(&create_map(domains, replica_count));
            assert_eq!(warnings.len(), expected_domains.len(), "{domains}: {warnings:?}");
            for (warning, domain) in warnings.iter().zip(expected_domains.chars()) {
                let risk = format!("\"{domain}\" would stop the control group and shard_count=2: ");
                assert!(warning.contains(&risk) && warning.contains(remedy), "{warning}");
            }
        }
    }

    #[test]
    fn domains_that_differ_only_in_case_are_named() {
        let warnings = list_domain_warnings(&create_map("aAb", 3));
        assert!(matches!(&warnings[..], [text] if text.contains("\"A\" and \"a\" count as two")));
    }

    #[test]
    fn node_that_is_down_makes_the_larger_domains_critical() {
        let mut map = create_map("aabbc", 5);
        map.down_nodes.insert(NodeId(1));
        assert!(map.find_critical_domains().keys().eq(["b"]));
        assert!(list_domain_warnings(&map)[0].ends_with("the nodes that are down"));
    }
}

//! Network addresses in configuration files.

use std::{collections::BTreeMap, fmt, num::NonZeroU16, str::FromStr};

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use vatwork_types::NodeId;

/// `HOST:PORT`, where `HOST` is a DNS name, an IPv4 address or a bracketed IPv6 address. A name is
/// resolved at each use.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

#[derive(Debug, thiserror::Error)]
#[error("address={0:?} is not HOST:PORT with a port from 1 to 65535")]
pub struct InvalidAddress(String);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The host, without the brackets of an IPv6 address.
    pub fn get_host(&self) -> &str {
        parse_host(&self.0).expect("the address was validated at construction")
    }
}

fn parse_host(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    port.parse::<NonZeroU16>().ok()?;
    let host = if host.contains(':') { host.strip_prefix('[')?.strip_suffix(']')? } else { host };
    ServerName::try_from(host).is_ok().then_some(host)
}

impl TryFrom<String> for Address {
    type Error = InvalidAddress;

    fn try_from(text: String) -> Result<Self, InvalidAddress> {
        if parse_host(&text).is_some() { Ok(Self(text)) } else { Err(InvalidAddress(text)) }
    }
}

impl FromStr for Address {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// `ID=HOST:PORT,...`: nodes and their peer addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SeedList(pub BTreeMap<NodeId, String>);

impl FromStr for SeedList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_seed = |seed: &str| {
            let (id, address) = seed.split_once('=')?;
            Some((NodeId(id.parse().ok()?), address.parse::<Address>().ok()?.0))
        };
        let mut seeds = BTreeMap::new();
        for seed in text.split_terminator(',') {
            let (node, address) =
                parse_seed(seed).ok_or_else(|| format!("seed={seed:?} is not ID=HOST:PORT"))?;
            if seeds.insert(node, address).is_some() {
                return Err(format!("seed={seed:?} repeats node id={node}"));
            }
        }
        Ok(Self(seeds))
    }
}

impl TryFrom<String> for SeedList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SeedList> for String {
    fn from(seeds: SeedList) -> Self {
        Vec::from_iter(seeds.0.iter().map(|(node, address)| format!("{node}={address}"))).join(",")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_is_a_name_or_an_ip_address() {
        for (text, expected) in
            [("db-1.example:7", "db-1.example"), ("127.0.0.1:7", "127.0.0.1"), ("[::1]:7", "::1")]
        {
            assert_eq!(text.parse::<Address>().unwrap().get_host(), expected);
        }
    }

    #[test]
    fn seed_list_needs_an_id_and_an_address_for_each_node() {
        let text = "4=alpha:7,5=[::1]:7";
        assert_eq!(String::from(text.parse::<SeedList>().unwrap()), text);
        assert!("4=alpha:7,beta:7".parse::<SeedList>().unwrap_err().contains("beta:7"));
        assert!(
            "4=alpha:7,4=beta:7".parse::<SeedList>().unwrap_err().contains("repeats node id=4")
        );
    }

    #[test]
    fn malformed_address_is_refused() {
        for text in ["", "host", ":7", "host:0", "host:65536", "::1:7", "a b:7", "http://host:7"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}

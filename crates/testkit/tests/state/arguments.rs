//! Arguments are stored whole or refused. The decoder recognizes sets and maps by `type_name`, so
//! this is also checked with the compiler that builds modules.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;
use vatwork_testkit::TestCluster;

use crate::compiler::CURRENT_SDK;

const SOURCE: &str = r#"
    use std::collections::{BTreeMap, BTreeSet};
    use vatwork_sdk::prelude::*;

    #[data]
    #[serde(tag = "type")]
    pub enum Order { Market { note: Option<String> } }

    #[data]
    #[derive(Default)]
    pub struct Venue {}

    #[object]
    impl Venue {
        pub fn submit(&self, _ids: Option<BTreeSet<u8>>, _fees: Option<BTreeMap<u8, u8>>, _order: Option<Order>) {}

        pub fn forward(&self, arguments: AnyValue) -> Reply<()> {
            AnyRef::from(Self::get_ref()).invoke("submit", &arguments).tail_call()
        }
    }

    component!(Venue);
"#;

/// A map whose keys may repeat.
struct Entries(Vec<(u8, u8)>);

impl serde::Serialize for Entries {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().copied())
    }
}

#[test]
fn component_refuses_arguments_that_it_would_lose_from_a_client_or_a_component() {
    let mut cluster = TestCluster::new(1);
    let module = cluster.upload_wasm(CURRENT_SDK.compile_module(SOURCE).unwrap());
    let spawn = cluster.get_spawner().spawn(module, &(), Default::default());
    let venue: AnyRef = cluster.call(spawn).unwrap().root;
    let create_order = |field| BTreeMap::from([("type", "Market"), (field, "a")]);
    let cases = [
        (
            arguments! { ids: [2, 1], fees: Entries(vec![(2, 1), (1, 1)]), order: create_order("note") },
            None,
        ),
        (arguments! { ids: [1, 2, 1] }, Some("ids[2]: duplicate set element")),
        (arguments! { fees: Entries(vec![(7, 1), (7, 2)]) }, Some("fees.7: duplicate map key")),
        (arguments! { order: create_order("noet") }, Some("unknown field `order.noet`")),
    ];
    for (arguments, message) in cases {
        let expected = message.map(|message| Reason::InvalidArguments { message: message.into() });
        let forwarded = venue.invoke::<()>("forward", &arguments! { arguments: arguments });
        for call in [venue.invoke("submit", &arguments), forwarded] {
            assert_eq!(
                cluster.call(call).err().map(|rejection| rejection.get_reason().clone()),
                expected
            );
        }
    }
}

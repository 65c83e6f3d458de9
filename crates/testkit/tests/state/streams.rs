//! The SDK's `Stream`.

use vatwork_sdk::prelude::*;
use vatwork_testkit::TestCluster;

use crate::compiler::CURRENT_SDK;

const SOURCE: &str = r#"
    use vatwork_sdk::prelude::*;

    #[data(version = 3, compatible_since = 1)]
    pub struct Payout { amount: u64, payee: Option<AnyRef> }

    const PAYOUTS: Stream<Payout> = Stream::new("payouts");

    #[data]
    #[derive(Default)]
    pub struct Bank {}

    #[object]
    impl Bank {
        pub fn pay(&self, amount: u64, payee: Option<AnyRef>) -> Result<()> {
            PAYOUTS.append(&Payout { amount, payee });
            if amount > 100 { Err("insufficient funds".into()) } else { Ok(()) }
        }
    }

    component!(Bank);
"#;

#[interface]
trait Bank {
    fn pay(&self, amount: u64, payee: Option<AnyRef>);
}

#[data]
struct Payout {
    amount: u64,
}

#[test]
fn stream_has_the_plain_events_of_committed_deliveries() {
    let mut cluster = TestCluster::new(2);
    let module = cluster.upload_wasm(CURRENT_SDK.compile_module(SOURCE).unwrap());
    let options = SpawnOptions { placement: Placement::Shard(2), ..Default::default() };
    let spawn = cluster.get_spawner().spawn(module, &(), options);
    let bank: BankRef = cluster.call(spawn).unwrap().root;
    let outcomes = [5, 500, 7].map(|amount| cluster.call(bank.pay(amount, None)).is_ok());
    assert_eq!(outcomes, [true, false, true]);
    let rejection = cluster.call(bank.pay(9, Some(bank.into()))).unwrap_err();
    assert!(rejection.to_string().contains("stream=payouts holds a reference"), "{rejection}");
    cluster.crash_leader(2);

    let payouts = cluster.read_events::<Payout>("payouts");
    assert_eq!(Vec::from_iter(payouts.iter().map(|payout| payout.amount)), [5, 7]);
    assert_eq!(cluster.read_stream("payouts")[0].schema_version, 3);
}

#[test]
fn invalid_name_of_a_stream_is_a_compile_error() {
    let error =
        CURRENT_SDK.compile_module(&SOURCE.replace("\"payouts\"", "\"Payouts\"")).unwrap_err();
    assert!(error.contains("a stream's name has 1 to 64 characters"), "{error}");
}

//! The upgrade history of format versions 1 and 2, which has neither keys nor trap counts.

use serde::Deserialize;
use vatwork_abi::{Incarnation, ModuleHash};
use vatwork_types::inspect::UpgradeRecord;

#[derive(Deserialize)]
pub struct History(Vec<Record>);

#[derive(Deserialize)]
struct Record {
    unix_time_us: u64,
    module: ModuleHash,
    incarnation: Incarnation,
    failure: Option<String>,
    pause_us: Option<u64>,
}

impl From<History> for Vec<UpgradeRecord> {
    fn from(History(records): History) -> Self {
        let convert_record = |Record { unix_time_us, module, incarnation, failure, pause_us }| {
            let (key, final_trap_count) = (None, 0);
            UpgradeRecord {
                unix_time_us,
                module,
                incarnation,
                failure,
                pause_us,
                key,
                final_trap_count,
            }
        };
        records.into_iter().map(convert_record).collect()
    }
}

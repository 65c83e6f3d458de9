//! A contract sends a hub its final records and exits. The hub forwards each record to an archive.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {}

#[object]
impl Party {
    pub fn monitor_contract(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().ignore_proof());
    }

    #[handler]
    fn ignore_proof(_proof: Outcome<Termination>) {}

    pub fn send_records_and_exit(&self, hub: PartyRef, archive: PartyRef, record_count: u32) {
        (0..record_count).for_each(|_| hub.forward_record(archive).send());
        exit("completed");
    }

    pub fn forward_record(&self, archive: PartyRef) {
        archive.store_record(ByteBuf::from(vec![0; 10_000])).send();
    }

    pub fn store_record(&self, _record: ByteBuf) {}

    pub fn get_price(&self) -> u64 {
        1
    }

    pub fn request_price(&self, hub: PartyRef) -> Reply<u64> {
        hub.get_price().tail_call()
    }
}

component!(Party);

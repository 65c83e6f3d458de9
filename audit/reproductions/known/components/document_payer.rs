//! Acts as a payer that sends documents before its payment, or as an escrow with a deadline.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
}

#[object]
impl Party {
    pub fn send_payment(&self, escrow: PartyRef, document_count: u32, document_bytes: u32) {
        for index in 0..document_count {
            let mut document = vec![0; document_bytes as usize];
            document[..4].copy_from_slice(&index.to_le_bytes());
            escrow.receive_document(ByteBuf::from(document)).send();
        }
        escrow.record_payment().send();
    }

    pub fn receive_document(&self, _document: ByteBuf) {}

    pub fn record_payment(&mut self) {
        self.events.push("payment".into());
    }

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }
}

component!(Party);

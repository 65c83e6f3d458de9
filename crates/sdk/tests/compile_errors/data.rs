use vatwork_sdk::prelude::*;

struct Plain;
#[data]
struct Counter;

#[object]
impl Counter {
    pub fn take(&self, _value: Plain) {} // error: `Plain` cannot be sent or stored
    pub fn give(&self) -> Plain { Plain } // error: a method cannot return `Plain`
    #[handler]
    fn record_name(_name: String) -> u8 { 0 } // error: last parameter cannot be `String`
}
fn main() {}

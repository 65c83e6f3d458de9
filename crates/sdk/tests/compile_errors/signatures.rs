use vatwork_sdk::prelude::*;

struct Counter;

#[object]
impl Counter {
    pub async fn is_async(&self) {} // error: a delivery cannot await
}

#[object]
impl Counter {
    pub fn borrows(&self, _name: &str) {} // error: an owned, concrete type
}

#[object]
impl Counter {
    pub fn consumes(self) {} // error: expected `&self` or `&mut self`
}

#[object]
impl Counter {
    pub fn destructures(&self, (_left, _right): (u8, u8)) {} // error: must be an identifier
}

#[object]
impl Counter {
    pub fn is_generic<T>(&self, _value: T) {} // error: cannot be generic
}

#[object]
impl Counter {
    #[handler]
    fn lacks_outcome(&self) {} // error: last parameter must be the outcome
}

#[object]
impl Counter {
    #[on_restore]
    fn has_parameter(&self, _generation: u32) {} // error: takes no parameter
}

#[object]
impl Counter {
    #[init]
    fn create_first() -> Self { Self }
    #[init]
    fn create_second() -> Self { Self } // error: at most one #[init]
}

#[object(durable)] // error: expected `transient`, `must_complete` or `name`
impl Counter {}

#[interface]
trait Peer {
    fn has_body(&self) {} // error: without a body
}

#[data(previous = u8)] // error: requires `version = 2`
struct LacksVersion;

#[data(key)]
enum KeyWithFields { // error: an enum without fields
    Variant(u8),
}

#[object]
impl Counter {
    #[must_complete] // error: applies only to a `pub` method
    fn is_no_entry_point(&self) {}
}

#[object]
impl Counter {
    #[on_upgrade]
    #[must_complete] // error: applies only to a `pub` method
    fn finish_upgrade(&self) {}
}

#[interface]
trait Payee {
    #[must_complete]
    fn credit(&self); // error: applies only to a `pub` method
}

component!(Counter; on_trap = suspend); // error: `on_trap` is replaced by `#[must_complete]`

fn main() {}

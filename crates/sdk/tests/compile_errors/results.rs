use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
struct Counter;

#[object]
impl Counter {
    pub async fn is_async(&self) {} // error: a delivery cannot await
    pub fn get_name(&self) -> Option<&str> { None } // error: a result must have an owned
    pub fn get_length(&self) -> usize { 0 } // error: a method cannot return `usize`

    pub fn start_timer(&self, peer: CounterRef) {
        peer.start_timer(peer).send();
        set_timer(Duration::ZERO, Self::handlers().handle_timer());
    }

    #[timer]
    fn handle_timer() {}
}

component!(Counter);

fn main() {}

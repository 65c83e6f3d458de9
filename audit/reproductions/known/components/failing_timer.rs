//! Has a timer whose handler traps. With the feature `v2`, the trap suspends the component.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {}

#[cfg_attr(feature = "v2", object(must_complete))]
#[cfg_attr(not(feature = "v2"), object)]
impl Escrow {
    pub fn schedule_refund(&self, amount: u64) {
        set_timer(Duration::from_millis(1), Self::handlers().send_refund(amount));
    }

    #[timer]
    fn send_refund(&self, amount: u64) {
        panic!("cannot refund amount={amount}");
    }
}

component!(Escrow);

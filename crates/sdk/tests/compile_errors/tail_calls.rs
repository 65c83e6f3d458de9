use vatwork_sdk::prelude::*;

#[data]
pub struct Shortfall;

#[interface]
pub trait Bank {
    fn debit_account(&self) -> Result<(), Shortfall>;
    fn debit_card(&self) -> Result<(), String>;
    fn debit_wallet(&self) -> Result<()>;
}

#[data]
#[derive(Default)]
struct Teller;

#[object]
impl Teller {
    pub fn declare_in_reply(&self, bank: BankRef) -> Reply<(), Shortfall> {
        bank.debit_account().tail_call()
    }

    pub fn declare_in_result(&self, bank: BankRef) -> Result<Reply<()>, Shortfall> {
        Ok(bank.debit_account().tail_call())
    }

    pub fn declare_any_error(&self, bank: BankRef) -> Result<Reply<()>> {
        Ok(bank.debit_card().tail_call())
    }

    pub fn pass_untyped_error(&self, bank: BankRef) -> Reply<()> {
        bank.debit_wallet().tail_call()
    }

    pub fn erase_error(&self, bank: BankRef) -> Reply<()> {
        bank.debit_card().erase_error().tail_call()
    }

    pub fn omit_error(&self, bank: BankRef) -> Reply<()> {
        bank.debit_account().tail_call() // error: mismatched types
    }

    pub fn change_error_of_reply(&self, bank: BankRef) -> Reply<(), Shortfall> {
        bank.debit_card().tail_call() // error: mismatched types
    }

    pub fn change_error_of_result(&self, bank: BankRef) -> Result<Reply<()>, Shortfall> {
        Ok(bank.debit_card().tail_call()) // error: the method declares the error `Shortfall`
    }

    pub fn forward_in_two_steps(&self, bank: BankRef) -> Reply<(), Shortfall> {
        let (reply, resolver) = Reply::<(), Shortfall>::defer();
        bank.debit_card().forward(resolver); // error: mismatched types
        reply
    }
}

component!(Teller);

fn main() {}

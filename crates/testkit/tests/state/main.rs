//! After an accepted upgrade or rollback, every stored value reads as it was written or as its
//! declared migration says. Each test compiles its modules from source with the real SDK.

mod arguments;
mod compiler;
mod history;
mod must_complete;
mod scenarios;
mod slow_starts;
mod streams;

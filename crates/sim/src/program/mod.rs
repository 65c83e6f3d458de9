//! The random program that every simulated component runs, and the record of what it did.

mod actions;
mod guest;
mod marker;
mod modules;
mod recorder;
mod step;
mod tasks;

pub use marker::Marker;
pub use modules::{MISSING_METHOD, Modules, STEP, TRANSIENT_KIND};
pub use recorder::{Execution, Recorder};
pub use step::{FailureMode, ProgramConfig, Step, Task};

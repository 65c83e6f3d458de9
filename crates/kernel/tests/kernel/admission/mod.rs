//! Admission as an application sees it: the Rust client against kernels, in simulated time.

mod channels;
mod gaps;
mod load;
mod overload;
mod recovery;
mod sequences;
mod simulation;
mod stalls;
mod tolerance;
mod trades;

//! The four functions that a guest can import.

use std::{future::poll_fn, task::Poll};

use scoped_tls_hkt::scoped_thread_local;
use vatwork_abi::{
    IMPORT_MODULE,
    limits::{MAX_BODY_BYTES, MAX_TEXT_BYTES},
};
use vatwork_types::engine::{SyscallFlow, SyscallHandler};
use wasmtime::{Caller, Linker, Memory, ResourceLimiter, Result, bail, format_err};

use crate::{host_failure::is_host_failure, instrument::write_barrier::mark_cards};

/// Large enough for the largest body with its slots and names.
pub(crate) const MAX_ENVELOPE_BYTES: usize = 2 * MAX_BODY_BYTES;
const MAX_TABLE_ELEMENTS: usize = 100_000;

scoped_thread_local! {
    /// Set while a fiber is polled. No fiber is suspended while it borrows the handler.
    pub(crate) static mut SYSCALL_HANDLER: for<'a> &'a mut (dyn SyscallHandler + 'a)
}

/// The data of a guest's store.
#[derive(Default)]
pub(crate) struct GuestContext {
    /// The delivery, or the last syscall's result.
    pub input: Vec<u8>,
    pub output: Option<Vec<u8>>,
    pub memory: Option<Memory>,
    pub card_table: Option<Memory>,
    pub memory_limit_bytes: usize,
    /// Present in a delivery until the guest marks the end of its input's decoding.
    pub initial_budget: Option<InitialBudget>,
    /// The fuel that the guest had used at that mark.
    pub decoding_fuel: u64,
}

/// The state in which a delivery began.
#[derive(Clone, Copy)]
pub(crate) struct InitialBudget {
    pub total_fuel: u64,
    pub memory_bytes: usize,
}

impl ResourceLimiter for GuestContext {
    fn memory_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> Result<bool> {
        if desired > self.memory_limit_bytes {
            bail!("memory_bytes={desired} exceeds the limit of {}", self.memory_limit_bytes);
        }
        Ok(true)
    }

    /// By default the guest would see -1, as it does for a growth past its own declared maximum.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> Result<()> {
        if is_host_failure(&error) { Err(error) } else { Ok(()) }
    }

    fn table_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> Result<bool> {
        if desired > MAX_TABLE_ELEMENTS {
            bail!("table element_count={desired} exceeds the limit of {MAX_TABLE_ELEMENTS}");
        }
        Ok(true)
    }

    fn tables(&self) -> usize {
        1
    }
}

pub(crate) fn create_linker(engine: &wasmtime::Engine) -> Result<Linker<GuestContext>> {
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(IMPORT_MODULE, "read_input", read_input)?
        .func_wrap(IMPORT_MODULE, "write_output", write_output)?
        .func_wrap(IMPORT_MODULE, "panic", raise_panic)?
        .func_wrap_async(IMPORT_MODULE, "syscall", |caller, (pointer, length): (u32, u32)| {
            Box::new(perform_syscall(caller, pointer, length))
        })?;
    Ok(linker)
}

/// Consumes the input, so that a guest cannot make the host copy it again for no fuel. Without an
/// input, it marks the end of the decoding.
fn read_input(mut caller: Caller<'_, GuestContext>, pointer: u32) -> Result<()> {
    let length = caller.data().input.len();
    if length == 0 {
        return renew_limits(caller);
    }
    let (destination, context) = get_guest_bytes(&mut caller, pointer, length)?;
    destination.copy_from_slice(&context.input);
    context.input.clear();
    let card_table = context.card_table.expect("no guest code runs during instantiation");
    mark_cards(card_table.data_mut(&mut caller), pointer as usize..pointer as usize + length);
    Ok(())
}

/// Returns the fuel and the memory that decoding has used, once in a delivery. Otherwise a sender could choose
/// an input that just decodes, and so make any method trap.
fn renew_limits(mut caller: Caller<'_, GuestContext>) -> Result<()> {
    let Some(initial) = caller.data_mut().initial_budget.take() else { return Ok(()) };
    let memory = caller.data().memory.expect("no guest code runs during instantiation");
    let (remaining_fuel, memory_bytes) = (caller.get_fuel()?, memory.data_size(&caller));
    let context = caller.data_mut();
    context.decoding_fuel = initial.total_fuel - remaining_fuel;
    context.memory_limit_bytes =
        context.memory_limit_bytes.saturating_add(memory_bytes - initial.memory_bytes);
    caller.set_fuel(initial.total_fuel)
}

fn write_output(mut caller: Caller<'_, GuestContext>, pointer: u32, length: u32) -> Result<()> {
    let (output, context) = get_guest_bytes(&mut caller, pointer, check_envelope_length(length)?)?;
    if context.output.replace(output.to_vec()).is_some() {
        bail!("write_output was called twice");
    }
    Ok(())
}

fn raise_panic(mut caller: Caller<'_, GuestContext>, pointer: u32, length: u32) -> Result<()> {
    let (message, _) = get_guest_bytes(&mut caller, pointer, MAX_TEXT_BYTES.min(length as usize))?;
    bail!("{}", String::from_utf8_lossy(message))
}

/// The handler runs on the fiber's stack, which is suspended only to yield.
async fn perform_syscall(
    mut caller: Caller<'_, GuestContext>,
    pointer: u32,
    length: u32,
) -> Result<u32> {
    let (request, context) = get_guest_bytes(&mut caller, pointer, check_envelope_length(length)?)?;
    context.input.clear();
    let flow = SYSCALL_HANDLER.with(|handler| handler.handle_syscall(request, &mut context.input));
    let mut must_yield = match flow {
        SyscallFlow::Trap { message } => bail!("{message}"),
        flow => flow == SyscallFlow::Yield,
    };
    poll_fn(|_| if std::mem::take(&mut must_yield) { Poll::Pending } else { Poll::Ready(()) })
        .await;
    Ok(u32::try_from(context.input.len())?)
}

fn check_envelope_length(length: u32) -> Result<usize> {
    if length as usize > MAX_ENVELOPE_BYTES {
        bail!("envelope length={length} exceeds the limit of {MAX_ENVELOPE_BYTES} bytes");
    }
    Ok(length as usize)
}

fn get_guest_bytes<'a>(
    caller: &'a mut Caller<'_, GuestContext>,
    pointer: u32,
    length: usize,
) -> Result<(&'a mut [u8], &'a mut GuestContext)> {
    let memory = caller.data().memory.expect("no guest code runs during instantiation");
    let (data, context) = memory.data_and_store_mut(caller);
    let bytes = data
        .get_mut(pointer as usize..)
        .and_then(|tail| tail.get_mut(..length))
        .ok_or_else(|| format_err!("pointer={pointer} length={length} is outside guest memory"))?;
    Ok((bytes, context))
}

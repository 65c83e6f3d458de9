//! An instance that serves one delivery after another.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use vatwork_abi::{Completion, DECODING_LIMIT_PREFIX, ModuleHash};
use vatwork_types::engine::ExecutionLimits;
use wasmtime::{Global, Memory, Result, Store, TypedFunc, Val, error::Context, format_err};

use crate::{
    host_failure::is_host_failure,
    imports::{GuestContext, InitialBudget},
    instrument::write_barrier::{CARD_TABLE_NAME, drain_dirty_ranges},
    linking::LinkedModule,
    memory_image::MemoryImage,
};

const OS_PAGE_BYTES: usize = 4096;
/// For a call of `vatwork_is_decoding_arguments`.
const TRAP_QUERY_FUEL: u64 = 1000;

/// An export that the engine calls.
#[derive(Clone, Copy)]
pub(crate) enum EntryPoint {
    Describe,
    DescribeDefaults,
    CheckOverflow,
    Deliver,
}

pub(crate) struct GuestInstance {
    pub module: ModuleHash,
    /// Dangles once the module's cache entry is gone.
    pub module_token: Weak<()>,
    store: Store<GuestContext>,
    describe: TypedFunc<(), ()>,
    describe_defaults: Option<TypedFunc<(), ()>>,
    check_overflow: Option<TypedFunc<(), ()>>,
    is_decoding_arguments: Option<TypedFunc<(), u32>>,
    deliver: TypedFunc<u32, ()>,
    memory: Memory,
    card_table: Memory,
    /// Empty between resets.
    dirty_ranges: Vec<Range<usize>>,
    /// For each page of `memory`, whether a delivery has written to it. And their number.
    written_pages: Vec<bool>,
    written_page_count: usize,
    initial_memory: Arc<MemoryImage>,
    initial_globals: Vec<(Global, Val)>,
}

impl GuestInstance {
    pub async fn new(module: &LinkedModule) -> Result<Box<Self>> {
        let context = GuestContext { memory_limit_bytes: usize::MAX, ..GuestContext::default() };
        let mut store = Store::new(module.template.module().engine(), context);
        store.limiter(|context| context);
        store.set_fuel(u64::MAX)?;
        let instance = module.template.instantiate_async(&mut store).await?;
        let memory = instance
            .get_memory(&mut store, "memory")
            .ok_or_else(|| format_err!("the module does not export `memory`"))?;
        let card_table =
            instance.get_memory(&mut store, CARD_TABLE_NAME).expect("added by instrumentation");
        store.data_mut().memory = Some(memory);
        store.data_mut().card_table = Some(card_table);
        let initial_globals = module.global_names.iter().map(|name| {
            let global = instance.get_global(&mut store, name).expect("added by instrumentation");
            (global, global.get(&mut store))
        });
        Ok(Box::new(Self {
            module: module.hash,
            initial_globals: initial_globals.collect(),
            module_token: Arc::downgrade(&module.token),
            written_pages: vec![false; memory.data_size(&store) / OS_PAGE_BYTES],
            written_page_count: 0,
            initial_memory: module
                .initial_memory
                .get_or_init(|| MemoryImage::from_memory(memory.data(&store)).into())
                .clone(),
            describe: instance
                .get_typed_func(&mut store, "vatwork_describe")
                .context("the module must export `vatwork_describe()`, as `component!` does")?,
            describe_defaults: instance
                .get_typed_func(&mut store, "vatwork_describe_defaults")
                .ok(),
            check_overflow: instance.get_typed_func(&mut store, "vatwork_check_overflow").ok(),
            is_decoding_arguments: instance
                .get_typed_func(&mut store, "vatwork_is_decoding_arguments")
                .ok(),
            deliver: instance
                .get_typed_func(&mut store, "vatwork_deliver")
                .context("the module must export `vatwork_deliver(i32)`")?,
            memory,
            card_table,
            dirty_ranges: Vec::new(),
            store,
        }))
    }

    /// The part of the guest's memory that the operating system has had to allocate.
    pub fn get_resident_bytes(&self) -> usize {
        self.initial_memory.data.len() + self.written_page_count * OS_PAGE_BYTES
    }

    pub fn take_output(&mut self) -> Option<Vec<u8>> {
        self.store.data_mut().output.take()
    }

    /// Runs `entry_point` to completion and returns the fuel that its instructions used.
    pub async fn call_export(
        &mut self,
        entry_point: EntryPoint,
        input: Vec<u8>,
        limits: ExecutionLimits,
    ) -> Result<u64> {
        let input_length = u32::try_from(input.len())?;
        let context = self.store.data_mut();
        context.input = input;
        context.memory_limit_bytes = limits.memory_bytes;
        context.decoding_fuel = 0;
        context.initial_budget =
            matches!(entry_point, EntryPoint::Deliver).then_some(InitialBudget {
                total_fuel: limits.total_fuel,
                memory_bytes: self.initial_memory.memory_bytes,
            });
        self.store.fuel_async_yield_interval(Some(limits.slice_fuel))?;
        self.store.set_fuel(limits.total_fuel)?;
        match entry_point {
            EntryPoint::Describe => self.describe.call_async(&mut self.store, ()).await?,
            EntryPoint::DescribeDefaults | EntryPoint::CheckOverflow => {
                let is_check = matches!(entry_point, EntryPoint::CheckOverflow);
                let export = if is_check { &self.check_overflow } else { &self.describe_defaults };
                let export = export.as_ref().context("the module lacks the optional export")?;
                export.call_async(&mut self.store, ()).await?
            }
            EntryPoint::Deliver => {
                if let Err(trap) = self.deliver.call_async(&mut self.store, input_length).await {
                    let used_fuel = self.get_used_fuel(limits)?;
                    return self.reject_undecodable_input(trap).await.map(|()| used_fuel);
                }
            }
        }
        self.get_used_fuel(limits)
    }

    fn get_used_fuel(&self, limits: ExecutionLimits) -> Result<u64> {
        Ok(self.store.data().decoding_fuel + (limits.total_fuel - self.store.get_fuel()?))
    }

    /// Returns `trap`, unless the guest was decoding its input. Then the output is `InvalidArguments`.
    async fn reject_undecodable_input(&mut self, trap: wasmtime::Error) -> Result<()> {
        let export = self.is_decoding_arguments.as_ref().filter(|_| !is_host_failure(&trap));
        let Some(export) = export else { return Err(trap) };
        self.store.data_mut().initial_budget = None;
        self.store.set_fuel(TRAP_QUERY_FUEL)?;
        if !matches!(export.call_async(&mut self.store, ()).await, Ok(1)) {
            return Err(trap);
        }
        let message = format!("{DECODING_LIMIT_PREFIX}{trap:#}");
        let output = postcard::to_stdvec(&Completion::InvalidArguments { message })?;
        self.store.data_mut().output = Some(output);
        Ok(())
    }

    /// Restores the state after instantiation. Returns false if memory grew, which Wasm cannot undo.
    pub fn reset_state(&mut self) -> bool {
        let memory_bytes = self.memory.data_size(&self.store);
        if memory_bytes != self.initial_memory.memory_bytes {
            return false;
        }
        let cards = self.card_table.data_mut(&mut self.store);
        self.dirty_ranges.extend(drain_dirty_ranges(cards, memory_bytes));
        let memory = self.memory.data_mut(&mut self.store);
        for range in self.dirty_ranges.drain(..) {
            let pages = range.start / OS_PAGE_BYTES..range.end.div_ceil(OS_PAGE_BYTES);
            for is_written in &mut self.written_pages[pages] {
                self.written_page_count += usize::from(!std::mem::replace(is_written, true));
            }
            self.initial_memory.restore_range(memory, range);
        }
        for (global, value) in &self.initial_globals {
            global.set(&mut self.store, *value).expect("the value came from this mutable global");
        }
        self.store.data_mut().input = Vec::new();
        true
    }
}

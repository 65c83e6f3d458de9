//! An engine whose guests are deterministic Rust closures. A guest that has yielded is resumed by
//! running it again with its recorded syscall results.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::{
    codec::*,
    layout::{
        Field, FieldDefault, Layouts, MethodLayout, NamedType, RecordLayout, StructType, Type,
        UnknownFieldHandling,
    },
    *,
};
use vatwork_types::{engine::*, hash_module};

/// What every execution uses.
const BASE_FUEL: u64 = 20_000;

pub enum Interrupt {
    Trap(String),
    Yield,
}

pub type GuestResult<T = Completion> = Result<T, Interrupt>;
type Program = dyn Fn(&mut Guest, Event) -> GuestResult;

pub struct Guest<'a> {
    pub root: LocalName,
    pub incarnation: Incarnation,
    /// Numbers the executions of all engines that share a registry, from 1.
    pub execution_id: u32,
    /// Whether the kernel has asked for a yield, which a guest can ignore.
    pub is_yield_requested: bool,
    limits: ExecutionLimits,
    fuel_used: u64,
    handler: &'a mut dyn SyscallHandler,
    results: &'a mut Vec<SyscallResult>,
    position: usize,
}

impl Guest<'_> {
    /// Whether the next operation already ran before a yield.
    pub fn is_replaying(&self) -> bool {
        self.position < self.results.len()
    }

    pub fn run_syscall(&mut self, syscall: Syscall) -> GuestResult<SyscallResult> {
        if !self.is_replaying() {
            let mut response = Vec::with_capacity(256);
            let request = postcard::to_extend(&syscall, Vec::with_capacity(256)).unwrap();
            match self.handler.handle_syscall(&request, &mut response) {
                SyscallFlow::Continue => {}
                SyscallFlow::Yield => self.is_yield_requested = true,
                SyscallFlow::Trap { message } => return Err(Interrupt::Trap(message)),
            }
            self.results.push(postcard::from_bytes(&response).unwrap());
        }
        self.position += 1;
        Ok(self.results[self.position - 1].clone())
    }

    pub fn obtain_name(&mut self, syscall: Syscall) -> GuestResult<LocalName> {
        match self.run_syscall(syscall)? {
            SyscallResult::Name(name) => Ok(name),
            result => panic!("expected a name, not {result:?}"),
        }
    }

    pub fn write_root(&mut self, data: impl Serialize) -> GuestResult<()> {
        self.run_syscall(Syscall::WriteObject { object: self.root, record: to_record(data) })
            .map(drop)
    }

    /// Yields after each `slice_fuel` and traps at `total_fuel`, as the sandbox does.
    pub fn consume_fuel(&mut self, fuel: u64) -> GuestResult<()> {
        let ExecutionLimits { total_fuel, slice_fuel, .. } = self.limits;
        let fuel_used = self.fuel_used.saturating_add(fuel);
        for _ in self.fuel_used / slice_fuel..fuel_used.min(total_fuel) / slice_fuel {
            self.yield_thread()?;
        }
        self.fuel_used = fuel_used;
        match fuel_used > total_fuel {
            true => Err(Interrupt::Trap(format!("exceeded total_fuel={total_fuel}"))),
            false => Ok(()),
        }
    }

    pub fn yield_thread(&mut self) -> GuestResult<()> {
        if self.is_replaying() {
            self.position += 1;
            return Ok(());
        }
        self.results.push(SyscallResult::Done);
        Err(Interrupt::Yield)
    }
}

#[derive(Clone)]
struct NativeModule {
    execution_count: Rc<Cell<u32>>,
    manifest: Arc<Manifest>,
    program: Rc<Program>,
}

impl GuestModule for NativeModule {
    fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        self.execution_count.update(|count| count + 1);
        Box::new(NativeExecution {
            id: self.execution_count.get(),
            program: self.program.clone(),
            delivery,
            limits,
            results: Vec::new(),
        })
    }
}

struct NativeExecution {
    id: u32,
    program: Rc<Program>,
    delivery: Vec<u8>,
    limits: ExecutionLimits,
    results: Vec<SyscallResult>,
}

impl Execution for NativeExecution {
    fn resume(&mut self, handler: &mut dyn SyscallHandler) -> ExecutionStatus {
        let Delivery { incarnation, root, event, .. } =
            postcard::from_bytes(&self.delivery).unwrap();
        let mut guest = Guest {
            root,
            incarnation,
            execution_id: self.id,
            is_yield_requested: false,
            limits: self.limits,
            fuel_used: BASE_FUEL,
            handler,
            results: &mut self.results,
            position: 0,
        };
        match (self.program)(&mut guest, event) {
            Ok(completion) => ExecutionStatus::Finished {
                output: postcard::to_stdvec(&completion).unwrap(),
                fuel_used: guest.fuel_used,
            },
            Err(Interrupt::Trap(message)) => ExecutionStatus::Trapped { message },
            Err(Interrupt::Yield) => ExecutionStatus::Yielded,
        }
    }
}

/// Also the module registry.
pub struct NativeEngine {
    /// The bytes of later modules are padded to this length.
    pub min_module_bytes: Cell<usize>,
    registered: Rc<RefCell<BTreeMap<ModuleHash, (Bytes, NativeModule)>>>,
    execution_count: Rc<Cell<u32>>,
    compile_poll_count: u32,
    /// How many more polls each prepared module takes to compile.
    remaining_polls: RefCell<BTreeMap<ModuleHash, u32>>,
}

impl Default for NativeEngine {
    fn default() -> Self {
        let (registered, execution_count, remaining_polls) = Default::default();
        Self {
            registered,
            execution_count,
            compile_poll_count: 2,
            remaining_polls,
            min_module_bytes: Cell::new(0),
        }
    }
}

impl NativeEngine {
    /// Returns the engine of another process: it shares the registry and has compiled nothing.
    pub fn share_registry(&self, compile_poll_count: u32) -> Self {
        Self {
            registered: self.registered.clone(),
            execution_count: self.execution_count.clone(),
            compile_poll_count,
            min_module_bytes: self.min_module_bytes.clone(),
            remaining_polls: RefCell::default(),
        }
    }

    /// A `manifest` without layouts gets those of [`create_untyped_layouts`].
    pub fn register_module(
        &self,
        mut manifest: Manifest,
        program: impl Fn(&mut Guest, Event) -> GuestResult + 'static,
    ) -> ModuleHash {
        manifest.layouts =
            manifest.layouts.take().or_else(|| Some(create_untyped_layouts(&manifest)));
        let mut registered = self.registered.borrow_mut();
        let mut wasm = format!("module {}", registered.len()).into_bytes();
        wasm.resize(wasm.len().max(self.min_module_bytes.get()), 0);
        let wasm = Bytes::from(wasm);
        let hash = hash_module(&wasm);
        registered.insert(
            hash,
            (
                wasm,
                NativeModule {
                    execution_count: self.execution_count.clone(),
                    manifest: manifest.into(),
                    program: Rc::new(program),
                },
            ),
        );
        hash
    }

    pub fn find_bytes(&self, module: ModuleHash) -> Option<Bytes> {
        self.registered.borrow().get(&module).map(|(wasm, _)| wasm.clone())
    }

    pub fn clear_cache(&self) {
        self.remaining_polls.borrow_mut().clear();
    }
}

impl Engine for NativeEngine {
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        assert_eq!(hash_module(&wasm), module);
        self.remaining_polls.borrow_mut().entry(module).or_insert(self.compile_poll_count);
    }

    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus {
        match self.remaining_polls.borrow_mut().get_mut(&module) {
            None => ModuleStatus::Unknown,
            Some(0) => match self.registered.borrow().get(&module) {
                Some((_, registered)) => ModuleStatus::Ready(Rc::new(registered.clone())),
                None => ModuleStatus::Invalid {
                    message: format!("module={module} has no program"),
                    manifest: None,
                },
            },
            Some(poll_count) => {
                *poll_count -= 1;
                ModuleStatus::Compiling
            }
        }
    }
}

pub fn to_value(data: impl Serialize) -> Value {
    encode_value(&data).unwrap()
}

pub fn from_value<T: DeserializeOwned>(value: &Value) -> T {
    decode_value(value).unwrap()
}

pub fn to_record(data: impl Serialize) -> Record {
    Record { schema_version: 1, value: to_value(data) }
}

/// Declares that every record, parameter and result of `manifest` may hold any value.
fn create_untyped_layouts(manifest: &Manifest) -> Layouts {
    let mut layouts = Layouts::default();
    let body = layouts.add_type(Type::Scalar(Type::ANY_VALUE.into()));
    for (_, Schema { name, version, oldest_version, .. }) in manifest.iter_schemas() {
        let (name, version, compatible_since) = (name.clone(), *version, *oldest_version);
        let named = NamedType { name, version, compatible_since, previous: None, body };
        let value = layouts.add_type(Type::Named(named));
        layouts.records.push(RecordLayout { value, input: None });
    }
    layouts.add_receivers(manifest.handlers.iter().map(|_| false));
    for kind in &manifest.kinds {
        let methods = kind.methods.iter().map(|method| {
            let fields = method.parameters.iter().map(|parameter| Field {
                name: parameter.name.clone(),
                aliases: Vec::new(),
                value: body,
                default: if parameter.is_optional {
                    FieldDefault::TypeDefault
                } else {
                    FieldDefault::Required
                },
                is_omitted_if_empty: false,
            });
            let (fields, unknown_fields) = (fields.collect(), UnknownFieldHandling::Ignore);
            let parameters = layouts.add_type(Type::Struct(StructType { fields, unknown_fields }));
            MethodLayout { parameters, result: body, error: None }
        });
        let methods = methods.collect();
        layouts.methods.push(methods);
    }
    layouts
}

/// The kinds `root`, `durable` and `transient` with the same `methods`, and the entry schema `entry`.
pub fn create_manifest(methods: &[&str], handlers: &[&str], version: u32) -> Manifest {
    let create_schema =
        |name: &str| Schema { name: name.into(), version, oldest_version: 1, fields: Vec::new() };
    let create_method = |name: &&str| MethodSpec {
        name: name.to_string(),
        parameters: Vec::new(),
        result_type: "any".into(),
        is_idempotent: false,
    };
    let create_kind = |(name, durability)| KindSpec {
        schema: create_schema(name),
        durability,
        methods: methods.iter().map(create_method).collect(),
    };
    let kinds = [
        ("root", Durability::Durable),
        ("durable", Durability::Durable),
        ("transient", Durability::Transient),
    ];
    Manifest {
        name: "native".into(),
        version: version.to_string(),
        root_kind: "root".into(),
        on_trap: TrapPolicy::Reject,
        kinds: kinds.map(create_kind).into(),
        handlers: handlers.iter().copied().map(create_schema).collect(),
        entry_schemas: vec![create_schema("entry")],
        layouts: None,
    }
}

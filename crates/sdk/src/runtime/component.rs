//! The constant tables that the macros build, and the manifest derived from them.

pub use vatwork_abi::Durability;
use vatwork_abi::{
    Completion, EntryPoint, KindSpec, LocalName, Manifest, MethodSpec, Outcome, RESTORE_HANDLER,
    Record, SchemaOwner, TrapPolicy, Value,
    layout::{DefaultRequest, HandlerInputLayout, Layouts, MethodLayout, RecordLayout, TypeIndex},
};

use super::host;
pub use crate::schema::RecordType;
use crate::{
    HandlerInput, Result, SchemaCollector,
    decision::DEADLINE_HANDLER,
    layout::{DefaultSources, DescribeLayout, LayoutCollector},
    object::{Access, begin_borrow},
    retry::RETRY_HANDLER,
    schema::DescribeFields,
};

/// Defines the module's exports. The first type is the root object; list every other kind that the
/// component creates after it.
#[macro_export]
macro_rules! component {
    ($($(#[$condition:meta])* $kind:ty),+ $(,)?; on_trap = $policy:ident) => {
        compile_error!(
            "`on_trap` is replaced by `#[must_complete]`. Put that on each method and handler whose \
             trap must suspend the component, such as every step after a commit point, or write \
             `#[object(must_complete)]` for all of a kind. Then remove `on_trap`. Any other trap \
             rejects its call or leaves a dead letter."
        );
    };
    ($root:ty $(, $(#[$condition:meta])* $kind:ty)* $(,)?) => {
        #[allow(unsafe_code)]
        const _: () = {
            static COMPONENT: $crate::private::Component = $crate::private::Component {
                name: env!("CARGO_PKG_NAME"),
                version: env!("CARGO_PKG_VERSION"),
                start: $crate::private::start_root::<$root>,
                kinds: &[
                    <$root as $crate::Object>::KIND,
                    $($(#[$condition])* <$kind as $crate::Object>::KIND,)*
                ],
            };

            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_describe() {
                COMPONENT.write_manifest(false)
            }

            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_describe_defaults() {
                COMPONENT.write_manifest(true)
            }

            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_deliver(input_length: usize) {
                COMPONENT.run_delivery(input_length)
            }

            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_is_decoding_arguments() -> u32 {
                $crate::private::is_decoding_arguments().into()
            }

            // This is compiled with the component's own `overflow-checks`.
            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_check_overflow() {
                COMPONENT.write_wrapped_sum(::std::hint::black_box(u8::MAX) + 1)
            }

            // The engine then requires `vatwork build`, and constant defaults.
            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            extern "C" fn vatwork_needs_build_checks() {}

            // Marks the component as used on the host, where nothing is exported.
            let _ = (vatwork_describe, vatwork_describe_defaults, vatwork_deliver);
            let _ = (vatwork_is_decoding_arguments, vatwork_check_overflow, vatwork_needs_build_checks);
        };
    };
}

/// `Err` holds a completion that rolls back.
pub type DeliveryResult<T> = std::result::Result<T, Completion>;

pub struct Component {
    pub name: &'static str,
    pub version: &'static str,
    pub start: fn(&Value) -> DeliveryResult<()>,
    /// The root kind is first.
    pub kinds: &'static [Kind],
}

pub struct Kind {
    pub name: &'static str,
    pub durability: Durability,
    pub state: RecordType,
    pub methods: &'static [MethodEntry],
    pub handlers: &'static [HandlerEntry],
}

pub struct MethodEntry {
    pub name: &'static str,
    pub is_idempotent: bool,
    pub must_complete: bool,
    pub describe_parameters: DescribeFields,
    pub describe_result: fn(&mut SchemaCollector) -> String,
    pub parameters_layout: DescribeLayout,
    pub result_layout: DescribeLayout,
    pub error_layout: fn(&mut LayoutCollector) -> Option<TypeIndex>,
    pub invoke: fn(LocalName, Record, &Value) -> DeliveryResult<Value>,
}

pub struct HandlerEntry {
    pub name: &'static str,
    pub context: RecordType,
    pub describe_outcomes: DescribeLayout,
    pub has_receiver: bool,
    pub must_complete: bool,
    pub invoke: fn(&Record, Vec<Outcome>) -> Result<()>,
}

impl HandlerEntry {
    /// The entry of an `#[on_restore]` function.
    pub const fn from_restore_hook(invoke: fn(&Record, Vec<Outcome>) -> Result<()>) -> Self {
        Self {
            name: RESTORE_HANDLER,
            context: RecordType::of::<()>(),
            describe_outcomes: <()>::describe_outcomes,
            has_receiver: true,
            must_complete: false,
            invoke,
        }
    }
}

impl Component {
    pub fn write_manifest(&self, has_default_values: bool) {
        host::install_panic_hook();
        let (manifest, layouts, sources) = self.build_description();
        for &(container, index, source) in sources.iter().filter(|_| has_default_values) {
            let (field_index, is_of_container) = (index as u32, source.is_of_container);
            while host::send_default_request(DefaultRequest::Begin {
                container,
                field_index,
                is_of_container,
            }) {
                host::send_default_request::<[u8; 0]>(DefaultRequest::End((source.encode)()));
            }
        }
        host::write_output(&(&manifest, &layouts));
    }

    pub fn write_wrapped_sum(&self, sum: u8) {
        host::write_output(&sum);
    }

    /// For tests on the host, where a default that needs a delivery is unknown.
    pub fn describe_module(&self) -> Manifest {
        let (manifest, mut layouts, sources) = self.build_description();
        for (container, field_index, source) in sources {
            let body = std::panic::catch_unwind(source.encode).map(|value| value.body);
            layouts.add_default_value(container, field_index, body.ok().as_deref());
        }
        Manifest { layouts: Some(layouts), ..manifest }
    }

    fn build_description(&self) -> (Manifest, Layouts, DefaultSources) {
        let mut schemas = SchemaCollector::default();
        let manifest = self.build_manifest(&mut schemas);
        let (layouts, sources) = self.build_layouts(&schemas);
        (manifest, layouts, sources)
    }

    /// `schemas` has built the manifest.
    fn build_layouts(&self, schemas: &SchemaCollector) -> (Layouts, DefaultSources) {
        let (mut collector, mut records, mut methods) =
            (LayoutCollector::default(), Vec::new(), Vec::new());
        for kind in self.kinds {
            let value = (kind.state.describe_layout)(&mut collector);
            records.push(RecordLayout { value, input: None });
            let signatures = kind.methods.iter().map(|method| MethodLayout {
                parameters: (method.parameters_layout)(&mut collector),
                result: (method.result_layout)(&mut collector),
                error: (method.error_layout)(&mut collector),
            });
            methods.push(signatures.collect());
        }
        for handler in self.iter_handlers() {
            let is_of_root = self.kinds[0].handlers.iter().any(|own| own.name == handler.name);
            let input = HandlerInputLayout {
                outcomes: (handler.describe_outcomes)(&mut collector),
                needs_object: handler.has_receiver && !is_of_root,
            };
            let value = (handler.context.describe_layout)(&mut collector);
            records.push(RecordLayout { value, input: Some(input) });
        }
        for types in schemas.iter_entry_layouts() {
            let value = collector.describe_shared_entry(&types);
            records.push(RecordLayout { value, input: None });
        }
        let (mut layouts, sources) = collector.into_parts();
        layouts.add_receivers(self.iter_handlers().map(|handler| handler.has_receiver));
        (Layouts { records, methods, ..layouts }, sources)
    }

    fn build_manifest(&self, collector: &mut SchemaCollector) -> Manifest {
        Manifest {
            name: self.name.into(),
            version: self.version.into(),
            root_kind: self.kinds[0].name.into(),
            on_trap: self.build_trap_policy(),
            kinds: self.kinds.iter().map(|kind| kind.describe(collector)).collect(),
            handlers: self
                .iter_handlers()
                .map(|handler| handler.context.describe(handler.name, collector))
                .collect(),
            entry_schemas: collector.get_entry_schemas(),
            layouts: None,
        }
    }

    /// The SDK's own handlers can continue any step, so they must complete if one of the author's must.
    fn build_trap_policy(&self) -> TrapPolicy {
        let mut entry_points = Vec::new();
        for kind in self.kinds {
            for method in kind.methods.iter().filter(|method| method.must_complete) {
                let (kind, name) = (kind.name.into(), method.name.into());
                entry_points.push(EntryPoint::Method { kind, name });
            }
        }
        let mut own_handlers = self.kinds.iter().flat_map(|kind| kind.handlers);
        if entry_points.is_empty() && !own_handlers.any(|handler| handler.must_complete) {
            return TrapPolicy::Reject;
        }
        for handler in self.iter_handlers().filter(|handler| handler.must_complete) {
            entry_points.push(EntryPoint::Handler(handler.name.into()));
        }
        TrapPolicy::SuspendIn(entry_points)
    }

    /// Like `#[on_upgrade]`, `#[on_restore]` applies only where its kind is the root.
    fn iter_handlers(&self) -> impl Iterator<Item = &HandlerEntry> {
        let other_handlers = self.kinds[1..].iter().flat_map(|kind| kind.handlers);
        let other_handlers = other_handlers.filter(|handler| handler.name != RESTORE_HANDLER);
        self.kinds[0]
            .handlers
            .iter()
            .chain(other_handlers)
            .chain([&RETRY_HANDLER, &DEADLINE_HANDLER])
    }

    pub(super) fn find_kind(&self, name: &str) -> Option<&Kind> {
        self.kinds.iter().find(|kind| kind.name == name)
    }

    pub(super) fn find_handler(&self, name: &str) -> Option<&HandlerEntry> {
        self.iter_handlers().find(|handler| handler.name == name)
    }

    /// `object` is the one whose state `record` is. `None` if the manifest lacks `owner`.
    pub(super) fn migrate_record(
        &self,
        owner: &SchemaOwner,
        object: Option<LocalName>,
        record: &Record,
    ) -> Option<Result<Value>> {
        match owner {
            SchemaOwner::Kind(name) => {
                let kind = self.find_kind(name)?;
                object
                    .into_iter()
                    .for_each(|object| begin_borrow(object, kind.name, Access::Shared));
                Some(Ok((kind.state.migrate)(record)))
            }
            SchemaOwner::Handler(name) => {
                Some(Ok((self.find_handler(name)?.context.migrate)(record)))
            }
            SchemaOwner::Entry(name) => {
                let mut collector = SchemaCollector::default();
                self.build_manifest(&mut collector);
                collector.migrate_entry(name, record)
            }
        }
    }
}

impl Kind {
    fn describe(&self, collector: &mut SchemaCollector) -> KindSpec {
        let schema = self.state.describe(self.name, collector);
        let methods = self.methods.iter().map(|method| MethodSpec {
            name: method.name.into(),
            parameters: (method.describe_parameters)(collector),
            result_type: (method.describe_result)(collector),
            is_idempotent: method.is_idempotent,
        });
        KindSpec { schema, durability: self.durability, methods: methods.collect() }
    }

    pub(super) fn find_method(&self, name: &str) -> Option<&MethodEntry> {
        self.methods.iter().find(|method| method.name == name)
    }
}

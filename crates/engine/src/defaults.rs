//! Collects the values of fields' defaults from `vatwork_describe_defaults`.
//!
//! A default may create empty collections. Any other syscall, and a read of the delivery's time or
//! incarnation, traps and leaves the default unknown.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_abi::{
    LocalName, NameKind, Syscall, SyscallResult, Value, append_envelope,
    codec::{Item, decode_value, encode_value},
    layout::{DefaultRequest, Layouts, Type, TypeIndex},
    limits::MAX_BODY_BYTES,
};
use vatwork_types::{
    engine::{SyscallFlow, SyscallHandler},
    manifest::digest_default_body,
};

/// Bounds the host's work, because a request costs the guest almost no fuel.
const MAX_TOTAL_REQUEST_BYTES: usize = 32 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 128;
/// The smallest defaults are declared by value up to this total, and the rest by digest.
const MAX_DECLARED_BYTES: usize = MAX_BODY_BYTES;

/// A struct, and the index of one of its fields.
type FieldId = (TypeIndex, u32);

#[derive(Default)]
struct Evaluation {
    is_of_container: bool,
    has_trapped: bool,
    body: Option<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct DefaultCollector {
    evaluations: BTreeMap<FieldId, Evaluation>,
    running_field: Option<FieldId>,
    /// The structs whose own default function has trapped.
    trapped_containers: BTreeSet<TypeIndex>,
    total_request_bytes: usize,
}

impl DefaultCollector {
    /// Call it after each run of the export. Returns whether that ended inside a default function.
    pub fn abandon_running_default(&mut self) -> bool {
        let Some(field @ (container, _)) = self.running_field.take() else { return false };
        let evaluation = self.evaluations.entry(field).or_default();
        evaluation.has_trapped = true;
        self.trapped_containers.extend(evaluation.is_of_container.then_some(container));
        true
    }

    pub fn declare_values(self, layouts: &mut Layouts) {
        let mut evaluations = Vec::from_iter(self.evaluations);
        evaluations.retain(|((container, field_index), _)| {
            matches!(layouts.types.get(container.0 as usize),
                Some(Type::Struct(definition)) if (*field_index as usize) < definition.fields.len())
        });
        evaluations.sort_by_key(|(_, evaluation)| evaluation.body.as_ref().map(Vec::len));
        let mut declared_bytes = 0;
        for ((container, field_index), mut evaluation) in evaluations {
            if let Some(body) = &mut evaluation.body {
                declared_bytes += body.len();
                if declared_bytes > MAX_DECLARED_BYTES {
                    *body = digest_default_body(body);
                }
            }
            layouts.add_default_value(container, field_index as usize, evaluation.body.as_deref());
        }
    }

    /// `None` if `request` traps.
    fn answer_request(&mut self, request: &[u8], response: &mut Vec<u8>) -> Option<()> {
        self.total_request_bytes += REQUEST_OVERHEAD_BYTES + request.len();
        (self.total_request_bytes <= MAX_TOTAL_REQUEST_BYTES).then_some(())?;
        let Some(request) = request.strip_prefix(&[DefaultRequest::PREFIX]) else {
            let Ok(Syscall::CreateCollection { .. }) = postcard::from_bytes(request) else {
                return None;
            };
            let name = LocalName { kind: NameKind::Collection, epoch: 0, counter: 0 };
            append_envelope(&SyscallResult::Name(name), response);
            return Some(());
        };
        match postcard::from_bytes(request).ok()? {
            DefaultRequest::Begin { container, field_index, is_of_container } => {
                let evaluation = self.evaluations.entry((container, field_index)).or_default();
                evaluation.is_of_container = is_of_container;
                evaluation.has_trapped |=
                    is_of_container && self.trapped_containers.contains(&container);
                let must_run = !evaluation.has_trapped && evaluation.body.is_none();
                self.running_field = must_run.then_some((container, field_index));
                append_envelope(&must_run, response);
            }
            DefaultRequest::GetEnvironment => return None,
            DefaultRequest::End(value) => {
                let body = remove_handles(value)?;
                self.evaluations.get_mut(&self.running_field.take()?)?.body = Some(body);
            }
        }
        Some(())
    }
}

impl SyscallHandler for DefaultCollector {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        match self.answer_request(request, response) {
            Some(()) => SyscallFlow::Continue,
            None => SyscallFlow::Trap { message: "the request needs a delivery".to_owned() },
        }
    }
}

/// The body of `value`, with an empty array for each collection. `None` if it holds another name.
fn remove_handles(value: Value) -> Option<Vec<u8>> {
    fn replace_names(item: &mut Item) {
        match item {
            Item::Name(_) => *item = Item::Array(Vec::new()),
            Item::Array(elements) => elements.iter_mut().for_each(replace_names),
            Item::Map(entries) => entries.iter_mut().for_each(|(_, value)| replace_names(value)),
            _ => {}
        }
    }
    if value.slots.is_empty() {
        return Some(value.body);
    }
    value.slots.iter().all(|name| name.kind == NameKind::Collection).then_some(())?;
    let mut item = decode_value(&value).ok()?;
    replace_names(&mut item);
    Some(encode_value(&item).ok()?.body)
}

//! A component's own objects: creating, loading and writing them back.

use std::cell::{Cell, RefCell};

use vatwork_abi::{LocalName, Record, Syscall, SyscallResult, Value};

use crate::{
    AnyRef, Data, Reference,
    environment::get_environment,
    record::{Stored, encode_record},
    runtime::{
        component::{DeliveryResult, Kind},
        host::{invoke_syscall, request_name},
    },
};

/// A kind of object. Implement it with [`#[object]`](macro@crate::object).
#[diagnostic::on_unimplemented(message = "`{Self}` has no #[object] impl block")]
pub trait Object: Data {
    /// The typed client.
    type Ref: OwnReference<Self>;
    /// Has a method for each `#[handler]` and `#[timer]`, which takes its context.
    type Handlers: From<Option<AnyRef>>;
    #[doc(hidden)]
    const KIND_NAME: &'static str;
    #[doc(hidden)]
    const KIND: Kind;

    /// Stores this value as a new object, which lives while anyone holds a reference to it.
    fn export(self) -> Self::Ref {
        let record = encode_record(&[], &self);
        let object = request_name(Syscall::CreateObject { kind: Self::KIND_NAME.into(), record });
        AnyRef::from_name(object).into()
    }

    /// The innermost running object of this kind, or else the root if it has this kind.
    #[track_caller]
    fn get_ref() -> Self::Ref {
        find_running_object(Self::KIND_NAME).into()
    }

    /// Builds handlers that will run on [`get_ref`](Self::get_ref).
    fn handlers() -> Self::Handlers {
        None.into()
    }

    /// Builds handlers that will run on `object`, which this component must own.
    fn handlers_for(object: Self::Ref) -> Self::Handlers {
        Some(object.into()).into()
    }
}

/// The kind of a component's root object.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a root object",
    note = "add an #[init] function to its #[object] impl block, or implement Default"
)]
pub trait RootObject: Object {
    #[doc(hidden)]
    fn run_init(arguments: &Value) -> DeliveryResult<Self>;
    #[doc(hidden)]
    fn run_on_upgrade(&mut self, arguments: &Value) -> DeliveryResult<()>;

    fn get_root() -> Self::Ref {
        AnyRef::from_name(get_environment().root).into()
    }

    /// [`OwnReference::read`] for the root.
    #[track_caller]
    fn read_root<R>(reader: impl FnOnce(&Self) -> R) -> R {
        Self::get_root().read(reader).expect(MISSING_ROOT_MESSAGE)
    }

    /// [`OwnReference::update`] for the root.
    #[track_caller]
    fn update_root<R>(updater: impl FnOnce(&mut Self) -> R) -> R {
        Self::get_root().update(updater).expect(MISSING_ROOT_MESSAGE)
    }
}

const MISSING_ROOT_MESSAGE: &str = "the root object is revoked or has another kind";

/// Synchronous access to an object that this component owns.
pub trait OwnReference<T: Object>: Reference {
    /// Runs `reader` on the object's state. Returns `None` if the object is foreign, revoked,
    /// abandoned or of another kind. Panics if the object is mutably borrowed.
    #[track_caller]
    fn read<R>(self, reader: impl FnOnce(&T) -> R) -> Option<R> {
        access_object(self.get_local_name(), Access::Shared, |state| reader(state))
    }

    /// Like [`read`](Self::read), and stores the changes. Panics if the object is borrowed.
    #[track_caller]
    fn update<R>(self, updater: impl FnOnce(&mut T) -> R) -> Option<R> {
        access_object(self.get_local_name(), Access::Exclusive, updater)
    }

    /// Frees the object's state. Later calls to it are rejected with `Revoked`.
    fn revoke(self) {
        invoke_syscall(Syscall::Revoke { object: self.get_local_name() });
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Shared,
    Exclusive,
}

struct Borrow {
    object: LocalName,
    kind: &'static str,
    access: Access,
}

thread_local! {
    /// The loaded objects, outermost first. An object that is borrowed exclusively occurs once;
    /// otherwise one copy's write would overwrite the other's.
    static BORROWS: RefCell<Vec<Borrow>> = const { RefCell::new(Vec::new()) };
    static ROOT_FALLBACK_COUNT: Cell<u32> = const { Cell::new(0) };
}

#[track_caller]
pub(crate) fn begin_borrow(object: LocalName, kind: &'static str, access: Access) {
    let is_conflict = |borrow: &Borrow| {
        borrow.object == object && (borrow.access, access) != (Access::Shared, Access::Shared)
    };
    let is_borrowed = BORROWS.with_borrow(|borrows| borrows.iter().any(is_conflict));
    assert!(!is_borrowed, "{object} of kind {kind} is already borrowed");
    BORROWS.with_borrow_mut(|borrows| borrows.push(Borrow { object, kind, access }));
}

fn end_borrow() {
    BORROWS.with_borrow_mut(Vec::pop);
}

pub(crate) fn find_borrowed_object(kind: &str) -> Option<LocalName> {
    let object = BORROWS
        .with_borrow(|borrows| Some(borrows.iter().rfind(|borrow| borrow.kind == kind)?.object));
    if object.is_none() && kind == get_environment().root_kind {
        ROOT_FALLBACK_COUNT.set(ROOT_FALLBACK_COUNT.get().wrapping_add(1));
    }
    object
}

/// How often [`find_borrowed_object`] has found none of the root's kind, modulo 2^32.
pub(crate) fn get_root_fallback_count() -> u32 {
    ROOT_FALLBACK_COUNT.get()
}

#[track_caller]
pub fn find_running_object(kind: &str) -> AnyRef {
    let (environment, running) = (get_environment(), find_borrowed_object(kind));
    match running.or((kind == environment.root_kind).then_some(environment.root)) {
        Some(object) => AnyRef::from_name(object),
        None => panic!("no object of kind {kind} is running"),
    }
}

#[track_caller]
pub(crate) fn access_object<T: Object, R>(
    object: LocalName,
    access: Access,
    operation: impl FnOnce(&mut T) -> R,
) -> Option<R> {
    Some(access_record(object, read_record(object, T::KIND_NAME)?, access, operation))
}

fn read_record(object: LocalName, expected_kind: &str) -> Option<Record> {
    match invoke_syscall(Syscall::ReadObject { object }) {
        SyscallResult::Object { kind, record } if kind == expected_kind => Some(record),
        _ => None,
    }
}

/// Runs `operation` on the state in `record`, and writes the state back only if it changed.
#[track_caller]
pub(crate) fn access_record<T: Object, R>(
    object: LocalName,
    mut record: Record,
    access: Access,
    operation: impl FnOnce(&mut T) -> R,
) -> R {
    begin_borrow(object, T::KIND_NAME, access);
    let mut state = load_state::<T>(object, &mut record);
    let result = operation(&mut state);
    if access == Access::Exclusive {
        store_state(object, &state, Some(&record));
    }
    end_borrow();
    result
}

#[inline(never)]
fn load_state<T: Object>(object: LocalName, record: &mut Record) -> T {
    let (state, replacement) = Stored::load(record);
    if let Some(replacement) = replacement {
        *record = replacement;
        invoke_syscall(Syscall::WriteObject { object, record: record.clone() });
    }
    state
}

#[inline(never)]
fn store_state<T: Object>(object: LocalName, state: &T, stored_record: Option<&Record>) {
    let record = encode_record(&[], state);
    if Some(&record.value) != stored_record.map(|stored| &stored.value) {
        invoke_syscall(Syscall::WriteObject { object, record });
    }
}

/// The `start` event: creates the root in incarnation 1, and runs `#[on_upgrade]` in later ones.
pub fn start_root<T: RootObject>(arguments: &Value) -> DeliveryResult<()> {
    let environment = get_environment();
    if environment.incarnation > 1 {
        return T::update_root(|root| root.run_on_upgrade(arguments));
    }
    begin_borrow(environment.root, T::KIND_NAME, Access::Exclusive);
    store_state(environment.root, &T::run_init(arguments)?, None);
    Ok(())
}

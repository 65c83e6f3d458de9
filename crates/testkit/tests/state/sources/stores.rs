//! The part of every generated module that is the same in all versions.
//!
//! Values enter and leave a module as integers, which `Tokens` converts without serde. So a test
//! observes what the module's Rust code sees, and every version has the same methods.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_sdk::prelude::*;

pub type Input<'a> = std::slice::Iter<'a, i128>;

pub trait Tokens: Sized {
    /// An exhausted `input` yields zeros.
    fn read(input: &mut Input) -> Self;
    fn write(&self, output: &mut Vec<i128>);

    /// Moves the first element of each `Vec` to its end, at every depth.
    fn rotate(&mut self) {}

    fn from_tokens(tokens: &[i128]) -> Self {
        Self::read(&mut tokens.iter())
    }

    fn to_tokens(&self) -> Vec<i128> {
        let mut output = Vec::new();
        self.write(&mut output);
        output
    }
}

macro_rules! implement_numbers {
    ($($number:ty),*) => {$(
        impl Tokens for $number {
            fn read(input: &mut Input) -> Self {
                input.next().map_or(0, |token| *token) as Self
            }
            fn write(&self, output: &mut Vec<i128>) {
                output.push(*self as i128);
            }
        }
    )*};
}
implement_numbers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64);

/// Strings have one length, so they sort as their numbers do.
impl Tokens for String {
    fn read(input: &mut Input) -> Self {
        format!("{:05}", u16::read(input))
    }
    fn write(&self, output: &mut Vec<i128>) {
        output.push(self.parse().unwrap_or(0));
    }
}

impl Tokens for () {
    fn read(_: &mut Input) {}
    fn write(&self, _: &mut Vec<i128>) {}
}

impl<T: Tokens> Tokens for Option<T> {
    fn read(input: &mut Input) -> Self {
        (u8::read(input) == 1).then(|| T::read(input))
    }
    fn write(&self, output: &mut Vec<i128>) {
        output.push(self.is_some().into());
        self.iter().for_each(|value| value.write(output));
    }
    fn rotate(&mut self) {
        self.iter_mut().for_each(T::rotate);
    }
}

impl<A: Tokens, B: Tokens> Tokens for (A, B) {
    fn read(input: &mut Input) -> Self {
        (A::read(input), B::read(input))
    }
    fn write(&self, output: &mut Vec<i128>) {
        self.0.write(output);
        self.1.write(output);
    }
    fn rotate(&mut self) {
        self.0.rotate();
        self.1.rotate();
    }
}

impl<T: Tokens> Tokens for Vec<T> {
    fn read(input: &mut Input) -> Self {
        let mut elements = Vec::new();
        for _ in 0..u8::read(input) {
            elements.push(T::read(input));
        }
        elements
    }
    fn write(&self, output: &mut Vec<i128>) {
        output.push(self.len() as i128);
        self.iter().for_each(|element| element.write(output));
    }
    fn rotate(&mut self) {
        let count = self.len().min(1);
        self.rotate_left(count);
        self.iter_mut().for_each(T::rotate);
    }
}

impl<T: Tokens + Ord> Tokens for BTreeSet<T> {
    fn read(input: &mut Input) -> Self {
        let mut elements = Self::new();
        for _ in 0..u8::read(input) {
            elements.insert(T::read(input));
        }
        elements
    }
    fn write(&self, output: &mut Vec<i128>) {
        output.push(self.len() as i128);
        self.iter().for_each(|element| element.write(output));
    }
}

impl<K: Tokens + Ord, V: Tokens> Tokens for BTreeMap<K, V> {
    fn read(input: &mut Input) -> Self {
        let mut entries = Self::new();
        for _ in 0..u8::read(input) {
            entries.insert(K::read(input), V::read(input));
        }
        entries
    }
    fn write(&self, output: &mut Vec<i128>) {
        output.push(self.len() as i128);
        for (key, value) in self {
            key.write(output);
            value.write(output);
        }
    }
    fn rotate(&mut self) {
        self.values_mut().for_each(V::rotate);
    }
}

/// A generic `#[data]` type.
#[data]
pub struct Wrapper<T> {
    inner: T,
}

impl<T: Tokens> Tokens for Wrapper<T> {
    fn read(input: &mut Input) -> Self {
        Self { inner: T::read(input) }
    }
    fn write(&self, output: &mut Vec<i128>) {
        self.inner.write(output);
    }
    fn rotate(&mut self) {
        self.inner.rotate();
    }
}

/// The first field is a key, and the second is a value unless stated otherwise.
#[data]
#[derive(Debug)]
pub enum Operation {
    /// Replaces the record without reading it.
    Insert(Vec<i128>, Vec<i128>),
    /// Returns the value, if there is one. For a watcher, it starts the handler instead.
    Get(Vec<i128>),
    /// Like `Get`, but returns an error, so that no migration is committed.
    Peek(Vec<i128>),
    /// Reads the record and assigns a fresh value to it. A queue pops, and pushes the value.
    Update(Vec<i128>, Vec<i128>),
    /// Removes the entry, and inserts its value under the second key. A queue pops and pushes.
    Move(Vec<i128>, Vec<i128>),
    /// Inserts a copy of the entry's value under the second key. A queue pushes a copy.
    Copy(Vec<i128>, Vec<i128>),
    /// Exchanges the values of two keys. The flag says whether they are removed or only read first.
    Swap(Vec<i128>, Vec<i128>, bool),
    /// Applies [`Tokens::rotate`] to the entry's value.
    Rotate(Vec<i128>),
    /// Returns the keys as an error.
    ListKeys,
    /// Returns what the latest handler received.
    TakeReceived,
}

pub type Rows = Vec<Vec<i128>>;
pub type Answer = Result<Rows, Rows>;

pub fn run_on_map<K: Key + Tokens, V: Data + Tokens, const IS_TRANSIENT: bool>(
    map: &mut Map<K, V, IS_TRANSIENT>,
    operation: Operation,
) -> Answer {
    let get_rows =
        |key: &[i128]| Rows::from_iter(map.get(&K::from_tokens(key)).as_ref().map(V::to_tokens));
    match operation {
        Operation::Get(key) => return Ok(get_rows(&key)),
        Operation::Peek(key) => return Err(get_rows(&key)),
        Operation::ListKeys => return Err(map.iter().map(|(key, _)| key.to_tokens()).collect()),
        Operation::Insert(key, value) => {
            _ = map.insert(&K::from_tokens(&key), V::from_tokens(&value))
        }
        Operation::Update(key, value) => {
            map.update(&K::from_tokens(&key), |stored| *stored = V::from_tokens(&value));
        }
        Operation::Move(source, destination) => {
            let value = map.remove(&K::from_tokens(&source)).unwrap();
            map.insert(&K::from_tokens(&destination), value);
        }
        Operation::Copy(source, destination) => {
            let value = map.get(&K::from_tokens(&source)).unwrap();
            map.insert(&K::from_tokens(&destination), value);
        }
        Operation::Swap(first, second, is_removed) => {
            let keys = [first, second].map(|key| K::from_tokens(&key));
            let [first, second] =
                keys.each_ref().map(|key| if is_removed { map.remove(key) } else { map.get(key) });
            map.insert(&keys[1], first.unwrap());
            map.insert(&keys[0], second.unwrap());
        }
        Operation::Rotate(key) => {
            let mut value = map.get(&K::from_tokens(&key)).unwrap();
            value.rotate();
            map.insert(&K::from_tokens(&key), value);
        }
        Operation::TakeReceived => unreachable!("a map has no handler"),
    }
    Ok(Rows::new())
}

/// A key is an element's index.
pub fn run_on_queue<V: Data + Tokens>(queue: &mut Queue<V>, operation: Operation) -> Answer {
    let pushed = match operation {
        Operation::Get(key) | Operation::Peek(key) => {
            return Err(Rows::from_iter(
                queue.iter().nth(key[0] as usize).as_ref().map(V::to_tokens),
            ));
        }
        Operation::Insert(_, value) => Some(V::from_tokens(&value)),
        Operation::Update(_, value) => queue.pop_front().map(|_| V::from_tokens(&value)),
        Operation::Move(..) => queue.pop_front(),
        Operation::Copy(..) => queue.front(),
        operation => unreachable!("a queue does not support operation={operation:?}"),
    };
    queue.push_back(pushed.unwrap());
    Ok(Rows::new())
}

/// Every element has the value `()`.
pub fn run_on_set<K: Key + Tokens, const IS_TRANSIENT: bool>(
    set: &mut Set<K, IS_TRANSIENT>,
    operation: Operation,
) -> Answer {
    match operation {
        Operation::Get(key) | Operation::Peek(key) => {
            Ok(Rows::from_iter(set.contains(&K::from_tokens(&key)).then(Vec::new)))
        }
        Operation::ListKeys => Err(set.iter().map(|key| key.to_tokens()).collect()),
        Operation::Insert(key, _) => {
            set.insert(&K::from_tokens(&key));
            Ok(Rows::new())
        }
        operation => unreachable!("a set does not support operation={operation:?}"),
    }
}

pub fn run_on_objects<T: Object + Tokens>(
    objects: &mut Map<u8, AnyRef>,
    operation: Operation,
) -> Answer {
    let find_object = |key: &[i128]| objects.get(&u8::from_tokens(key)).unwrap().cast::<T::Ref>();
    match operation {
        Operation::Get(key) => return Ok(Rows::from_iter(find_object(&key).read(T::to_tokens))),
        Operation::Peek(key) => return Err(Rows::from_iter(find_object(&key).read(T::to_tokens))),
        Operation::Insert(key, value) => {
            objects.insert(&u8::from_tokens(&key), T::from_tokens(&value).export().into());
        }
        Operation::Update(key, value) => {
            find_object(&key).update(|stored| *stored = T::from_tokens(&value));
        }
        operation => unreachable!("objects do not support operation={operation:?}"),
    }
    Ok(Rows::new())
}

/// The only key is `()`.
pub fn run_on_field<T: Tokens>(field: &mut Option<T>, operation: Operation) -> Answer {
    match operation {
        Operation::Get(_) => Ok(field.iter().map(T::to_tokens).collect()),
        Operation::Peek(_) => Err(field.iter().map(T::to_tokens).collect()),
        Operation::Insert(_, value) | Operation::Update(_, value) => {
            *field = Some(T::from_tokens(&value));
            Ok(Rows::new())
        }
        operation => unreachable!("a field does not support operation={operation:?}"),
    }
}

/// Pending watchers. Each promise's value is encoded by the version that began to watch it, as it
/// would be by a counterparty that is not upgraded.
#[data]
#[derive(Default)]
pub struct Watchers {
    pending: Map<u8, (Resolver<AnyValue>, AnyValue)>,
    pub received: Rows,
}

impl Watchers {
    pub fn run<T: Data + Tokens>(
        &mut self,
        operation: Operation,
        watch_promise: impl FnOnce(Promise<AnyValue>, T),
    ) -> Answer {
        match operation {
            Operation::Insert(key, value) => {
                let ((promise, resolver), value) = (create_promise(), T::from_tokens(&value));
                let entry = (resolver.into_durable(), AnyValue::new(&value));
                self.pending.insert(&u8::from_tokens(&key), entry);
                watch_promise(promise, value);
            }
            Operation::Get(key) => {
                let (resolver, value) = self.pending.remove(&u8::from_tokens(&key)).unwrap();
                let _ = resolver.resolve(value);
            }
            Operation::TakeReceived => return Ok(std::mem::take(&mut self.received)),
            operation => unreachable!("watchers do not support operation={operation:?}"),
        }
        Ok(Rows::new())
    }
}

//! A guest that makes random syscalls, and asserts the guarantees that it can observe.

use std::{cell::RefCell, collections::BTreeSet};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, *};

use crate::support::*;

pub const COMPONENT_COUNT: usize = 6;
const COPYABLE: [NameKind; 4] =
    [NameKind::Object, NameKind::Promise, NameKind::Component, NameKind::Proof];

/// What the guests of one run have seen, in committed and uncommitted deliveries.
#[derive(Default)]
pub struct Observations {
    pub issued_names: BTreeSet<(usize, u64, u64)>,
    /// Components whose termination was requested.
    pub terminated: BTreeSet<usize>,
    pub rejection_kinds: BTreeSet<&'static str>,
}

/// The arguments of `start` and `step`, and the context of the handler.
#[derive(Default, Serialize, Deserialize)]
pub struct Step {
    pub seed: u64,
    /// Decreases with each hop, so that the traffic ends.
    pub depth: u32,
    pub names: Vec<Slot>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Root {
    index: usize,
    collections: Vec<Slot>,
    peers: Vec<Slot>,
    /// Numbered messages to and from each peer.
    pub sent: [u64; COMPONENT_COUNT],
    pub received: [u64; COMPONENT_COUNT],
}

pub fn create_random_manifest(version: u32) -> Manifest {
    create_manifest(&["step", "numbered", "introduce", "report"], &["step"], version)
}

pub fn run_random_guest(
    observations: &RefCell<Observations>,
    guest: &mut Guest,
    event: Event,
) -> GuestResult {
    let root = match guest.run_syscall(Syscall::ReadObject { object: guest.root })? {
        SyscallResult::Object { record, .. } => from_value(&record.value),
        _ => Root::default(),
    };
    let mut run = Run {
        observations,
        guest,
        root,
        random: ChaCha8Rng::seed_from_u64(0),
        names: Vec::new(),
        depth: 0,
    };
    let completion = run.handle_event(event)?;
    run.guest.run_syscall(Syscall::WriteObject {
        object: run.guest.root,
        record: to_record(&run.root),
    })?;
    Ok(completion)
}

struct Run<'a, 'g> {
    observations: &'a RefCell<Observations>,
    guest: &'a mut Guest<'g>,
    root: Root,
    random: ChaCha8Rng,
    /// The names that this delivery has come across.
    names: Vec<LocalName>,
    depth: u32,
}

impl Run<'_, '_> {
    fn handle_event(&mut self, event: Event) -> GuestResult {
        match event {
            Event::Start { arguments } if self.guest.incarnation == 1 => {
                self.root.index = from_value(&arguments);
                for durability in [Durability::Durable, Durability::Transient] {
                    let collection = self.create_name(Syscall::CreateCollection {
                        durability,
                        schema: Some("entry".into()),
                    })?;
                    self.root.collections.push(Slot(collection));
                }
            }
            Event::Start { arguments } => return self.run_step(from_value(&arguments)),
            Event::Message { object, method, arguments, record, .. } => match method.as_str() {
                "introduce" => self.root.peers = from_value(&arguments),
                "report" => {
                    return Ok(Completion::Return(to_value(Root {
                        sent: self.root.sent,
                        received: self.root.received,
                        ..Root::default()
                    })));
                }
                "numbered" => {
                    let (sender, number): (usize, u64) = from_value(&arguments);
                    self.root.received[sender] += 1;
                    assert_eq!(
                        number, self.root.received[sender],
                        "message of sender={sender} is out of order"
                    );
                }
                _ => {
                    self.names.extend(record.value.slots.into_iter().chain([object]));
                    return self.run_step(from_value(&arguments));
                }
            },
            Event::Notification { context, outcomes, .. } => {
                outcomes.into_iter().for_each(|outcome| self.observe_outcome(outcome));
                return self.run_step(from_value(&context.value));
            }
            Event::Migration { record, .. } => return Ok(Completion::Return(record.value)),
        }
        Ok(Completion::Return(Value::null()))
    }

    fn observe_outcome(&mut self, outcome: Outcome) {
        match outcome {
            Ok(value) => self.names.extend(value.slots),
            Err(rejection) => {
                self.observations
                    .borrow_mut()
                    .rejection_kinds
                    .insert(rejection.reason.get_kind_name());
                self.names.extend(rejection.iter_slots());
            }
        }
    }

    fn run_step(&mut self, step: Step) -> GuestResult {
        (self.random, self.depth) = (ChaCha8Rng::seed_from_u64(step.seed), step.depth);
        let peer = self.root.peers.choose(&mut self.random);
        self.names
            .extend(step.names.iter().chain(&self.root.collections).chain(peer).map(|slot| slot.0));
        let error = self.choose_result();
        self.check_proofs()?;
        for _ in 0..self.random.random_range(2..12) {
            match self.random.random_range(0..20) {
                0 => self.guest.yield_thread()?,
                1..=8 if self.depth > 0 => self.use_messaging()?,
                1..=11 => self.use_promises()?,
                12..=14 => self.use_objects()?,
                _ => self.use_collections()?,
            }
        }
        match self.random.random_range(0..20) {
            0 => Err(Interrupt::Trap("random".into())),
            1 => Ok(Completion::Abort(Failure { error, causes: Vec::new() })),
            _ => Ok(Completion::Return(self.choose_result())),
        }
    }

    fn check_proofs(&mut self) -> GuestResult<()> {
        let Some(proof) = self.choose_name(&[NameKind::Proof]) else { return Ok(()) };
        for (index, peer) in self.root.peers.iter().enumerate() {
            if self.guest.run_syscall(Syscall::CheckProof { proof, object: peer.0 })?
                == SyscallResult::Flag(true)
            {
                assert!(
                    self.observations.borrow().terminated.contains(&index),
                    "proof for live component={index}"
                );
            }
        }
        Ok(())
    }

    fn choose_name(&mut self, kinds: &[NameKind]) -> Option<LocalName> {
        let candidates: Vec<_> =
            self.names.iter().filter(|name| kinds.contains(&name.kind)).collect();
        candidates.choose(&mut self.random).map(|name| **name)
    }

    fn choose_result(&mut self) -> Value {
        self.choose_name(&COPYABLE).map_or(Value::null(), Value::from_slot)
    }

    fn create_step(&mut self, is_sent: bool) -> Step {
        let names = self.names.choose_multiple(&mut self.random, 3).copied();
        let names = names.filter(|name| {
            !is_sent || !matches!(name.kind, NameKind::Collection | NameKind::Timer)
        });
        Step {
            names: names.map(Slot).collect(),
            seed: self.random.random(),
            depth: self.depth.saturating_sub(1),
        }
    }

    fn create_name(&mut self, syscall: Syscall) -> GuestResult<LocalName> {
        let is_replaying = self.guest.is_replaying();
        let name = self.guest.obtain_name(syscall)?;
        let is_fresh = self.observations.borrow_mut().issued_names.insert((
            self.root.index,
            name.epoch,
            name.counter,
        ));
        assert!(is_fresh || is_replaying, "name={name} was issued twice");
        self.names.push(name);
        Ok(name)
    }

    fn run_syscall(&mut self, syscall: Option<Syscall>) -> GuestResult<()> {
        match syscall.map(|syscall| self.guest.run_syscall(syscall)).transpose()? {
            Some(SyscallResult::Name(name)) => self.names.push(name),
            Some(SyscallResult::Promise { promise, resolver }) => {
                self.names.extend([promise, resolver])
            }
            Some(SyscallResult::Object { record, .. } | SyscallResult::Record(record)) => {
                self.names.extend(record.value.slots)
            }
            _ => {}
        }
        Ok(())
    }

    fn use_messaging(&mut self) -> GuestResult<()> {
        let (handler, context) = ("step".to_owned(), to_record(self.create_step(false)));
        match self.random.random_range(0..8) {
            0 => {
                let delay_us = self.random.random_range(0..300_000);
                self.create_name(Syscall::SetTimer { delay_us, handler, context }).map(drop)
            }
            1 => {
                let promises =
                    (0..2).filter_map(|_| self.choose_name(&[NameKind::Promise])).collect();
                self.run_syscall(Some(Syscall::Watch { promises, handler, context }))
            }
            2 | 3 => {
                let peer = self.random.random_range(0..COMPONENT_COUNT);
                self.root.sent[peer] += 1;
                let (target, arguments) =
                    (self.root.peers[peer].0, to_value((self.root.index, self.root.sent[peer])));
                self.run_syscall(Some(Syscall::Send {
                    target,
                    method: "numbered".into(),
                    arguments,
                    reply: ReplyMode::OneWay,
                }))
            }
            choice => {
                let Some(target) = self.choose_name(&[NameKind::Object, NameKind::Promise]) else {
                    return Ok(());
                };
                let (method, arguments) = ("step".to_owned(), to_value(self.create_step(true)));
                if choice == 4 {
                    let resolver = self.choose_name(&[NameKind::Resolver]);
                    let reply = resolver
                        .map_or(ReplyMode::OneWay, |resolver| ReplyMode::Forward { resolver });
                    return self.run_syscall(Some(Syscall::Send {
                        target,
                        method,
                        arguments,
                        reply,
                    }));
                }
                let promises = vec![self.create_name(Syscall::Send {
                    target,
                    method,
                    arguments,
                    reply: ReplyMode::Promise,
                })?];
                self.run_syscall(Some(Syscall::Watch { promises, handler, context }))
            }
        }
    }

    fn use_promises(&mut self) -> GuestResult<()> {
        let resolver = self.choose_name(&[NameKind::Resolver]);
        let resolution =
            match (self.random.random_range(0..3), self.choose_name(&[NameKind::Promise])) {
                (0, Some(promise)) => Resolution::Follow { promise },
                (1, _) => {
                    Resolution::Reject(Failure { error: self.choose_result(), causes: Vec::new() })
                }
                _ => Resolution::Fulfill(self.choose_result()),
            };
        let syscall = match self.random.random_range(0..8) {
            0 | 1 => Some(Syscall::TakeResolver),
            2 => Some(Syscall::CreatePromise),
            3 => resolver.map(|resolver| Syscall::MakeResolverDurable { resolver }),
            4 => self.choose_name(&[NameKind::Object]).map(|object| Syscall::Monitor { object }),
            5 => self.choose_name(&[NameKind::Timer]).map(|timer| Syscall::CancelTimer { timer }),
            _ => resolver.map(|resolver| Syscall::Resolve { resolver, resolution }),
        };
        self.run_syscall(syscall)
    }

    fn use_objects(&mut self) -> GuestResult<()> {
        let record = to_record(self.create_step(false));
        if let Some(object) =
            self.choose_name(&[NameKind::Object]).filter(|object| *object != self.guest.root)
            && self.guest.run_syscall(Syscall::ReadObject { object })? != SyscallResult::Absent
        {
            let is_revoked = self.random.random_bool(0.4);
            return self.run_syscall(Some(if is_revoked {
                Syscall::Revoke { object }
            } else {
                Syscall::WriteObject { object, record }
            }));
        }
        let kind = if self.random.random() { "durable" } else { "transient" };
        self.create_name(Syscall::CreateObject { kind: kind.into(), record }).map(drop)
    }

    fn use_collections(&mut self) -> GuestResult<()> {
        let collection = self.choose_name(&[NameKind::Collection]).unwrap();
        let key = vec![self.random.random_range(0..6)].into();
        let syscall = match self.random.random_range(0..12) {
            0 => Syscall::CreateCollection { durability: Durability::Durable, schema: None },
            1 => Syscall::CreateCollection { durability: Durability::Transient, schema: None },
            2 => Syscall::RemoveEntry { collection, key },
            3..=6 => Syscall::GetEntry { collection, key },
            _ => Syscall::PutEntry { collection, key, record: to_record(self.create_step(false)) },
        };
        self.run_syscall(Some(syscall))
    }
}

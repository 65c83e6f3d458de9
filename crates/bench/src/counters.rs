//! The `call`, `chain` and `hub` workloads, which all use `examples/bench-counter`.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use anyhow::{Context as _, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;
use vatwork_checker::{Actor, Event, MessageId, Name, Version};
use vatwork_client::{NoArguments, Operator, Reference, Session, SessionOptions, SpawnOptions};
use vatwork_types::{ComponentId, ShardId, session::Capability};

use crate::{
    payload::create_payload,
    workload::{
        Completion, Context, Figures, KeySampler, Random, Recorder, SessionPlacement, Timeline,
        Worker, Workload, map_concurrently,
    },
};

const COMPONENT_COUNT_AT_SCALE_1: f64 = 6000.0;
const RATE_AT_SCALE_1: f64 = 25_000.0;
/// The module has one version.
const MODULE: u32 = 1;

/// The number of additions so far, their total, and the incarnation that answered.
type Receipt = (u32, u64, u32);

#[derive(Serialize)]
struct StartArguments {
    successor: Option<Reference>,
}

#[derive(Serialize)]
struct AddArguments {
    payload: String,
}

/// Chains of counters. A call to the head of a chain passes through each of its counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counters {
    /// Many chains of one counter.
    Call,
    /// Many chains of three counters.
    Chain,
    /// One counter.
    Hub,
}

impl Counters {
    fn get_chain_length(self) -> u32 {
        if self == Self::Chain { 3 } else { 1 }
    }

    fn get_chain_count(self, scale: f64) -> usize {
        let chain_count = COMPONENT_COUNT_AT_SCALE_1 * scale / f64::from(self.get_chain_length());
        if self == Self::Hub { 1 } else { chain_count.round() as usize }
    }
}

pub struct Controller {
    operator: Operator,
    session: Session,
    /// A counter's actor is `chain_index * chain_length + depth`, and a head's depth is 0.
    counters: Vec<(Actor, vatwork_client::Deployment)>,
}

impl Workload for Counters {
    /// The head of each chain.
    type Deployment = Vec<ComponentId>;
    type Controller = Controller;
    type Worker = CounterWorker;

    fn get_name(&self) -> &'static str {
        match self {
            Self::Call => "call",
            Self::Chain => "chain",
            Self::Hub => "hub",
        }
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &["call"]
    }

    fn get_messages_per_operation(&self) -> f64 {
        self.get_chain_length().into()
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        RATE_AT_SCALE_1 * scale
    }

    async fn deploy(&self, context: &Context) -> Result<(Vec<ComponentId>, Controller)> {
        let (chain_count, length) =
            (self.get_chain_count(context.options.scale), self.get_chain_length());
        context.report_progress(format!("Spawning {} counters", chain_count * length as usize));
        let module = context.upload_module("bench_counter").await?;
        let operator = Operator::new(&context.client);
        let session = context.client.open_session(SessionOptions::default()).await?;
        let labels = BTreeMap::from([("workload".to_owned(), self.get_name().to_owned())]);
        let options =
            SpawnOptions { labels, session: Some(session.clone()), ..SpawnOptions::default() };
        let mut random = context.create_random();

        let mut counters = Vec::new();
        let mut heads = Vec::new();
        let mut successors = vec![None; chain_count];
        for depth in (0..length).rev() {
            let mut spawned = map_concurrently(successors, async |successor| {
                Ok(operator.spawn(module, &StartArguments { successor }, options.clone()).await?)
            })
            .await?;
            // Otherwise round-robin placement could put every chain in a single shard.
            spawned.shuffle(&mut random);
            successors = spawned.iter().map(|counter| Some(counter.root.clone())).collect();
            heads = spawned.iter().map(|counter| counter.component).collect();
            counters.extend((depth..).step_by(length as usize).zip(spawned));
        }
        for (actor, _) in &counters {
            let version = Version { incarnation: 1, module: MODULE };
            context.recorder.record(Event::Started { component: *actor, version });
        }
        Ok((heads, Controller { operator, session, counters }))
    }

    async fn create_worker(
        &self,
        context: &Context,
        heads: &Vec<ComponentId>,
    ) -> Result<CounterWorker> {
        let all_shards: Vec<_> = context.client.get_topology().iter_kernel_shards().collect();
        let mut random = context.create_random();
        let choose_shard = |head: &ComponentId| match context.options.sessions {
            SessionPlacement::TargetShard => head.shard,
            SessionPlacement::AnyShard => *all_shards.choose(&mut random).unwrap_or(&head.shard),
        };
        let shards: Vec<_> = heads.iter().map(choose_shard).collect();
        let sessions = open_sessions(context, &shards).await?;

        let streams = map_concurrently(heads.iter().enumerate(), async |(index, head)| {
            let (sender, session) = &sessions[&shards[index]];
            let root = session.import(Capability::Root(*head)).await?;
            let name = Name { epoch: root.get_name().epoch, counter: root.get_name().counter };
            context.recorder.record(Event::NameBound {
                holder: *sender,
                name,
                identity: index as u64,
            });
            let head_actor = index as Actor * self.get_chain_length();
            Ok(Rc::new(Stream {
                sender: *sender,
                counters: head_actor..head_actor + self.get_chain_length(),
                root,
                recorder: context.recorder.clone(),
                sent_count: Cell::new(0),
                acknowledged_count: Cell::new(0),
            }))
        })
        .await?;
        Ok(CounterWorker {
            sampler: context.create_key_sampler(heads.len()),
            sessions: sessions.into_values().map(|(_, session)| session).collect(),
            streams,
        })
    }

    async fn run_scenario(
        &self,
        _: &Context,
        _: &Vec<ComponentId>,
        _: &mut Controller,
    ) -> Result<()> {
        Ok(())
    }

    /// Also terminates the counters, so that runs on one cluster do not accumulate components.
    async fn audit(
        &self,
        context: &Context,
        _: &Vec<ComponentId>,
        controller: Controller,
        _: &Timeline,
    ) -> Result<Figures> {
        let Controller { operator, session, counters } = controller;
        map_concurrently(&counters, async |&(actor, ref counter)| {
            let (count, total, _): Receipt =
                counter.root.call("get_receipt", &NoArguments {}).await?;
            context.recorder.record(Event::DeliveryCount { target: actor, count });
            context.recorder.record(Event::CounterRead { counter: actor, count, total });
            if (actor + 1) % self.get_chain_length() != 0 {
                let (sender, target) = (actor, actor + 1);
                let event = Event::StreamSent { sender, target, count, unacknowledged_count: 0 };
                context.recorder.record(event);
            }
            Ok(operator.terminate(counter.component, "the benchmark has finished").await?)
        })
        .await?;
        session.close().await?;
        Ok(Figures::from_iter([("component_count".to_owned(), counters.len().into())]))
    }
}

/// Opens one session in each distinct shard of `shards`.
async fn open_sessions(
    context: &Context,
    shards: &[ShardId],
) -> Result<BTreeMap<ShardId, (Actor, Session)>> {
    let distinct_shards: BTreeSet<_> = shards.iter().copied().collect();
    let sessions = map_concurrently(distinct_shards, async |shard| {
        Ok((shard, (context.allocate_session_actor(), context.open_session(shard).await?)))
    });
    Ok(sessions.await?.into_iter().collect())
}

/// The calls from one session to one chain.
struct Stream {
    sender: Actor,
    /// The actors of the chain, head first.
    counters: Range<Actor>,
    root: Reference,
    recorder: Recorder,
    sent_count: Cell<u32>,
    /// The highest sequence number that was answered. The kernel saves a session's calls in order.
    acknowledged_count: Cell<u32>,
}

/// A call in flight. If it is dropped before its reply is recorded, its outcome is unknown.
struct Call {
    stream: Rc<Stream>,
    sequence: u32,
    amount: u64,
    is_answered: bool,
}

impl Call {
    fn get_message_id(&self) -> MessageId {
        let Stream { sender, counters, .. } = &*self.stream;
        MessageId { sender: *sender, target: counters.start, sequence: self.sequence }
    }

    fn record_reply(mut self, receipts: &[Receipt]) -> Result<Completion> {
        let Stream { counters, recorder, acknowledged_count, .. } = &*self.stream;
        ensure!(
            receipts.len() == counters.len(),
            "counters={counters:?} gave receipts={receipts:?}"
        );
        let mut message = self.get_message_id();
        for &(position, total, incarnation) in receipts.iter().rev() {
            let (counter, version) = (message.target, Version { incarnation, module: MODULE });
            recorder.record(Event::Delivered { message, position, version });
            recorder.record(Event::CounterAdded { counter, position, amount: self.amount, total });
            // A counter sends one message for each delivery, so its position numbers that stream.
            message = MessageId { sender: counter, target: counter + 1, sequence: position };
        }
        acknowledged_count.set(acknowledged_count.get().max(self.sequence));
        self.is_answered = true;
        Ok(Completion { class: 0, message_count: receipts.len() as u32 })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if !self.is_answered {
            let message = self.get_message_id();
            self.stream.recorder.record(Event::Unconfirmed { message, may_be_delivered: true });
        }
    }
}

pub struct CounterWorker {
    sampler: KeySampler,
    sessions: Vec<Session>,
    /// One for each chain.
    streams: Vec<Rc<Stream>>,
}

impl Worker for CounterWorker {
    fn start_operation(
        &mut self,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let stream = self.streams[self.sampler.sample_index(random)].clone();
        let payload = create_payload(random);
        let amount = payload.bytes().map(u64::from).sum();
        let reply = stream.root.call::<Vec<Receipt>>("add", &AddArguments { payload });
        stream.sent_count.update(|count| count + 1);
        let call = Call { sequence: stream.sent_count.get(), stream, amount, is_answered: false };
        async move {
            let receipts = reply.await.with_context(|| format!("{:?}", call.get_message_id()))?;
            call.record_reply(&receipts)
        }
    }

    async fn finish(self) -> Result<()> {
        for stream in &self.streams {
            let count = stream.acknowledged_count.get();
            stream.recorder.record(Event::StreamSent {
                sender: stream.sender,
                target: stream.counters.start,
                count,
                unacknowledged_count: stream.sent_count.get() - count,
            });
        }
        map_concurrently(self.sessions, async |session| Ok(session.close().await?)).await?;
        Ok(())
    }
}

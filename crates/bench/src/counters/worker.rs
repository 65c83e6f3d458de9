//! Calls the chains through either interface.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Result, bail};
use futures::FutureExt;
use rand::{Rng, seq::IndexedRandom};
use rand_distr::weighted::WeightedAliasIndex;
use serde::{Deserialize, Serialize};
use vatwork_checker::{Actor, Event, Name};
use vatwork_client::{Error, Reference, Session};
use vatwork_types::{ComponentId, ShardId, session::Capability};

use super::{population::get_component_name, stream::Stream};
use crate::{
    Interface,
    http::HttpClient,
    workload::{
        Completion, Context, KeySampler, Partition, Random, SessionPlacement, Worker,
        map_concurrently, payload::create_sized_payload,
    },
};

/// Counters that each pass a call on to the next.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chain {
    pub head: ComponentId,
    /// The actors, head first. Chains can share every counter but their heads.
    pub counters: Vec<Actor>,
    /// The latency class of its calls.
    pub class: usize,
    /// Overrides `--sessions`.
    pub session_shard: Option<ShardId>,
}

/// Chains that receive `share` of all calls, divided among them by `--distribution`.
#[derive(Serialize, Deserialize)]
pub struct ChainGroup {
    pub share: f64,
    pub chains: Vec<Chain>,
}

#[derive(Serialize)]
struct AddArguments {
    payload: String,
}

/// The way to one chain.
enum Route {
    Session { root: Reference, stream: Rc<Stream> },
    Http(Rc<HttpRoute>),
}

struct HttpRoute {
    client: Rc<HttpClient>,
    name: String,
    chain: Chain,
    /// Concurrent HTTP requests have no order, so each of these streams has one call at a time.
    idle_streams: RefCell<Vec<Rc<Stream>>>,
}

pub struct CounterWorker {
    context: Rc<Context>,
    group_indexes: WeightedAliasIndex<f64>,
    /// For each group, the index of its first chain, and the sampler of its chains.
    samplers: Vec<(usize, KeySampler)>,
    partition: Partition,
    /// The shard of each chain's head.
    shards: Vec<ShardId>,
    sessions: Vec<Session>,
    /// One for each chain.
    routes: Vec<Route>,
}

impl CounterWorker {
    pub(super) async fn connect(context: &Context, groups: &[ChainGroup]) -> Result<Self> {
        let chains: Vec<_> = groups.iter().flat_map(|group| &group.chains).collect();
        let (routes, sessions) = match context.options.interface {
            Interface::Grpc => create_session_routes(context, &chains).await?,
            Interface::Http | Interface::HttpKeyed => {
                (create_http_routes(context, &chains).await?, Vec::new())
            }
        };
        let (mut samplers, mut weights) = (Vec::new(), Vec::new());
        for group in groups {
            let (first_index, sampler) =
                (weights.len(), context.create_key_sampler(group.chains.len()));
            weights
                .extend(sampler.iter_probabilities().map(|probability| probability * group.share));
            samplers.push((first_index, sampler));
        }
        let group_indexes =
            WeightedAliasIndex::new(groups.iter().map(|group| group.share).collect())?;
        let shards: Vec<_> = chains.iter().map(|chain| chain.head.shard).collect();
        let partition = context.create_partition(shards.iter().copied().zip(weights));
        let context = Rc::new(context.clone());
        Ok(Self { context, group_indexes, samplers, partition, shards, sessions, routes })
    }

    fn start_http_call(
        &self,
        route: Rc<HttpRoute>,
        arguments: AddArguments,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let context = self.context.clone();
        async move {
            let Some(_permit) = route.client.reserve_connection().await else {
                return Ok(Completion::Unsent);
            };
            let stream = route.idle_streams.borrow_mut().pop().unwrap_or_else(|| {
                Stream::new(
                    context.allocate_session_actor(),
                    &route.chain,
                    context.recorder.clone(),
                )
            });
            let call = stream.start_call(&arguments.payload);
            let reply = route.client.call_method(&route.name, "add", &arguments).await?;
            let completion = call.record_reply(reply)?;
            route.idle_streams.borrow_mut().push(stream);
            Ok(completion)
        }
    }
}

impl Worker for CounterWorker {
    fn start_operation(
        &mut self,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let index = loop {
            let (first_index, sampler) = &self.samplers[random.sample(&self.group_indexes)];
            let index = first_index + sampler.sample_index(random);
            if self.partition.accept_operation(self.shards[index], random) {
                break index;
            }
        };
        let payload = create_sized_payload(random, self.context.options.payload_bytes);
        let arguments = AddArguments { payload };
        match &self.routes[index] {
            Route::Session { root, stream } => {
                let reply = root.call("add", &arguments);
                // A call that the client refuses at once is no part of the stream.
                let call = reply.get_sequence().map(|_| stream.start_call(&arguments.payload));
                let record_reply = |reply| match (call, reply) {
                    (Some(call), reply) => call.record_reply(reply),
                    (None, Err(Error::Overloaded { retry_after, .. })) => {
                        Ok(Completion::Refused { retry_after })
                    }
                    (None, reply) => bail!("the call was not submitted: reply={reply:?}"),
                };
                reply.map(record_reply).left_future()
            }
            // Boxing keeps the future of the other arm small.
            Route::Http(route) => {
                Box::pin(self.start_http_call(route.clone(), arguments)).right_future()
            }
        }
    }

    async fn finish(self) -> Result<()> {
        map_concurrently(self.sessions, async |session| Ok(session.close().await?)).await?;
        Ok(())
    }
}

async fn create_http_routes(context: &Context, chains: &[&Chain]) -> Result<Vec<Route>> {
    let client = Rc::new(HttpClient::connect(context).await?);
    let create_route = |&chain: &&Chain| {
        let (client, name, chain) = (client.clone(), get_component_name(chain.head), chain.clone());
        Route::Http(Rc::new(HttpRoute { client, name, chain, idle_streams: RefCell::default() }))
    };
    Ok(chains.iter().map(create_route).collect())
}

async fn create_session_routes(
    context: &Context,
    chains: &[&Chain],
) -> Result<(Vec<Route>, Vec<Session>)> {
    let all_shards: Vec<_> = context.client.get_topology().iter_kernel_shards().collect();
    let mut random = context.create_random();
    let choose_shard = |Chain { head, session_shard, .. }: &&Chain| match (
        session_shard,
        context.options.sessions,
    ) {
        (Some(shard), _) => *shard,
        (None, SessionPlacement::TargetShard) => head.shard,
        (None, SessionPlacement::AnyShard) => {
            *all_shards.choose(&mut random).unwrap_or(&head.shard)
        }
    };
    let shards: Vec<_> = chains.iter().map(choose_shard).collect();
    let sessions = open_sessions(context, &shards).await?;

    let routes = map_concurrently(chains.iter().enumerate(), async |(index, chain)| {
        let (holder, ref session) = sessions[&shards[index]];
        let root = session.import(Capability::Root(chain.head)).await?;
        let name = Name { epoch: root.get_name().epoch, counter: root.get_name().counter };
        context.recorder.record(Event::NameBound { holder, name, identity: index as u64 });
        let stream = Stream::new(holder, chain, context.recorder.clone());
        Ok(Route::Session { root, stream })
    })
    .await?;
    Ok((routes, sessions.into_values().map(|(_, session)| session).collect()))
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

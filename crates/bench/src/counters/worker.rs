//! Calls the chains through either interface.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Result, bail};
use futures::FutureExt;
use rand::seq::IndexedRandom;
use serde::Serialize;
use vatwork_checker::{Actor, Event, Name};
use vatwork_client::{Error, Reference, Session};
use vatwork_types::{ComponentId, ShardId, session::Capability};

use super::{Counters, get_component_name, stream::Stream};
use crate::{
    Interface,
    http::HttpClient,
    workload::{
        Completion, Context, KeySampler, Partition, Random, SessionPlacement, Worker,
        map_concurrently, payload::create_sized_payload,
    },
};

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
    /// Concurrent HTTP requests have no order, so each of these streams has one call at a time.
    idle_streams: RefCell<Vec<Rc<Stream>>>,
}

pub struct CounterWorker {
    workload: Counters,
    context: Rc<Context>,
    sampler: KeySampler,
    partition: Partition,
    /// The shard of each chain's head.
    shards: Vec<ShardId>,
    sessions: Vec<Session>,
    /// One for each chain.
    routes: Vec<Route>,
}

impl CounterWorker {
    pub(super) async fn connect(
        workload: Counters,
        context: &Context,
        heads: &[ComponentId],
    ) -> Result<Self> {
        let (routes, sessions) = match context.options.interface {
            Interface::Grpc => create_session_routes(workload, context, heads).await?,
            Interface::Http | Interface::HttpKeyed => {
                (create_http_routes(context, heads).await?, Vec::new())
            }
        };
        let sampler = context.create_key_sampler(heads.len());
        let shards: Vec<_> = heads.iter().map(|head| head.shard).collect();
        let partition =
            context.create_partition(shards.iter().copied().zip(sampler.iter_probabilities()));
        let context = Rc::new(context.clone());
        Ok(Self { workload, context, sampler, partition, shards, sessions, routes })
    }

    fn start_http_call(
        &self,
        index: usize,
        route: Rc<HttpRoute>,
        arguments: AddArguments,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let (context, actors) = (self.context.clone(), self.workload.get_actors(index));
        async move {
            let Some(_permit) = route.client.reserve_connection().await else {
                return Ok(Completion::Unsent);
            };
            let stream = route.idle_streams.borrow_mut().pop().unwrap_or_else(|| {
                Stream::new(context.allocate_session_actor(), actors, context.recorder.clone())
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
            let index = self.sampler.sample_index(random);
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
                    (None, Err(Error::Overloaded { retry_after })) => {
                        Ok(Completion::Refused { retry_after })
                    }
                    (None, reply) => bail!("the call was not submitted: reply={reply:?}"),
                };
                reply.map(record_reply).left_future()
            }
            // Boxing keeps the future of the other arm small.
            Route::Http(route) => {
                Box::pin(self.start_http_call(index, route.clone(), arguments)).right_future()
            }
        }
    }

    async fn finish(self) -> Result<()> {
        map_concurrently(self.sessions, async |session| Ok(session.close().await?)).await?;
        Ok(())
    }
}

async fn create_http_routes(context: &Context, heads: &[ComponentId]) -> Result<Vec<Route>> {
    let client = Rc::new(HttpClient::connect(context).await?);
    let create_route = |head: &ComponentId| {
        let (client, name) = (client.clone(), get_component_name(*head));
        Route::Http(Rc::new(HttpRoute { client, name, idle_streams: RefCell::default() }))
    };
    Ok(heads.iter().map(create_route).collect())
}

async fn create_session_routes(
    workload: Counters,
    context: &Context,
    heads: &[ComponentId],
) -> Result<(Vec<Route>, Vec<Session>)> {
    let all_shards: Vec<_> = context.client.get_topology().iter_kernel_shards().collect();
    let mut random = context.create_random();
    let choose_shard = |head: &ComponentId| match context.options.sessions {
        SessionPlacement::TargetShard => head.shard,
        SessionPlacement::AnyShard => *all_shards.choose(&mut random).unwrap_or(&head.shard),
    };
    let shards: Vec<_> = heads.iter().map(choose_shard).collect();
    let sessions = open_sessions(context, &shards).await?;

    let routes = map_concurrently(heads.iter().enumerate(), async |(index, head)| {
        let (holder, ref session) = sessions[&shards[index]];
        let root = session.import(Capability::Root(*head)).await?;
        let name = Name { epoch: root.get_name().epoch, counter: root.get_name().counter };
        context.recorder.record(Event::NameBound { holder, name, identity: index as u64 });
        let stream = Stream::new(holder, workload.get_actors(index), context.recorder.clone());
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

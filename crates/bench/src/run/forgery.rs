//! Evidence for G7 that every run collects: sessions use names that only another session holds.

use anyhow::Result;
use vatwork_checker::{Event, Name};
use vatwork_client::{Error, NoArguments};
use vatwork_types::{request::RequestError, session::Capability};

use crate::workload::{Context, map_concurrently};

pub(crate) async fn probe_forged_names(context: &Context) -> Result<()> {
    let topology = context.client.get_topology();
    map_concurrently(topology.iter_kernel_shards(), async |shard| {
        let (holder, forger) =
            (context.open_session(shard).await?, context.open_session(shard).await?);
        let spawner = holder.import(Capability::Spawner).await?;
        let name = spawner.get_name();
        // A rejection, such as `NoSuchMethod`, would show that the call reached the spawner.
        let was_refused = match forger.restore_reference(name).call("probe", &NoArguments {}).await
        {
            Err(Error::Refused(RequestError::Invalid { .. })) => true,
            Ok(()) | Err(Error::Rejected(_) | Error::Codec(_)) => false,
            Err(error) => return Err(error.into()),
        };
        context.recorder.record(Event::ForgedNameUsed {
            holder: context.allocate_session_actor(),
            name: Name { epoch: name.epoch, counter: name.counter },
            was_refused,
        });
        holder.close().await?;
        Ok(forger.close().await?)
    })
    .await?;
    Ok(())
}

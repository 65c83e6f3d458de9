//! Reads a stream for an HTTP or gRPC caller, with the client library's reader.

use std::sync::Arc;

use vatwork_client::{Error, StreamError, StreamOptions, StreamPage};
use vatwork_types::ShardId;

use crate::{Gateway, authentication::Caller};

impl Gateway {
    pub(crate) async fn read_stream(
        &self,
        caller: &Arc<Caller>,
        name: &str,
        options: &StreamOptions,
    ) -> Result<StreamPage, StreamError> {
        caller.check_stream(name)?;
        let client = &self.get_local_client(caller).await?.client;
        // The local client's topology has no shards.
        let list_shards = || {
            let map = self.0.tables.lock().map.clone().unwrap_or_default();
            map.shards.keys().copied().filter(|shard| *shard != ShardId::CONTROL).collect()
        };
        let result = tokio::select! {
            result = client.read_stream_from(name, options, list_shards) => result,
            // A waiting read would delay the stop, and any other node can repeat it.
            () = self.wait_until_stopping() => Err(Error::Unreachable(self.format_shutdown_message()).into()),
        };
        // The local client reports a refused token only after repeated attempts.
        self.check_caller(caller).map_err(Error::from)?;
        result
    }
}

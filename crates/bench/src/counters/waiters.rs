//! Calls that wait for a `bench-service`, and the storm of retries after its upgrade.

use anyhow::Result;
use serde::Serialize;
use vatwork_client::{NoArguments, Reference};

use super::population::{Counter, Population, call_method, run_in_batches};
use crate::workload::polling::{run_concurrently, wait_for_value};

const SUBSCRIBER_CONCURRENCY: usize = 4;

pub struct Waiters {
    hub: Counter,
    /// The object of `hub` that the waiters call.
    notifier: Reference,
    waiter_count: u64,
}

impl Waiters {
    /// Each of `subscribers` makes its number of calls. With `is_shared`, the hub answers all with
    /// one promise.
    pub async fn subscribe(
        hub: &Counter,
        subscribers: &[(Counter, u64)],
        is_shared: bool,
    ) -> Result<Self> {
        #[derive(Serialize)]
        struct Arguments<'a> {
            hub: &'a Reference,
            count: u64,
            is_shared: bool,
        }

        let notifier = hub.get_object("get_waiters").await?;
        run_concurrently(subscribers, SUBSCRIBER_CONCURRENCY, async |(subscriber, count)| {
            let waiters = subscriber.get_object("get_waiters").await?;
            run_in_batches(*count, async |_, count| {
                let arguments = Arguments { hub: &notifier, count, is_shared };
                call_method::<()>(&waiters, "subscribe", &arguments).await
            })
            .await
        })
        .await?;
        let waiter_count = subscribers.iter().map(|(_, count)| count).sum();
        let waiters = Self { hub: hub.clone(), notifier, waiter_count };
        waiters.wait_for_subscriptions(waiter_count).await?;
        Ok(waiters)
    }

    /// Upgrades the hub. Returns the times of the answer, and of the arrival of the last retry.
    pub async fn upgrade_hub(&self, population: &Population) -> Result<(u64, u64)> {
        population.upgrade_service(&self.hub, None).await?;
        let committed_us = population.context.clock.get_time_us();
        self.wait_for_subscriptions(2 * self.waiter_count).await?;
        Ok((committed_us, population.context.clock.get_time_us()))
    }

    /// Records a violation unless each waiter has repeated its call once.
    pub async fn verify_retries(&self, population: &Population) -> Result<()> {
        let count = self.count_subscriptions().await?;
        population.context.recorder.check_value("subscription_count", count, 2 * self.waiter_count);
        Ok(())
    }

    async fn count_subscriptions(&self) -> Result<u64> {
        call_method(&self.notifier, "count_subscriptions", &NoArguments {}).await
    }

    async fn wait_for_subscriptions(&self, count: u64) -> Result<()> {
        let count_missing = async || Ok(count.saturating_sub(self.count_subscriptions().await?));
        wait_for_value("missing_subscription_count", 0, count_missing).await
    }
}

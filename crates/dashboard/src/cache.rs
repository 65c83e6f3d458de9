//! The result of a scan of the cluster, repeated only on demand and at a bounded rate.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{Semaphore, watch},
    time::sleep,
};

const MIN_LIFETIME: Duration = Duration::from_secs(5);
const MAX_LIFETIME: Duration = Duration::from_secs(120);
/// The lifetime follows a scan's size, because its duration includes any wait for an outage.
const LIFETIME_PER_ROW: Duration = Duration::from_millis(2);

pub struct Cache<T> {
    value: watch::Sender<Option<Arc<T>>>,
    /// Held from the start of a scan until its value is stale.
    scan_permit: Arc<Semaphore>,
}

impl<T: Send + Sync + 'static> Cache<T> {
    pub fn new() -> Self {
        Self { value: watch::Sender::new(None), scan_permit: Arc::new(Semaphore::new(1)) }
    }

    /// Runs `scan` in the background, unless the value is fresh or another scan is running. It
    /// returns the value, and the number of rows that it has read.
    pub fn refresh_if_stale(
        &self,
        scan: impl Future<Output = (T, usize)> + Send + 'static,
    ) -> &Self {
        if let Ok(permit) = self.scan_permit.clone().try_acquire_owned() {
            let value = self.value.clone();
            tokio::spawn(async move {
                let (new_value, row_count) = scan.await;
                value.send_replace(Some(Arc::new(new_value)));
                let lifetime = LIFETIME_PER_ROW.saturating_mul(row_count as u32);
                sleep(lifetime.clamp(MIN_LIFETIME, MAX_LIFETIME)).await;
                drop(permit);
            });
        }
        self
    }

    /// `None` until the first scan has ended.
    pub fn get_value(&self) -> Option<Arc<T>> {
        self.value.borrow().clone()
    }

    pub async fn wait_for_value(&self) -> Arc<T> {
        let mut receiver = self.value.subscribe();
        let value = receiver.wait_for(Option::is_some).await.expect("`self` holds the sender");
        value.clone().expect("the condition holds")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn scan_that_waited_for_an_outage_is_repeated_as_soon_as_any_other() {
        let cache = Cache::new();
        let slow_scan = async {
            sleep(Duration::from_secs(10)).await;
            ("during the outage", 0)
        };
        cache.refresh_if_stale(slow_scan).wait_for_value().await;
        sleep(MIN_LIFETIME + Duration::from_secs(1)).await;
        cache.refresh_if_stale(async { ("after the outage", 1) });
        sleep(Duration::from_secs(1)).await;
        assert_eq!(*cache.wait_for_value().await, "after the outage");
    }
}

//! The result of a scan of the cluster, repeated only on demand and at a bounded duty cycle.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

const MIN_LIFETIME: Duration = Duration::from_secs(5);
const MAX_LIFETIME: Duration = Duration::from_secs(120);
/// A value lasts this many times as long as its scan took.
const LIFETIME_FACTOR: u32 = 100;

pub struct Cache<T> {
    value: watch::Sender<Option<Arc<T>>>,
    /// Held from the start of a scan until its value is stale.
    scan_permit: Arc<Semaphore>,
}

impl<T: Send + Sync + 'static> Cache<T> {
    pub fn new() -> Self {
        Self { value: watch::Sender::new(None), scan_permit: Arc::new(Semaphore::new(1)) }
    }

    /// Runs `scan` in the background, unless the value is fresh or another scan is running.
    pub fn refresh_if_stale(&self, scan: impl Future<Output = T> + Send + 'static) -> &Self {
        if let Ok(permit) = self.scan_permit.clone().try_acquire_owned() {
            let value = self.value.clone();
            tokio::spawn(async move {
                let start_time = Instant::now();
                value.send_replace(Some(Arc::new(scan.await)));
                let lifetime = start_time.elapsed() * LIFETIME_FACTOR;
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

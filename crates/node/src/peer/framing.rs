//! Moves packets over one stream. Each is preceded by its length: 4 bytes, big-endian.

use std::{
    io::{self, IoSlice},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedReceiver},
};
use vatwork_host::MAX_PACKET_BYTES;

use super::{authenticator::refuse_peer, packet_cost::CostSample};

const MAX_PACKETS_PER_WRITE: usize = 64;
/// Counted for each packet, so that small packets are bounded too.
const PACKET_OVERHEAD_BYTES: usize = 128;

/// Bounds the bytes in an otherwise unbounded channel. A packet above the limit takes all of it.
#[derive(Clone)]
pub(super) struct ByteBudget {
    semaphore: Arc<Semaphore>,
    limit_bytes: u32,
}

/// A packet that counts against a [`ByteBudget`] until it is dropped.
pub(crate) struct QueuedPacket {
    pub bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl ByteBudget {
    pub(super) fn new(limit_bytes: u32) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(limit_bytes as usize)), limit_bytes }
    }

    async fn admit_packet(&self, bytes: Bytes) -> QueuedPacket {
        let permit = self.semaphore.clone().acquire_many_owned(self.get_cost(&bytes)).await;
        QueuedPacket { bytes, _permit: permit.expect("the semaphore is never closed") }
    }

    fn get_cost(&self, bytes: &Bytes) -> u32 {
        (bytes.len() + PACKET_OVERHEAD_BYTES).min(self.limit_bytes as usize) as u32
    }
}

/// Bounds an outgoing queue to its limit plus one packet.
pub(super) struct OutgoingBudget {
    queued_bytes: Arc<AtomicUsize>,
    limit_bytes: usize,
}

/// A packet that counts against an [`OutgoingBudget`] until it is dropped.
pub(super) struct OutgoingPacket {
    bytes: Bytes,
    queued_bytes: Arc<AtomicUsize>,
}

impl Drop for OutgoingPacket {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.bytes.len() + PACKET_OVERHEAD_BYTES, Relaxed);
    }
}

impl OutgoingBudget {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { queued_bytes: Arc::default(), limit_bytes }
    }

    /// `None` if the packet is to be dropped.
    pub(super) fn try_admit_packet(&mut self, bytes: Bytes) -> Option<OutgoingPacket> {
        (self.queued_bytes.load(Relaxed) < self.limit_bytes).then(|| {
            self.queued_bytes.fetch_add(bytes.len() + PACKET_OVERHEAD_BYTES, Relaxed);
            OutgoingPacket { bytes, queued_bytes: self.queued_bytes.clone() }
        })
    }
}

/// Passes each packet to `deliver` until the stream fails or ends.
pub(super) async fn read_packets(
    mut reader: impl AsyncRead + Unpin,
    budget: &ByteBudget,
    mut deliver: impl FnMut(QueuedPacket),
) -> io::Result<()> {
    let mut header = [0; 4];
    loop {
        let byte_count = reader.read(&mut header).await?;
        if byte_count == 0 {
            return Ok(());
        }
        reader.read_exact(&mut header[byte_count..]).await?;
        let length = u32::from_be_bytes(header) as usize;
        if length > MAX_PACKET_BYTES {
            return Err(refuse_peer(format!("packet length={length} exceeds {MAX_PACKET_BYTES}")));
        }
        let mut packet = vec![0; length];
        reader.read_exact(&mut packet).await?;
        deliver(budget.admit_packet(packet.into()).await);
    }
}

/// Writes everything that is queued at once, until `queue` is closed and empty.
pub(super) async fn write_packets(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut UnboundedReceiver<OutgoingPacket>,
) -> io::Result<()> {
    let mut packets = Vec::new();
    while queue.recv_many(&mut packets, MAX_PACKETS_PER_WRITE).await > 0 {
        let sample = CostSample::start(packets.iter().map(|packet| packet.bytes.len()).sum());
        write_batch(&mut writer, &packets).await?;
        sample.into_iter().for_each(CostSample::finish);
        packets.clear();
    }
    Ok(())
}

async fn write_batch(
    writer: &mut (impl AsyncWrite + Unpin),
    packets: &[OutgoingPacket],
) -> io::Result<()> {
    let headers: Vec<_> =
        packets.iter().map(|packet| (packet.bytes.len() as u32).to_be_bytes()).collect();
    let mut slices: Vec<_> = std::iter::zip(&headers, packets)
        .flat_map(|(header, packet)| [IoSlice::new(header), IoSlice::new(&packet.bytes)])
        .collect();
    let mut remaining_slices = slices.as_mut_slice();
    while !remaining_slices.is_empty() {
        match writer.write_vectored(remaining_slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut remaining_slices, byte_count),
        }
    }
    writer.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn packets_survive_partial_reads_and_writes() {
        let (budget, mut outgoing_budget) =
            (ByteBudget::new(1 << 20), OutgoingBudget::new(1 << 20));
        let expected = [0, 1, 70_000, 3, 0].map(|length| Bytes::from(vec![length as u8; length]));
        let (sender, mut queue) = tokio::sync::mpsc::unbounded_channel();
        for packet in &expected {
            sender.send(outgoing_budget.try_admit_packet(packet.clone()).unwrap()).unwrap();
        }
        drop(sender);
        let (writer, reader) = tokio::io::duplex(3);
        let mut received = Vec::new();
        let reading = read_packets(reader, &budget, |packet| received.push(packet.bytes));
        tokio::try_join!(reading, write_packets(writer, &mut queue)).unwrap();
        assert_eq!(received, expected);
    }

    #[tokio::test]
    async fn oversized_length_is_refused_before_allocation() {
        let result = read_packets(&[0xFF; 4][..], &ByteBudget::new(1), |_| unreachable!()).await;
        assert!(result.unwrap_err().to_string().contains("length=4294967295"));
    }

    #[test]
    fn exhausted_budget_refuses_packets_until_one_is_dropped() {
        let mut budget = OutgoingBudget::new(1000);
        let large_packet = budget.try_admit_packet(vec![0; 5000].into()).unwrap();
        assert!(budget.try_admit_packet(Bytes::new()).is_none());
        drop(large_packet);
        assert!(budget.try_admit_packet(Bytes::new()).is_some());
    }
}

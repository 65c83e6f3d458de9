//! The values that tune scheduling and flow control. See `docs/scheduling.md`.
//!
//! None of them affects a guarantee. Times are measured on a node, and estimated in a simulation.

use std::time::Duration;

/// A task's step ends once it has run for this long, or has written this many bytes.
pub const STEP_TIME_NS: u64 = 200_000;
pub const STEP_BYTES: u64 = 64 << 10;
/// The least that a step takes from its slice, so that a slice ends even if its clock stands still.
pub const MIN_STEP_COST_NS: u64 = 500;
/// Frames are applied on arrival for this long between two slices. Further ones wait for steps.
pub const IMMEDIATE_FRAME_TIME_NS: u64 = 2 * STEP_TIME_NS;

/// The time that a written byte is charged as. Every replica also receives, logs and stores it.
pub const BYTE_COST_NS: u64 = 3;

/// A spawn tree's tasks wait while it has written this much that is not yet applied. That much
/// precedes another owner's commit, and the tree writes at most that much in each round trip.
pub const WRITE_WINDOW_BYTES: u64 = 512 << 10;
/// A single step can exceed that window. If other trees are writing too, its tree then pauses for this long after
/// the commit, so that its frames and their commits leave before its next step.
pub const OVERDRAFT_PAUSE: Duration = Duration::from_millis(3);
/// For steps that write at least this much, the window is measured instead. It is between
/// [`STEP_BYTES`] and the maximum, which lets a delivery with one body of any size commit at once.
pub const BULK_STEP_BYTES: u64 = STEP_BYTES / 4;
pub const MAX_BULK_WINDOW_BYTES: u64 = vatwork_abi::limits::MAX_BODY_BYTES as u64 + STEP_BYTES;
/// Bulk data may delay a commit by this long, or by half of its usual latency if that is more.
pub const MIN_BULK_DELAY: std::time::Duration = std::time::Duration::from_millis(3);

/// While several classes have work, each one's share of the time is the inverse of its factor here.
/// The order is that of [`WorkClass`](crate::scheduler::WorkClass).
pub const CLASS_COST_FACTORS: [u64; 6] = [1, 4, 12, 12, 8, 8];

/// A shard exports at most this many components at once, and imports at most as many. Further moves wait before their
/// components are stopped, so a pause and the wait of a message behind an image do not grow with their number.
pub const MAX_TRANSFER_COUNT: usize = 4;
/// A move counts toward that limit for at most this long, so an unavailable shard or a large image stops no other.
pub const TRANSFER_SLOT_TIMEOUT: Duration = Duration::from_secs(1);

/// The most rejections of an upgrade that are not delivered, or whose retries are not served. At
/// 100,000 retries/s it covers a round trip of 80 ms to the waiters.
pub const MAX_RETRY_WINDOW_LENGTH: u64 = 8192;
/// The window starts at this length, and grows while fewer retries than the target are queued.
pub const MIN_RETRY_WINDOW_LENGTH: u64 = 4 * REJECTION_PAGE_LENGTH;
pub const TARGET_RETRY_QUEUE_LENGTH: u64 = 3 * REJECTION_PAGE_LENGTH;
/// How long the window waits for a shard that delivers none, or for a component that serves none.
/// Background frames can wait for 60 ms in each direction.
pub const RETRY_STALL_TIMEOUT: Duration = Duration::from_millis(150);
/// The most rejections in one channel item.
pub const REJECTION_PAGE_LENGTH: u64 = 64;
/// The most pages that leave together for a shard that relays its rejections to many others.
pub const MAX_BURST_PAGE_COUNT: u64 = 16;

// Many shards get their pages at the same time.
const _: () = assert!(MAX_RETRY_WINDOW_LENGTH >= 64 * REJECTION_PAGE_LENGTH);
const _: () = assert!(MAX_RETRY_WINDOW_LENGTH >= 8 * MAX_BURST_PAGE_COUNT * REJECTION_PAGE_LENGTH);
/// Admission refuses a method for at most this long before it lets a call measure its queues again.
pub const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(1);
/// For how long an entry point whose work has reached an overloaded queue is expected to do so again.
pub const ROUTE_LIFETIME: Duration = Duration::from_secs(10);
/// What a stored message adds to a call's `QueueState::byte_count`: for being in the call's target,
/// and in addition for being in the call's own lane. Its body counts toward a storage quota instead.
pub const INBOX_MESSAGE_BYTES: u64 = 256;
pub const LANE_MESSAGE_BYTES: u64 = 1280;
/// The delivery time that pays for serving one request ahead of its turn, and for each of its bytes.
/// That costs about a tenth as much, which bounds what acknowledgements and refusals can displace.
pub const EARLY_REQUEST_NS: u64 = 100_000;
pub const EARLY_REQUEST_BYTE_NS: u64 = 50;
pub const MAX_REQUEST_CREDIT_NS: u64 = 32 * EARLY_REQUEST_NS;

const _: () = assert!(ROUTE_LIFETIME.as_millis() > 2 * MAX_REFUSAL_DURATION.as_millis());
/// Each sender with this many messages in an inbox shares that inbox's credits with the others.
pub const MIN_SHARING_LANE_LENGTH: u64 = 8;
pub const INBOX_CREDIT_COUNT: u64 = 4;
/// Lanes that wait for each other in a cycle can drain only by growing first. Each of their sinks gets
/// further credits: some at once, and then one in each period, since the cycle may grow without end.
pub const CYCLE_CREDIT_COUNTS: std::ops::RangeInclusive<u64> = 8..=128;
pub const CYCLE_CREDIT_PERIOD: Duration = Duration::from_millis(500);
/// The most messages that each of those credits covers.
pub const MAX_CYCLE_CREDIT_LENGTH: u64 = 2048;
/// The same for notifications, each of which has several rows.
pub const MAX_HANDLER_CYCLE_CREDIT_LENGTH: u64 = 256;
/// A sender whose backlog is `n` credits can add one more credit in `n` of these periods.
pub const OVERDRAFT_PERIOD: Duration = Duration::from_secs(1);
/// The longest that one delivery's overdraft holds the next delivery.
pub const MAX_OVERDRAFT_DELAY: Duration = Duration::from_secs(10);
/// A sender without credit measures its backlogs after a quarter of its wait so far, within these.
pub const MIN_CREDIT_REVIEW_INTERVAL: Duration = Duration::from_micros(1 << 12);
pub const MAX_CREDIT_REVIEW_INTERVAL: Duration = Duration::from_micros(1 << 17);
pub const QUEUE_REPORT_LIFETIME: Duration = Duration::from_secs(2);

// A report outlasts several lost queries.
const _: () =
    assert!(QUEUE_REPORT_LIFETIME.as_micros() > 4 * MAX_CREDIT_REVIEW_INTERVAL.as_micros());
// Both limits of a step give it about the same cost.
const _: () = assert!((STEP_BYTES * BYTE_COST_NS).abs_diff(STEP_TIME_NS) < STEP_TIME_NS / 2);
// A window holds several steps, so that they overlap with their commits.
const _: () = assert!(WRITE_WINDOW_BYTES >= 4 * STEP_BYTES);

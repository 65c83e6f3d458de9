//! The history file round-trips, merges, and refuses damaged input with the cause.

use vatwork_checker::{
    Event, EventBlock, Guarantee, HistoryError, HistoryWriter, check_history, read_history,
};

const HEADER_BYTES: usize = 12;

fn create_writer(events: &[Event]) -> HistoryWriter<Vec<u8>> {
    let mut writer = HistoryWriter::new(Vec::new()).unwrap();
    let mut block = EventBlock::default();
    for event in events {
        block.push(event);
        writer.write_block(&mut block).unwrap();
        // An empty block must not be written as the end marker.
        writer.write_block(&mut block).unwrap();
    }
    writer
}

fn create_history() -> Vec<u8> {
    create_writer(&[Event::AnswersVerified { count: 2 }]).finish().unwrap()
}

#[test]
fn events_round_trip() {
    let expected =
        [Event::FaultInjected { time_us: u64::MAX }, Event::AnswersVerified { count: 1 }];
    let mut events = Vec::new();
    let history = create_writer(&expected).finish().unwrap();
    read_history(history.as_slice(), |event| events.push(event)).unwrap();
    assert_eq!(events, expected);
}

#[test]
fn appended_history_is_checked_with_the_first() {
    let mut writer = create_writer(&[Event::AnswersVerified { count: 1 }]);
    writer.append_history(create_history().as_slice()).unwrap();
    let report = check_history(writer.finish().unwrap().as_slice()).unwrap();
    assert_eq!(report.get_verdict(Guarantee::Answers).observation_count, 3);
}

#[test]
fn every_truncation_is_refused() {
    let history = create_history();
    for length in HEADER_BYTES..history.len() {
        assert!(matches!(check_history(&history[..length]), Err(HistoryError::Truncated)));
    }
}

#[test]
fn damaged_history_is_refused_with_its_cause() {
    let cases = [
        (0, "not a history file"),
        (8, "version=127"),
        (HEADER_BYTES + 3, "exceeds limit"),
        (HEADER_BYTES + 4, "invalid event"),
    ];
    for (offset, expected) in cases {
        let mut history = create_history();
        history[offset] = 127;
        let message = check_history(history.as_slice()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let concatenated = create_history().repeat(2);
    assert!(matches!(check_history(concatenated.as_slice()), Err(HistoryError::TrailingData)));
}

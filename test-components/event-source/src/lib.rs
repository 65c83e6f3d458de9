//! Appends consecutively numbered events, so that a consumer can detect a gap or a repetition.

use vatwork_sdk::prelude::*;

const NUMBERS: Stream<Numbered> = Stream::new("numbers");

#[data]
pub struct Numbered {
    number: u64,
    text: String,
}

#[data]
#[derive(Default)]
pub struct Source {
    event_count: u64,
}

#[object]
impl Source {
    /// Returns the number of events so far.
    pub fn append_events(&mut self, count: u64, text: Option<String>) -> u64 {
        let text = text.unwrap_or_default();
        for number in self.event_count..self.event_count + count {
            NUMBERS.append(&Numbered { number, text: text.clone() });
        }
        self.event_count += count;
        self.event_count
    }
}

component!(Source);

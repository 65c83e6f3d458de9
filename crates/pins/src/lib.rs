//! Compares a crate's encodings with those pinned in `formats/`. See `docs/formats.md`.
//!
//! A *root* is a value that is encoded on its own: a row, a key, a packet. A pin describes each root
//! and every type that it contains.

mod description;
mod tracer;

use std::{collections::BTreeSet, fs, path::PathBuf};

use description::Description;
use serde::Deserialize;
use tracer::Tracer;
use vatwork_types::format::{FormatVersion, GroupFormat};

const UPDATE_VARIABLE: &str = "VATWORK_UPDATE_PINS";

/// The encodings of one crate.
#[derive(Default)]
pub struct Pins {
    tracer: Tracer,
    /// The roots that only pass between running nodes.
    transient_roots: BTreeSet<String>,
    /// Prefixes of root names, each with the version whose migration converts those roots.
    conversions: Vec<(String, FormatVersion)>,
}

impl Pins {
    /// Adds a root that outlives a build, so that its older encodings must stay readable.
    pub fn add_stored<T: Deserialize<'static>>(&mut self, root: &str) {
        let layout = self.tracer.trace_type::<T>();
        self.tracer.description.add_root(root, layout);
    }

    /// Adds a root that only passes between running nodes.
    pub fn add_transient<T: Deserialize<'static>>(&mut self, root: &str) {
        self.add_stored::<T>(root);
        self.transient_roots.insert(root.to_owned());
    }

    /// Adds a stored root that is described by `text`.
    pub fn add_text(&mut self, root: &str, text: &str) {
        self.tracer.description.add_root(root, text.to_owned());
    }

    /// Adds a sample of a stored encoding that is written without serde.
    pub fn add_bytes(&mut self, root: &str, bytes: &[u8]) {
        self.add_text(root, &format!("0x{}", hex::encode(bytes)));
    }

    /// Declares that the roots whose names start with `prefix` are converted to `version`.
    pub fn add_conversion(&mut self, prefix: &str, version: FormatVersion) {
        self.conversions.push((prefix.to_owned(), version));
    }

    /// Declares the conversions of `format`, for the roots whose names start with `table TAG `.
    pub fn add_group_conversions(&mut self, format: GroupFormat) {
        for conversion in format.conversions {
            assert!(
                conversion.version <= FormatVersion::OLDEST_WRITABLE
                    || conversion.to_reversible().is_some(),
                "table={} needs a reversible conversion, or nodes cannot be upgraded in turn",
                conversion.table
            );
            self.add_conversion(&format!("table {} ", conversion.table), conversion.version);
        }
    }

    /// Panics unless the encodings match the current version's pin `name`, and can read the stored
    /// roots of each earlier version.
    pub fn assert_pinned(self, name: &str) {
        let get_path = |version: FormatVersion| {
            let directory = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../formats");
            directory.join(format!("v{version}/pins/{name}.txt"))
        };
        let (actual, path) =
            (self.tracer.description.to_string(), get_path(FormatVersion::CURRENT));
        if std::env::var_os(UPDATE_VARIABLE).is_some()
            && FormatVersion::CURRENT > FormatVersion::LAST_RELEASED
        {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, &actual).unwrap();
        }
        for version in (1..FormatVersion::CURRENT.0).map(FormatVersion) {
            // A pin is missing in the versions that precede its first root.
            let Ok(text) = fs::read_to_string(get_path(version)) else { continue };
            let problems = self.list_unreadable_roots(&Description::parse(&text), version);
            assert!(
                problems.is_empty(),
                "data stored in version={version} would be misread. Undo the change, or add a \
                 conversion as in docs/formats.md:\n{}",
                problems.join("\n")
            );
        }
        let expected = fs::read_to_string(&path).unwrap_or_default();
        assert!(
            actual == expected,
            "the encodings differ from file={path:?}. Run scripts/update-pins, after raising \
             FormatVersion::CURRENT if that version is released:\n{}",
            diff_lines(&expected, &actual)
        );
    }

    fn list_unreadable_roots(&self, old: &Description, old_version: FormatVersion) -> Vec<String> {
        let is_converted = |root: &str| {
            let mut conversions = self.conversions.iter();
            conversions.any(|(prefix, version)| *version > old_version && root.starts_with(prefix))
        };
        old.iter_roots()
            .filter(|root| !self.transient_roots.contains(*root) && !is_converted(root))
            .filter_map(|root| {
                let problem = self.tracer.description.check_readable(old, root).err()?;
                Some(format!("{root}: {problem}"))
            })
            .collect()
    }
}

fn diff_lines(expected: &str, actual: &str) -> String {
    let [expected, actual] = [expected, actual].map(|text| BTreeSet::from_iter(text.lines()));
    let removed_lines = expected.difference(&actual).map(|line| format!("- {line}\n"));
    removed_lines.chain(actual.difference(&expected).map(|line| format!("+ {line}\n"))).collect()
}

#[cfg(test)]
mod tests {
    #![expect(dead_code, reason = "the types are only traced")]

    use std::collections::BTreeMap;

    use super::*;

    #[derive(Deserialize)]
    struct Row<T> {
        events: BTreeMap<String, Vec<Option<T>>>,
    }

    #[derive(Deserialize)]
    enum Event {
        Stop,
        Send { sequence: u64, count: u64 },
        Nested(Box<Event>, bool),
    }

    fn trace_row<T: Deserialize<'static>>() -> Pins {
        let mut pins = Pins::default();
        pins.add_stored::<Row<T>>("table 1 row");
        pins
    }

    fn list_problems(pins: &Pins) -> Vec<String> {
        let old = Description::parse(&trace_row::<Event>().tracer.description.to_string());
        pins.list_unreadable_roots(&old, FormatVersion(1))
    }

    macro_rules! trace_variants {
        ($($variants:tt)*) => {{
            #[derive(Deserialize)]
            enum Changed { $($variants)* }
            trace_row::<Changed>()
        }};
    }

    #[test]
    fn appended_variant_and_new_names_are_compatible() {
        let pins = trace_variants!(
            Halt,
            Send { number: u64, count: u64 },
            Nested(Box<Changed>, bool),
            New(u8)
        );
        assert_eq!(list_problems(&pins), [""; 0]);
    }

    #[test]
    fn every_other_change_needs_a_conversion() {
        for mut pins in [
            trace_variants!(Stop, Send { count: u64, sequence: u64 }, Nested(Box<Changed>, bool)),
            trace_variants!(Stop, Send { sequence: u64, count: i64 }, Nested(Box<Changed>, bool)),
            trace_variants!(Stop, Send { sequence: u64 }, Nested(Box<Changed>, bool)),
            trace_variants!(
                Stop,
                Send { sequence: u64, count: u64, new: u8 },
                Nested(Box<Changed>, bool)
            ),
            trace_variants!(Stop, Send { sequence: u64, count: u64 }, Nested(bool, Box<Changed>)),
            trace_variants!(Stop, Send { sequence: u64, count: u64 }),
            trace_variants!(
                New,
                Send { sequence: u64, count: u64 },
                Nested(Box<Changed>, bool),
                Stop
            ),
            Pins::default(),
        ] {
            assert_eq!(list_problems(&pins).len(), 1, "{}", pins.tracer.description);
            pins.add_conversion("table 1 ", FormatVersion(2));
            assert_eq!(list_problems(&pins), [""; 0]);
        }
    }
}

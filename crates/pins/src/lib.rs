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
    /// The roots that are described by text, and not traced from a type.
    text_roots: BTreeSet<String>,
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
        self.text_roots.insert(root.to_owned());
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
            let is_writable = version >= FormatVersion::OLDEST_WRITABLE;
            let problems = self.list_problems(&Description::parse(&text), version, is_writable);
            assert!(
                problems.is_empty(),
                "data would be misread between this version and version={version}. Undo the change, or add a \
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

    /// With `is_writable`, builds of both versions run together, so each must read all of the other.
    fn list_problems(
        &self,
        old: &Description,
        old_version: FormatVersion,
        is_writable: bool,
    ) -> Vec<String> {
        let new = &self.tracer.description;
        let is_converted = |root: &str| {
            let mut conversions = self.conversions.iter();
            conversions.any(|(prefix, version)| *version > old_version && root.starts_with(prefix))
        };
        let old_roots =
            old.iter_roots().filter(|root| is_writable || !self.transient_roots.contains(*root));
        let new_roots =
            new.iter_roots().filter(|root| is_writable && !self.text_roots.contains(*root));
        (old_roots.map(|root| (root, old, new, "")))
            .chain(new_roots.map(|root| (root, new, old, ", as the older build sees it")))
            .filter(|(root, ..)| !is_converted(root))
            .filter_map(|(root, writer, reader, note)| {
                Some(format!("{root}{note}: {}", reader.check_readable(writer, root).err()?))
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

    #[derive(Deserialize)]
    enum Flag {
        No,
        Yes,
        Other(u32),
    }

    fn trace_row<T: Deserialize<'static>>() -> Pins {
        let mut pins = Pins::default();
        pins.add_stored::<Row<T>>("table 1 row");
        pins
    }

    fn list_problems(pins: &Pins, is_writable: bool) -> Vec<String> {
        let old = Description::parse(&trace_row::<Event>().tracer.description.to_string());
        pins.list_problems(&old, FormatVersion(1), is_writable)
    }

    macro_rules! trace_variants {
        ($($variants:tt)*) => {{
            #[derive(Deserialize)]
            enum Changed { $($variants)* }
            trace_row::<Changed>()
        }};
    }

    #[test]
    fn appended_variant_and_new_names_are_compatible_unless_the_older_build_still_runs() {
        let pins = trace_variants!(
            Halt,
            Send { number: u64, count: u64 },
            Nested(Box<Changed>, bool),
            New(u8)
        );
        assert_eq!(list_problems(&pins, false), [""; 0]);
        assert_eq!(list_problems(&pins, true).len(), 1);
        assert_eq!(list_problems(&trace_row::<Event>(), true), [""; 0]);
    }

    #[test]
    fn wider_varint_is_compatible_unless_the_older_build_still_runs() {
        let pins =
            trace_variants!(Stop, Send { sequence: u64, count: u128 }, Nested(Box<Changed>, bool));
        assert_eq!(list_problems(&pins, false), [""; 0]);
        assert_eq!(list_problems(&pins, true).len(), 1);
    }

    #[test]
    fn enum_reads_a_bool_only_if_its_first_two_variants_are_empty() {
        for (pins, problem_count) in [
            (
                trace_variants!(
                    Stop,
                    Send { sequence: u64, count: u64 },
                    Nested(Box<Changed>, Flag)
                ),
                0,
            ),
            (
                trace_variants!(
                    Stop,
                    Send { sequence: u64, count: u64 },
                    Nested(Box<Changed>, Event)
                ),
                1,
            ),
        ] {
            assert_eq!(list_problems(&pins, false).len(), problem_count);
        }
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
            assert_eq!(list_problems(&pins, false).len(), 1, "{}", pins.tracer.description);
            pins.add_conversion("table 1 ", FormatVersion(2));
            assert_eq!(list_problems(&pins, false), [""; 0]);
        }
    }
}

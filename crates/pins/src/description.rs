//! The text of a pin, and the rule by which one description can read the bytes of another.
//!
//! ```text
//! root NAME = LAYOUT
//! struct TYPE INDEX FIELD = LAYOUT
//! enum TYPE INDEX VARIANT = LAYOUT
//! ```
//!
//! A layout is a list of words in prefix notation, such as `map str option ( u64 TYPE )`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

#[derive(Default)]
pub struct Description {
    roots: BTreeMap<String, String>,
    pub types: BTreeMap<String, Definition>,
}

#[derive(Default)]
pub struct Definition {
    pub is_enum: bool,
    /// The name and layout of each field or variant, by index.
    pub members: BTreeMap<usize, (String, String)>,
}

impl Description {
    pub fn parse(text: &str) -> Self {
        let mut description = Self::default();
        for line in text.lines() {
            let (subject, layout) = line.split_once(" = ").expect("a line of a pin has a layout");
            if let Some(root) = subject.strip_prefix("root ") {
                description.add_root(root, layout.to_owned());
            } else if let [kind, name, index, member] = Vec::from_iter(subject.split(' '))[..] {
                let definition = description.types.entry(name.to_owned()).or_default();
                definition.is_enum = kind == "enum";
                let index = index.parse().expect("a member has an index");
                definition.members.insert(index, (member.to_owned(), layout.to_owned()));
            } else {
                panic!("line={line:?} of a pin is malformed");
            }
        }
        description
    }

    pub fn add_root(&mut self, root: &str, layout: String) {
        assert!(self.roots.insert(root.to_owned(), layout).is_none(), "root={root:?} is repeated");
    }

    pub fn iter_roots(&self) -> impl Iterator<Item = &str> {
        self.roots.keys().map(String::as_str)
    }

    /// Succeeds if every value of `root` that `old` encodes has the same meaning for `self`.
    pub fn check_readable(&self, old: &Self, root: &str) -> Result<(), String> {
        let new_layout = self.roots.get(root).ok_or("it was removed")?;
        let mut pending_layouts = vec![("it".to_owned(), &*old.roots[root], &**new_layout)];
        let mut compared_types = BTreeSet::new();
        while let Some((owner, old_layout, new_layout)) = pending_layouts.pop() {
            let describe_change = || format!("{owner} was `{old_layout}` and is `{new_layout}`");
            if let Some(old_payload) = old_layout.strip_prefix("option ")
                && let Some(new_payload) =
                    self.types.get(new_layout).and_then(Definition::find_option_payload)
            {
                pending_layouts.push((owner, old_payload, new_payload));
                continue;
            }
            if old_layout.split(' ').count() != new_layout.split(' ').count() {
                return Err(describe_change());
            }
            for words @ (old_word, new_word) in old_layout.split(' ').zip(new_layout.split(' ')) {
                match (old.types.get(old_word), self.types.get(new_word)) {
                    (None, None) if old_word == new_word => {}
                    // Both are varints, with the same bytes for every `u64`.
                    (None, None) if words == ("u64", "u128") => {}
                    (None, Some(new_type)) if old_word == "bool" && new_type.can_read_bool() => {}
                    (Some(_), Some(_)) if !compared_types.insert(words) => {}
                    (Some(old_type), Some(new_type)) if old_type.is_enum == new_type.is_enum => {
                        new_type.check_members(old_type).map_err(|e| format!("{old_word} {e}"))?;
                        let members = old_type.members.values().zip(new_type.members.values());
                        pending_layouts.extend(members.map(|((name, old), (_, new))| {
                            (format!("{old_word}.{name}"), &**old, &**new)
                        }));
                    }
                    _ => return Err(describe_change()),
                }
            }
        }
        Ok(())
    }
}

impl Definition {
    /// An enum whose first variant is empty reads an `Option` of the layout of its second.
    fn find_option_payload(&self) -> Option<&str> {
        let [first, second] =
            [0, 1].map(|index| self.members.get(&index).map(|(_, layout)| &**layout));
        second.filter(|_| self.is_enum && first == Some("unit"))
    }

    /// An enum whose first two variants are empty reads `false` and `true` as those.
    fn can_read_bool(&self) -> bool {
        let is_empty = |index| self.members.get(&index).is_some_and(|(_, layout)| layout == "unit");
        self.is_enum && is_empty(0) && is_empty(1)
    }

    /// An enum can gain variants at its end. A member can get a name that no other member had.
    fn check_members(&self, old: &Self) -> Result<(), String> {
        let (old_count, new_count) = (old.members.len(), self.members.len());
        if new_count < old_count || (new_count > old_count && !self.is_enum) {
            return Err(format!("had {old_count} members and has {new_count}"));
        }
        for (old_index, (name, _)) in &old.members {
            let member = self.members.iter().find(|(_, (new_name, _))| new_name == name);
            if let Some((new_index, _)) = member.filter(|(index, _)| *index != old_index) {
                return Err(format!("had {name} at index={old_index} and has it at {new_index}"));
            }
        }
        Ok(())
    }
}

impl fmt::Display for Description {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (root, layout) in &self.roots {
            writeln!(formatter, "root {root} = {layout}")?;
        }
        for (name, Definition { is_enum, members }) in &self.types {
            let kind = if *is_enum { "enum" } else { "struct" };
            for (index, (member, layout)) in members {
                writeln!(formatter, "{kind} {name} {index} {member} = {layout}")?;
            }
        }
        Ok(())
    }
}

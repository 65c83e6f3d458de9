//! A record of the first version is read by the second, and then by a third.

use super::*;

/// `Third` must be refused until the record of `First` is rewritten, at any depth.
#[track_caller]
fn assert_refused_until_migrated<First: Data, Second: Data, Third: Data>(expected: &str) {
    for [first, second, third] in [
        [declare_state::<First>(), declare_state::<Second>(), declare_state::<Third>()],
        [
            declare_state::<(u8, Vec<Option<First>>)>(),
            declare_state::<(u8, Vec<Option<Second>>)>(),
            declare_state::<(u8, Vec<Option<Third>>)>(),
        ],
    ] {
        let mut component = Component::with_record(first.clone());
        component.upgrade(second.clone());
        component.upgrade(first);
        component.upgrade(second.clone());
        component.upgrade(Manifest { version: "rebuilt".into(), ..second });
        component.assert_refused(third.clone(), expected);
        component.rewrite_records();
        component.upgrade(third);
    }
}

#[data]
struct Aliased {
    balance: u64,
    #[serde(alias = "hold")]
    fee: Option<u64>,
}

#[test]
fn alias_cannot_be_dropped_or_moved_while_a_record_needs_it() {
    #[data]
    struct Reusing {
        balance: u64,
        fee: Option<u64>,
        hold: Option<u64>,
    }
    assert_refused_until_migrated::<WithHold, Aliased, WithFee>("and the new one ignores");
    assert_refused_until_migrated::<WithHold, Aliased, Reusing>(r#"the new one reads as "hold""#);
    assert_refused_until_migrated::<WithHold, Aliased, Carrier>("under its former name");
}

#[test]
fn alias_cannot_give_a_kept_value_to_a_field_that_read_as_its_default() {
    #[data]
    struct CarrierWithFee {
        balance: u64,
        fee: Option<u64>,
        unknown: UnknownFields,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    component.upgrade(declare_state::<Carrier>());
    component.upgrade(declare_state::<CarrierWithFee>());
    component.assert_refused(declare_state::<Aliased>(), "which the running module ignores");
}

#[test]
fn former_name_of_a_variant_cannot_be_reused() {
    #[data]
    enum Renamed {
        #[serde(alias = "Open")]
        Halted,
    }
    assert_refused_until_migrated::<Old, Renamed, New>(r#"reads as "Halted""#);
}

#[test]
fn default_cannot_change_while_a_record_lacks_its_field() {
    #[data]
    struct Defaulted<T: Data + Default> {
        balance: u64,
        #[serde(default)]
        hold: T,
    }
    #[data]
    struct Custom {
        balance: u64,
        #[serde(default = "get_default_hold")]
        hold: Option<u64>,
    }
    fn get_default_hold() -> Option<u64> {
        Some(1000)
    }
    let expected = "whose default may differ";
    assert_refused_until_migrated::<Plain, Defaulted<u64>, WithHold>(expected);
    assert_refused_until_migrated::<Plain, Defaulted<[u8; 2]>, Defaulted<Vec<u8>>>(expected);
    assert_refused_until_migrated::<Plain, Defaulted<(u8,)>, Defaulted<(Option<u8>,)>>(expected);
    assert_refused_until_migrated::<Plain, Custom, WithHold>(expected);
    assert_refused_until_migrated::<Plain, WithHold, Custom>(expected);

    let mut component = Component::with_record(declare_state::<Plain>());
    component.upgrade(declare_state::<Defaulted<u32>>());
    component.upgrade(declare_state::<Defaulted<u64>>());
}

#[test]
fn discarded_field_does_not_return() {
    #[data(version = 2, compatible_since = 1)]
    struct Dropping {
        balance: u64,
    }
    #[data(version = 2, compatible_since = 1)]
    struct Reusing {
        balance: u64,
        hold: Option<u64>,
    }
    assert_refused_until_migrated::<WithHold, Dropping, Reusing>("an earlier upgrade discarded");
}

#[test]
fn earlier_version_rise_does_not_permit_a_later_drop() {
    #[data(version = 2, compatible_since = 1)]
    struct Raised {
        balance: u64,
        hold: Option<u64>,
    }
    #[data(version = 2, compatible_since = 1)]
    struct Incomplete {
        balance: u64,
    }
    #[data(version = 3, previous = Incomplete)]
    struct Stepped {
        balance: u64,
    }
    impl From<Incomplete> for Stepped {
        fn from(Incomplete { balance }: Incomplete) -> Self {
            Self { balance }
        }
    }
    #[data(version = 3, compatible_since = 1)]
    struct Dropping {
        balance: u64,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    component.upgrade(declare_state::<Raised>());
    for manifest in [declare_state::<Incomplete>(), declare_state::<Stepped>()] {
        component.assert_refused(manifest, "would discard without a new schema version");
    }
    component.upgrade(declare_state::<Dropping>());
}

#[test]
fn rollback_cannot_read_a_variant_through_the_alias_of_another() {
    #[data]
    enum Renamed {
        #[serde(alias = "Open")]
        Halted,
    }
    Component::with_record(declare_state::<New>())
        .assert_refused(declare_state::<Renamed>(), "like another variant");
}

#[test]
fn result_of_a_default_function_cannot_change_while_a_record_lacks_its_field() {
    macro_rules! define_defaults {
        ($hold:literal) => {
            #[data]
            pub struct Function {
                balance: u64,
                #[serde(default = "get_default_hold")]
                hold: u64,
            }
            fn get_default_hold() -> u64 {
                $hold
            }
            #[data]
            #[serde(default)]
            pub struct Container {
                balance: u64,
                hold: u64,
            }
            impl Default for Container {
                fn default() -> Self {
                    Self { balance: $hold, hold: $hold }
                }
            }
            #[data]
            pub struct Nested {
                balance: u64,
                #[serde(default)]
                hold: Container,
            }
        };
    }
    mod first {
        use super::*;
        define_defaults!(1000);
    }
    mod second {
        use super::*;
        define_defaults!(2000);
    }
    let expected = "whose default may differ";
    assert_refused_until_migrated::<Plain, first::Function, second::Function>(expected);
    assert_refused_until_migrated::<Plain, first::Container, second::Container>(expected);
    assert_refused_until_migrated::<Plain, first::Nested, second::Nested>(expected);
}

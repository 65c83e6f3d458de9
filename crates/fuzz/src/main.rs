//! Runs the target `$FUZZ_TARGET` under libFuzzer, after adding its samples to `$FUZZ_CORPUS`.

#![no_main]

use std::{env, fs, sync::LazyLock};

use vatwork_fuzz::{Target, get_target};

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| get_target(&env::var("FUZZ_TARGET").unwrap_or_default()));

fn write_samples() {
    let Ok(directory) = env::var("FUZZ_CORPUS") else { return };
    for (index, sample) in (TARGET.create_samples)().into_iter().enumerate() {
        fs::write(format!("{directory}/sample-{index}"), sample).expect("the corpus is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| (TARGET.run_input)(input));

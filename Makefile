.PHONY: build components demo test lint

# Leaves target/release/vatwork and the example modules in target/components/.
build: components
	cargo build --release --package vatwork-cli

components:
	scripts/setup
	scripts/build-components

demo: build
	target/release/vatwork demo

test: components
	scripts/setup --tests
	cargo nextest run --workspace
	cargo test --workspace --doc

lint:
	scripts/setup --linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- --deny warnings
	shellcheck .ci/run scripts/*

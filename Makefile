.PHONY: build components demo dist test lint

# Leaves target/release/vatwork and the example modules in target/components/.
build: components
	cargo build --release --package vatwork-cli

components:
	scripts/setup
	scripts/build-components

demo: build
	target/release/vatwork demo

# Leaves the release tarball in dist/.
dist: build
	scripts/build-dist

test: components
	scripts/setup --tests
	cargo nextest run --workspace
	cargo test --workspace --doc
	scripts/check-python test
	scripts/test-tutorial

lint:
	scripts/setup --linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- --deny warnings
	shellcheck .ci/run scripts/*
	scripts/check-python lint

.PHONY: build components demo dist optimized test lint audit model-check

# Leaves target/release/vatwork and the example modules in target/components/.
build: components
	cargo build --release --package vatwork-cli

components:
	scripts/setup
	scripts/build-components

demo: build
	target/release/vatwork demo

# Like build, with profile-guided optimization. It takes over twice as long.
optimized: components
	scripts/build-optimized

# Leaves the release tarball in dist/.
dist: optimized
	scripts/build-dist

test: components
	scripts/setup --tests
	cargo nextest run --workspace
	cargo test --workspace --doc
	scripts/check-python test
	scripts/test-alerts
	scripts/test-tutorial

audit: build
	scripts/audit planted safety clients

# The model checks with large state spaces. `make test` runs the others.
model-check:
	scripts/setup --tests
	cargo nextest run --release --package vatwork-replication --test recovery_model --run-ignored only

lint:
	scripts/setup --linters
	cargo fmt --all --check
	find audit/reproductions -name "*.rs" -exec rustfmt --edition 2024 --check {} +
	cargo clippy --workspace --all-targets --features vatwork-fuzz/libfuzzer -- --deny warnings
	shellcheck .ci/run scripts/*
	scripts/check-python lint
	scripts/generate-lists --check

# The dashboard's JavaScript. Building the binary needs none of this.
.PHONY: dashboard-lint dashboard-test
lint: dashboard-lint
test: dashboard-test

crates/dashboard/node_modules: crates/dashboard/package-lock.json
	scripts/setup --node
	npm --prefix crates/dashboard ci --no-audit --no-fund

dashboard-lint: crates/dashboard/node_modules
	npm --prefix crates/dashboard run lint

dashboard-test: components crates/dashboard/node_modules
	scripts/setup --browser
	cargo build --workspace --tests
	npm --prefix crates/dashboard test

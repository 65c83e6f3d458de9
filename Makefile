.PHONY: build components rocksdb demo dist optimized audit model-check lint dashboard-lint build-tests
TESTS = test-simulated test-real-time test-documentation test-python test-alerts test-tutorial test-dashboard
.PHONY: test $(TESTS)

# A prefix of each test's command. .ci/run sets it, to time them and to keep their output apart.
STAGE =
# These tests use simulated time, so a low priority cannot change their results.
SIMULATED_TESTS = package(/^vatwork-(control|host|kernel|layouts|replication|sim|testkit)$$/) | package(settlement)

# Leaves target/release/vatwork and the example modules in target/components/.
build: components rocksdb
	cargo build --release --package vatwork-cli

components:
	scripts/setup
	scripts/build-components

rocksdb: components
	scripts/build-rocksdb

demo: build
	target/release/vatwork demo

# Like build, with profile-guided optimization. It takes over twice as long.
optimized: components rocksdb
	scripts/build-optimized

# Leaves the release tarball in dist/.
dist: optimized
	scripts/build-dist

test: $(TESTS)
$(TESTS): build-tests

build-tests: components rocksdb crates/dashboard/node_modules
	scripts/setup --tests --python --browser --promtool
	cargo nextest run --workspace --no-run

test-simulated:
	$(STAGE) nice -n 19 cargo nextest run --workspace -E '$(SIMULATED_TESTS)'

test-real-time:
	$(STAGE) cargo nextest run --workspace -E 'not ($(SIMULATED_TESTS))'

test-documentation:
	$(STAGE) nice -n 19 cargo test --workspace --doc

test-python:
	$(STAGE) scripts/check-python test

test-alerts test-tutorial:
	$(STAGE) scripts/$@

test-dashboard:
	$(STAGE) npm --prefix crates/dashboard test

audit: build
	scripts/audit planted safety clients

# The model checks with large state spaces. `make test` runs the others.
model-check:
	scripts/setup --tests
	scripts/check-models --force

# Clippy has its own target directory, so that it does not wait for the lock of a build.
lint: rocksdb dashboard-lint
	scripts/setup --linters
	cargo fmt --all --check
	find audit/reproductions -name "*.rs" -exec rustfmt --edition 2024 --check {} +
	cargo clippy --workspace --all-targets --features vatwork-fuzz/libfuzzer \
	  --target-dir "$${CARGO_TARGET_DIR:-target}/clippy" -- --deny warnings
	shellcheck .ci/* scripts/*
	scripts/check-python lint
	scripts/generate-lists --check

# The dashboard's JavaScript. Building the binary needs none of this.
crates/dashboard/node_modules: crates/dashboard/package-lock.json
	scripts/setup --node
	npm --prefix crates/dashboard ci --no-audit --no-fund

dashboard-lint: crates/dashboard/node_modules
	npm --prefix crates/dashboard run lint

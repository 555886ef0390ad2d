# Each target first installs what it lacks, under .tools/ wherever that is possible.

export PATH := $(CURDIR)/.tools/bin:$(PATH):$(HOME)/.cargo/bin

# The same flags everywhere: any other choice of packages or profile would compile DataFusion again.
CARGO_FLAGS := --release --workspace --locked
CORES := $(shell nproc)
# Most tests start a whole cluster.
TEST_THREADS ?= $(shell echo $$(($(CORES) < 8 ? 2 : $(CORES) / 4)))
APART_THREADS ?= $(shell echo $$(($(CORES) < 10 ? 1 : $(CORES) / 5)))
DEFECTS := .tools/venv/bin/python -m pytest --quiet --dist worksteal tests/defects
# A large machine runs independent steps side by side.
AT_ONCE := --no-print-directory $(shell [ $(CORES) -lt 16 ] || echo --jobs --output-sync)
CARGO_TEST := cargo test $(CARGO_FLAGS) --tests --no-fail-fast -- --test-threads $(TEST_THREADS)
# These take minutes each. Left to their place in the alphabet, they would start late and end alone.
LONG_TESTS := coverage:: random:: sql::intervals::
EVENTS ?= 40e6,400e6
FUZZ_SECONDS ?= 3600

.PHONY: build wheel tools lint lint-rust lint-python test build-tests test-long test-short test-clients test-defects test-faults
.PHONY: test-superset test-monitoring bare-machine bare-wheel
.PHONY: faults coverage demo bench bench-arrivals bench-catalog bench-cold bench-fairness bench-import bench-joins bench-load bench-lookup bench-rows bench-segments bench-trickle bench-workers fuzz

build:
	@scripts/install-tools build
	cargo build $(CARGO_FLAGS)

# The Python client and the binary as one file, in target/wheels.
wheel:
	@scripts/install-tools build wheel
	.tools/wheel/bin/maturin build --release

tools:
	@scripts/install-tools build test python

lint: lint-rust lint-python

# Clippy cannot use what a build has compiled. In a profile of its own, it need not wait for the build either.
lint-rust:
	@scripts/install-tools build lint
	cargo fmt --all --check
	cargo clippy --workspace --locked --all-targets -- --deny warnings

lint-python: tools
	scripts/lint-python

# The tests of defects and of faults judge time limits, so they have the machine to themselves.
test:
	@scripts/install-tools build lint test
	@echo "Building, and then testing. Steps that run side by side show their output when they end."
	@$(MAKE) $(AT_ONCE) lint tools build-tests
	@$(MAKE) $(AT_ONCE) --keep-going test-long test-short test-clients
	@$(MAKE) --no-print-directory --keep-going test-defects test-faults

# The steps of `make test`. Each expects those before it.
build-tests:
	cargo test $(CARGO_FLAGS) --tests --no-run

test-long:
	$(CARGO_TEST) $(LONG_TESTS)

test-short:
	$(CARGO_TEST) $(LONG_TESTS:%=--skip %)

test-clients:
	.tools/venv/bin/python -m pytest --quiet tests/clients

test-defects:
	$(DEFECTS) --numprocesses $(TEST_THREADS) -m "not apart"
	$(DEFECTS) --numprocesses $(APART_THREADS) -m apart

test-faults:
	.tools/venv/bin/python tests/faults/run.py --short
	.tools/venv/bin/python -m pytest --quiet --numprocesses $(TEST_THREADS) tests/faults

# Clients that are too large or slow for `make test`.
test-superset test-monitoring: test-%: build tools
	@scripts/install-tools $*
	.tools/venv/bin/python -m pytest --quiet tests/clients/heavy/test_$*.py

bare-machine:
	scripts/bare-machine $(NSPAWN_FLAGS)

bare-wheel: wheel
	scripts/bare-machine --wheel target/wheels/*.whl $(NSPAWN_FLAGS)

# For other runs: make faults FAULTS="--seed 7 --hold 30 workers"
faults: build tools
	.tools/venv/bin/python tests/faults/run.py $(FAULTS)

coverage: tools
	cargo test $(CARGO_FLAGS) --test cluster the_coverage_table -- --ignored --nocapture

demo: build
	@scripts/demo

bench: build tools
	target/release/ballpark bench --events $(EVENTS)

# Needs root. For other runs: make bench-cold COLD="--events 3e6 --wide"
bench-cold: build tools
	.tools/venv/bin/python tests/bench_cold.py $(COLD)

bench-arrivals: build tools
	.tools/venv/bin/python tests/bench_arrivals.py 400e6 $(or $(LAYOUT),auto)

# Needs 20 GB of memory. etcd's usual quota is too small for the log that makes that catalog in a few minutes.
bench-catalog: tools
	cargo build $(CARGO_FLAGS) --bins --example phantoms
	ETCD_QUOTA_BACKEND_BYTES=8589934592 .tools/venv/bin/python tests/bench_catalog.py

bench-fairness: build tools
	.tools/venv/bin/python tests/bench_fairness.py

bench-import: build tools
	.tools/venv/bin/python tests/bench_import.py 32e6 1 2 4 8 16

bench-joins: tools
	cargo build $(CARGO_FLAGS) --bins --example false_positives
	.tools/venv/bin/python tests/bench_joins.py

bench-load: build tools
	.tools/venv/bin/python tests/bench_load.py 100e6 --workers 3

bench-lookup: build tools
	.tools/venv/bin/python tests/bench_lookup.py 5e6 --workers 64 --hosts 4 --partitions 512

# Needs 20 GB of memory if TMPDIR is /dev/shm.
bench-rows: build tools
	.tools/venv/bin/python tests/bench_rows.py 1e8 1e9

# Needs root, and 20 GB of memory.
bench-segments: build tools
	unshare --mount .tools/venv/bin/python tests/bench_segments.py $(SEGMENTS)

# It takes an hour.
bench-trickle: build tools
	.tools/venv/bin/python tests/bench_trickle.py

# Needs about 50 GB of memory if TMPDIR is /dev/shm.
bench-workers: build tools
	.tools/venv/bin/python tests/bench_workers.py 400e6 10 1000

# The file readers, the nodes' ports and the SQL entry point, one after another.
fuzz: build tools
	BALLPARK_FUZZ_SECONDS=$(FUZZ_SECONDS) cargo test $(CARGO_FLAGS) -- mutated_files no_damaged_request
	.tools/venv/bin/python tests/fuzz_sql.py $(FUZZ_SECONDS)

# Each target first installs what it lacks, under .tools/ wherever that is possible.

export PATH := $(CURDIR)/.tools/bin:$(PATH):$(HOME)/.cargo/bin

# The same flags everywhere: any other choice of packages or profile would compile DataFusion again.
CARGO_FLAGS := --release --workspace --locked
PYTHON := .tools/venv/bin/python
# In a step that `make test` has confined to some of the cores, this counts only those.
CORES := $(shell nproc)
IS_LARGE := $(shell [ $(CORES) -lt 16 ] || echo yes)
GIBIBYTES = $(shell awk '/^MemTotal/ { print int($$2 / 1048576) }' /proc/meminfo)
# $(call runners,CORES_ALLOW,GIB_EACH): as many runners as both the cores and the memory allow, and at least one.
runners = $(shell n=$$(($(1))) m=$$(($(GIBIBYTES) / $(2))); n=$$((n < m ? n : m)); echo $$((n > 1 ? n : 1)))
# Most tests start a whole cluster.
TEST_THREADS ?= $(shell echo $$(($(CORES) < 6 ? 2 : $(CORES) * 2 / 5)))
# Without a folder of its own, a run of pytest that ends deletes the files of any that runs beside it.
PYTEST = scratch=$$(mktemp -d) && trap 'rm -rf "$$scratch"' EXIT && $(PYTHON) -m pytest --quiet --durations 5 --basetemp "$$scratch"
# A large machine builds, lints and installs side by side.
AT_ONCE := --no-print-directory $(if $(IS_LARGE),--jobs --output-sync)
# The build is the critical path, and leaves most cores idle in its second half.
timed-lint-rust: CONFINED = nice -n 19
timed-lint-python: timed-tools
# The steps that test, in the order in which they start, each with its cores out of 32. The last two have the whole
# machine, since a node's threads follow its cores, and they judge what all those threads use.
STEPS := defects:18 short:14 clients:10 judge:4 long:14 side-files:7 dealt:7 wide:10 projections:7 serial:32 faults:32
TIMES := target/test-times
LOGS := target/test-logs
WAITS := target/test-waits
FAULT_REPORTS := target/faults/*/report.txt
CARGO_TEST := cargo test $(CARGO_FLAGS) --tests --no-fail-fast --
# These take minutes each. Left to their place in the alphabet, they would start late and end alone.
LONG_TESTS := coverage:: random:: sql::intervals::
# These wait a limited time for work that gives way to every other program. Each list runs in turn, on cores of its own.
projections_TESTS := projections::
side-files_TESTS := side_files::
dealt_TESTS := dealt:: nested::a_projection_
LAYOUTS := projections side-files dealt
# These judge memory, which follows the cores, or must catch a node at one moment.
serial_TESTS := greedy:: exact_only::a_query_ends_though_ loading::a_coordinator_that_is_paused_
SERIAL_TESTS := $(foreach list,$(LAYOUTS) serial,$($(list)_TESTS))
# Fresh cases are for `make fuzz`. Here they would fail a change for a bug that it did not bring.
test-%: export PROPTEST_RNG_SEED ?= 1
EVENTS ?= 40e6,400e6
FUZZ_SECONDS ?= 3600
QUICK_FLAGS := --profile quick --workspace --locked

.PHONY: build check quick wheel tools lint lint-rust lint-python test build-tests test-long test-short test-clients
.PHONY: python-tools test-steps $(addprefix test-,$(LAYOUTS)) test-serial test-wide test-slow test-defects test-faults test-judge test-superset test-monitoring bare-machine bare-wheel
.PHONY: faults coverage demo bench bench-arrivals bench-catalog bench-cold bench-corrections bench-fairness bench-feed bench-import bench-joins bench-laying-out bench-load bench-lookup
.PHONY: bench-usable bench-warming
.PHONY: bench-bursts bench-by-value bench-everyday bench-limits bench-masks bench-pricing bench-questions bench-rounds bench-rows bench-scan bench-segments bench-trickle bench-workers fuzz

build:
	@scripts/install-tools build
	cargo build $(CARGO_FLAGS)

# Whether everything compiles, tests included, without building it.
check:
	@scripts/install-tools build lint
	cargo clippy --workspace --locked --all-targets

# Some tests, on a build that is quick to make. With no T, only the build, as target/quick/ballpark.
#   make quick T=tests/defects/test_joins.py    arguments of pytest
#   make quick T=projections::                  a part of the names of Rust tests
#   make quick T=loading:: IN="--test cluster"  the same, without compiling the other tests
quick: export BALLPARK_BINARY = $(CURDIR)/target/quick/ballpark
quick: tools
	cargo build $(QUICK_FLAGS)
	$(if $(T),$(if $(filter tests/%,$(T)),$(PYTEST),cargo test $(QUICK_FLAGS) $(or $(IN),--tests) -- --test-threads $(TEST_THREADS)) $(T))

# The Python client and the binary as one file, in target/wheels.
wheel:
	@scripts/install-tools build wheel
	.tools/wheel/bin/maturin build --release

tools: python-tools
	@scripts/install-tools build test dbt

python-tools:
	@scripts/install-tools python

lint: lint-rust lint-python

# Clippy cannot use what a build has compiled. In a profile of its own, it need not wait for the build either.
lint-rust:
	@scripts/install-tools build lint
	cargo fmt --all --check
	cargo clippy --workspace --locked --all-targets -- --deny warnings

lint-python: python-tools
	scripts/lint-python

test:
	@scripts/install-tools build lint
	@echo "Building, and then testing. Each step's output is in $(LOGS)."
	@rm -rf $(TIMES) $(LOGS) $(FAULT_REPORTS) && mkdir -p $(LOGS) && : > $(WAITS)
	@$(MAKE) --no-print-directory test-steps; status=$$?; \
	awk '/FAILED/ { print "$(LOGS)/" $$1 }' $(TIMES) | xargs --no-run-if-empty tail --verbose --lines 150 | cut -c -400; \
	grep --no-messages --after-context 1 BROKEN $(FAULT_REPORTS) | cut -c -400; \
	echo; python3 tests/waits.py $(WAITS); echo; cat $(TIMES); exit $$status

# A step that fails stops no later test.
test-steps: export BALLPARK_WAITS = $(CURDIR)/$(WAITS)
test-steps:
	@$(MAKE) $(AT_ONCE) timed-lint-python timed-lint-rust timed-build-tests
	@scripts/run-steps $(TIMES) $(LOGS) $(STEPS:%=test-%)

timed-%: SHELL := bash
timed-%:
	@mkdir -p $(LOGS); set -o pipefail; $(CONFINED) $(MAKE) --no-print-directory $* 2>&1 | tee $(LOGS)/$*; status=$$?; \
	printf '%-16s %4d s %s\n' $* $$SECONDS "$$([ $$status = 0 ] || echo FAILED)" | tee -a $(TIMES); \
	exit $$status

# The steps of `make test`. Each expects those before it.
build-tests:
	cargo test $(CARGO_FLAGS) --tests --no-run

test-long:
	$(CARGO_TEST) --test-threads $(TEST_THREADS) $(LONG_TESTS) $(SERIAL_TESTS:%=--skip %)

$(addprefix test-,$(LAYOUTS) serial): test-%:
	$(CARGO_TEST) --test-threads 1 $($*_TESTS)

test-short:
	$(CARGO_TEST) --test-threads $(TEST_THREADS) $(addprefix --skip ,$(LONG_TESTS) $(SERIAL_TESTS))

test-clients:
	$(PYTEST) --numprocesses $(call runners,$(CORES) / 3,8) --dist loadfile tests/clients

# Each runner keeps to two cores of its own.
test-defects:
	$(PYTEST) --numprocesses $(call runners,$(CORES) / 2,7) --dist worksteal tests/defects -m "not wide and not speed and not slow"

# And here to five.
test-wide:
	$(PYTEST) --numprocesses $(call runners,$(CORES) / 5,7) --dist worksteal tests/defects -m "wide and not slow"

test-faults:
	$(PYTHON) tests/faults/run.py --short

# It plants lies in the records that are kept in tests/faults/excerpts.
test-judge:
	$(PYTEST) --numprocesses $(call runners,$(CORES),2) tests/faults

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
	@status=0; $(PYTHON) tests/faults/run.py $(FAULTS) || status=1; \
	$(if $(FAULTS),,$(MAKE) --no-print-directory test-slow || status=1;) exit $$status

# The tests of tests/defects that take minutes or judge a load.
test-slow: build tools
	$(PYTEST) --numprocesses $(call runners,$(CORES) / 4,10) --dist worksteal tests/defects -m slow

coverage: tools
	cargo test $(CARGO_FLAGS) --test cluster the_coverage_table -- --ignored --nocapture

demo: build
	@scripts/demo

bench: build tools
	target/release/ballpark bench --events $(EVENTS)

# Needs root. For other runs: make bench-cold COLD="--events 3e6 --wide"
bench-cold: build tools
	.tools/venv/bin/python tests/bench_cold.py $(COLD)

bench-warming: build tools
	.tools/venv/bin/python tests/bench_warming.py --events 72e6

bench-arrivals: build tools
	.tools/venv/bin/python tests/bench_arrivals.py 400e6 $(or $(LAYOUT),auto)

# Needs 20 GB of memory. etcd's usual quota is too small for the log that makes that catalog in a few minutes.
bench-catalog: tools
	cargo build $(CARGO_FLAGS) --bins --example phantoms
	ETCD_QUOTA_BACKEND_BYTES=8589934592 .tools/venv/bin/python tests/bench_catalog.py

bench-bursts: build tools
	.tools/venv/bin/python tests/bench_bursts.py 5e6 500 2000

bench-corrections: build tools
	.tools/venv/bin/python tests/bench_corrections.py $(or $(SIZES),1e8 1e9) --feed 600

# It takes an hour.
bench-feed: build tools
	.tools/venv/bin/python tests/bench_feed.py

bench-masks: build tools
	.tools/venv/bin/python tests/bench_masks.py 1e8

bench-pricing: build tools
	.tools/venv/bin/python tests/bench_pricing.py $(or $(SIZES),2e5 2e7)

bench-questions: build tools
	.tools/venv/bin/python tests/bench_questions.py $(or $(EVENTS),2e7)

bench-everyday: build tools
	.tools/venv/bin/python tests/bench_pricing.py --everyday $(or $(SIZES),2e5 2e7)

bench-rounds: build tools
	.tools/venv/bin/python tests/bench_rounds.py 2e7 64x128 64x1024

# The limits of speed that are written as tests, each on two cores.
bench-limits: build tools
	$(PYTEST) --numprocesses $(call runners,$(CORES) / 2,7) --dist worksteal tests/defects -m speed

bench-fairness: build tools
	.tools/venv/bin/python tests/bench_fairness.py

bench-import: build tools
	.tools/venv/bin/python tests/bench_import.py 32e6 1 2 4 8 16

bench-joins: tools
	cargo build $(CARGO_FLAGS) --bins --example false_positives
	.tools/venv/bin/python tests/bench_joins.py

bench-laying-out: build tools
	.tools/venv/bin/python tests/bench_laying_out.py 4e7 34 64

bench-load: build tools
	.tools/venv/bin/python tests/bench_load.py 100e6 --workers 3

bench-lookup: build tools
	.tools/venv/bin/python tests/bench_lookup.py 5e6 --workers 64 --hosts 4 --partitions 512

# Needs 20 GB of memory if TMPDIR is /dev/shm.
bench-by-value: build tools
	.tools/venv/bin/python tests/bench_by_value.py 1e8

bench-usable: build tools
	.tools/venv/bin/python tests/bench_usable.py 1e8 1e9

bench-rows: build tools
	.tools/venv/bin/python tests/bench_rows.py 1e8 1e9

bench-scan: build tools
	.tools/venv/bin/python tests/bench_scan.py 1e8

# Needs root, and 20 GB of memory.
bench-segments: build tools
	unshare --mount .tools/venv/bin/python tests/bench_segments.py $(SEGMENTS)

# It takes an hour.
bench-trickle: build tools
	.tools/venv/bin/python tests/bench_trickle.py

# Needs about 50 GB of memory if TMPDIR is /dev/shm.
bench-workers: build tools
	.tools/venv/bin/python tests/bench_workers.py 400e6 10 1000

# The property tests on fresh seeds, the file readers, the nodes' ports and the SQL entry point, one after another.
fuzz: build tools
	cargo test $(CARGO_FLAGS) --lib --test storage
	BALLPARK_FUZZ_SECONDS=$(FUZZ_SECONDS) cargo test $(CARGO_FLAGS) -- mutated_files no_damaged_request
	.tools/venv/bin/python tests/fuzz_sql.py $(FUZZ_SECONDS)

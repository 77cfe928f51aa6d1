BUILD_DIRECTORY ?= build
JOBS ?= $(shell nproc)
CMAKE_OPTIONS ?=
export PATH := $(CURDIR)/.deps/toolchain/bin:$(PATH)
# The lock lets several invocations of make share one build directory.
BUILD = flock $(BUILD_DIRECTORY) cmake --build $(BUILD_DIRECTORY) -j $(JOBS)

.PHONY: benchmark-peers build demo dependencies configure test test-clients test-minio test-package package format lint sanitize test-sanitized fuzz model
.PHONY: build-all build-fuzzers client-programs reference-programs

build: configure
	$(BUILD) --target programs

# The programs, the unit tests and the simulators.
build-all: configure
	$(BUILD)

# Needs 32 idle cores; see docs/benchmarking.md.
.PHONY: benchmark benchmark-archive
benchmark: build
	@scripts/benchmark_targets.py --bin $(BUILD_DIRECTORY)/bin --output $(BUILD_DIRECTORY)/benchmark \
	  $(BENCHMARK_OPTIONS)

benchmark-archive: build
	@scripts/benchmark-archive $(BUILD_DIRECTORY) $(BENCHMARK_OPTIONS)

# Needs root on a Debian system that lacks MariaDB or its S3 engine.
benchmark-peers: export FENCELINE_BIN_DIRECTORY = $(abspath $(BUILD_DIRECTORY))/bin
benchmark-peers: build reference-programs
	@test -f /usr/lib/mysql/plugin/ha_s3.so || \
	  { apt-get update -q && apt-get install -qy mariadb-server mariadb-plugin-s3; }
	@scripts/benchmark_lookups.py
	@scripts/benchmark_peers.py
	@scripts/benchmark_interfaces.py

demo: build
	scripts/demo $(BUILD_DIRECTORY)

# A work tree may link .deps to that of another checkout, which then maintains it.
dependencies:
	@test -L .deps || scripts/install-environment environment.yml .deps/toolchain

reference-programs:
	@scripts/install-environment environments/reference.yml .deps/reference

configure: dependencies
	@JOBS=$(JOBS) scripts/install-duckdb >/dev/null
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  --toolchain cmake/toolchain.cmake --log-level=WARNING $(CMAKE_OPTIONS)

test: build-all reference-programs
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure --progress
	FENCELINE_BIN_DIRECTORY=$(abspath $(BUILD_DIRECTORY))/bin pytest -n $$(( $(JOBS) * 3 / 2 ))

# Needs root on a Debian system that lacks a JDK, the JDBC driver, Chromium, HAProxy or
# postgres_exporter.
client-programs: dependencies
	@command -v javac >/dev/null && test -f "$${JDBC_DRIVER:-/usr/share/java/postgresql.jar}" || \
	  { apt-get update -q && apt-get install -qy default-jdk-headless libpostgresql-jdbc-java; }
	@command -v chromium >/dev/null || { apt-get update -q && apt-get install -qy chromium; }
	@test -x /usr/sbin/haproxy || { apt-get update -q && apt-get install -qy haproxy; }
	@command -v prometheus-postgres-exporter >/dev/null || \
	  { apt-get update -q && apt-get install -qy prometheus-postgres-exporter; }
	@scripts/install-environment environments/python-clients.yml .deps/python-clients
	npm install --prefix tests/clients --silent --no-package-lock --no-audit --ignore-scripts

test-clients: build client-programs reference-programs
	FENCELINE_BIN_DIRECTORY=$(abspath $(BUILD_DIRECTORY))/bin pytest tests/clients

ADDRESS_SANITIZER = BUILD_DIRECTORY=build-asan CMAKE_OPTIONS=-DFENCELINE_SANITIZE=address,undefined
THREAD_SANITIZER = BUILD_DIRECTORY=build-tsan CMAKE_OPTIONS=-DFENCELINE_SANITIZE=thread

# Runs a target in a sanitizer's build, as in `make build-all-tsan`.
%-asan:
	$(MAKE) $* $(ADDRESS_SANITIZER)

%-tsan:
	$(MAKE) $* $(THREAD_SANITIZER)

sanitize: test-sanitized-asan test-sanitized-tsan

test-sanitized: build-all reference-programs
	JOBS=$(JOBS) scripts/run-sanitized-tests $(BUILD_DIRECTORY)

build-fuzzers: configure
	$(BUILD) --target fuzzers

fuzz: build-fuzzers-asan
	scripts/run_fuzzers.py build-asan $(FUZZ_OPTIONS)

# Needs Spin and a C compiler.
model:
	JOBS=3 scripts/check-model $(BUILD_DIRECTORY)/model

format: dependencies
	git ls-files -co --exclude-standard '*.cpp' '*.h' '*.proto' | xargs clang-format -i
	ruff format --quiet .

package: build
	scripts/package $(BUILD_DIRECTORY)

test-minio: build reference-programs
	FENCELINE_TEST_STORE=minio FENCELINE_BIN_DIRECTORY=$(abspath $(BUILD_DIRECTORY))/bin \
	  pytest -n $$(( ($(JOBS) + 1) / 2 )) -m 'not emulator' tests/cluster

test-package: package reference-programs
	scripts/test-package $(BUILD_DIRECTORY)
	pytest tests/package

lint: configure
	git ls-files '*.cpp' '*.h' '*.proto' | xargs clang-format --dry-run --Werror
	ruff format --check --quiet .
	ruff check --quiet .
	scripts/check_modules.py
	git ls-files '*.py' ':!tests' | xargs --no-run-if-empty mypy
	$(BUILD) --target fenceline_messages_generated
	scripts/run_clang_tidy.py --jobs $(JOBS) --build-directory $(BUILD_DIRECTORY)

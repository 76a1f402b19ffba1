# `make build`, `make demo` and `go test ./...` need Go alone. The other checks also need Node 20 and a C compiler, and
# `make tools` fetches the rest. CONTRIBUTING.md describes each tier of the tests.
.PHONY: build release demo tools test test-extra test-go test-lab test-e2e test-real test-timed test-contracts test-model
.PHONY: test-race test-chaos planted planted-contracts mutate sim sim-gateway sim-filler fuzz check-promises vuln lint lint-go lint-contracts lint-ts fmt
.PHONY: test-real-release test-real-others test-race-go test-race-lab test-sim test-sdk-errors test-deploy test-known
.PHONY: contracts build-contracts typescript real-release version1 test-moves gas gas-table bench bindings check-bindings sdk sdk-types check-sdk-types web check-web reference

GOLANGCI_VERSION := v2.15.0
GOVULNCHECK_VERSION := v1.11.0
GETH_VERSION := $(shell awk '$$1 == "github.com/ethereum/go-ethereum" { print $$2 }' go.mod)
GOLANGCI := .tools/golangci-lint-$(GOLANGCI_VERSION)/golangci-lint
GOVULNCHECK := .tools/govulncheck-$(GOVULNCHECK_VERSION)/govulncheck
GETH := .tools/geth-$(GETH_VERSION)/geth
NPM := node_modules/.installed
TOOLS := $(NPM) $(GOLANGCI) $(GETH) .tools/spin .tools/libsofthsm2.so .tools/promtool

BINDINGS := contracts/bindings/bindings.go
BUNDLE := npx esbuild web/src/app.tsx web/src/app.css web/src/index.html web/src/icon.svg --bundle --minify --format=esm \
	--target=es2022 --loader:.html=copy --loader:.svg=copy --log-level=warning
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
export TEST_CORES ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
one_in = $(shell echo $$(( ($(TEST_CORES) + $(1) - 1) / $(1) )))
# Each half of test-real needs about eight cores to itself.
HEAVY_AT_ONCE := $(call one_in,8)
# By default Go starts a package for each core, and in each a test for each core, which starves the tests that keep real time.
PACKAGES_AT_ONCE := -p $(call one_in,6) -parallel $(call one_in,4)
NETWORKS_AT_ONCE := -p $(call one_in,16) -parallel $(call one_in,3)

# These tests assert a limit on elapsed time. test-timed gives each about eight cores, and every other tier skips them.
TIMED := TestLosingTheLeaderCostsSecondsAndNothingElse TestAWrongClockDoesNotStopTheLedger \
	TestSubscriberThatStopsReadingDoesNotStallTheOthers TestSmokeScenario TestRotatingASignerStrandsNothing \
	TestMonitorStopsAThief TestAThiefIsPausedOnStockGeth TestEveryLieIsToldAndDoesNoHarm \
	TestSlowestTransactionKeepsNoBlockWaitingForLong TestUnwatchedThiefTakesWhatTheCapsLeave
TIMED_PATTERN := '^($(subst $() ,|,$(TIMED)))$$'
# Go starts packages in this order, so the slowest come first.
PACKAGES := ./internal/services/monitor ./internal/tools/repair ./internal/services/coordinator ./...
LAB_TEST := go test -C lab -timeout 1h
LAB_PACKAGES = $(shell go list -C lab ./... | grep -v -e /lab/e2e -e /lab/sim)

# Without this, a test that needs PostgreSQL, SoftHSM or promtool would skip itself if it could not find the tool.
export TRESTLE_REQUIRE_TOOLS := 1

build:
	go build -o bin/ ./cmd/...
	go build -C lab -o ../bin/ ./cmd/...

release: sdk
	scripts/release dist $(PLATFORMS)
	scripts/package dist

demo: build
	@exec bin/trestle-lab demo --dir .run/demo $(DEMO_FLAGS)

tools:
	@scripts/prerequisites $(TOOLS)
	@$(MAKE) --no-print-directory -s -j $(TOOLS)

# All that the tiers share is installed and built before they start, so that no two of them write the same file.
# The longest tiers are listed first.
test:
	@echo "The tests take about 15 minutes on 32 cores, and longer on fewer. For a quick check, run: go test ./..."
	@$(MAKE) --no-print-directory tools
	@$(MAKE) --no-print-directory build sdk
	@scripts/run-tiers "test-e2e test-real test-go test-lab" "contracts test-sim lint-go test-model typescript" test-timed

# CI runs this after `make test`. Chaos runs alone, because its scenarios have limits on latency.
test-extra: tools
	@$(MAKE) --no-print-directory build
	@scripts/run-tiers "test-race-go test-race-lab test-deploy" "planted planted-contracts" test-chaos

# The targets of each group share their build folders, so they must not run side by side.
contracts: build-contracts check-bindings check-sdk-types lint-contracts test-contracts
typescript: check-web lint-ts test-sdk-errors

test-go: tools
	go test -timeout 1h $(PACKAGES_AT_ONCE) $(PACKAGES)

test-lab: tools build
	$(LAB_TEST) $(PACKAGES_AT_ONCE) -skip $(TIMED_PATTERN) $(LAB_PACKAGES)

test-sim:
	$(LAB_TEST) -p 1 ./sim/...

test-e2e: tools build sdk
	$(LAB_TEST) -count 1 $(NETWORKS_AT_ONCE) -skip $(TIMED_PATTERN) ./e2e/...

# Runs the release binary with parts that we did not write: anvil, geth, Circle's USDC and a Safe.
# TestTheRelease changes its environment, so it needs a process of its own to run beside the other tests.
test-real: tools sdk
	@$(MAKE) --no-print-directory -k -j $(HEAVY_AT_ONCE) test-real-release test-real-others

test-real-release: tools sdk real-release
	$(LAB_TEST) -count 1 -tags anvil -run '^TestTheRelease$$' ./e2e/anvil

test-real-others: tools sdk real-release version1
	$(LAB_TEST) -count 1 -tags anvil -skip '^TestTheRelease$$|^TestAMoveFromAnEarlierRelease$$|'$(TIMED_PATTERN) ./e2e/anvil

# Listing the tests catches one that was renamed, and also compiles every package before the first clock starts.
test-timed: tools build real-release
	@test $$($(LAB_TEST) -tags anvil -list $(TIMED_PATTERN) ./ledger ./e2e/... | grep -c ^Test) = $(words $(TIMED)) || \
		{ echo "TIMED in the Makefile names a test that is missing or does not compile"; exit 1; }
	$(LAB_TEST) -count 1 -p $(call one_in,16) -parallel $(call one_in,16) -tags anvil -run $(TIMED_PATTERN) ./ledger ./e2e/...

real-release:
	scripts/release .run/release $$(go env GOHOSTOS)/$$(go env GOHOSTARCH)

# The programs that the test of a takeover starts from.
version1:
	scripts/build-earlier 9d5769137e1c81d3b96fc09cdcd53e339714225c version1 lab/e2e/anvil/testdata/payer

# Moves bridges that two earlier releases' programs deploy and run. It takes about five minutes, so CI leaves it out.
test-moves: tools real-release
	for commit in 47ddc915 530cbd75; do scripts/build-earlier $$commit $$commit; done
	$(LAB_TEST) -count 1 -tags anvil -run '^TestAMoveFromAnEarlierRelease$$' ./e2e/anvil

# Checks a release of the last commit with the real Helm, Kubernetes, Compose and an OCI unpacker. It needs Linux and micromamba.
test-deploy: tools sdk .tools/umoci .tools/deploy
	$(LAB_TEST) -count 1 -tags deploy ./release

# Shows the open bugs that take a whole network. It takes about five minutes, so CI leaves it out.
test-known: tools build sdk .tools/deploy
	$(LAB_TEST) -count 1 -tags known ./known

test-sdk-errors: sdk
	npx tsx --test sdk/test/errors.test.ts sdk/test/failover.test.ts sdk/test/fees.test.ts sdk/test/lanes.test.ts

# The contracts and their tests compile side by side.
build-contracts: $(NPM)
	scripts/forge build --quiet

test-contracts: $(NPM)
	scripts/forge test

test-model: .tools/spin
	lab/model/check

test-race: test-race-go test-race-lab

# The product runs no EVM, and instrumenting the one in its tests would only make them several times slower.
# The same goes for SQLite's translated C, with its C library and allocator.
UNINSTRUMENTED := github.com/ethereum/go-ethereum/core/vm github.com/holiman/uint256 \
	modernc.org/sqlite/lib modernc.org/libc modernc.org/memory
# The tests of scale repeat on larger inputs what the others do, and take most of the time here. test-go runs them.
test-race-go: tools
	go test -race -timeout 1h $(PACKAGES_AT_ONCE) -skip '^TestScale' $(UNINSTRUMENTED:%=-gcflags=%=-race=false) $(PACKAGES)

# The simulations are left out, because they run one goroutine at a time.
test-race-lab: tools build
	$(LAB_TEST) -race $(PACKAGES_AT_ONCE) -skip $(TIMED_PATTERN) $(LAB_PACKAGES)

# Plays a sample of seeds, and every scenario that chaos has ever failed on. Each needs about eight cores to itself.
test-chaos: build
	bin/trestle-lab chaos --runs 3 --parallel $(call one_in,12) $(wildcard lab/scenarios/regressions/*.toml)

# Shows that the simulations find bugs that are planted in the services.
planted:
	$(LAB_TEST) -p 1 -count 1 -v -run TestPlantedBugsAreFound ./sim ./sim/gatewaysim -plant

# Shows that the invariant tests find bugs that are planted in the contracts.
planted-contracts: $(NPM)
	scripts/mutate --bugs --jobs $(call one_in,4)

# Also shows that the contracts' tests notice the removal of any one guard. It takes 15 minutes on 32 cores, so CI leaves it out.
mutate: planted-contracts
	scripts/mutate

# These are the long searches. `make test` runs a sample of the seeds, and the fuzz tests' known inputs.
sim: build
	bin/trestle-lab sim --seeds 10000

sim-filler:
	$(LAB_TEST) -timeout 0 -count 1 -run TestSample ./sim/fillersim -seeds 10000

sim-gateway:
	$(LAB_TEST) -timeout 0 -count 1 -v -run 'TestSample|Replays' ./sim/gatewaysim -seeds 10000 -replays 100

fuzz:
	scripts/fuzz

# Uses full networks while their parts fail or lie, and holds what clients saw against each promise. About 30 minutes on 32 cores.
# For some of the stories: make check-promises STORIES="theft flood".
check-promises: build sdk
	node lab/outside/check.mjs $(STORIES)

# This needs to reach Go's vulnerability database, so it is not part of `make test`.
vuln: $(GOVULNCHECK)
	$(GOVULNCHECK) ./...
	$(GOVULNCHECK) -C lab ./...

lint: lint-go lint-contracts lint-ts

lint-go: $(GOLANGCI)
	$(GOLANGCI) run
	cd lab && ../$(GOLANGCI) run

lint-contracts: $(NPM)
	scripts/forge fmt --check
	scripts/forge lint --deny notes contracts/src

lint-ts: sdk
	npx tsc
	npx biome ci --error-on-warnings

fmt: $(GOLANGCI) $(NPM)
	npx biome check --write
	$(GOLANGCI) fmt
	cd lab && ../$(GOLANGCI) fmt
	scripts/forge fmt

gas:
	go run -C lab ./gas

# Prints the table in docs/performance.md.
gas-table: $(NPM)
	go run -C lab ./gas -table

# About four hours. For some of them: make bench ONLY="scale answers sending peak failover". `scale` is the measurements that need no network.
bench: build sdk
ifneq ($(filter scale,$(or $(ONLY),scale)),)
	TRESTLE_SCALE=full go test -count 1 -p 1 -timeout 1h -v -run '^TestScale' ./...
endif
ifneq ($(filter answers,$(or $(ONLY),answers)),)
	bin/trestle-lab answers
endif
ifneq ($(filter sending,$(or $(ONLY),sending)),)
	bin/trestle-lab sending
endif
ifneq ($(filter-out scale answers sending,$(or $(ONLY),all)),)
	bin/trestle-lab bench $(filter-out scale answers sending,$(ONLY))
endif

# Run after a change to a command's help, a setting, an HTTP operation, an error code or a stage.
reference:
	go test ./cmd/trestle -count 1 -run TestTheReferenceIsCurrent -update

# Run after any change to the contracts.
bindings: $(NPM)
	scripts/bindings > $(BINDINGS).new
	mv $(BINDINGS).new $(BINDINGS)
	scripts/without-fills > lab/gas/without-fills.hex
	go run -C lab ./gas > lab/gas/gas.json
	go run -C lab ./gas -mix > lab/gas/mix.json

check-bindings: $(NPM)
	scripts/bindings > $(BINDINGS).new
	@cmp -s $(BINDINGS).new $(BINDINGS) || { echo "$(BINDINGS) is stale: run 'make bindings'"; exit 1; }
	@rm $(BINDINGS).new
	@scripts/without-fills | cmp -s - lab/gas/without-fills.hex || { echo "lab/gas/without-fills.hex is stale: run 'make bindings'"; exit 1; }

sdk: sdk/dist/index.js

sdk/dist/index.js: $(NPM) tsconfig.json sdk/tsconfig.json $(shell find sdk/src)
	rm -rf sdk/dist
	npx tsc -p sdk

# Run after a change to what a sender calls in the contracts, or to docs/openapi.json.
sdk-types: $(NPM)
	scripts/forge build --quiet contracts/src
	scripts/generate-sdk sdk/src/generated

check-sdk-types: $(NPM)
	scripts/forge build --quiet contracts/src
	mkdir -p .tools/sdk-types && scripts/generate-sdk .tools/sdk-types
	@diff -rq .tools/sdk-types sdk/src/generated || { echo "sdk/src/generated is stale: run 'make sdk-types'"; exit 1; }

# Run after a change to web/src or sdk/src, and commit web/dist: it is how `make build` does without Node.
web: sdk
	$(BUNDLE) --outdir=web/dist

check-web: sdk
	$(BUNDLE) --outdir=.tools/web
	@diff -rq .tools/web web/dist || { echo "web/dist is stale: run 'make web'"; exit 1; }

$(NPM): package-lock.json
	npm ci
	touch $@

$(GOLANGCI):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_VERSION)

$(GOVULNCHECK):
	GOBIN=$(abspath $(@D)) go install golang.org/x/vuln/cmd/govulncheck@$(GOVULNCHECK_VERSION)

$(GETH):
	GOBIN=$(abspath $(@D)) go install github.com/ethereum/go-ethereum/cmd/geth@$(GETH_VERSION)

.tools/spin:
	scripts/install-tool $@ spin spin

.tools/libsofthsm2.so:
	scripts/install-tool $@ softhsm libsofthsm2

.tools/umoci:
	scripts/install-tool $@ umoci umoci

.tools/deploy:
	micromamba create -q -y -p $(abspath $@) -c conda-forge kubernetes-helm=4.1 kubernetes-server=1.34 docker-compose=5 bubblewrap

.tools/promtool:
	scripts/install-tool $@ prometheus promtool prometheus

# tsc writes its output even when it finds errors, and that output must not pass for up to date.
.DELETE_ON_ERROR:

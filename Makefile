# `make build` and `make demo` need Go alone. The checks also need Node 20 and a C compiler, and fetch their other tools
# themselves, into node_modules/ and .tools/, but for PostgreSQL and Chromium, which come from the system's packages.
.PHONY: build demo test test-go test-contracts test-model test-chaos lint lint-go lint-contracts fmt bindings check-bindings mutate sim planted fuzz gas bench
.PHONY: sdk sdk-types check-sdk-types web check-web lint-ts release test-anvil

GOLANGCI_VERSION := v2.15.0
GOLANGCI := .tools/golangci-lint-$(GOLANGCI_VERSION)/golangci-lint
BINDINGS := contracts/bindings/bindings.go
BUNDLE := npx esbuild web/src/app.tsx web/src/app.css web/src/index.html web/src/icon.svg --bundle --minify --format=esm \
	--target=es2022 --loader:.html=copy --loader:.svg=copy --log-level=warning
# Each run wants about eight cores to itself.
CHAOS_AT_ONCE := $(shell echo $$(( ($$(getconf _NPROCESSORS_ONLN) + 7) / 8 )))
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

build:
	go build -o bin/ ./cmd/...

release:
	scripts/release dist $(PLATFORMS)

demo: build
	@exec bin/trestle-lab demo --dir .run/demo $(DEMO_FLAGS)

test: check-bindings check-sdk-types check-web lint test-model test-contracts test-go test-anvil

test-go: build sdk .tools/libsofthsm2.so .tools/promtool
	scripts/install-postgres
	scripts/install-chromium
	go test -timeout 20m ./...

# The release, on chains that we did not write.
test-anvil: node_modules/.installed .tools/libsofthsm2.so
	scripts/release .run/release $$(go env GOHOSTOS)/$$(go env GOHOSTARCH)
	go test -tags anvil -count 1 -timeout 20m ./ops/anvil

test-contracts:
	scripts/forge test

# A sample of seeds, and every scenario that chaos has ever failed on. It takes minutes, so `make test` leaves it to CI.
test-chaos: build
	bin/trestle-lab chaos --runs 3 --parallel $(CHAOS_AT_ONCE) $(wildcard scenarios/regressions/*.toml)

test-model: .tools/spin
	model/check

# Shows that the contracts' tests notice the removal of any one guard, and that the invariants notice planted bugs.
# It takes minutes, so `make test` leaves it out.
mutate: node_modules/.installed
	scripts/mutate
	scripts/mutate --bugs

# The long searches. `make test` runs a sample of the seeds, and the fuzz tests' known inputs.
sim: build
	bin/trestle-lab sim --seeds 10000

# Shows that the simulation finds bugs that are planted in the services.
planted:
	go test -count 1 -timeout 30m -v -run TestPlantedBugsAreFound ./lab/sim -plant

fuzz:
	scripts/fuzz

# Uses five full networks while their parts fail or lie, and holds what clients saw against each promise. About 6 minutes.
.PHONY: check-promises
check-promises: build node_modules/.installed
	node outside/check.mjs

lint: lint-go lint-contracts lint-ts

lint-go: $(GOLANGCI)
	$(GOLANGCI) run

lint-contracts:
	scripts/forge fmt --check
	scripts/forge lint --deny notes contracts/src

lint-ts: sdk
	npx tsc
	npx biome ci --error-on-warnings

fmt: $(GOLANGCI) node_modules/.installed
	npx biome check --write
	$(GOLANGCI) fmt
	scripts/forge fmt

gas:
	go run ./contracts/gas

# About 50 minutes. For some of them: make bench ONLY="peak failover"
bench: build
	bin/trestle-lab bench $(ONLY)

# Run after any change to the contracts.
bindings:
	scripts/bindings > $(BINDINGS).new
	mv $(BINDINGS).new $(BINDINGS)
	go run ./contracts/gas > contracts/gas/gas.json

check-bindings:
	scripts/bindings > $(BINDINGS).new
	@cmp -s $(BINDINGS).new $(BINDINGS) || { echo "$(BINDINGS) is stale: run 'make bindings'"; exit 1; }
	@rm $(BINDINGS).new

sdk: node_modules/.installed
	npx tsc -p sdk

# Run after a change to what a sender calls in the contracts, or to docs/openapi.json.
sdk-types:
	scripts/forge build --quiet contracts/src
	scripts/generate-sdk sdk/src/generated

check-sdk-types:
	scripts/forge build --quiet contracts/src
	mkdir -p .tools/sdk-types && scripts/generate-sdk .tools/sdk-types
	@diff -rq .tools/sdk-types sdk/src/generated || { echo "sdk/src/generated is stale: run 'make sdk-types'"; exit 1; }

# Run after a change to web/src or sdk/src, and commit web/dist: it is how `make build` does without Node.
web: sdk
	$(BUNDLE) --outdir=web/dist

check-web: sdk
	$(BUNDLE) --outdir=.tools/web
	@diff -rq .tools/web web/dist || { echo "web/dist is stale: run 'make web'"; exit 1; }

node_modules/.installed: package-lock.json
	npm ci
	touch $@

$(GOLANGCI):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_VERSION)

.tools/spin:
	scripts/install-tool $@ spin spin

.tools/libsofthsm2.so:
	scripts/install-tool $@ softhsm libsofthsm2

.tools/promtool:
	scripts/install-tool $@ prometheus promtool prometheus

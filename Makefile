.PHONY: build test bindings check-bindings

BINDINGS := contracts/bindings/bindings.go

build:
	go build -o bin/ ./cmd/...

test: build check-bindings
	go test ./...

bindings:
	scripts/bindings > $(BINDINGS).new
	mv $(BINDINGS).new $(BINDINGS)

check-bindings:
	@scripts/bindings | cmp -s - $(BINDINGS) || { echo "$(BINDINGS) is stale: run 'make bindings'"; exit 1; }

node_modules/.installed: package-lock.json
	npm ci
	touch $@

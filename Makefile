.PHONY: build test test-race test-known-issues lint demo package provider generate

GO_TEST ?= go test

build:
	go build -o bin/ ./cmd/...

# Each end-to-end package starts as many clusters as the machine has cores for, so it runs alone.
# The test cache is off, because it does not track the binaries that tests build.
test test-known-issues: export PATH := $(PATH):$(CURDIR)/bin/opentofu/bin
test:
	test/setup.sh
	$(GO_TEST) -count 1 -p 4 -timeout 30m $$(go list ./... | grep -v /test/e2e)
	$(GO_TEST) -count 1 -p 1 -timeout 60m ./test/e2e/...
	cd terraform && $(GO_TEST) -count 1 -timeout 30m ./...

test-race:
	$(GO_TEST) -race -count 1 -p 4 -timeout 30m $$(go list ./... | grep -v /test/e2e)

test-known-issues: build provider
	test/setup.sh python3
	test/knownissues/run

lint:
	go vet ./...
	golangci-lint run ./...
	cd terraform && go vet ./... && golangci-lint run ./...

package:
	deploy/package.sh

provider:
	CGO_ENABLED=0 go build -C terraform -o ../bin/terraform-provider-fathom

demo: build
	bin/fathom dev demo

generate: export GOBIN := $(CURDIR)/bin/tools
generate:
	go install github.com/bufbuild/buf/cmd/buf@v1.76.0
	go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	go install connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
	go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1
	PATH="$$GOBIN:$$PATH" buf generate

.PHONY: build test test-setup test-unit test-race test-e2e test-guests test-terraform lint demo package provider generate

GO_TEST ?= go test

build:
	go build -o bin/ ./cmd/...

# The stages run at the same time on disjoint cores, which the weights divide, or in turn on a small machine.
test: test-setup
	go run ./test/jobs test-e2e:10 test-guests:4 test-unit:7 test-terraform:3

# Compiling uses every core that it gets, so it precedes the tests that have real clocks. Without the git history
# there is no previous release, which only the upgrade tests need and report.
test-setup:
	test/setup.sh
	-test/previousrelease/build.sh
	go list -export -test -deps ./... >/dev/null
	go list -C terraform -export -test -deps ./... >/dev/null

# The packages that take longest start first.
SLOW_PACKAGES := $(addprefix fathom.example/fathom/,internal/controller internal/cli internal/controller/raftnode cmd/fathom-bench)
UNIT_PACKAGES = $(SLOW_PACKAGES) $(filter-out $(SLOW_PACKAGES) $(CPU_BOUND_PACKAGES),$(shell go list ./... | grep -v /test/e2e))
# These run after the others, whose daemons they would starve.
CPU_BOUND_PACKAGES := fathom.example/fathom/internal/harness/simulation

# The test cache is off, because it does not track the binaries that tests build.
TEST_FLAGS := -count 1 -timeout 60m

test-unit:
	@$(GO_TEST) $(TEST_FLAGS) -p 4 $(UNIT_PACKAGES)
	$(GO_TEST) $(TEST_FLAGS) $(CPU_BOUND_PACKAGES)

test-race:
	$(MAKE) test-unit TEST_FLAGS='$(TEST_FLAGS) -race'

test-e2e:
	$(GO_TEST) $(TEST_FLAGS) ./test/e2e

test-guests:
	$(GO_TEST) $(TEST_FLAGS) ./test/e2e/guest

test-terraform: export PATH := $(PATH):$(CURDIR)/bin/opentofu/bin
test-terraform:
	cd terraform && $(GO_TEST) $(TEST_FLAGS) ./...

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

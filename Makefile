.PHONY: build test test-setup test-unit test-race test-raft test-clusters test-libraries test-e2e test-integrations test-guests
.PHONY: test-terraform test-mutations test-integrations-and-mutations lint demo package provider generate

GO_TEST ?= go test

build:
	go build -o bin/ ./cmd/...

# RUN_JOBS runs targets at the same time on disjoint cores, which the weights divide, or in turn on a small machine.
RUN_JOBS := go run ./test/jobs

test: test-setup
	$(RUN_JOBS) test-e2e:4 test-integrations-and-mutations:2 test-unit:3

# Compiling uses every core that it gets, so it precedes the tests that have real clocks. Without the git history
# there is no previous release, which only the upgrade tests need and report.
test-setup:
	test/setup.sh
	-test/previousrelease/build.sh
	go list -export -test -deps ./... >/dev/null
	go list -C terraform -export -test -deps ./... >/dev/null

# The test cache is off, because it does not track the binaries that tests build.
TEST_FLAGS := -count 1 -timeout 60m

# Packages that run clusters in real time share no cores with those that compute, which would starve their daemons.
RAFT_PACKAGE := ./internal/controller/raftnode
CLUSTER_PACKAGES := ./internal/cli ./internal/controller ./cmd/fathom-bench ./test/formats
SIMULATION_PACKAGE := ./internal/harness/simulation
MUTATION_TEST := TestRemovedCheckIsCaught
LIBRARY_PACKAGES = $(filter-out $(RAFT_PACKAGE) $(CLUSTER_PACKAGES) $(SIMULATION_PACKAGE) ./test/e2e%,\
	$(subst fathom.example/fathom,.,$(shell go list ./...)))

# The simulation scales with its cores, so it follows the other jobs and gets all of theirs.
test-unit:
	$(RUN_JOBS) test-raft:3 test-clusters:5 test-libraries:6
	$(GO_TEST) $(TEST_FLAGS) -skip $(MUTATION_TEST) $(SIMULATION_PACKAGE)

test-race:
	$(MAKE) --no-print-directory test-unit TEST_FLAGS='$(TEST_FLAGS) -race'

test-raft:
	$(GO_TEST) $(TEST_FLAGS) $(RAFT_PACKAGE)

test-clusters:
	$(GO_TEST) $(TEST_FLAGS) -p 3 -parallel 3 $(CLUSTER_PACKAGES)

test-libraries:
	@$(GO_TEST) $(TEST_FLAGS) $(LIBRARY_PACKAGES)

# This test builds its own binary, without the race detector, so test-race would only repeat it.
test-mutations:
	$(GO_TEST) $(TEST_FLAGS) -run $(MUTATION_TEST) $(SIMULATION_PACKAGE)

test-e2e:
	$(GO_TEST) $(TEST_FLAGS) ./test/e2e

test-integrations-and-mutations: test-integrations test-mutations

test-integrations: test-guests test-terraform

test-guests:
	$(GO_TEST) $(TEST_FLAGS) ./test/e2e/guest

test-terraform: export PATH := $(PATH):$(CURDIR)/bin/opentofu/bin
test-terraform:
	cd terraform && $(GO_TEST) $(TEST_FLAGS) ./...

lint:
	go vet -tags soak ./...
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

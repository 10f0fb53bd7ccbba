.PHONY: build test lint demo generate

build:
	go build -o bin/ ./cmd/...

test:
	go test -timeout 60m ./...

lint:
	go vet ./...
	golangci-lint run ./...

demo: build
	bin/fathom dev demo

# Needs buf, protoc-gen-go, protoc-gen-go-vtproto and protoc-gen-connect-go; see docs/architecture.md.
generate:
	buf generate

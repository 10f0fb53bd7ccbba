#!/bin/bash
# Builds bin/no-NAME: the fathom binary with one optimization removed, for gateway-packet-path.md.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# build_variant NAME FILE SED_SCRIPT
build_variant() {
	sed "$3" "$2" >"$directory/$1.go"
	cmp -s "$2" "$directory/$1.go" && echo "$2 no longer matches $3" >&2 && exit 1
	echo "{\"Replace\": {\"$2\": \"$directory/$1.go\"}}" >"$directory/overlay.json"
	go build -overlay "$directory/overlay.json" -o "bin/no-$1" ./cmd/fathom
}

build_variant prefetch internal/model/prefetch.go 's/if len(p.lookups) > 1 {/if false {/'
build_variant huge-pages internal/gateway/memory.go 's/MADV_HUGEPAGE/MADV_NORMAL/'
build_variant batching internal/gateway/worker.go 's/NewReader([a-zA-Z.]*)/NewReader(1)/'
build_variant segmentation internal/underlay/writer.go 's/maxSegmentCount  = 64/maxSegmentCount = 1/'
build_variant repeats internal/gateway/core/forwarder.go 's/current.isRepeat = index > 0/current.isRepeat = false/'
build_variant tail-digest internal/geneve/codec.go 's/if digest.key != key {/if true {/'
build_variant flood-filter internal/gateway/datapath.go 's/config.Capacity == 0)/false)/'

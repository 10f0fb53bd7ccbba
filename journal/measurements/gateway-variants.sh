#!/bin/bash
# Builds bin/NAME: the fathom binary with one change, for the gateway's journal entries.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# build_variant NAME FILE SED_SCRIPT
build_variant() {
	sed "$3" "$2" >"$directory/$1.go"
	cmp -s "$2" "$directory/$1.go" && echo "$2 no longer matches $3" >&2 && exit 1
	echo "{\"Replace\": {\"$2\": \"$directory/$1.go\"}}" >"$directory/overlay.json"
	go build -overlay "$directory/overlay.json" -o "bin/$1" ./cmd/fathom
}

gateway=internal/gateway
underlay=internal/network/underlay
build_variant no-prefetch internal/model/prefetch.go 's/if len(p.lookups) > 1 {/if false {/'
build_variant no-repeats $gateway/core/forwarder.go 's/current.isRepeat = index > 0/current.isRepeat = false/'
build_variant no-queues $gateway/core/forwarder.go 's/f.queueingDelay > MaxQueueingDelay/false/'
build_variant no-allowance $gateway/core/forwarder.go 's/f.allowances.take(header.TenantID)/false/'
build_variant no-queued-digest $gateway/core/forwarder.go 's/&queued.digest/\&geneve.TailDigest{}/'
build_variant no-read-limit $underlay/reader.go 's/= 4 \* maxMessageLength/= 4096 * maxMessageLength/'
build_variant no-moderation $gateway/moderation.go 's/minSenderBitCount = 32/minSenderBitCount = 65/'
build_variant no-flood-filter $gateway/worker.go 's/config.Capacity == 0/false/'
build_variant huge-pages $gateway/gateway.go 's/daemon.SetDefaultGCPercent(gcPercent)/&; daemon.RequestHugePages(1 << 30)/'

package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTraceShowsWhatTheAgentOfTheSourceAnswersOrDrops(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24,10.0.1.0/24,fd00::/64", "{}")
	requireSuccess(t, "port create web -t acme --host host-1 --address 10.0.0.5,fd00::5", "{}")
	requireSuccess(t, "port create nat -t acme --host host-1 --address 10.0.0.6,fd00::6 --ip-forwarding", "{}")
	requireSuccess(t, "route create default -t acme --prefix 0.0.0.0/0 --next-hop nat", "{}")
	for destination, expected := range map[string]string{
		"10.0.0.1": "local",
		"fd00::1":  "local",
		"fe80::1":  "local",
		"255.255.255.255 --protocol udp --port 67": "local",
		"10.0.0.1 --protocol udp --port 53":        "local",
		"fd00::1 --protocol tcp --port 53":         "local",
		"10.0.1.1 --protocol udp --port 53":        "no_port",
		"10.0.0.1 --protocol tcp --port 80":        "no_port",
		"10.0.1.1":                                 "no_port",
		"239.1.1.1":                                "unsupported",
		"255.255.255.255":                          "unsupported",
		"ff05::99":                                 "unsupported",
	} {
		var trace struct{ Path, Reason string }
		require.NoError(t, json.Unmarshal([]byte(runCommand(t, "trace -o json -t acme --from web --to "+destination, "").stdout), &trace))
		assert.Contains(t, []string{trace.Path, trace.Reason}, expected, destination)
	}

	requireSuccess(t, "port create db -t acme --host host-2", "{}")
	requireSuccess(t, "host fence host-2", "{}")
	assert.Contains(t, runCommand(t, "trace -t acme --from web --to db", "").stdout, "destination_host_fenced")
	assert.Contains(t, runCommand(t, "trace -t acme --from db --to web", "").stdout, "source_host_fenced")
}

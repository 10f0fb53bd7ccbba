package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceAndPortGetDescribeANATWithoutAWorkingUplink(t *testing.T) {
	startCluster(t)
	for _, commandLine := range []string{
		"tenant create acme --subnet 10.0.0.0/24", "address-pool create default --prefix 203.0.113.0/24", "public-address create egress -t acme",
		"nat create egress -t acme --public-address egress", "port create client -t acme --host host-1 --nat egress --wait",
	} {
		requireSuccess(t, commandLine, "{}")
	}
	requireTable(t, "port get client -t acme", `(?s)NAT_BLOCK +DRAINING.*203\.0\.113\.\d+:\d+-\d+ +false`)
	const trace = "trace -t acme --from client --to 198.51.100.1"
	require.Regexp(t, `drop +no_uplink`, runCommand(t, trace, "").stdout)
	requireSuccess(t, "uplink create absent", `{"state": "unreachable"}`)
	require.Regexp(t, `unknown +uplink_unreachable`, runCommand(t, trace, "").stdout)
}

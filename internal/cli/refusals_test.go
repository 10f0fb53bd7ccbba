package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusals(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24,fd00::/64", "{}")
	requireSuccess(t, "port create payroll -t acme --host host-2", "{}")
	requireSuccess(t, "port create web -t acme --host host-1", "{}")
	t.Run("HostTokenSeesNoForeignPortName", func(t *testing.T) {
		t.Setenv("FATHOM_TOKEN", requireSuccess(t, "token create cni --host host-1 -t acme", "{}")["secret"].(string))
		for _, flag := range []string{"", "--dry-run"} {
			refused := runCommand(t, "port create pod -t acme --host host-1 --address 10.0.0.2 "+flag, "")
			require.Contains(t, refused.stderr, "is in use")
			require.NotContains(t, refused.stderr, "payroll")
		}
	})
	t.Run("TraceSelectsTheFamilyOfItsProtocol", func(t *testing.T) {
		requireSuccess(t, "trace -t acme --from web --to payroll --protocol icmpv6", `{"route_prefix": "fd00::/64"}`)
	})
	t.Run("BroadcastUnderlayAddress", func(t *testing.T) {
		for _, line := range []string{"host update host-3", "host enroll new --credentials " + t.TempDir() + "/new"} {
			requireFailure(t, line+" --underlay-address 255.255.255.255:6081", ExitNotSaved, "broadcast")
		}
	})
}

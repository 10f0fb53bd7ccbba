package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

func TestOnlyAnExistingPublicBalancerMayLackPorts(t *testing.T) {
	t.Parallel()
	const public = `"backend_tag": "web", "public_address": "old"`
	for _, testCase := range []struct {
		existing, update string
		isRefused        bool
	}{
		{public, `"backend_tag": "db"`, false},
		{public, `"public_address": "spare"`, false},
		{public, `"protocol": "udp"`, true},
		{public + `, "ports": ["80"]`, `"update_fields": ["ports"]`, true},
		{public + `, "passthrough": true`, `"protocol": "tcp"`, true},
		{`"backend_tag": "web"`, `"public_address": "old"`, true},
		{`"backend_tag": "web"`, `"public_address": "old", "ports": ["1-65535"]`, false},
	} {
		shard := newSampleShard(t)
		creation := formatBalancerCreation("front", testCase.existing)
		_, err := shard.Write(Request{Tenant: "acme", Operations: parseOperations(t, creation), FeatureVersion: feature.Version5})
		require.NoError(t, err)
		if _, err = tryWrite(t, shard, `{"update_load_balancer": {"name": "front", `+testCase.update+`}}`); testCase.isRefused {
			requireRefusal(t, err, input.InvalidArgument, "required for a public load balancer")
		} else {
			require.NoError(t, err, testCase)
		}
	}
	shard := newSampleShard(t)
	for _, fields := range []string{public, public + `, "protocol": "udp"`, public + `, "protocol": "tcp", "passthrough": true`} {
		_, err := tryWrite(t, shard, formatBalancerCreation("front", fields))
		requireRefusal(t, err, input.InvalidArgument, "required for a public load balancer")
	}
	mustWrite(t, shard, formatBalancerCreation("front", public+`, "passthrough": true`))
}

package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/catalog"
)

func TestSubnetTakesAPrefixThatAnotherLeaves(t *testing.T) {
	for _, prefixes := range [][2]string{
		{"10.1.128.0/17", "10.1.0.0/17"}, {"10.1.0.0/24", "10.2.0.0/24"}, {"10.1.0.0/24", "10.0.0.0/24"},
	} {
		shard := catalog.NewShard(1)
		applyText(t, shard, "{tenant: acme, subnets: [{name: a, prefix: 10.0.0.0/16}, {name: b, prefix: 10.1.0.0/16}]}")
		applyText(t, shard, "{tenant: acme, subnets: [{name: a, prefix: "+prefixes[0]+"}, {name: b, prefix: "+prefixes[1]+"}]}")
		for index, name := range []string{"a", "b"} {
			subnet, err := shard.GetSubnet("acme", name)
			require.NoError(t, err)
			require.Equal(t, prefixes[index], subnet.Prefix)
		}
	}
}

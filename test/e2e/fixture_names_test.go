package e2e

import (
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const shardsWithoutNamesMetric = "fathom_gateway_shards_without_names"

// waitForPortNames returns when every gateway has the names of all ports.
func (c *cluster) waitForPortNames() {
	c.waitUntil(func(t *assert.CollectT) {
		for _, name := range c.ListNames(inventory.Gateway) {
			require.Zero(t, c.getMetric(t, name, shardsWithoutNamesMetric), name)
		}
	})
}

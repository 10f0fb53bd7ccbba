package writes

import (
	"testing"

	"github.com/stretchr/testify/assert"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestFullReplicaRefusesTheUpdatesThatEnlargeAPort(t *testing.T) {
	limit := &replicaSizeLimit{maxMiB: 4}
	limit.sizeMiB.Store(4)
	for update, isRefused := range map[*fathomv1.UpdatePort]bool{
		{Tags: make([]string, 4)}:                     false,
		{Tags: make([]string, 5)}:                     true,
		{Addresses: []string{"10.0.0.2", "fd00::2"}}:  false,
		{Addresses: []string{"10.0.0.2", "10.0.0.3"}}: true,
	} {
		err := limit.checkGrowth([]*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}})
		assert.Equal(t, isRefused, err != nil, update)
	}
}

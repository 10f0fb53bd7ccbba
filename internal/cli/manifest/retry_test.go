package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
)

func TestRuleOfAnEarlierWriterIsNoOtherContent(t *testing.T) {
	shard := catalog.NewShard(1)
	applyText(t, shard, "{tenant: acme, subnets: [{name: main, prefix: 10.0.0.0/24}]}")
	file := mustParse(t, "{tenant: acme, subnets: [{name: main, prefix: 10.0.0.0/24}], rules: []}")
	write := SavedWrite{Operations: []*fathomv1.Operation{(*file.Subnets)[0].buildCreation()}}
	_, err := RecoverPlan(exportTenant(t, shard), file, write)
	require.ErrorIs(t, err, ErrContentUnknown)
}

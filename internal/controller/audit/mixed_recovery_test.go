package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestLossInARecoveryIsReportedBesideAStoreOfAnEarlierRelease(t *testing.T) {
	const recoveryUnixMs = 1000
	current, earlier := openStoreWithVersions(t, 1, 2), openStoreWithVersions(t, 1, 2)
	current.RecordLoss(testShard+1, recoveryUnixMs)
	var pages []*commandv1.AuditPage
	for _, store := range []*Store{current, earlier} {
		pages = append(pages, &commandv1.AuditPage{Coverage: store.GetCoverage(), CurrentShards: []uint32{testShard}})
	}
	unixMs, _ := FindMissingBefore(pages, testShard)
	require.EqualValues(t, recoveryUnixMs, unixMs)
}

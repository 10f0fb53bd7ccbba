package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueRecordKeepsAnUplinkThatWasDeletedAfterTheLastPool(t *testing.T) {
	f := newRecorderFixture(t)
	f.restoreBackup(1000)
	f.confirmPool()
	f.requireAnswer()
	f.commit(resource.NewDeletion(external.PoolKind, recordedPoolID))
	f.commit(resource.NewDeletion(external.UplinkKind, recordedUplinkID))
	f.requireAnswer()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, f.recorder.latest.Load().GetUplinkNames()) })
}

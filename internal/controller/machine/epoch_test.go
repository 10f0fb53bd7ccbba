package machine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestEpochBehindTheIDCounterTreatsEveryHostAndTokenAsOlder(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	earlyBackup := s.clone()
	correctTime := *s.clock
	*s.clock = correctTime.Add(24 * time.Hour)
	hostID := s.enrollHost(1)
	replacement := s.runCommand(`create_token {name: "replacement"}`).Token.Token
	s.runCommand(`revoke_token_name: %q`, token.InitialName)
	*s.clock = correctTime

	restored := s.prepareRestore().startPendingEpoch()
	restored.enrollHost(2)
	_, pendingIDs := restored.clone().ListPreviousEpochHosts()
	require.Equal(t, []uint64{hostID}, pendingIDs)

	restored = earlyBackup.prepareRestore(s.History).startPendingEpoch()
	require.Greater(t, restored.runCommand(`create_token {name: "later"}`).Token.Token.Id, replacement.Id)
}

func TestGenerationJumpsAlthoughTheIDCounterIsAheadOfTheEpoch(t *testing.T) {
	m := newTestTenants(t)
	require.Nil(t, m.applyWrite(m.newWrite("old", newPortCreation("old", ""))).Error)
	epochTime := time.Now().Add(-time.Hour)
	m.StartEpoch(raftnode.Position{Epoch: uint64(epochTime.UnixMicro()), Index: m.position.Index + 1})
	m.reload()
	move := &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: "old", Host: "host-1"}}}
	results := m.applyWrite(m.newBoundWrite("bind", 1, move, newPortCreation("new", "host-1"))).Write.Results
	require.EqualValues(t, epochTime.Unix(), results[0].GetPort().Generation)
	require.EqualValues(t, 1, results[1].GetPort().Generation)
}

// A generation has too few bits to start above those that only lost disks held, so conditional writes use the bound version.
func TestEpochRepeatsGenerationsButNoBoundVersion(t *testing.T) {
	m := newTestTenants(t)
	require.Nil(t, m.applyWrite(m.newWrite("web", newPortCreation("web", ""))).Error)
	backupPosition, backup := m.position, encodeSnapshot(t, m)
	var generations []uint32
	var boundVersions []uint64
	for _, epochTime := range []time.Time{time.Now().Add(time.Hour), time.Now().Add(time.Hour + time.Second)} {
		require.NoError(t, m.Restore(backupPosition, bytes.NewReader(backup)))
		m.StartEpoch(raftnode.Position{Epoch: uint64(epochTime.UnixMicro()), Index: m.position.Index + 1})
		for index := range 100 {
			move := &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: "web", Host: "host-1"}}
			write := m.newBoundWrite(fmt.Sprint(index), 1, &fathomv1.Operation{Kind: move})
			write.HostIds["host-1"] = testHostID << (index % 2)
			result := m.applyWrite(write)
			generations = append(generations, result.Write.Results[0].GetPort().Generation)
			boundVersions = append(boundVersions, result.Write.Results[0].GetPort().BoundVersion)
		}
	}
	require.Contains(t, generations[:100], generations[100])
	require.IsIncreasing(t, boundVersions)
}

package machine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestUnknownContentStopsTheReplica(t *testing.T) {
	m := newTestTenants(t)
	creation := newPortCreation("web", "")
	addUnknownField(creation.GetCreatePort())
	for messageName, write := range map[string]*commandv1.Write{
		"fathom.v1.CreatePort":    m.newWrite("field", creation),
		"fathom.v1.Operation":     m.newWrite("operation", addUnknownField(&fathomv1.Operation{})),
		"fathom.command.v1.Write": addUnknownField(m.newWrite("command", newPortCreation("web", ""))),
	} {
		expected := fmt.Sprintf("shard 1, log entry 2: %s: unknown field number 99; "+
			"this build supports feature versions up to %d, so upgrade it", messageName, feature.Latest)
		require.PanicsWithError(t, expected, func() { m.applyWrite(write) })
	}
	require.Equal(t, 1, m.published.recordCount)
}

func TestDelayedAttemptHasNoEffectAfterItsRecordIsGone(t *testing.T) {
	m := newTestTenants(t)
	saved := m.newWrite("saved", newPortCreation("web", ""))
	refused := m.newWrite("refused", newPortCreation("web", ""))
	for _, write := range []*commandv1.Write{saved, refused} {
		write.Header.EarliestSendClockMs = new(m.GetClockMs())
		require.Equal(t, write == saved, m.applyWrite(write).GetError() == nil)
	}
	require.Nil(t, m.applyWrite(m.newWrite("delete", newPortDeletion("web"))).GetError())
	recordCount := m.published.recordCount

	var lastFailure *fathomv1.WriteError
	for second := range 200 {
		filler := m.newWrite(fmt.Sprint(second))
		filler.Header.Refusal = &fathomv1.WriteError{Message: strings.Repeat("x", 200<<10)}
		entries := m.newEntries(&commandv1.TenantCommand{Writes: []*commandv1.Write{filler, refused, saved}})
		entries[0].Time = entries[0].Time.Add(time.Duration(second) * time.Second)
		m.Apply(entries)
		require.Equal(t, recordCount, m.published.recordCount, "after %d s", second)
		lastFailure = entries[0].Result.(*TenantCommandResult).Writes[2].GetError()
	}
	require.EqualValues(t, connect.CodeAborted, lastFailure.GetCode())
}

func TestStateReportsRevealADifferentReplica(t *testing.T) {
	first := newTestTenants(t)
	second := &testTenants{Tenants: first.Tenants, t: t}
	second.reload()
	applyCreations := func(firstHostID, secondHostID uint64) {
		name := fmt.Sprint("port-", first.position.Index)
		now := time.Now()
		for replica, hostID := range map[*testTenants]uint64{first: firstHostID, second: secondHostID} {
			write := replica.newWrite(name, newPortCreation(name, "host"))
			write.HostIds = map[string]uint64{"host": hostID}
			entries := replica.newEntries(&commandv1.TenantCommand{Writes: []*commandv1.Write{write}})
			entries[0].Time = now
			replica.Apply(entries)
			require.Nil(t, entries[0].Result.(*TenantCommandResult).Writes[0].GetError())
		}
		report := first.NewStateReport("first")
		first.applyCommand(&commandv1.TenantCommand{StateReport: report})
		second.applyCommand(&commandv1.TenantCommand{StateReport: report})
	}
	applyCreations(256, 256)
	require.Empty(t, second.ListDifferingControllers())
	applyCreations(256, 512)
	applyCreations(256, 256)
	require.Empty(t, first.ListDifferingControllers())
	require.Equal(t, []string{"first"}, second.ListDifferingControllers())
}

func TestOnlyKnownErrorsAreTemporary(t *testing.T) {
	require.Equal(t, connect.CodeInternal, ConvertError(errors.New("defect")).Code())
	require.Equal(t, connect.CodeUnavailable, ConvertError(raftnode.ErrUnavailable).Code())
}

func TestSnapshotOutlastsAFailedAuditStore(t *testing.T) {
	m := newTestTenants(t)
	var err error
	m.Audit, err = audit.Open(nil, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, m.Audit.Close())
	require.Error(t, m.Audit.Sync())
	require.NotEmpty(t, encodeSnapshot(t, m))
}

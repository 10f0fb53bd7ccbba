package clearance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

const (
	testEpoch, testBaseline, testProcessID = 3, 10, 77
	testTenantID, testVersion, testIndex   = 5, 8, 100
)

var testAwaited = &queryv1.AwaitedVersion{TenantId: testTenantID, Version: testVersion, Shard: 1, Epoch: testEpoch, Index: testIndex}

type testTable struct {
	*Table
	list *model.ServerList
}

func formatFrontendName(index int) string { return fmt.Sprintf("frontend-%03d", index) }

// newTestTable returns a table whose frontends are clear, and have no session.
func newTestTable(frontendCount int) *testTable {
	table := &testTable{NewTable(), &model.ServerList{Index: testBaseline, Baseline: testBaseline}}
	for index := range frontendCount {
		server := &statev1.ListedServer{Role: model.RoleFrontend, Name: formatFrontendName(index), ProcessId: testProcessID}
		table.list.Servers = append(table.list.Servers, server)
		table.publish(index, func(clearance *queryv1.Clearance) { clearance.IsComplete = true })
	}
	table.SetServerList(testEpoch, table.list)
	return table
}

func (t *testTable) publish(frontendIndex int, edit func(*queryv1.Clearance)) {
	clearance := &queryv1.Clearance{ProcessId: testProcessID, Epoch: testEpoch, Indexes: []uint64{testBaseline, testIndex}}
	edit(clearance)
	t.ApplyClearance(formatFrontendName(frontendIndex), clearance)
}

func (t *testTable) publishSessions(frontendIndex int, records ...*queryv1.SessionRecord) {
	t.publish(frontendIndex, func(clearance *queryv1.Clearance) { clearance.Sessions = records })
}

func (t *testTable) changeList(change *statev1.ServerListChange) {
	t.list = t.list.Apply(change)
	t.SetServerList(testEpoch, t.list)
}

func (t *testTable) evaluate() *Result {
	return t.evaluateQuery(Query{List: t.list, Version: testAwaited})
}

func (t *testTable) evaluateQuery(query Query) *Result {
	result, _ := t.Evaluate(query)
	return result
}

func newOpenRecord(hostID, number uint64) *queryv1.SessionRecord {
	return &queryv1.SessionRecord{HostId: hostID, AgentProcessId: 1, Number: number, Epoch: testEpoch, Mark: 50, SynchronizedIndex: testBaseline}
}

func newClosedRecord(hostID, number, peerHostID, exactVersion uint64) *queryv1.SessionRecord {
	record := newOpenRecord(hostID, number)
	record.IsListed, record.IsClosed = true, true
	record.ListedRules = []*queryv1.ListedRule{{TenantId: testTenantID, PeerHostId: peerHostID, ExactVersion: exactVersion}}
	return record
}

func TestEveryListedFrontendMustCoverTheVersion(t *testing.T) {
	for name, edit := range map[string]func(*queryv1.Clearance){
		"behind":        func(clearance *queryv1.Clearance) { clearance.Indexes[1]-- },
		"other epoch":   func(clearance *queryv1.Clearance) { clearance.Epoch-- },
		"no positions":  func(clearance *queryv1.Clearance) { clearance.Indexes = nil },
		"other process": func(clearance *queryv1.Clearance) { clearance.IsComplete, clearance.ProcessId = true, testProcessID+1 },
		"withheld port": func(clearance *queryv1.Clearance) {
			clearance.Exceptions = []*queryv1.TenantException{{TenantId: 1}, {TenantId: testTenantID}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			table := newTestTable(2)
			table.publish(1, edit)
			_, published := table.CheckFrontends(Query{List: table.list, Version: testAwaited})
			require.NotNil(t, published)
			require.Nil(t, table.evaluate())

			table.publish(1, func(clearance *queryv1.Clearance) {
				clearance.IsComplete = true
				clearance.Exceptions = []*queryv1.TenantException{{TenantId: 1}, {TenantId: testTenantID, ExactVersion: testVersion}}
			})
			<-published
			require.Equal(t, &Result{}, table.evaluate())
		})
	}
}

func TestOnlyHostsThatListEachOtherBelowTheVersionAreAStalePair(t *testing.T) {
	table := newTestTable(2)
	table.publishSessions(0, newClosedRecord(1, 1, 2, testVersion-1))
	table.publishSessions(1, newClosedRecord(2, 1, 3, testVersion-1))
	require.Empty(t, table.evaluate().StalePairs)
	table.publishSessions(1, newClosedRecord(2, 1, 1, testVersion))
	require.Empty(t, table.evaluate().StalePairs)

	table.publishSessions(1, newClosedRecord(2, 1, 1, 0), newClosedRecord(3, 1, 3, 0))
	result := table.evaluate()
	require.ElementsMatch(t, []HostPair{{1, 2}, {3, 3}}, result.StalePairs)
	require.NotEmpty(t, result.ListBlockingPairs(func(hostID uint64) bool { return hostID == 3 }))
	require.Empty(t, result.ListBlockingPairs(func(hostID uint64) bool { return hostID != 1 }))

	table.publishSessions(0, newOpenRecord(2, 2), newOpenRecord(3, 2))
	require.Equal(t, &Result{}, table.evaluate())
	require.Len(t, table.TakeSupersededSessions()[formatFrontendName(1)], 2)
	require.Empty(t, table.TakeSupersededSessions())
}

func TestSessionOfAnotherAgentProcessSupersedesOnlyByAHigherMark(t *testing.T) {
	for _, test := range []struct {
		name               string
		mark               uint64
		expectedSuperseded bool
	}{
		{"higher mark", 51, true},
		{"equal mark", 50, false},
		{"lower mark", 49, false},
		{"no mark", 0, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			table := newTestTable(2)
			table.publishSessions(0, newClosedRecord(1, 1, 1, 0))
			other := newOpenRecord(1, 9)
			other.AgentProcessId, other.Mark = 2, test.mark
			table.publishSessions(1, other)
			require.Equal(t, test.expectedSuperseded, len(table.evaluate().StalePairs) == 0)
		})
	}
}

func TestHostIsTrackedOnlyByASessionAtTheBaseline(t *testing.T) {
	table := newTestTable(2)
	table.AddHosts([]uint64{1, 2})
	listUntracked := func() []uint64 {
		selected := table.evaluateQuery(Query{List: table.list, Version: testAwaited, IsSelective: true, HostIDs: []uint64{1, 2}})
		require.ElementsMatch(t, selected.UntrackedHostIDs, table.evaluate().UntrackedHostIDs)
		return selected.UntrackedHostIDs
	}
	require.Equal(t, []uint64{1, 2}, listUntracked())
	table.publishSessions(0, newOpenRecord(1, 1), newOpenRecord(2, 1))
	require.Empty(t, listUntracked())

	starting := newOpenRecord(1, 2)
	starting.SynchronizedIndex = 0
	table.publishSessions(1, starting)
	require.Empty(t, listUntracked(), "the earlier session stands in for one that has not acknowledged")
	require.Empty(t, table.TakeSupersededSessions())

	evicted := &queryv1.SessionRecord{HostId: 1, AgentProcessId: 2, Epoch: testEpoch, Mark: 50, IsListed: true, HasLostRules: true}
	table.publishSessions(1, evicted)
	require.Equal(t, []uint64{1}, listUntracked(), "a session that may be the latest has lost its rules")

	table.publish(1, func(clearance *queryv1.Clearance) { clearance.IsComplete = true })
	require.Empty(t, listUntracked(), "a complete clearance replaces the frontend's sessions")

	table.changeList(&statev1.ServerListChange{Index: testBaseline + 1, Baseline: testBaseline + 1})
	require.Equal(t, []uint64{1, 2}, listUntracked())
	table.RemoveHosts(func(hostID uint64) bool { return hostID == 1 })
	require.Equal(t, 1, table.CountUntrackedHosts())
}

func TestNoHostIsTrackedWhileARemovalIsUnconfirmed(t *testing.T) {
	table := newTestTable(1)
	table.AddHosts([]uint64{1})
	table.publishSessions(0, &queryv1.SessionRecord{HostId: 1, AgentProcessId: 1, Number: 1, Epoch: testEpoch, SynchronizedIndex: testBaseline + 2})
	table.changeList(&statev1.ServerListChange{Index: testBaseline + 1, Baseline: testBaseline + 1, RemovalCount: 1})
	require.Equal(t, 1, table.CountUntrackedHosts())
	table.changeList(&statev1.ServerListChange{Index: testBaseline + 2, Baseline: testBaseline + 2, RemovalCount: 1, ConfirmedRemovalCount: 1})
	require.Zero(t, table.CountUntrackedHosts())
}

func TestSessionsOfARemovedFrontendDoNotCount(t *testing.T) {
	table := newTestTable(2)
	table.publishSessions(0, newClosedRecord(1, 1, 1, 0))
	table.publishSessions(1, newOpenRecord(1, 2))
	require.Empty(t, table.evaluate().StalePairs)

	previous := table.list
	table.changeList(&statev1.ServerListChange{Index: testBaseline + 1, Baseline: testBaseline, DeletedServers: previous.Servers[1:]})
	require.Equal(t, []HostPair{{1, 1}}, table.evaluate().StalePairs)
	table.SetServerList(testEpoch, previous)
	require.Nil(t, table.evaluateQuery(Query{List: previous, Version: testAwaited}))
}

func TestOnlyAResponsiveHostSettlesItsDepartures(t *testing.T) {
	table := newTestTable(1)
	table.publishSessions(0, newOpenRecord(1, 1), newClosedRecord(2, 1, 9, 0))
	result := table.evaluateQuery(Query{List: table.list, Version: testAwaited, DepartedHostIDs: []uint64{1, 2, 3}})
	require.Equal(t, []uint64{1}, result.SettledHostIDs)
}

// newRegionTable has 500,000 hosts on 110 frontends. One in 1,000 is dead, and lists a rule.
func newRegionTable() *testTable {
	const frontendCount, hostCount = 110, 500_000
	table := newTestTable(frontendCount)
	records := make([][]*queryv1.SessionRecord, frontendCount)
	for hostID := uint64(1); hostID <= hostCount; hostID++ {
		record := newOpenRecord(hostID, 1)
		if hostID%1000 == 0 {
			record = newClosedRecord(hostID, 1, hostID+1, 0)
		}
		records[hostID%frontendCount] = append(records[hostID%frontendCount], record)
	}
	for index := range records {
		table.publishSessions(index, records[index]...)
	}
	return table
}

func BenchmarkEvaluateInRegion(b *testing.B) {
	table := newRegionTable()
	for b.Loop() {
		require.NotNil(b, table.evaluate())
	}
}

func BenchmarkApplyClearanceInRegion(b *testing.B) {
	table := newRegionTable()
	for b.Loop() {
		table.publishSessions(0)
	}
}

func BenchmarkBaselineInRegion(b *testing.B) {
	table := newRegionTable()
	for b.Loop() {
		table.changeList(&statev1.ServerListChange{Index: table.list.Index + 1, Baseline: table.list.Index + 1})
	}
}

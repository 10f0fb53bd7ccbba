package clearance

import (
	"testing"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

const stalledIndex, stalledSequence = testIndex - 10, 7

// newStalledTable returns a table in which frontend 0 has stalled with records, and frontends 1 and 2 are its registrars.
func newStalledTable(records ...*queryv1.SessionRecord) *testTable {
	table := newTestTable(4)
	table.publishStall(func(clearance *queryv1.Clearance) { clearance.Sessions = records })
	for _, index := range []int{1, 2} {
		table.publishRegistration(index, stalledSequence)
	}
	return table
}

func (t *testTable) publishStall(edit func(*queryv1.Clearance)) {
	t.publish(0, func(clearance *queryv1.Clearance) {
		clearance.Indexes[1], clearance.RegistrationSequence = stalledIndex, stalledSequence
		clearance.Registrars = []string{formatFrontendName(1), formatFrontendName(2)}
		edit(clearance)
	})
}

func (t *testTable) publishRegistration(registrarIndex int, sequence uint64) {
	t.publish(registrarIndex, func(clearance *queryv1.Clearance) {
		clearance.Registrations = []*queryv1.Registration{{Name: formatFrontendName(0), Sequence: sequence}}
	})
}

// evaluateHistory evaluates the wait with a history that starts at the stall.
func (t *testTable) evaluateHistory(changes ...model.PortChange) *Result {
	return t.evaluateQuery(Query{List: t.list, Version: testAwaited, History: model.PortHistory{Start: model.HistoryPoint{Index: stalledIndex}, Changes: changes}})
}

func newRegisteredRecord(hostID, peerHostID uint64) *queryv1.SessionRecord {
	record := newOpenRecord(hostID, 1)
	record.RegisteredRules = []*queryv1.ListedRule{{TenantId: testTenantID, PeerHostId: peerHostID}}
	return record
}

func TestFrontendIsSkippedOnlyWhileBothRegistrarsRepresentIt(t *testing.T) {
	for name, edit := range map[string]func(*testTable){
		"no registrars":      func(table *testTable) { table.publishStall(func(c *queryv1.Clearance) { c.Registrars = nil }) },
		"earlier epoch":      func(table *testTable) { table.publishStall(func(c *queryv1.Clearance) { c.Epoch-- }) },
		"later registration": func(table *testTable) { table.publishRegistration(2, stalledSequence+1) },
		"later list": func(table *testTable) {
			table.changeList(&statev1.ServerListChange{Index: testBaseline + 1, Baseline: testBaseline})
		},
		"removed registrar": func(table *testTable) {
			table.changeList(&statev1.ServerListChange{Index: testBaseline, Baseline: testBaseline, DeletedServers: table.list.Servers[2:3]})
		},
		"registrar that is skipped too": func(table *testTable) {
			table.publish(2, func(c *queryv1.Clearance) { c.Indexes[1], c.Registrars = stalledIndex, []string{formatFrontendName(3)} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			table := newStalledTable()
			start, published := table.CheckFrontends(Query{List: table.list, Version: testAwaited})
			require.Nil(t, published)
			require.Equal(t, model.HistoryPoint{Index: stalledIndex, Version: testVersion}, start)
			require.Equal(t, &Result{}, table.evaluateHistory())
			edit(table)
			require.Nil(t, table.evaluateHistory())
		})
	}
}

func TestPublicationOfARegistrarWakesTheWait(t *testing.T) {
	table := newStalledTable()
	table.publish(2, func(clearance *queryv1.Clearance) { clearance.Indexes[1] = stalledIndex })
	_, published := table.CheckFrontends(Query{List: table.list, Version: testAwaited})
	require.NotNil(t, published)
	table.publishRegistration(2, stalledSequence)
	select {
	case <-published:
	default:
		require.Fail(t, "the channel is still open")
	}
}

func TestSkippedFrontendBlocksAWaitOnlyThroughPairsAndChangedPorts(t *testing.T) {
	table := newStalledTable(newRegisteredRecord(1, 2), newRegisteredRecord(2, 1), newRegisteredRecord(3, 4), newRegisteredRecord(5, 6), newOpenRecord(7, 1))
	table.publishSessions(3, newRegisteredRecord(4, 3), newClosedRecord(6, 1, 5, testVersion-1), newOpenRecord(8, 1))
	changeAt := func(index, hostID uint64) model.PortChange {
		return model.PortChange{HistoryPoint: model.HistoryPoint{Index: index, Version: testVersion}, HostID: hostID}
	}
	changes := []model.PortChange{changeAt(stalledIndex, 3), changeAt(testIndex, 7), changeAt(testIndex, 8)}
	result := table.evaluateHistory(changes...)
	require.ElementsMatch(t, []HostPair{{1, 2}, {1, 2}, {5, 6}, {7, 7}}, result.StalePairs)
	require.Equal(t, formatFrontendName(0), result.SkippedFrontends[7].Name)

	table.publishSessions(3, newOpenRecord(1, 2), newOpenRecord(5, 2), newOpenRecord(7, 2))
	require.Empty(t, table.evaluateHistory(changes...).StalePairs, "the hosts have moved")
}

func TestFrontendBeforeTheHistoryIsSkippedOnceFewHostsAreLeft(t *testing.T) {
	var records []*queryv1.SessionRecord
	for hostID := range uint64(maxUnobservedHostCount + 1) {
		records = append(records, newOpenRecord(1+hostID, 1))
	}
	table := newStalledTable(records...)
	query := Query{List: table.list, Version: testAwaited, History: model.PortHistory{Start: model.HistoryPoint{Index: stalledIndex + 1}}}
	require.Nil(t, table.evaluateQuery(query))
	for hostID := range uint64(maxUnobservedHostCount) {
		table.publishSessions(3, newOpenRecord(2+hostID, 2))
	}
	require.Equal(t, []uint64{1}, table.evaluateQuery(query).UnobservedHostIDs)
}

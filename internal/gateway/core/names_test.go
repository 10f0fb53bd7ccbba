package core

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

var (
	serverIPv6Address = netip.MustParseAddr("fd00::11")
	databaseQuestion  = namequery.Question{Type: namequery.TypeIPv4, Label: "db"}
)

func putNamedPort(id uint64, host model.Host, label string, addresses ...netip.Addr) *statev1.Mutation {
	port := &statev1.Port{Id: id, HostId: host.ID, Generation: 1, BoundVersion: 1, DnsLabel: append([]byte{}, label...)}
	return gatewaytest.PutPort(port, addresses...)
}

// newNamesFixture has two tenants at version 1. Each has a port "client" and a port "db", whose addresses differ.
func newNamesFixture(t testing.TB, capacity int) *fixture {
	f := newFixture(t, capacity)
	f.Network = gatewaytest.NewNetwork(1)
	f.gateway.config.State = f.State
	f.PutHost(clientHost)
	putSubnet := func(id uint64, prefix string) *statev1.Mutation {
		return gatewaytest.PutRoute(model.Route{ID: id, Prefix: netip.MustParsePrefix(prefix), Subnet: true})
	}
	f.Commit(tenantID, putSubnet(tenantID+subnetOffset, "10.0.0.0/24"), putSubnet(tenantID+ruleOffset, "fd00::/64"),
		gatewaytest.PutRoute(model.Route{ID: tenantID + routeOffset, Prefix: netip.MustParsePrefix("9.0.0.0/8")}),
		putNamedPort(tenantID+clientOffset, clientHost, "client", clientAddress),
		putNamedPort(tenantID+serverOffset, serverHost, "db", serverAddress, serverIPv6Address),
		putNamedPort(tenantID+routerOffset, routerHost, "", routerAddress), putClientAccess())
	f.Commit(otherTenantID, putSubnet(otherTenantID+subnetOffset, "10.0.0.0/16"),
		putNamedPort(otherTenantID+clientOffset, clientHost, "client", clientAddress),
		putNamedPort(otherTenantID+serverOffset, serverHost, "db", routerAddress),
		putNamedPort(otherTenantID+routerOffset, routerHost, "foreign", netip.MustParseAddr("10.0.0.13")))
	return f
}

func newNameQuery(id uint64, question namequery.Question) message {
	return message{
		address: clientHost.UnderlayAddress, payload: question.AppendQuery(nil),
		header: geneve.Header{
			Control: geneve.ControlNameQuery, TenantID: id, Version: 1, Token: 7,
			Source: geneve.Binding{PortID: id + clientOffset, Generation: 1},
		},
	}
}

// resolveName sends question with the header that edit has changed, and checks the header of the answer.
func (f *fixture) resolveName(question namequery.Question, edit func(*geneve.Header)) namequery.Answer {
	f.t.Helper()
	query := newNameQuery(tenantID, question)
	if edit != nil {
		edit(&query.header)
	}
	sent := f.requireOne(f.receive(query))
	answer, isWellFormed := question.DecodeAnswer(sent.payload)
	require.True(f.t, isWellFormed)
	expected := query.header
	expected.Flags, expected.Destination = geneve.FlagReply, expected.Source
	if answer.Status <= namequery.StatusNotInternal || answer.Status == namequery.StatusIndexing {
		expected.Version = f.State.GetTenant(expected.TenantID).Version()
	}
	require.Equal(f.t, message{query.address, expected, sent.payload}, sent)
	return answer
}

func TestNameQueriesSeeOnlyTheirTenant(t *testing.T) {
	f := newNamesFixture(t, 0)
	found, notFound := namequery.Answer{}, namequery.Answer{Status: namequery.StatusNotFound}
	notInternal := namequery.Answer{Status: namequery.StatusNotInternal}
	askAddress := func(address string) namequery.Question {
		return namequery.Question{Type: namequery.TypeReverse, Address: netip.MustParseAddr(address)}
	}
	askPrefix := func(prefix string) namequery.Question {
		return namequery.Question{Type: namequery.TypeSubnetOverlap, Prefix: netip.MustParsePrefix(prefix)}
	}
	for question, expected := range map[namequery.Question]namequery.Answer{
		databaseQuestion:                            {Addresses: []netip.Addr{serverAddress}},
		{Type: namequery.TypeIPv6, Label: "db"}:     {Addresses: []netip.Addr{serverIPv6Address}},
		{Type: namequery.TypeIPv6, Label: "client"}: found,
		{Label: "db"}:                               found,
		{Label: "foreign"}:                          notFound,
		{Kind: namequery.KindBalancer, Label: "db"}: notFound,
		{Kind: 9, Label: "db"}:                      {Status: namequery.StatusUnavailable},
		askAddress("10.0.0.11"):                     {Label: "db"},
		askAddress("fd00::11"):                      {Label: "db"},
		askAddress("10.0.0.12"):                     notFound,
		askAddress("10.0.0.13"):                     notFound,
		askAddress("10.0.1.1"):                      notInternal,
		askAddress("::ffff:10.0.0.11"):              notInternal,
		askPrefix("8.0.0.0/6"):                      found,
		askPrefix("10.0.0.16/28"):                   found,
		askPrefix("fd00::/8"):                       found,
		askPrefix("9.0.0.0/8"):                      notInternal,
		askPrefix("10.0.1.0/24"):                    notInternal,
	} {
		require.Equal(t, expected, f.resolveName(question, nil), "%+v", question)
	}
	require.Equal(t, []netip.Addr{routerAddress}, f.resolveName(databaseQuestion, func(header *geneve.Header) {
		header.TenantID, header.Source.PortID = otherTenantID, otherTenantID+clientOffset
	}).Addresses)
}

func putClientAccess() *statev1.Mutation {
	access := &external.Access{Mappings: []external.Mapping{{Public: netip.MustParseAddr("203.0.113.1"), Private: clientAddress}}}
	return resource.WrapMutation(resource.NewPut(external.AccessKind, tenantID+clientOffset, access))
}

func TestOnlyAPortWithOutsideAccessIsPermittedToUseTheUpstream(t *testing.T) {
	for _, question := range []namequery.Question{
		namequery.UpstreamQuestion, {Type: namequery.TypeReverse, Address: netip.MustParseAddr("198.51.100.1")},
	} {
		f := newNamesFixture(t, 0)
		require.Equal(t, namequery.StatusNotInternal, f.resolveName(question, nil).Status)
		f.Commit(tenantID, resource.WrapMutation(resource.NewDeletion(external.AccessKind, tenantID+clientOffset)))
		require.Equal(t, namequery.StatusNotFound, f.resolveName(question, nil).Status)
		f.DeleteTenant(tenantID)
		require.Equal(t, namequery.StatusRefused, f.resolveName(question, nil).Status)
	}
}

func TestNameQueryNeedsItsVersionAndACurrentBinding(t *testing.T) {
	f := newNamesFixture(t, 0)
	requireStatus := func(expected namequery.Status, edit func(*geneve.Header)) {
		t.Helper()
		require.Equal(t, namequery.Answer{Status: expected}, f.resolveName(databaseQuestion, edit))
	}
	requireStatus(namequery.StatusBehind, func(header *geneve.Header) { header.Version = 2 })
	requireStatus(namequery.StatusBehind, func(header *geneve.Header) { header.TenantID = otherTenantID + 100<<8 })
	requireStatus(namequery.StatusRefused, func(header *geneve.Header) { header.Source.Generation = 2 })
	requireStatus(namequery.StatusRefused, func(header *geneve.Header) { header.TenantID = otherTenantID })

	f.Commit(tenantID, gatewaytest.DeletePort(tenantID+serverOffset))
	requireStatus(namequery.StatusNotFound, nil)
	f.State.IsUnverified = true
	requireStatus(namequery.StatusUnavailable, nil)
	f.State.IsUnverified = false
	fenced := clientHost
	fenced.Fenced = true
	f.PutHost(fenced)
	requireStatus(namequery.StatusRefused, nil)
	f.PutHost(clientHost)
	f.DeleteTenant(tenantID)
	requireStatus(namequery.StatusRefused, nil)
	require.EqualValues(t, 4, f.forwarder.Counters.NameAnswers[namequery.StatusRefused].Load())
}

func TestGatewayWithoutLabelsDeniesNoName(t *testing.T) {
	f := newFixture(t, 0)
	for _, question := range []namequery.Question{databaseQuestion, {Type: namequery.TypeReverse, Address: serverAddress}} {
		require.Equal(t, namequery.StatusUnavailable, f.resolveName(question, nil).Status)
	}
}

func TestFirstQueryOfALargeTenantStartsItsIndex(t *testing.T) {
	f := newNamesFixture(t, 0)
	notificationCount := 0
	f.gateway.config.NotifyDeferredWork = func() { notificationCount++ }
	var mutations []*statev1.Mutation
	for index := range uint64(5000) {
		mutations = append(mutations, putNamedPort(tenantID+(1000+index)<<8, serverHost, fmt.Sprint("port-", index)))
	}
	f.Commit(tenantID, mutations...)
	require.Equal(t, "db", f.resolveName(namequery.Question{Type: namequery.TypeReverse, Address: serverAddress}, nil).Label)
	require.False(t, f.State.HasDeferredWork(), "a reverse query needs no index")

	stepCount := 0
	for ; f.resolveName(databaseQuestion, nil).Status == namequery.StatusIndexing; stepCount++ {
		require.True(t, f.State.HasDeferredWork())
		f.State.RunDeferredWork(model.NopObserver{})
	}
	require.Equal(t, 3, stepCount)
	require.Equal(t, 1, notificationCount)
	require.Equal(t, []netip.Addr{serverAddress}, f.resolveName(databaseQuestion, nil).Addresses)
}

func TestGatewayAnswersNoNameAnswer(t *testing.T) {
	f := newNamesFixture(t, 0)
	answer, truncated := newNameQuery(tenantID, databaseQuestion), newNameQuery(tenantID, databaseQuestion)
	answer.header.Flags, truncated.payload = geneve.FlagReply, truncated.payload[:10]
	require.Empty(t, f.receive(answer, truncated))
}

func TestNameQueriesTakeTurnsByTenant(t *testing.T) {
	const milliseconds = 1000
	f := newNamesFixture(t, 10_000)
	batch := append(slices.Repeat([]message{newNameQuery(tenantID, databaseQuestion)}, 50), newNameQuery(otherTenantID, databaseQuestion))
	answerCounts := map[uint64]int{}
	for range milliseconds {
		for _, sent := range append(f.receive(batch...), f.advance(time.Millisecond)...) {
			answerCounts[sent.header.TenantID]++
		}
	}
	require.InEpsilon(t, milliseconds, answerCounts[otherTenantID], 0.01)
	require.InEpsilon(t, 9*milliseconds, answerCounts[tenantID], 0.1)
	require.Zero(t, f.getDropCounts()[packet.DropKey{TenantID: otherTenantID, Reason: packet.DropOverload}])
}

func TestPanicDropsOnlyItsNameQuery(t *testing.T) {
	f := newNamesFixture(t, 0)
	f.gateway.failures = containment.NewRecorder()
	containment.SetInjectorForTest(func(_ containment.Site, id uint64) bool { return id == tenantID })
	defer containment.SetInjectorForTest(nil)
	sent := f.requireOne(f.receive(newNameQuery(tenantID, databaseQuestion), newNameQuery(otherTenantID, databaseQuestion)))
	require.EqualValues(t, otherTenantID, sent.header.TenantID)
	require.Equal(t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropInternalError}: 1}, f.getDropCounts())
}

type discardingNameOutput struct{}

func (discardingNameOutput) Send(netip.AddrPort, []byte) {}
func (discardingNameOutput) Flush()                      {}

func BenchmarkNameQuery(b *testing.B) {
	f := newNamesFixture(b, 0)
	forwarder := f.gateway.NewForwarder(discardingNameOutput{})
	datagrams := sealMessages(newNameQuery(tenantID, databaseQuestion))
	forwarder.Receive(f.now, datagrams)
	f.State.RunDeferredWork(model.NopObserver{})
	b.ReportAllocs()
	for b.Loop() {
		forwarder.Receive(f.now, datagrams)
	}
}

func TestProvisionalGatewayAnswersNoQueryWithALaterRemovalStamp(t *testing.T) {
	f := newNamesFixture(t, 0)
	f.State.Provisional = &model.ProvisionalStart{RemovalCount: 1}
	query := newNameQuery(tenantID, databaseQuestion)
	query.header.GatewayToken = (&model.ServerList{ConfirmedRemovalCount: 2}).GetRemovalStamp(0)
	_, status := findQueryingTenant(f.State, &query.header)
	require.Equal(t, namequery.StatusUnavailable, status)
	require.True(t, f.State.Provisional.IsRefuted())
}

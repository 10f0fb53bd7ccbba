package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// serverListFixture has an active list of gateways "a" and "b" and frontend "f", each with process 1.
type serverListFixture struct {
	t        *testing.T
	registry *Registry
	index    uint64
}

func newServerListFixture(t *testing.T) *serverListFixture {
	f := &serverListFixture{t: t, registry: NewRegistry()}
	f.request(f.newRequest("a", 1), f.newRequest("b", 1), f.newRequest("f", 1))
	require.False(t, f.getList().IsActive())
	f.update(&commandv1.ServerListCommand{Activate: true})
	require.Equal(t, f.index, f.getList().Baseline)
	return f
}

func (f *serverListFixture) getList() *model.ServerList { return f.registry.Replica().Servers() }

func getServerRole(name string) string {
	if name == "f" {
		return model.RoleFrontend
	}
	return model.RoleGateway
}

func (f *serverListFixture) find(name string) *statev1.ListedServer {
	return f.getList().Find(getServerRole(name), name)
}

// newRequest returns the request of a process that has the current list.
func (f *serverListFixture) newRequest(name string, processID uint64) *statev1.ListingRequest {
	return &statev1.ListingRequest{
		Server:    &statev1.ListedServer{Role: getServerRole(name), Name: name, Address: name + ":1", ProcessId: processID},
		ListIndex: f.getList().Index, ListedProcessId: f.find(name).GetProcessId(),
	}
}

func (f *serverListFixture) newStop(name string) *statev1.ListingRequest {
	request := f.newRequest(name, f.find(name).ProcessId)
	request.IsStop = true
	return request
}

func (f *serverListFixture) update(command *commandv1.ServerListCommand) (hasChanged bool) {
	f.index++
	return f.registry.UpdateServers(f.index, command) != nil
}

func (f *serverListFixture) request(requests ...*statev1.ListingRequest) (hasChanged bool) {
	return f.update(&commandv1.ServerListCommand{Requests: requests})
}

func (f *serverListFixture) remove(name string) {
	f.index++
	_, err := f.registry.RemoveServer(f.index, getServerRole(name), name)
	require.NoError(f.t, err)
}

func (f *serverListFixture) recordPeerBarrier(name string) {
	request := f.newRequest(name, f.find(name).ProcessId)
	request.Server.PeerBarrierCount = f.find(name).PeerBarrierCount + 1
	require.True(f.t, f.request(request))
}

func (f *serverListFixture) handOverFrontend(predecessorID uint64) {
	f.request(f.newStop("f"))
	request := f.newRequest("f", 2)
	request.PredecessorId = predecessorID
	f.request(request)
}

func TestRemovalsAreCountedAndTheirConfirmationIsABaseline(t *testing.T) {
	f := newServerListFixture(t)
	f.remove("a")
	require.Zero(t, f.getList().RemovalCount, "release 5 must be able to apply the change")

	require.True(t, f.update(&commandv1.ServerListCommand{CountsRemovals: true}))
	require.Equal(t, f.index, f.getList().RemovalIndex)
	require.False(t, f.update(&commandv1.ServerListCommand{CountsRemovals: true}))
	f.remove("b")
	require.False(t, f.update(&commandv1.ServerListCommand{ConfirmedRemovalCount: 1}))
	require.True(t, f.getList().HasUnconfirmedRemoval())

	require.True(t, f.update(&commandv1.ServerListCommand{ConfirmedRemovalCount: 2}))
	require.Equal(t, f.index, f.getList().Baseline)
	require.False(t, f.getList().HasUnconfirmedRemoval())
	require.False(t, f.update(&commandv1.ServerListCommand{ConfirmedRemovalCount: 2}))
	reloaded := new(model.ServerList).Apply(f.getList().Encode())
	require.Equal(t, [2]uint64{2, 2}, [2]uint64{reloaded.RemovalCount, reloaded.ConfirmedRemovalCount})
}

func TestBaselineRisesOnlyIfHostsMayHoldUnknownState(t *testing.T) {
	confirm := func(f *serverListFixture) { f.update(&commandv1.ServerListCommand{ConfirmedIndex: f.getList().Index}) }
	removeStoppedGateway := func(f *serverListFixture) {
		f.request(f.newStop("a"))
		f.remove("a")
	}
	for _, test := range []struct {
		name                     string
		act                      func(*serverListFixture)
		isBaseline, isRemovalToo bool
	}{
		{"a gateway joins", func(f *serverListFixture) { f.request(f.newRequest("c", 1)) }, false, false},
		{"a gateway restarts after a crash", func(f *serverListFixture) { f.request(f.newRequest("a", 2)) }, false, false},
		{"a gateway answers a peer barrier", func(f *serverListFixture) { f.recordPeerBarrier("a") }, false, false},
		{"a stopped gateway is removed", removeStoppedGateway, false, false},
		{"a frontend hands over its sessions", func(f *serverListFixture) { f.handOverFrontend(1) }, false, false},
		{"a peer barrier follows a confirmed handover", func(f *serverListFixture) {
			f.handOverFrontend(1)
			confirm(f)
			f.recordPeerBarrier("a")
		}, false, false},

		{"a frontend restarts after a crash", func(f *serverListFixture) { f.request(f.newRequest("f", 2)) }, true, false},
		{"a frontend has the sessions of an earlier process", func(f *serverListFixture) { f.handOverFrontend(7) }, true, false},
		{"a silent gateway is removed", func(f *serverListFixture) { f.remove("a") }, true, true},
		{"a stopped frontend is removed", func(f *serverListFixture) {
			f.request(f.newStop("f"))
			f.remove("f")
		}, true, true},
		{"a gateway changes its address", func(f *serverListFixture) {
			request := f.newRequest("a", 2)
			request.Server.Address = "a:2"
			f.request(request)
		}, true, true},
		{"a peer barrier follows an unconfirmed handover", func(f *serverListFixture) {
			f.handOverFrontend(1)
			f.recordPeerBarrier("a")
		}, true, true},
		{"a crash follows the unconfirmed removal of a stopped gateway", func(f *serverListFixture) {
			removeStoppedGateway(f)
			f.request(f.newRequest("b", 2))
		}, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newServerListFixture(t)
			test.act(f)
			require.Equal(t, f.index, f.getList().Index)
			require.Equal(t, test.isBaseline, f.getList().Baseline == f.index, "baseline")
			require.Equal(t, test.isRemovalToo, f.getList().RemovalIndex == f.index, "removal index")
		})
	}
}

func TestStopLastsUntilAPeerMayHaveStartedTheServer(t *testing.T) {
	for name, act := range map[string]func(*serverListFixture){
		"peer barrier": func(f *serverListFixture) { f.recordPeerBarrier("b") },
		"crash":        func(f *serverListFixture) { f.request(f.newRequest("b", 2)) },
		"removal":      func(f *serverListFixture) { f.remove("b") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newServerListFixture(t)
			stop := f.newStop("a")
			f.request(stop)
			f.handOverFrontend(0)
			require.True(t, f.getList().IsStopped(f.find("a")), "after another server's graceful restart")
			act(f)
			require.False(t, f.getList().IsStopped(f.find("a")))
			require.False(t, f.request(stop), "a repeated request")
		})
	}
}

func TestLateRequestsChangeNothing(t *testing.T) {
	f := newServerListFixture(t)
	f.remove("a")
	join := f.newRequest("a", 1)
	require.True(t, f.request(join, join))
	require.False(t, f.request(join))
	f.remove("a")
	require.False(t, f.request(join), "a join from before the second removal")

	second, third := f.newRequest("b", 2), f.newRequest("b", 3)
	require.True(t, f.request(third))
	require.False(t, f.request(second), "the request of a process that has been replaced")
	silent := &statev1.ListedServer{Role: model.RoleGateway, Name: "b", ProcessId: 1}
	require.False(t, f.update(&commandv1.ServerListCommand{SilentServers: []*statev1.ListedServer{silent}}))
	require.False(t, f.update(&commandv1.ServerListCommand{Activate: true}))

	_, err := f.registry.RemoveServer(f.index+1, model.RoleFrontend, "b")
	require.ErrorContains(t, err, "is not a listed frontend")
}

func TestServerListSurvivesASnapshotButNoEpoch(t *testing.T) {
	reload := func(registry *Registry) *Registry {
		loader := NewRegistryLoader()
		for chunk, err := range registry.Capture().Chunks() {
			require.NoError(t, err)
			require.NoError(t, loader.Load(chunk))
		}
		loaded, err := loader.Finish()
		require.NoError(t, err)
		return loaded
	}
	f := newServerListFixture(t)
	f.request(f.newStop("a"))
	f.handOverFrontend(1)
	require.NotZero(t, f.getList().UnconfirmedIndex)
	require.True(t, f.getList().Encode().EqualVT(reload(f.registry).Replica().Servers().Encode()))
	f.registry.JumpEpoch(1 << 50)
	require.Equal(t, &model.ServerList{}, reload(f.registry).Replica().Servers())
}

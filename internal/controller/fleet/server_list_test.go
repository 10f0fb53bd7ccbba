package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// plannerFixture commits at once what its planner proposes.
type plannerFixture struct {
	serverObservation
	planner    serverListPlanner
	now        time.Time
	entryCount uint64
}

func newPlannerFixture() *plannerFixture {
	return &plannerFixture{serverObservation: serverObservation{list: &model.ServerList{}, isLeader: true}, now: time.Unix(1, 0)}
}

// startServer replaces any report of that server with the first one of a new process.
func (f *plannerFixture) startServer(role auth.Role, name string, processID uint64) {
	request := &statev1.ListingRequest{
		Server:    &statev1.ListedServer{Name: "ignored", Address: fmt.Sprint(name, ":", processID), ProcessId: processID},
		ListIndex: f.list.Index, ListedProcessId: f.list.Find(string(role), name).GetProcessId(),
	}
	f.reports = append(f.reports, link.ServerReport{
		Identity: auth.Identity{Role: role, Name: name}, IsRunning: true, Listing: &feedv1.Listing{Request: request},
	})
}

func (f *plannerFixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(serverListInterval) {
		if command := f.planner.planCommand(f.now, f.serverObservation); command != nil {
			f.entryCount++
			f.list = f.list.Apply(catalog.PlanServerListChange(f.list, f.entryCount, command))
		}
	}
}

func TestServersThatStartTogetherShareOneEntry(t *testing.T) {
	const serverCount = 300
	f := newPlannerFixture()
	f.isComplete = true
	f.runFor(time.Second)
	// In the second round each server has a new address, which is a removal. That must not void the others' requests.
	for processID := uint64(1); processID <= 2; processID++ {
		f.reports = nil
		for index := range serverCount {
			f.startServer([]auth.Role{auth.RoleFrontend, auth.RoleGateway}[index%2], fmt.Sprint("server-", index), processID)
		}
		f.runFor(time.Second)
		require.Equal(t, 1+processID, f.entryCount)
		require.Len(t, f.list.Servers, serverCount)
		for _, server := range f.list.Servers {
			require.Equal(t, processID, server.ProcessId)
		}
	}
}

func TestActivationWaitsForKnownServers(t *testing.T) {
	f := newPlannerFixture()
	f.startServer(auth.RoleGateway, "gateway-1", 1)
	f.runFor(maxActivationDelay - time.Second)
	require.Len(t, f.list.Servers, 1)
	require.False(t, f.list.IsActive())
	f.runFor(2 * time.Second)
	require.True(t, f.list.IsActive())
}

func TestFollowerProposesWhatTheLeaderDoesNot(t *testing.T) {
	f := newPlannerFixture()
	f.isLeader = false
	f.startServer(auth.RoleGateway, "gateway-1", 1)
	f.runFor(followerProposalDelay / 2)
	require.Empty(t, f.list.Servers)
	f.runFor(followerProposalDelay)
	require.NotNil(t, f.list.Find(model.RoleGateway, "gateway-1"))
}

func TestSilentServerIsRemovedAfterItsTimeout(t *testing.T) {
	f := newPlannerFixture()
	f.startServer(auth.RoleGateway, "silent", 1)
	f.startServer(auth.RoleGateway, "running", 1)
	f.runFor(time.Hour / 10)
	require.Len(t, f.list.Servers, 2)

	f.reports[0].IsRunning = false
	f.runFor(SilentServerTimeout - time.Second)
	require.Len(t, f.list.Servers, 2)
	f.runFor(2 * time.Second)
	require.Nil(t, f.list.Find(model.RoleGateway, "silent"))
	require.Equal(t, f.list.Index, f.list.Baseline)

	f.reports[1].IsRunning = false
	f.runFor(2 * SilentServerTimeout)
	require.Len(t, f.list.Servers, 1, "a controller that hears no server removes none")
}

func TestSilentServerThatAnotherControllerHearsGetsANewTimeout(t *testing.T) {
	f := newGatewayFixture(3)
	f.reports[0].IsRunning, f.reports[1].IsRunning = false, false
	f.now = f.now.Add(SilentServerTimeout)
	command := f.planner.planCommand(f.now, f.serverObservation)
	require.Len(t, command.GetSilentServers(), 2)
	f.planner.keepRunningServers(f.now, command, func(_, name string) bool { return name == "0" })
	require.Len(t, command.SilentServers, 1)
	f.runFor(SilentServerTimeout / 2)
	require.NotNil(t, f.list.Find(model.RoleGateway, "0"))
	require.Nil(t, f.list.Find(model.RoleGateway, "1"))
}

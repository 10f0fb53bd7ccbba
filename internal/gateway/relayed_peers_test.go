package gateway

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

// waitForVersionQuery sends packets of a future version of the tenant id, until the gateway asks the fixture's socket for it.
func (f *fixture) waitForVersionQuery(gateway netip.AddrPort, id uint64) {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		f.send(gateway, newHeader(id, 2))
		f.send(gateway, newHeader(id, 1))
		for header := f.receive(); header.Flags&geneve.FlagDecided == 0; header = f.receive() {
			if header.Control == geneve.ControlVersionQuery && header.TenantID == id {
				return
			}
		}
	}
	require.FailNow(f.t, "no version query arrived", "gateway %v", gateway)
}

func TestGatewayThatStartsWithoutAControllerKnowsItsPeers(t *testing.T) {
	f := newFixture(t)
	controller, stopController := f.startController()
	// The fixture's socket is a gateway of the membership.
	linktest.StartTask(t, link.NewClient(link.ClientConfig{
		Credentials: f.newConfig(controller, "peer").Credentials, Controllers: controller.ListAddresses(),
		Subscriber: feed.NewSubscriber(feed.SubscriberConfig{Name: "peer", Sink: linktest.NopSink{}}),
		GetInfo: func() *feedv1.MemberInfo {
			return &feedv1.MemberInfo{IsReady: true, Address: f.socket.Address().String()}
		},
	}).Run)
	config := f.newConfig(controller, "gateway-1")
	config.DrainTimeout = time.Millisecond
	running, _ := f.startGateway(controller, config)
	feedAddress := f.waitForState(controller, "gateway-1", feedv1.MemberState_MEMBER_STATE_SERVING).Info.FeedAddress
	f.waitForVersionQuery(running, tenantID)
	stopController()

	restarted := f.newConfig(controller, "gateway-2")
	restarted.Peers, restarted.DrainTimeout = []string{feedAddress}, time.Millisecond
	restarted.UnderlayAddress = netip.AddrPortFrom(netip.MustParseAddr("127.0.9.2"), running.Port())
	f.start(func(ctx context.Context) error { return Run(ctx, restarted) })
	require.Eventually(t, func() bool { return restarted.Monitor.CheckReadiness() == nil }, testTimeout, time.Millisecond)
	f.waitForVersionQuery(restarted.UnderlayAddress, otherTenantID)
}

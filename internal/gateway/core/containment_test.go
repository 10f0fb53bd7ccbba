package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/network/packet"
)

func TestPanicDropsOnlyItsPacket(t *testing.T) {
	const pairCount = 2*batchSize + 1
	for _, site := range []containment.Site{containment.SiteParse, containment.SiteVerdict, containment.SiteRewrite} {
		for name, queueingDelay := range map[string]time.Duration{"at once": 0, "from the backlog": 2 * MaxQueueingDelay} {
			t.Run(string(site)+" "+name, func(t *testing.T) {
				f := newFixture(t, 0)
				f.createTenant(otherTenantID)
				f.gateway.failures = containment.NewRecorder()
				f.forwarder.SetQueueingDelay(queueingDelay)
				containment.SetInjectorForTest(func(at containment.Site, id uint64) bool { return at == site && id == tenantID })
				defer containment.SetInjectorForTest(nil)
				var messages []message
				for range pairCount {
					messages = append(messages, newRequest(otherTenantID), newRequest(tenantID))
				}

				sent := f.receive(messages...)
				require.Len(t, sent, pairCount)
				for _, forwarded := range sent {
					require.EqualValues(t, otherTenantID, forwarded.header.TenantID)
					require.EqualValues(t, otherTenantID+serverOffset, forwarded.header.Destination.PortID)
				}
				require.Equal(t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropInternalError}: pairCount}, f.getDropCounts())
				require.Equal(t, []containment.Failure{{TenantID: tenantID, Stage: containment.StagePacket}},
					f.gateway.failures.GetReport().Failures)

				containment.SetInjectorForTest(nil)
				f.requireOne(f.receive(newRequest(tenantID)))
			})
		}
	}
}

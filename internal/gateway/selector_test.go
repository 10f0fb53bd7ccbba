package gateway

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/network/underlay"
)

func TestOnlyActiveWorkersReceiveDatagrams(t *testing.T) {
	const workerCount, senderCount = 4, 100
	for _, address := range []netip.AddrPort{anyLoopbackPort, netip.MustParseAddrPort("[::1]:0")} {
		t.Run(address.String(), func(t *testing.T) {
			if _, err := underlay.FindUnusedAddress(address); err != nil {
				t.Skip(err)
			}
			f := newFixture(t)
			datapath, err := NewDatapath(address, workerCount, core.Config{State: f.State, StateReadLock: f.RLocker()})
			require.NoError(t, err)
			defer datapath.Close()
			datapath.hasSmallBuffers = false
			for _, activeCount := range []int{1, 3, workerCount + 1, 2} {
				require.NoError(t, datapath.LimitActiveWorkers(activeCount))
				for range senderCount {
					sender, err := underlay.Listen(address, underlay.Options{})
					require.NoError(t, err)
					f.writer.Write(sender, datapath.Address(), []byte{1})
					f.writer.Flush()
					require.NoError(t, sender.Close())
				}
				var receivedCounts [workerCount]int
				for totalCount := 0; totalCount < senderCount; {
					for index, w := range datapath.workers {
						datagrams, _, err := w.udp.Read()
						require.NoError(t, err)
						receivedCounts[index] += len(datagrams)
						totalCount += len(datagrams)
					}
				}
				for index, count := range receivedCounts {
					require.Equal(t, index < activeCount, count > 0, "%d active workers received %v", activeCount, receivedCounts)
				}
			}
		})
	}
}

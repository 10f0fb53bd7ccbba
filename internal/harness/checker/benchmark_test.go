package checker

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

var simulatorCount = flag.Int("simulators", 2, "simulators of 3,333 hosts in BenchmarkCheck; 60 is the full fleet")

const (
	syntheticHosts        = 3333
	syntheticTenants      = 1000
	syntheticPorts        = 33
	syntheticFlows        = 5000
	syntheticMilliseconds = 60_000
	// The first busyTenants of a simulator change every 200 ms, and have a port on each of its hosts.
	busyTenants = 10
)

// writeSyntheticSimulator writes 60 s of one simulator with tenants of its own: about
// 66,000 ports, 3,000 changes, 10 million report entries and 300,000 packets.
func writeSyntheticSimulator(b *testing.B, directory string, driver *history.Writer, index int) {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	firstHost := uint32(index*syntheticHosts + 1)
	writer, err := history.Create(directory, &simv1.Header{
		Source:    fmt.Sprint("simhost-", index),
		FirstHost: firstHost,
		HostCount: syntheticHosts,
	})
	require.NoError(b, err)
	getPort := func(tenantIndex, portIndex int) (history.Endpoint, string) {
		tenantID := uint64(index*syntheticTenants+tenantIndex+1) << 8
		port := history.Endpoint{
			TenantID: tenantID,
			PortID:   tenantID<<8 + uint64(portIndex),
			Host:     firstHost + uint32(tenantIndex+portIndex)%syntheticHosts,
		}
		return port, netip.AddrFrom4([4]byte{10, 0, byte(portIndex >> 8), byte(portIndex)}).String()
	}
	for tenantIndex := range syntheticTenants {
		changes := []change{{operation: &fathomv1.Operation{
			Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/16"}}},
		}}}
		var port history.Endpoint
		for portIndex := 0; portIndex < syntheticPorts ||
			(tenantIndex < busyTenants && portIndex < syntheticHosts); portIndex++ {
			var address string
			port, address = getPort(tenantIndex, portIndex)
			changes = append(changes, createPort(fmt.Sprint("port-", portIndex), port, address))
			writer.AddReports(history.Report{
				Time:     toTime(0),
				TenantID: port.TenantID,
				Version:  1,
				Host:     port.Host,
				Initial:  true,
			})
		}
		driver.AddWrite(buildWrite(port.TenantID, 1, -100, changes...))
	}
	for milliseconds, version := 0, uint64(2); milliseconds < syntheticMilliseconds; milliseconds, version = milliseconds+200, version+1 {
		for tenantIndex := range busyTenants {
			port, _ := getPort(tenantIndex, 0)
			driver.AddWrite(buildWrite(port.TenantID, version, milliseconds, denyIngress(fmt.Sprint("tag-", version))))
		}
		for order := range syntheticHosts {
			for tenantIndex := range busyTenants {
				port, _ := getPort(tenantIndex, 0)
				writer.AddReports(history.Report{
					Time:     toTime(milliseconds+10) + int64(order)*57_000 + random.Int64N(50_000),
					TenantID: port.TenantID,
					Version:  version,
					Host:     firstHost + uint32(order*1009%syntheticHosts),
				})
			}
		}
		for flowIndex := milliseconds / 200 % 5; flowIndex < syntheticFlows; flowIndex += 5 {
			sender, source := getPort(flowIndex%syntheticTenants, flowIndex%7)
			receiver, destination := getPort(flowIndex%syntheticTenants, 7+flowIndex%23)
			send := history.Send{
				FlowID:   uint64(index*syntheticFlows + flowIndex + 1),
				Time:     toTime(milliseconds) + random.Int64N(2e8),
				Sender:   sender,
				Sequence: uint32(milliseconds / 1000),
			}
			if send.Sequence == 0 {
				writer.AddFlow(&simv1.Flow{
					Id:                 send.FlowID,
					Host:               sender.Host,
					PortId:             sender.PortID,
					SourceAddress:      source,
					DestinationAddress: destination,
					DestinationPort:    7,
				})
			}
			writer.AddSends(send)
			writer.AddDelivery(history.Delivery{Send: send, Time: send.Time + random.Int64N(1e6), Receiver: receiver})
		}
		require.NoError(b, writer.Flush())
	}
	require.NoError(b, writer.Close())
}

func BenchmarkCheck(b *testing.B) {
	directory := b.TempDir()
	driver, err := history.Create(directory, &simv1.Header{Source: "driver"})
	require.NoError(b, err)
	var group sync.WaitGroup
	for index := range *simulatorCount {
		group.Go(func() { writeSyntheticSimulator(b, directory, driver, index) })
	}
	group.Wait()
	require.NoError(b, driver.Close())
	var result *Result
	for b.Loop() {
		result, err = Check(directory, Options{VisitVersion: func(*VersionLatencies) {}})
		require.NoError(b, err)
		require.Empty(b, result.ViolationsByPromise)
	}
	files, err := history.ListFiles(directory)
	require.NoError(b, err)
	var byteCount int64
	for _, file := range files {
		info, err := os.Stat(file.Path)
		require.NoError(b, err)
		byteCount += info.Size()
	}
	b.ReportMetric(float64(byteCount)/1e6, "MB")
	b.ReportMetric(float64(result.ReportCount), "reports")
	b.ReportMetric(float64(result.DeliveryCount), "deliveries")
}

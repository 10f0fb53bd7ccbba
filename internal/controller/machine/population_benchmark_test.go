package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

const (
	populationHostCount = 500_000
	populationRuleCount = 8
)

// population is a shard whose tenants have equal sizes.
type population struct {
	*testTenants
	random *rand.Rand
	// portNames is indexed by tenant number.
	portNames     [][]string
	requestCount  int
	lastPortIndex int
}

func (p *population) newTenantWrite(tenantNumber int, operations ...*fathomv1.Operation) *commandv1.Write {
	p.requestCount++
	request := &fathomv1.WriteRequest{
		Tenant: "tenant-" + strconv.Itoa(tenantNumber), RequestId: strconv.Itoa(p.requestCount), Operations: operations,
	}
	encoded, err := request.MarshalVT()
	require.NoError(p.t, err)
	write := &commandv1.Write{Header: NewHeader(request.Tenant, request.RequestId, encoded, 1), Request: encoded, HostIds: map[string]uint64{}}
	for _, operation := range operations {
		if host := operation.GetCreatePort().GetHost(); host != "" {
			number, _ := strconv.ParseUint(host[len("host-"):], 10, 64)
			write.HostIds[host] = model.MakeID(number, model.SystemShard)
		}
	}
	return write
}

func (p *population) newPortCreation(tenantNumber int) *fathomv1.Operation {
	p.lastPortIndex++
	name := "port-" + strconv.Itoa(p.lastPortIndex)
	p.portNames[tenantNumber] = append(p.portNames[tenantNumber], name)
	creation := newPortCreation(name, "host-"+strconv.Itoa(1+p.random.IntN(populationHostCount)))
	creation.GetCreatePort().Tags = []string{"tag-" + strconv.Itoa(p.random.IntN(populationRuleCount))}
	return creation
}

func newPopulation(b *testing.B, tenantCount, portsPerTenant int) *population {
	p := &population{testTenants: newTestTenants(b), random: rand.New(rand.NewPCG(1, 2)), portNames: make([][]string, tenantCount)}
	for tenantNumber := range tenantCount {
		operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{
			CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/16"}},
		}}}
		for index := range populationRuleCount {
			operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
				Name: "rule-" + strconv.Itoa(index), Direction: "ingress", Action: "allow", Protocol: "tcp",
				Ports: []string{strconv.Itoa(1000 + index)}, TargetTags: []string{"tag-" + strconv.Itoa(index)},
			}}})
		}
		for range portsPerTenant {
			operations = append(operations, p.newPortCreation(tenantNumber))
		}
		require.Nil(b, p.applyWrite(p.newTenantWrite(tenantNumber, operations...)).Error)
	}
	return p
}

// newChange returns a boot, a deletion or a rule update in a random tenant.
func (p *population) newChange() *commandv1.Write {
	tenantNumber := p.random.IntN(len(p.portNames))
	switch names, draw := p.portNames[tenantNumber], p.random.IntN(100); {
	case draw < 16:
		rule := &fathomv1.FirewallRule{Name: "rule-" + strconv.Itoa(draw%populationRuleCount), Priority: new(1 + p.random.Uint32N(60_000))}
		return p.newTenantWrite(tenantNumber, &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: &fathomv1.UpdateRule{Rule: rule}}})
	case draw < 58 && len(names) > 0:
		p.portNames[tenantNumber] = names[1:]
		return p.newTenantWrite(tenantNumber, newPortDeletion(names[0]))
	default:
		return p.newTenantWrite(tenantNumber, p.newPortCreation(tenantNumber))
	}
}

// Each iteration applies one write, in log entries of 8, to 2,000,000 ports of 100,000 tenants.
func BenchmarkApplyMixedWrites(b *testing.B) {
	const writesPerEntry, entriesPerBatch = 8, 1000
	p := newPopulation(b, 100_000, 20)
	runtime.GC()
	b.ReportAllocs()
	var encodedEntries [][]byte
	for count := 0; b.Loop(); count++ {
		if count%writesPerEntry != 0 {
			continue
		}
		if len(encodedEntries) == 0 {
			b.StopTimer()
			p.Departures.Prune(func(_, _ uint64) bool { return true })
			p.PruneAddressReleases(func(catalog.AddressRelease, uint64) bool { return true })
			for range entriesPerBatch {
				command := new(commandv1.TenantCommand)
				for range writesPerEntry {
					command.Writes = append(command.Writes, p.newChange())
				}
				encodedEntries = append(encodedEntries, p.newEntries(command)[0].Command)
			}
			b.StartTimer()
		}
		entries := p.newEntries(&commandv1.TenantCommand{})
		entries[0].Command, encodedEntries = encodedEntries[0], encodedEntries[1:]
		p.Apply(entries)
	}
}

func readHeapMetric(name string) float64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}

// Each iteration loads the snapshot of 50,000 tenants. The memory is that of the loaded shard, without retained results.
func BenchmarkRestorePopulation(b *testing.B) {
	const tenantCount = 50_000
	for _, portsPerTenant := range []int{0, 20} {
		b.Run(fmt.Sprint("ports=", portsPerTenant), func(b *testing.B) {
			source := newPopulation(b, tenantCount, portsPerTenant)
			startTime := time.Now()
			snapshot := encodeSnapshot(b, source)
			encodingDuration := time.Since(startTime)
			liveBytes, scannableBytes := readHeapMetric("/gc/heap/live:bytes"), readHeapMetric("/gc/scan/heap:bytes")
			var restored *Tenants
			for b.Loop() {
				restored = NewTenants(1, 2, discardingPublisher{})
				require.NoError(b, restored.Restore(source.position, bytes.NewReader(snapshot)))
			}
			restored.requests = nil
			b.ReportMetric((readHeapMetric("/gc/heap/live:bytes")-liveBytes)/tenantCount, "B/tenant")
			b.ReportMetric((readHeapMetric("/gc/scan/heap:bytes")-scannableBytes)/tenantCount, "scannable-B/tenant")
			b.ReportMetric(float64(encodingDuration.Milliseconds()), "encoding-ms")
			runtime.KeepAlive([]any{source, snapshot, restored})
		})
	}
}

package catalog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

func readLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestReplicaSizeEstimateFollowsTheHeap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newRule := func(index, width int) *fathomv1.Operation {
		rule := &fathomv1.FirewallRule{Name: fmt.Sprint("rule-", index), Direction: "ingress", Action: "allow", Protocol: "tcp"}
		for element := range width {
			firstPort := 1 + 1000*element + random.IntN(400)
			rule.Ports = append(rule.Ports, fmt.Sprintf("%d-%d", firstPort, firstPort+1+random.IntN(400)))
			rule.RemotePrefixes = append(rule.RemotePrefixes, fmt.Sprintf("2001:db8:%x::%x:1/128", 1+index, 1+2*element))
		}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}
	}
	newPort := func(index int) *fathomv1.Operation {
		creation := &fathomv1.CreatePort{Name: fmt.Sprint("port-", index)}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}
	}
	for name, test := range map[string]struct {
		tenantCount, operationCount int
		newOperation                func(index int) *fathomv1.Operation
	}{
		"ports":        {2, 30_000, newPort},
		"narrow rules": {3000, 10, func(index int) *fathomv1.Operation { return newRule(index, 1) }},
		"wide rules":   {1, 1000, func(index int) *fathomv1.Operation { return newRule(index, 64) }},
	} {
		shard := NewShard(1)
		for tenantIndex := range test.tenantCount {
			operations := parseOperations(t, `{"create_tenant": {"subnets": ["10.0.0.0/16"]}}`)
			for index := range test.operationCount {
				operations = append(operations, test.newOperation(index))
				if len(operations) == 100 || index == test.operationCount-1 {
					_, err := shard.Write(Request{Tenant: fmt.Sprint("tenant-", tenantIndex), Operations: operations})
					require.NoError(t, err)
					operations = nil
				}
			}
		}
		initialHeap := readLiveHeap()
		replica := loadChunks(t, shard.Replica().Capture().Chunks(), model.NewLoader(1, model.Options{IndexRules: true}))
		for replica.HasDeferredWork() {
			replica.RunDeferredWork()
		}
		heapBytes := readLiveHeap() - initialHeap
		t.Logf("%s: estimate %d, heap %d", name, replica.EstimateBytes(), heapBytes)
		require.InEpsilon(t, heapBytes, replica.EstimateBytes(), 0.35, name)
		runtime.KeepAlive(shard)
	}
}

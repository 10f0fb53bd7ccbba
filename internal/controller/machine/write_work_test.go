package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/admission"
)

func TestWorkIncludesAScanAndTheBalancersOfEachBackend(t *testing.T) {
	const backendCount, balancerCount = 200, 20
	m := newTestTenants(t)
	var work admission.WriteWork
	m.OnWrite = func(writes []AppliedWrite) { work = writes[0].Work }
	for batch := range 50 {
		var operations []*fathomv1.Operation
		for index := range 1000 {
			port := &fathomv1.CreatePort{Name: fmt.Sprint(batch, "-", index), Tags: []string{"a", "b", "c"}}
			if batch == 0 && index < backendCount {
				port.Tags = []string{"web"}
			}
			operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}})
		}
		require.Nil(t, m.applyWrite(m.newWrite(fmt.Sprint("ports-", batch), operations...)).GetError())
	}
	createBalancer := func(index int) admission.WriteWork {
		creation := &fathomv1.LoadBalancer{Name: fmt.Sprint("front-", index), BackendTag: "web"}
		operation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{CreateLoadBalancer: creation}}
		require.Nil(t, m.applyWrite(m.newWrite(creation.Name, operation)).GetError())
		return work
	}
	first := createBalancer(0)
	require.Positive(t, first.GetExcessCPU(), "the first load balancer scans the ports")
	for index := 1; index < balancerCount; index++ {
		createBalancer(index)
	}
	require.Greater(t, work.ByteCount-first.ByteCount, backendCount*balancerCount*20)
}

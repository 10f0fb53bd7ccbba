package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

func writeOperation(b *testing.B, shard *Shard, operation *fathomv1.Operation) {
	if _, err := shard.Write(Request{
		Tenant:     "acme",
		Operations: []*fathomv1.Operation{operation},
		HostIDs:    testHostIDs,
	}); err != nil {
		b.Fatal(err)
	}
}

func makeBoot(name string) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreatePort{
			CreatePort: &fathomv1.CreatePort{Name: name, Host: "host-1", Tags: []string{"web"}},
		},
	}
}

func makeDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
}

func makeRule(index int) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
		Name: fmt.Sprint("rule-", index), Direction: "ingress", Action: "deny", Protocol: "tcp",
		Ports: []string{fmt.Sprint(index + 1)}, RemotePrefixes: []string{"10.0.0.0/8"}, TargetTags: []string{"web"},
	}}}
}

func newLargeShard(b *testing.B, portCount, ruleCount int) *Shard {
	shard := newTestShard(b, "10.0.0.0/8")
	for i := range portCount {
		writeOperation(b, shard, makeBoot(fmt.Sprint("port-", i)))
	}
	for i := range ruleCount {
		writeOperation(b, shard, makeRule(i))
	}
	return shard
}

// Each iteration is two writes: a deletion and a creation.
func BenchmarkWrite(b *testing.B) {
	for _, size := range []struct{ portCount, ruleCount int }{{40, 8}, {40_000, 1000}} {
		shard := newLargeShard(b, size.portCount, size.ruleCount)
		b.Run(fmt.Sprintf("port/ports=%d", size.portCount), func(b *testing.B) {
			for b.Loop() {
				name := fmt.Sprint("port-", rand.IntN(size.portCount))
				writeOperation(b, shard, makeDeletion(name))
				writeOperation(b, shard, makeBoot(name))
			}
		})
		b.Run(fmt.Sprintf("rule/rules=%d", size.ruleCount), func(b *testing.B) {
			for b.Loop() {
				create := makeRule(rand.IntN(size.ruleCount))
				deletion := &fathomv1.DeleteResource{Name: create.GetCreateRule().Name}
				writeOperation(b, shard, &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: deletion}})
				writeOperation(b, shard, create)
			}
		})
	}
}

// Each iteration is one write that boots 1,000 ports in a tenant of 20,000.
func BenchmarkBootBatch(b *testing.B) {
	shard := newLargeShard(b, 20_000, 0)
	boots := Request{Tenant: "acme", HostIDs: testHostIDs}
	deletions := Request{Tenant: "acme"}
	for i := range input.MaxOperationsPerWrite {
		name := fmt.Sprint("burst-", i)
		boots.Operations = append(boots.Operations, makeBoot(name))
		deletions.Operations = append(deletions.Operations, makeDeletion(name))
	}
	for b.Loop() {
		_, bootErr := shard.Write(boots)
		b.StopTimer()
		_, deletionErr := shard.Write(deletions)
		require.NoError(b, errors.Join(bootErr, deletionErr))
		b.StartTimer()
	}
}

func BenchmarkListPortsPage(b *testing.B) {
	shard := newLargeShard(b, 40_000, 0)
	for b.Loop() {
		_, _, err := shard.ListPorts("acme", Page{After: "port-3", Limit: input.MaxPageSize})
		require.NoError(b, err)
	}
}

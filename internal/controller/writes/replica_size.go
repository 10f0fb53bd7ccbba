package writes

import (
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// DefaultMaxReplicaMiB holds 20,000,000 ports of 1,000,000 tenants below wideRulePercent.
	DefaultMaxReplicaMiB = 6144
	// Rules of more than maxNarrowRuleBytes are refused from wideRulePercent of the limit on. A few tenants
	// could otherwise fill the replica with their indexes, and stop the boots of all.
	maxNarrowRuleBytes = 256
	wideRulePercent    = 75
)

// replicaSizeLimit bounds the memory that all tenants together take in each frontend and gateway.
type replicaSizeLimit struct {
	maxMiB  int
	sizeMiB atomic.Int64
}

// recordSizes keeps the previous size, and returns false, while no member is responsive.
func (l *replicaSizeLimit) recordSizes(members []link.Member) bool {
	var sizes []uint32
	for _, member := range members {
		if member.IsResponsive() {
			sizes = append(sizes, member.Info.GetReplicaMib())
		}
	}
	if len(sizes) > 0 {
		l.sizeMiB.Store(int64(slices.Max(sizes)))
	}
	return len(sizes) > 0
}

// describeShortage returns "" unless some writes are refused.
func (l *replicaSizeLimit) describeShortage() string {
	sizeMiB := int(l.sizeMiB.Load())
	if 100*sizeMiB < wideRulePercent*l.maxMiB {
		return ""
	}
	return fmt.Sprintf("the tenants take %d MiB in each frontend and gateway: --max-replica-mib is %d, "+
		"and rules with long lists are refused from %d%% of that", sizeMiB, l.maxMiB, wideRulePercent)
}

// checkGrowth refuses the operations that would enlarge a replica that is too large. Deletions and moves always pass.
func (l *replicaSizeLimit) checkGrowth(operations []*fathomv1.Operation) error {
	shortage := l.describeShortage()
	if shortage == "" {
		return nil
	}
	isFull := int(l.sizeMiB.Load()) >= l.maxMiB
	for index, operation := range operations {
		isRule := operation.GetCreateRule() != nil || operation.GetUpdateRule() != nil
		if isRule && operation.SizeVT() > maxNarrowRuleBytes || isFull && catalog.EnlargesReplica(operation) {
			return apierror.New(connect.CodeResourceExhausted, "operations[%d]: %s", index, shortage)
		}
	}
	return nil
}

// DescribeReplicaShortage returns "" unless some writes are refused for the size of the replicas.
func (p *Pipeline) DescribeReplicaShortage() string { return p.replicaSize.describeShortage() }

package loadrig

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"sort"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/network/auth"
)

const (
	portsPerTenant = 33
	minPortCount   = 100
	// maxTenantPortCount leaves room below the default quota for the ports that the changes create.
	maxTenantPortCount = 50_000
	ruleCount          = 8
	// batchSize is the number of hosts or operations in one call.
	batchSize = 1000
	// paretoAlpha shapes the sizes of the tenants, as in workloads/reference.yaml.
	paretoAlpha = 1.1
)

func formatHostName(number int) string { return "host-" + strconv.Itoa(number) }

func (r *rig) getLargeTenantName() string { return r.namePrefix + "large" }

// enrollHosts enrolls the hosts that have no agent. In an existing cluster, an earlier run may have done so.
func (r *rig) enrollHosts(ctx context.Context) error {
	_, publicKey, err := auth.GenerateKey()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(8)
	for first := r.connectedHostCount + 1; first <= r.HostCount; first += batchSize {
		group.Go(func() error {
			request := &fathomv1.EnrollHostsRequest{}
			for number := first; number <= min(first+batchSize-1, r.HostCount); number++ {
				address := netip.AddrFrom4([4]byte{127, byte(number >> 16), byte(number >> 8), byte(number)})
				request.Hosts = append(request.Hosts, &fathomv1.HostEnrollment{
					Name: formatHostName(number), UnderlayAddress: netip.AddrPortFrom(address, 6081).String(), PublicKey: publicKey,
				})
			}
			if _, err := r.probeClient.EnrollHosts(ctx, request); connect.CodeOf(err) != connect.CodeAlreadyExists {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// newPortCreation leaves the port unbound if hostNumber is 0.
func (r *rig) newPortCreation(hostNumber int) *fathomv1.Operation {
	creation := &fathomv1.CreatePort{
		Name: "port-" + strconv.FormatInt(r.lastPortNumber.Add(1), 10), Tags: []string{"tag-" + strconv.Itoa(rand.N(ruleCount))},
	}
	if hostNumber > 0 {
		creation.Host = formatHostName(hostNumber)
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}
}

func newRuleCreation(index int) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
		Name: "rule-" + strconv.Itoa(index), Direction: "ingress", Action: "allow", Protocol: "tcp",
		Ports: []string{strconv.Itoa(1000 + index)}, TargetTags: []string{"tag-" + strconv.Itoa(index)},
	}}}
}

func newRuleUpdate() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: &fathomv1.UpdateRule{
		Rule: &fathomv1.FirewallRule{Name: "rule-" + strconv.Itoa(rand.N(ruleCount)), Priority: new(1 + rand.Uint32N(60_000))},
	}}}
}

// writeUntilAdmitted repeats a write that is refused for overload. An earlier attempt may have an unknown outcome.
func (r *rig) writeUntilAdmitted(ctx context.Context, request *fathomv1.WriteRequest) error {
	request.RequestId = client.NewRequestID()
	for {
		_, err := r.probeClient.Write(ctx, request)
		if connect.CodeOf(err) != connect.CodeResourceExhausted || errors.Is(err, client.ErrRefused) {
			return err
		}
	}
}

func (r *rig) createTenant(ctx context.Context, name string, portCount int, quota *fathomv1.Quota) error {
	request := &fathomv1.WriteRequest{Tenant: name, Operations: []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{
		CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/10"}, Quota: quota},
	}}}}
	for index := range ruleCount {
		request.Operations = append(request.Operations, newRuleCreation(index))
	}
	for range portCount {
		if len(request.Operations) == batchSize {
			if err := r.writeUntilAdmitted(ctx, request); err != nil {
				return err
			}
			request.Operations = nil
		}
		request.Operations = append(request.Operations, r.newPortCreation(1+rand.N(r.HostCount)))
	}
	return r.writeUntilAdmitted(ctx, request)
}

// computeTenantSizes returns, in descending order, quantiles of a Pareto distribution that add up to about portCount.
func computeTenantSizes(portCount, tenantCount int) []int {
	sizes := make([]int, tenantCount)
	maxSize := min(maxTenantPortCount, max(portCount/50, 2*portsPerTenant))
	fillSizes := func(minSizeThousandths int) (isEnough bool) {
		sum := 0
		for index := range sizes {
			quantile := math.Pow(float64(len(sizes))/(float64(index)+0.5), 1/paretoAlpha)
			sizes[index] = min(maxSize, int(float64(minSizeThousandths)/1000*quantile))
			sum += sizes[index]
		}
		return sum >= portCount
	}
	fillSizes(sort.Search(100_000, fillSizes))
	return sizes
}

func (r *rig) loadTenants(ctx context.Context) error {
	startTime := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(192)
	// The busiest tenants would otherwise measure the default quota.
	highRate := &fathomv1.Quota{MaxPorts: 1_000_000, MaxWritesPerSecond: 200_000}
	if r.LargePortCount > 0 || r.LargeShare > 0 {
		group.Go(func() error { return r.createTenant(groupContext, r.getLargeTenantName(), r.LargePortCount, highRate) })
	}
	var shareSum float64
	for index, size := range computeTenantSizes(r.PortCount, cmp.Or(r.TenantCount, r.PortCount/portsPerTenant)) {
		name := r.namePrefix + "tenant-" + strconv.Itoa(index)
		shareSum += 1 / float64(index+1)
		r.tenantNames, r.cumulativeShares = append(r.tenantNames, name), append(r.cumulativeShares, shareSum)
		var quota *fathomv1.Quota
		if index < 100 {
			quota = highRate
		}
		group.Go(func() error { return r.createTenant(groupContext, name, size, quota) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.printf("loaded %d ports of %d tenants in %.1f s", r.lastPortNumber.Load(), len(r.tenantNames), time.Since(startTime).Seconds())
	return nil
}

func (r *rig) drawTenant() string {
	if rand.Float64() < r.LargeShare {
		return r.getLargeTenantName()
	}
	return r.tenantNames[sort.SearchFloat64s(r.cumulativeShares, rand.Float64()*r.cumulativeShares[len(r.cumulativeShares)-1])]
}

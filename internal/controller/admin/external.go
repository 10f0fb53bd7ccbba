package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// Values of fathomv1.Uplink.State.
const (
	uplinkOpen        = "open"
	uplinkClosed      = "closed"
	uplinkUnreachable = "unreachable"
)

// A write waits up to settleTimeout for the uplinks, so that the next command of a script finds its effect.
const (
	settleTimeout  = 2 * time.Second
	settleInterval = 20 * time.Millisecond
)

// External implements the methods of ClusterService for address pools and uplinks.
type External struct {
	shards  *shards.Set
	members *fleet.Querier
	writes  *writes.Pipeline
}

// CreateAddressPool implements ClusterService.
func (e *External) CreateAddressPool(ctx context.Context, request *fathomv1.CreateAddressPoolRequest) (*fathomv1.AddressPool, error) {
	pool := &fathomv1.AddressPool{
		Name: request.GetPool().GetName(), Prefix: request.GetPool().GetPrefix(), BetweenTenants: request.GetPool().GetBetweenTenants(),
		PrivateDestinations: request.GetPool().GetPrivateDestinations(),
	}
	if request.GetPool() != nil {
		pool.QuarantineSeconds = request.GetPool().QuarantineSeconds
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateAddressPool{CreateAddressPool: pool}}
	// The discarded writes may have had a pool with the same prefix.
	result, err := e.writeConfirmation(ctx, request, pool.GetName(), command)
	return e.waitForPool(ctx, result.GetAddressPool()), err
}

// UpdateAddressPool implements ClusterService.
func (e *External) UpdateAddressPool(ctx context.Context, request *fathomv1.UpdateAddressPoolRequest) (*fathomv1.AddressPool, error) {
	logged := request.CloneVT()
	logged.RequestId = ""
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_UpdateAddressPool{UpdateAddressPool: logged}}
	var result *commandv1.Result
	var err error
	if request.GetConfirmUplinks() {
		result, err = e.writeConfirmation(ctx, request, request.GetName(), command)
	} else {
		result, err = e.writes.WriteSystem(ctx, request, request.GetName(), command, nil)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	pendingNames := e.waitForUplinks(ctx)
	pool := e.waitForPool(ctx, result.GetAddressPool()).CloneVT()
	pool.PendingUplinks = pendingNames
	return pool, nil
}

// poolRequest is a request that creates or changes a pool.
type poolRequest interface {
	proto.Message
	GetRequestId() string
	MarshalVT() ([]byte, error)
}

// writeConfirmation writes a command that gives a pool the current epoch.
func (e *External) writeConfirmation(ctx context.Context, request poolRequest, name string, command *commandv1.SystemCommand) (*commandv1.Result, error) {
	if err := e.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	return e.writes.WriteSystem(ctx, request, name, command, e.checkRecordedUplinks(ctx, name))
}

// checkRecordedUplinks refuses the first confirmed pool after a restore or recovery while a gateway remembers an uplink that is
// not enrolled, and that does not answer as closed. That uplink may forward by a discarded history, and no reuse of an address
// would wait for it. With that pool, the gateways replace their records.
func (e *External) checkRecordedUplinks(ctx context.Context, poolName string) error {
	var isConfirmed bool
	isAccountedFor := map[string]bool{}
	e.shards.System.Read(func(state machine.SystemState) {
		isConfirmed = state.Position.Epoch == 0 || slices.ContainsFunc(state.Registry.ListPools(state.Position.Epoch),
			func(pool *fathomv1.AddressPool) bool { return pool.State != catalog.PoolUnconfirmed })
		for _, uplink := range state.Registry.ListUplinks() {
			isAccountedFor[uplink.Name] = true
		}
	})
	if isConfirmed {
		return nil
	}
	var names []string
	for name, answer := range e.queryUplinks(ctx, 0, func(string) bool { return true }) {
		isAccountedFor[name] = isAccountedFor[name] || answer != nil && !answer.IsOpen
		names = append(names, answer.GetRecordedUplinkNames()...)
	}
	slices.Sort(names)
	if names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return isAccountedFor[name] }); len(names) == 0 {
		return nil
	}
	return input.NewError(input.FailedPrecondition, "name", poolName, "the discarded writes had uplink %s, which may still announce "+
		"the pool; run `fathom uplink create`, repeat this command, and then run `fathom uplink delete` if it has exited", apierror.JoinExamples(names))
}

// waitForUplinks returns, in order, the names of the uplinks that have not acknowledged the local registry when ctx ends.
// The others have sent every packet that an earlier version permitted.
func (e *External) waitForUplinks(ctx context.Context) (pendingNames []string) {
	var version uint64
	e.shards.System.Read(func(state machine.SystemState) {
		version = state.Registry.Replica().Version()
		for _, uplink := range state.Registry.ListUplinks() {
			pendingNames = append(pendingNames, uplink.Name)
		}
	})
	for {
		answers := e.queryUplinks(ctx, version, func(name string) bool { return slices.Contains(pendingNames, name) })
		pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool { return answers[name].GetSavedVersion() >= version })
		if len(pendingNames) == 0 || notify.Sleep(ctx, settleInterval) != nil {
			return pendingNames
		}
	}
}

// waitForPool returns pool after the uplinks have acknowledged it, or as it is after settleTimeout.
func (e *External) waitForPool(ctx context.Context, pool *fathomv1.AddressPool) *fathomv1.AddressPool {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for pool.GetState() == catalog.PoolPending && notify.Sleep(ctx, settleInterval) == nil {
		e.completeWork(ctx, e.findPendingWork())
		if current, err := e.GetAddressPool(ctx, &fathomv1.GetByNameRequest{Name: pool.GetName()}); err == nil && current.Id == pool.Id {
			pool = current
		}
	}
	return pool
}

// DeleteAddressPool implements ClusterService.
func (e *External) DeleteAddressPool(ctx context.Context, request *fathomv1.DeleteAddressPoolRequest) (*fathomv1.AddressPool, error) {
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_DeleteAddressPoolName{DeleteAddressPoolName: request.GetName()}}
	if err := e.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	var refusal error
	e.shards.System.Read(func(state machine.SystemState) { refusal = state.Registry.CheckPoolDeletion(request.GetName()) })
	result, err := e.writes.WriteSystem(ctx, request, request.GetName(), command, refusal)
	return result.GetAddressPool(), err
}

// readSystem calls read linearizably.
func readSystem[T any](ctx context.Context, set *shards.Set, read func(*catalog.Registry, uint64) (T, error)) (result T, err error) {
	if err = set.WaitForShard(ctx, model.SystemShard); err == nil {
		set.System.Read(func(state machine.SystemState) { result, err = read(state.Registry, state.Position.Epoch) })
	}
	return result, err
}

// GetAddressPool implements ClusterService.
func (e *External) GetAddressPool(ctx context.Context, request *fathomv1.GetByNameRequest) (*fathomv1.AddressPool, error) {
	return readSystem(ctx, e.shards, func(registry *catalog.Registry, epoch uint64) (*fathomv1.AddressPool, error) {
		return registry.GetPool(request.GetName(), epoch)
	})
}

// ListAddressPools implements ClusterService.
func (e *External) ListAddressPools(ctx context.Context, _ *fathomv1.ListAllRequest) (*fathomv1.ListAddressPoolsResponse, error) {
	return readSystem(ctx, e.shards, func(registry *catalog.Registry, epoch uint64) (*fathomv1.ListAddressPoolsResponse, error) {
		return &fathomv1.ListAddressPoolsResponse{AddressPools: registry.ListPools(epoch)}, nil
	})
}

// CreateUplink implements ClusterService.
func (e *External) CreateUplink(ctx context.Context, request *fathomv1.CreateUplinkRequest) (*fathomv1.Uplink, error) {
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateUplinkName{CreateUplinkName: request.GetName()}}
	result, err := e.writes.WriteSystem(ctx, request, request.GetName(), command, nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	uplink := result.GetUplink()
	e.addUplinkStates(ctx, uplink)
	for uplink.State == uplinkClosed && notify.Sleep(ctx, settleInterval) == nil {
		if e.addUplinkStates(ctx, uplink); ctx.Err() != nil && uplink.State == uplinkUnreachable {
			uplink.State = uplinkClosed
		}
	}
	return uplink, nil
}

// DeleteUplink implements ClusterService.
func (e *External) DeleteUplink(ctx context.Context, request *fathomv1.DeleteUplinkRequest) (*fathomv1.Uplink, error) {
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_DeleteUplinkName{DeleteUplinkName: request.GetName()}}
	result, err := e.writes.WriteSystem(ctx, request, request.GetName(), command, nil)
	return result.GetUplink(), err
}

// GetUplink implements ClusterService.
func (e *External) GetUplink(ctx context.Context, request *fathomv1.GetByNameRequest) (*fathomv1.Uplink, error) {
	uplink, err := readSystem(ctx, e.shards, func(registry *catalog.Registry, _ uint64) (*fathomv1.Uplink, error) {
		return registry.GetUplink(request.GetName())
	})
	if err == nil {
		e.addUplinkStates(ctx, uplink)
	}
	return uplink, err
}

// ListUplinks implements ClusterService.
func (e *External) ListUplinks(ctx context.Context, _ *fathomv1.ListAllRequest) (*fathomv1.ListUplinksResponse, error) {
	uplinks, err := readSystem(ctx, e.shards, func(registry *catalog.Registry, _ uint64) ([]*fathomv1.Uplink, error) {
		return registry.ListUplinks(), nil
	})
	e.addUplinkStates(ctx, uplinks...)
	return &fathomv1.ListUplinksResponse{Uplinks: uplinks}, err
}

// queryUplinks returns, by name, the answers of the linked gateways for which isSelected is true.
func (e *External) queryUplinks(ctx context.Context, requiredVersion uint64, isSelected func(string) bool) map[string]*queryv1.UplinkResponse {
	members := slices.DeleteFunc(slices.Clone(e.members.Hub.ListMembers(auth.RoleGateway)), func(member link.Member) bool {
		return !isSelected(member.Identity.Name)
	})
	request := &queryv1.Request{Query: &queryv1.Request_Uplink{Uplink: &queryv1.UplinkRequest{RequiredVersion: requiredVersion}}}
	answers := map[string]*queryv1.UplinkResponse{}
	for answer := range e.members.QueryListedMembers(ctx, members, request) {
		answers[answer.Member.Name] = answer.Response.GetUplink()
	}
	return answers
}

// addUplinkStates returns the answers of the uplinks by name.
func (e *External) addUplinkStates(ctx context.Context, uplinks ...*fathomv1.Uplink) map[string]*queryv1.UplinkResponse {
	answers := e.queryUplinks(ctx, 0, func(name string) bool {
		return slices.ContainsFunc(uplinks, func(uplink *fathomv1.Uplink) bool { return uplink.Name == name })
	})
	for _, uplink := range uplinks {
		switch answer := answers[uplink.Name]; {
		case answer == nil:
			uplink.State = uplinkUnreachable
		case answer.IsOpen:
			uplink.State = uplinkOpen
		default:
			uplink.State = uplinkClosed
		}
	}
	return answers
}

// ListExternalProblems describes the uplinks and pools that need the operator. It needs no quorum.
func (e *External) ListExternalProblems(ctx context.Context) (problems []string) {
	var pools []*fathomv1.AddressPool
	var uplinks []*fathomv1.Uplink
	e.shards.System.Read(func(state machine.SystemState) {
		pools, uplinks = state.Registry.ListPools(state.Position.Epoch), state.Registry.ListUplinks()
	})
	answers := e.addUplinkStates(ctx, uplinks...)
	for _, uplink := range uplinks {
		predicates := answers[uplink.Name].GetProblems()
		if len(predicates) == 0 && uplink.State != uplinkOpen {
			predicates = []string{"is " + uplink.State}
		}
		for _, predicate := range predicates {
			problems = append(problems, fmt.Sprintf("uplink %s %s", uplink.Name, predicate))
		}
	}
	if len(pools) > 0 && len(uplinks) == 0 {
		problems = append(problems, "no gateway is an uplink, so no public address works: run `fathom uplink create`")
	}
	for _, pool := range pools {
		// A reachable uplink acknowledges within a second, or has named its problem.
		blocking := slices.DeleteFunc(pool.PendingUplinks, func(name string) bool { return answers[name] != nil })
		switch {
		case pool.State == catalog.PoolUnconfirmed:
			problems = append(problems, fmt.Sprintf("address pool %[1]s carries no packets after the restore or recovery: "+
				"check `fathom uplink list`, then run `fathom address-pool update %[1]s --confirm-uplinks`", pool.Name))
		case len(blocking) > 0:
			problems = append(problems, fmt.Sprintf("address pool %s has addresses that wait for uplink %s: start it, or disconnect "+
				"it and run `fathom uplink delete`", pool.Name, apierror.JoinExamples(blocking)))
		case pool.FreeCount == 0:
			problems = append(problems, fmt.Sprintf("address pool %s has no free address", pool.Name))
		}
	}
	return problems
}

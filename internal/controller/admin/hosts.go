package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// EnrollHosts implements HostService. Public keys stay out of the log; a retry signs them again.
func (s *Hosts) EnrollHosts(
	ctx context.Context, request *fathomv1.EnrollHostsRequest,
) (*fathomv1.EnrollHostsResponse, error) {
	hosts := request.GetHosts()
	if len(hosts) == 0 || len(hosts) > catalog.MaxHostsPerEnroll {
		err := apierror.New(connect.CodeInvalidArgument,
			"hosts: has %d elements, expected 1 to %d", len(hosts), catalog.MaxHostsPerEnroll)
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	logged := &fathomv1.EnrollHostsRequest{}
	for index, host := range hosts {
		field := fmt.Sprintf("hosts[%d].underlay_address", index)
		if err := input.RefuseBroadcastAddress(field, host.GetUnderlayAddress()); err != nil {
			return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
		}
		if len(host.GetPublicKey()) > 0 {
			if err := pki.CheckPublicKey(fmt.Sprintf("hosts[%d].public_key", index), host.GetPublicKey()); err != nil {
				return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
			}
		}
		logged.Hosts = append(logged.Hosts, &fathomv1.HostEnrollment{
			Name:            host.GetName(),
			UnderlayAddress: host.GetUnderlayAddress(),
		})
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: logged}}
	result, err := s.writes.WriteSystem(ctx, request, fmt.Sprintf("%d hosts from %s", len(hosts), hosts[0].GetName()),
		command, nil)
	if err != nil {
		return nil, err
	}
	s.issuer.AdoptPolicy()
	var signers errgroup.Group
	// Half of the cores stay free for Raft and writes.
	signers.SetLimit(max(1, processors.MaxCount/2))
	for index, host := range result.GetEnrollment().GetHosts() {
		if publicKey := hosts[index].GetPublicKey(); len(publicKey) > 0 {
			signers.Go(func() (err error) {
				host.Certificate, err = s.issuer.Authority.IssueCertificate(auth.RoleHost,
					strconv.FormatUint(host.GetId(), 10), publicKey)
				return err
			})
		}
	}
	if err := signers.Wait(); err != nil {
		return nil, apierror.NewIncomplete(connect.NewError(connect.CodeInternal, err))
	}
	return result.GetEnrollment(), nil
}

// UpdateHost implements HostService.
func (s *Hosts) UpdateHost(
	ctx context.Context, request *fathomv1.UpdateHostRequest,
) (*fathomv1.HostWriteResponse, error) {
	if err := input.RefuseBroadcastAddress("underlay_address", request.GetUnderlayAddress()); err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	if request.GetStopped() && !request.GetFence() {
		err := apierror.New(connect.CodeInvalidArgument, "stopped true: needs fence, also for a host that is already fenced")
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_UpdateHost{UpdateHost: request}}
	result, err := s.writes.WriteSystem(ctx, request, request.GetName(), command, nil)
	response := result.GetHost()
	if err != nil || !request.GetCordoned() && !request.GetFence() {
		return response, err
	}
	savedAt, hostID := time.Now(), response.GetHost().GetId()
	answers, err := s.proposeHostBarrier(ctx, &commandv1.HostBarrier{HostId: hostID, RegistryIndex: s.shards.System.GetIndex()})
	if err == nil && request.GetFence() {
		err = cmp.Or(access.WaitForHostTokens(ctx, s.shards, hostID), s.waiter.WaitForFence(ctx, hostID, answers, savedAt))
	}
	if err != nil {
		return nil, apierror.NewIncomplete(err)
	}
	response.Host.FenceUnconfirmed = s.shards.System.FindHostByID(hostID).IsFenceUnconfirmed
	return response, nil
}

// DeleteHost implements HostService. A bind that was resolved before the cordon
// is either counted by the barrier or rejected after it, so no port is left on a deleted host.
func (s *Hosts) DeleteHost(
	ctx context.Context, request *fathomv1.DeleteHostRequest,
) (*fathomv1.HostWriteResponse, error) {
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	var host model.Host
	var refusal error
	deletion := &commandv1.DeleteHost{Name: request.GetName()}
	s.shards.System.Read(func(state machine.SystemState) {
		host, refusal = state.Registry.FindHost(request.GetName())
		deletion.HostId = host.ID
		deletion.RegistryIndex = state.Position.Index
	})
	if refusal == nil && !host.Cordoned {
		refusal = apierror.New(connect.CodeFailedPrecondition, "name %q: the host must be cordoned first", host.Name)
	}
	if refusal == nil {
		barrier := &commandv1.HostBarrier{HostId: host.ID, RegistryIndex: deletion.GetRegistryIndex()}
		answers, err := s.proposeHostBarrier(ctx, barrier)
		if err != nil {
			return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
		}
		refusal = s.waiter.CheckHostIsEmpty(ctx, host, answers)
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_DeleteHost{DeleteHost: deletion}}
	result, err := s.writes.WriteSystem(ctx, request, request.GetName(), command, refusal)
	if err != nil {
		return nil, err
	}
	if err := access.WaitForHostTokens(ctx, s.shards, result.GetHost().GetHost().GetId()); err != nil {
		return nil, apierror.NewIncomplete(err)
	}
	return result.GetHost(), nil
}

// proposeHostBarrier saves barrier in every tenant shard.
func (s *Hosts) proposeHostBarrier(ctx context.Context, barrier *commandv1.HostBarrier) ([]*commandv1.ShardAnswer, error) {
	query, err := s.shards.Queries.NewHostBarrierQuery(barrier)
	if err != nil {
		return nil, err
	}
	return s.shards.Queries.QueryAllShards(ctx, query)
}

// ListHosts implements HostService.
func (s *Hosts) ListHosts(
	ctx context.Context, request *fathomv1.ListHostsRequest,
) (*fathomv1.ListHostsResponse, error) {
	err := s.shards.WaitForShard(ctx, model.SystemShard)
	if err != nil {
		return nil, err
	}
	response := &fathomv1.ListHostsResponse{}
	s.shards.System.Read(func(state machine.SystemState) {
		response.Hosts, response.NextPageToken, err = state.Registry.ListHosts(apicall.NewPage(request))
	})
	s.members.AddHostStates(ctx, response.Hosts...)
	return response, err
}

// ListHostPorts implements HostService.
func (s *Hosts) ListHostPorts(
	ctx context.Context, request *fathomv1.GetHostRequest,
) (*fathomv1.ListHostPortsResponse, error) {
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	host, err := s.shards.System.FindHost(request.GetName())
	if err != nil {
		return nil, err
	}
	if !access.GetCaller(ctx).ReachesHost(host.ID) {
		return nil, apierror.New(connect.CodePermissionDenied, "name %q: the token belongs to another host", host.Name)
	}
	session := s.members.QueryHost(ctx, host.ID).Response.GetHost()
	answers, err := s.shards.Queries.QueryAllShards(ctx, &commandv1.ShardQuery{HostId: host.ID, RequiresQuorum: true})
	if err != nil {
		return nil, err
	}
	var ports []*fathomv1.Port
	for _, answer := range answers {
		ports = append(ports, answer.GetPorts()...)
	}
	response := &fathomv1.ListHostPortsResponse{}
	for _, port := range ports {
		if !access.GetCaller(ctx).ReachesTenant(port.GetTenantId()) {
			continue
		}
		port.Host = host.Name
		attachmentState := "unknown"
		if slices.Contains(session.GetAttachedPortIds(), port.GetId()) && session.GetConnected() {
			attachmentState = "attached"
		} else if session.GetConnected() {
			attachmentState = "detached"
		}
		response.Ports = append(response.Ports, &fathomv1.HostPort{Port: port, AttachmentState: attachmentState})
	}
	return response, nil
}

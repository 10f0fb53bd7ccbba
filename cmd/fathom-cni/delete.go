package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// deleteContainer deletes the interface even without a quorum. It then fails, so that the runtime retries for the port.
func (p *plugin) deleteContainer(ctx context.Context) error {
	interfaceErr := p.deleteInterface(nil)
	port, err := p.findOwnPort(ctx)
	if err != nil {
		return errors.Join(interfaceErr, p.ignoreAbsentPort(err))
	}
	// If the read was slow, the runtime may have repeated DEL, and then called ADD.
	if err := p.waitForAddition(ctx, p.portName); err != nil {
		return err
	}
	if p.agentErr == nil && !p.hasDevice(port.Id) {
		if p.readAgentStatus(ctx); p.hasDevice(port.Id) {
			return interfaceErr
		}
	}
	return errors.Join(interfaceErr, p.deleteInterface(port), p.deletePort(ctx, port, p.portName))
}

// findOwnPort returns the container's port. If an operator has renamed it, only its record's ID identifies it, and
// another port may have its name.
func (p *plugin) findOwnPort(ctx context.Context) (*fathomv1.Port, error) {
	portID := p.loadRecord(p.portName)
	port, err := p.getPort(ctx, p.portName)
	if err == nil && port.Id != portID && p.isRecordedForAnother(port.Id) {
		port, err = nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("port %q belongs to another container", p.portName))
	}
	if portID == 0 || port.GetId() == portID || ignoreNotFound(err) != nil {
		return port, err
	}
	bound, listErr := p.cluster.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: p.config.Host})
	for _, entry := range bound.GetPorts() {
		if entry.GetPort().GetId() == portID && entry.Port.Tenant == p.config.Tenant {
			return entry.Port, nil
		}
	}
	return port, cmp.Or(listErr, err)
}

// ignoreAbsentPort returns err, the error of a read of the port, unless the port is known not to exist.
func (p *plugin) ignoreAbsentPort(err error) error {
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		portID := p.loadRecord(p.portName)
		mayExist := p.agentErr != nil || slices.ContainsFunc(p.agentStatus.Ports, func(port *agentv1.Port) bool {
			return port.State != "inactive" &&
				(port.PortId == portID || port.Device != "" && port.Interface == p.arguments.IfName && port.Netns == p.arguments.Netns)
		})
		if mayExist && !strings.Contains(err.Error(), input.DeletedTenantReason) {
			return err
		}
	} else if connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	p.removeRecord(p.portName)
	return nil
}

// deletePort detaches port if the agent runs. Otherwise the deletion still ends the port's traffic. recordName is the
// name that ADD gave the port.
func (p *plugin) deletePort(ctx context.Context, port *fathomv1.Port, recordName string) error {
	var detachErr error
	if p.agentErr == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_, detachErr = p.agent.DetachPort(ctx, &agentv1.DetachPortRequest{PortId: port.Id})
	}
	_, err := p.writeOperations(ctx, buildDeletion(port))
	if err := errors.Join(ignoreNotFound(detachErr), ignoreNotFound(err)); err != nil {
		return fmt.Errorf("delete port %q: %w", port.Name, err)
	}
	if p.loadRecord(recordName) <= port.Id { // A later ADD has a higher ID.
		p.removeRecord(recordName)
	}
	return nil
}

func buildDeletion(port *fathomv1.Port) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind:       &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: port.Name}},
		ExpectedId: port.Id,
	}
}

func ignoreNotFound(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

// collectGarbage deletes this network's ports on this host that belong to no container. If the runtime passes no
// list of its attachments, every port that has an interface belongs to one. The error of one port does not keep
// the others from being deleted.
func (p *plugin) collectGarbage(ctx context.Context) error {
	hasList := p.config.ValidAttachments != nil
	if !hasList && p.agentErr != nil {
		return p.agentErr
	}
	bound, err := p.cluster.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: p.config.Host})
	if err != nil {
		return err
	}
	isListed, isRecorded := map[string]bool{}, map[uint64]bool{}
	for _, attachment := range p.config.ValidAttachments {
		name := p.config.getPortName(attachment.ContainerID, attachment.IfName)
		isListed[name], isRecorded[p.loadRecord(name)] = true, true
	}
	// An ADD that does not end must leave time for the deletions. A free lock is granted even after this timeout.
	lockContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var candidates []*fathomv1.Port
	hadDevice := map[uint64]bool{}
	for _, entry := range bound.Ports {
		port := entry.GetPort()
		hadDevice[port.Id] = p.hasDevice(port.Id)
		isInUse := isListed[port.Name] || isRecorded[port.Id] || !hasList && hadDevice[port.Id]
		if port.Tenant == p.config.Tenant && strings.HasPrefix(port.Name, p.config.getPortNamePrefix()) && !isInUse {
			if lockErr := p.waitForAddition(lockContext, port.Name); lockErr != nil {
				err = errors.Join(err, lockErr)
			} else {
				candidates = append(candidates, port)
			}
		}
	}
	// A port that has been attached since the start belongs to an ADD that overlapped this command.
	if p.readAgentStatus(ctx); !hasList && p.agentErr != nil {
		return errors.Join(err, p.agentErr)
	}
	for _, port := range candidates {
		if hadDevice[port.Id] || !p.hasDevice(port.Id) {
			err = errors.Join(err, p.deletePort(ctx, port, port.Name))
		}
	}
	return err
}

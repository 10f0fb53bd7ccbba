package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// deleteContainer deletes the interface even without a quorum. It then fails, so that the runtime retries for the port.
func (p *plugin) deleteContainer(ctx context.Context) error {
	interfaceErr := p.deleteInterface()
	port, err := p.getPort(ctx, p.portName)
	switch {
	case err == nil:
		err = p.deletePort(ctx, port)
	case connect.CodeOf(err) == connect.CodeNotFound, connect.CodeOf(err) == connect.CodePermissionDenied:
		// A host token is denied a tenant that was deleted, and with it the port.
		err = nil
	}
	return errors.Join(interfaceErr, err)
}

// deletePort detaches port if the agent runs. Otherwise the deletion still ends the port's traffic.
func (p *plugin) deletePort(ctx context.Context, port *fathomv1.Port) error {
	var detachErr error
	if p.agentErr == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_, detachErr = p.agent.DetachPort(ctx, &agentv1.DetachPortRequest{PortId: port.Id})
	}
	_, err := p.writeOperations(ctx, buildDeletion(port.Name))
	if err := errors.Join(ignoreNotFound(detachErr), ignoreNotFound(err)); err != nil {
		return fmt.Errorf("delete port %q: %w", port.Name, err)
	}
	return nil
}

func buildDeletion(portName string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: portName}}}
}

func ignoreNotFound(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

// collectGarbage deletes this network's ports on this host that belong to no container. If the runtime passes no
// list of its attachments, every port that has an interface belongs to one.
func (p *plugin) collectGarbage(ctx context.Context) error {
	hasList := p.config.ValidAttachments != nil
	if !hasList && p.agentErr != nil {
		return p.agentErr
	}
	bound, err := p.cluster.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: p.config.Host})
	if err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, attachment := range p.config.ValidAttachments {
		isListed[p.config.getPortName(attachment.ContainerID, attachment.IfName)] = true
	}
	for _, entry := range bound.Ports {
		port := entry.GetPort()
		isInUse := isListed[port.Name] || !hasList && p.hasDevice(port.Id)
		if port.Tenant == p.config.Tenant && strings.HasPrefix(port.Name, p.config.getPortNamePrefix()) && !isInUse {
			err = errors.Join(err, p.deletePort(ctx, port))
		}
	}
	return err
}

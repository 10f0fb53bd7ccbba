package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"connectrpc.com/connect"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/internal/agent/guest/device"
)

const (
	namespaceDirectory = "/run/netns"
	defaultInterface   = "eth0"
)

var errorCodes = map[error]connect.Code{
	device.ErrInvalid:  connect.CodeInvalidArgument,
	device.ErrInUse:    connect.CodeAlreadyExists,
	device.ErrUnusable: connect.CodeFailedPrecondition,
	errNotAttached:     connect.CodeNotFound,
	errNotBound:        connect.CodeFailedPrecondition,
}

func convertError(err error) error {
	for class, code := range errorCodes {
		if errors.Is(err, class) {
			return connect.NewError(code, err)
		}
	}
	return connect.NewError(connect.CodeInternal, err)
}

// AttachPort implements AgentService.
func (a *hostAgent) AttachPort(ctx context.Context, request *agentv1.AttachPortRequest) (*agentv1.Port, error) {
	target, err := parseTarget(request)
	if err == nil {
		err = a.table.attachPort(ctx, request.GetPortId(), target)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return a.table.describePort(request.GetPortId()), nil
}

func parseTarget(request *agentv1.AttachPortRequest) (device.Target, error) {
	target := device.Target{
		TAP:       strings.TrimSpace(request.GetTap()),
		Namespace: strings.TrimSpace(request.GetNetns()),
		Interface: strings.TrimSpace(request.GetInterface()),
	}
	switch {
	case request.GetPortId() == 0:
		return target, fmt.Errorf("port_id 0 is %w: expected the ID of a port", device.ErrInvalid)
	case (target.TAP == "") == (target.Namespace == ""):
		return target, fmt.Errorf("tap %.100q with netns %.100q is %w: expected exactly one of them",
			target.TAP, target.Namespace, device.ErrInvalid)
	case target.TAP != "" && (target.Interface != "" || request.GetNoConfigure()):
		return target, fmt.Errorf("tap %.100q with interface or no_configure is %w: they apply only to netns",
			target.TAP, device.ErrInvalid)
	case target.TAP != "":
		return target, nil
	case filepath.IsAbs(target.Namespace):
	case strings.Contains(target.Namespace, "/"):
		return target, fmt.Errorf("netns %.100q is %w: expected a name or an absolute path",
			target.Namespace, device.ErrInvalid)
	default:
		target.Namespace = filepath.Join(namespaceDirectory, target.Namespace)
	}
	target.Interface = cmp.Or(target.Interface, defaultInterface)
	target.IsConfigured = !request.GetNoConfigure()
	return target, nil
}

// DetachPort implements AgentService.
func (a *hostAgent) DetachPort(ctx context.Context, request *agentv1.DetachPortRequest) (*agentv1.Port, error) {
	if err := a.table.detachPort(ctx, request.GetPortId()); err != nil {
		return nil, convertError(err)
	}
	return a.table.describePort(request.GetPortId()), nil
}

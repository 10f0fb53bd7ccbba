package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/types"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/agentclient"
)

const (
	commandTimeout = time.Minute
	waitTimeout    = 10 * time.Second
	callTimeout    = 5 * time.Second

	// These are the error codes of STATUS: ADD would fail, and existing containers may be unreachable as well.
	errorCodeNotAvailable        = 50
	errorCodeLimitedConnectivity = 51
)

// plugin serves one invocation.
type plugin struct {
	arguments *skel.CmdArgs
	config    *networkConfig
	portName  string
	cluster   *client.Client
	agent     agentv1connect.AgentServiceClient
	// agentStatus is as of the last readAgentStatus. It is nil if agentErr is not.
	agentStatus *agentv1.Status
	agentErr    error
	// subnetAddresses has an address of each configured subnet if the container requests addresses.
	subnetAddresses []netip.Addr
}

func newHandler(run func(*plugin, context.Context) error) func(*skel.CmdArgs) error {
	return func(arguments *skel.CmdArgs) error {
		config, err := parseConfig(arguments.StdinData)
		if err != nil {
			return types.NewError(types.ErrInvalidNetworkConfig, "invalid network configuration", err.Error())
		}
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		p := &plugin{
			arguments: arguments,
			config:    config,
			portName:  config.getPortName(arguments.ContainerID, arguments.IfName),
			agent:     agentclient.New(config.Socket),
		}
		// A runtime may abandon an ADD without ending it. The agent's status must include its result.
		if arguments.ContainerID != "" {
			if err := p.waitForAddition(ctx, p.portName); err != nil {
				return types.NewError(types.ErrTryAgainLater, "Fathom is unavailable", err.Error())
			}
		}
		p.readAgentStatus(ctx)
		if err := p.openCluster(); err != nil {
			if os.Getenv("CNI_COMMAND") == "DEL" {
				err = errors.Join(err, p.deleteInterface(nil))
			}
			return types.NewError(types.ErrInvalidNetworkConfig, "invalid client configuration", err.Error())
		}
		defer p.cluster.Close()
		switch err := run(p, ctx); connect.CodeOf(err) {
		case connect.CodeUnavailable, connect.CodeDeadlineExceeded:
			return types.NewError(types.ErrTryAgainLater, "Fathom is unavailable", err.Error())
		case connect.CodeInvalidArgument:
			return types.NewError(types.ErrInvalidNetworkConfig, "invalid network configuration", err.Error())
		default:
			return err
		}
	}
}

func (p *plugin) readAgentStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := p.agent.GetStatus(ctx, &agentv1.GetStatusRequest{})
	p.agentErr = nil
	if err != nil {
		p.agentErr = fmt.Errorf("the agent does not answer: %w", err)
	}
	p.agentStatus = status
}

// openCluster prefers the agent's authorities to those in the file, which a replacement of the CA does not update.
func (p *plugin) openCluster() error {
	config, err := client.LoadConfig(p.config.ClientConfig)
	if err != nil {
		return err
	}
	config.CACertificate = cmp.Or(p.agentStatus.GetCaCertificate(), config.CACertificate)
	p.cluster, err = client.New(config)
	return err
}

// hasDevice reports whether the agent had an interface for the port.
func (p *plugin) hasDevice(portID uint64) bool {
	return slices.ContainsFunc(p.agentStatus.GetPorts(), func(port *agentv1.Port) bool {
		return port.PortId == portID && port.Device != ""
	})
}

func (p *plugin) getPort(ctx context.Context, name string) (*fathomv1.Port, error) {
	return p.cluster.GetPort(ctx, &fathomv1.GetRequest{Tenant: p.config.Tenant, Name: name})
}

func (p *plugin) writeOperations(ctx context.Context, operations ...*fathomv1.Operation) (*fathomv1.WriteResponse, error) {
	return p.cluster.Write(ctx, &fathomv1.WriteRequest{
		Tenant:     p.config.Tenant,
		Operations: operations,
	})
}

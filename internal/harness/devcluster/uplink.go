package devcluster

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

const uplinkFlag = "--uplink-netns"

// SetUplinkNamespace gives a gateway an uplink in the existing network namespace from its next start on. It stops the
// gateway if that has another one.
func (c *Cluster) SetUplinkNamespace(gatewayName, namespace string) error {
	process, err := c.GetProcess(gatewayName)
	if err != nil {
		return err
	}
	arguments := process.Arguments
	if index := slices.Index(arguments, uplinkFlag); index >= 0 && arguments[index+1] == namespace {
		return nil
	} else if index >= 0 {
		arguments = slices.Concat(arguments[:index], arguments[index+2:])
	}
	for index := range c.Processes {
		if c.Processes[index].Name == gatewayName {
			c.Processes[index].Arguments = append(slices.Clip(arguments), uplinkFlag, namespace)
		}
	}
	return errors.Join(c.Save(c.Directory), c.Stop(gatewayName))
}

// EnrollUplink makes a gateway an uplink, unless it is one. The cluster must be up.
func (c *Cluster) EnrollUplink(ctx context.Context, gatewayName string) error {
	operator, err := client.Open(c.GetClientConfigPath())
	if err != nil {
		return err
	}
	defer operator.Close()
	if _, err = operator.CreateUplink(ctx, &fathomv1.CreateUplinkRequest{Name: gatewayName}); connect.CodeOf(err) == connect.CodeAlreadyExists {
		return nil
	}
	return err
}

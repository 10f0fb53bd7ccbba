package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/containernetworking/cni/pkg/types"
)

// networkConfig is the plugin's entry in a CNI network configuration. Runtimes add keys of their
// own, so unknown keys are not an error.
type networkConfig struct {
	types.NetConf
	Tenant string `json:"tenant"`
	// Host is the name under which this machine is enrolled. The default is its host name.
	Host    string   `json:"host"`
	Subnets []string `json:"subnets"`
	Tags    []string `json:"tags"`
	// ClientConfig is the path of client.yaml, and Socket that of the agent's local API.
	ClientConfig string `json:"config"`
	Socket       string `json:"socket"`
	// RuntimeConfig holds the values of the capabilities "ips" and "mac".
	RuntimeConfig struct {
		IPs []string `json:"ips"`
		MAC string   `json:"mac"`
	} `json:"runtimeConfig"`
}

func parseConfig(data []byte) (*networkConfig, error) {
	config := &networkConfig{ClientConfig: "/etc/fathom/cni.yaml"}
	err := json.Unmarshal(data, config)
	if err != nil {
		return nil, err
	}
	if config.Tenant == "" {
		return nil, errors.New(`tenant "": is required`)
	}
	if config.Host == "" {
		config.Host, err = os.Hostname()
	}
	return config, err
}

// getPortNamePrefix returns the start of the name of every port of this network on this host.
func (c *networkConfig) getPortNamePrefix() string {
	return fmt.Sprintf("cni-%.6x-", sha256.Sum256([]byte(c.Name+"/"+c.Host)))
}

// getPortName derives a port's name from its attachment, so that the plugin needs no state of its own.
func (c *networkConfig) getPortName(containerID, interfaceName string) string {
	return fmt.Sprintf("%s%.12x", c.getPortNamePrefix(), sha256.Sum256([]byte(containerID+"/"+interfaceName)))
}

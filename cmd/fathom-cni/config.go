package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/containernetworking/cni/pkg/version"

	"fathom.example/fathom/internal/model/input"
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
	// RuntimeConfig holds the values of the capabilities "ips", "mac" and "bandwidth".
	RuntimeConfig struct {
		addressRequest
		// Bandwidth is in bits per second.
		Bandwidth struct {
			IngressRate uint64 `json:"ingressRate"`
			EgressRate  uint64 `json:"egressRate"`
		} `json:"bandwidth"`
	} `json:"runtimeConfig"`
	Arguments struct {
		CNI addressRequest `json:"cni"`
	} `json:"args"`
}

type addressRequest struct {
	IPs []string `json:"ips"`
	MAC string   `json:"mac"`
}

// selectAddresses takes each field from the first source that has it: a capability, args, or environmentArguments,
// which is the value of CNI_ARGS.
func (c *networkConfig) selectAddresses(environmentArguments string) (selected addressRequest, err error) {
	for pair := range strings.SplitSeq(environmentArguments, ";") {
		switch key, value, hasValue := strings.Cut(pair, "="); {
		case pair != "" && !hasValue:
			return selected, fmt.Errorf("CNI_ARGS %.100q: expected KEY=VALUE", pair)
		case key == "IP" && value != "":
			selected.IPs = append(selected.IPs, strings.Split(value, ",")...)
		case key == "MAC":
			selected.MAC = value
		}
	}
	for _, source := range []addressRequest{c.Arguments.CNI, c.RuntimeConfig.addressRequest} {
		selected.MAC = cmp.Or(source.MAC, selected.MAC)
		if len(source.IPs) > 0 {
			selected.IPs = source.IPs
		}
	}
	return selected, nil
}

func parseConfig(data []byte) (*networkConfig, error) {
	config := &networkConfig{ClientConfig: "/etc/fathom/cni.yaml"}
	err := json.Unmarshal(data, config)
	if err != nil {
		return nil, err
	}
	if config.Tenant = input.Trim(config.Tenant); config.Tenant == "" {
		return nil, errors.New(`tenant "": is required`)
	}
	if config.Host == "" {
		config.Host, err = os.Hostname()
	}
	return config, err
}

// parsePreviousResult returns an empty result if the runtime passed none.
func (c *networkConfig) parsePreviousResult() (*current.Result, error) {
	if err := version.ParsePrevResult(&c.NetConf); err != nil {
		return nil, types.NewError(types.ErrDecodingFailure, "invalid prevResult", err.Error())
	}
	if c.PrevResult == nil {
		return &current.Result{CNIVersion: current.ImplementedSpecVersion}, nil
	}
	return current.NewResultFromResult(c.PrevResult)
}

// getPortNamePrefix returns the start of the name of every port of this network on this host.
func (c *networkConfig) getPortNamePrefix() string {
	return fmt.Sprintf("cni-%.6x-", sha256.Sum256([]byte(c.Name+"/"+c.Host)))
}

// getPortName derives a port's name from its attachment, so that the plugin needs no state of its own.
func (c *networkConfig) getPortName(containerID, interfaceName string) string {
	return fmt.Sprintf("%s%.12x", c.getPortNamePrefix(), sha256.Sum256([]byte(containerID+"/"+interfaceName)))
}

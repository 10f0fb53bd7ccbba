// Package inventory lays out a cluster: the addresses, credentials and command line
// of each process. It serves a local cluster and one on many machines alike.
package inventory

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/yamlfile"
)

// FileName is the inventory in a cluster directory.
const FileName = "inventory.yaml"

const formatVersion = 1

// Role is the fathom subcommand that a process runs.
type Role string

// The roles that an inventory holds.
const (
	Controller Role = "controller"
	Frontend   Role = "frontend"
	Gateway    Role = "gateway"
	Simhost    Role = "simhost"
)

// Roles lists every role in start order.
var Roles = []Role{Controller, Frontend, Gateway, Simhost}

// Process is one daemon. Its paths are relative to the cluster directory, which is its working directory.
type Process struct {
	Name           string         `yaml:"name"`
	Role           Role           `yaml:"role"`
	IP             netip.Addr     `yaml:"ip"`
	MetricsAddress netip.AddrPort `yaml:"metrics_address"`
	// Zone is empty in an inventory that was written before processes had zones.
	Zone string `yaml:"zone,omitempty"`
	// Address is a controller's API, a frontend's session, a gateway's underlay or a simhost's control address.
	Address netip.AddrPort `yaml:"address"`
	// FeedAddress is set for all but simhosts, and PeerAddress for controllers.
	FeedAddress netip.AddrPort `yaml:"feed_address"`
	PeerAddress netip.AddrPort `yaml:"peer_address"`
	// DataDirectory is set for controllers and simhosts.
	DataDirectory string `yaml:"data_directory,omitempty"`
	// A simhost runs host-FirstHost and the following hosts, HostCount in all, on consecutive ports from FirstHostAddress.
	FirstHost        int            `yaml:"first_host,omitempty"`
	HostCount        int            `yaml:"host_count,omitempty"`
	FirstHostAddress netip.AddrPort `yaml:"first_host_address"`
	// Arguments follow the path of the fathom binary.
	Arguments []string `yaml:"arguments,flow"`
}

// Inventory lists the processes of a cluster.
type Inventory struct {
	FormatVersion int `yaml:"format_version"`
	// UnderlayMTU is that with which the cluster was created, or zero for the default.
	UnderlayMTU int       `yaml:"underlay_mtu,omitempty"`
	Processes   []Process `yaml:"processes"`
}

// Load reads the inventory in directory.
func Load(directory string) (*Inventory, error) {
	var inventory Inventory
	format := yamlfile.Format{Version: formatVersion, MaxSize: 32 << 20}
	err := format.DecodeFile(filepath.Join(directory, FileName), &inventory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no cluster in directory %q: %w", directory, err)
	}
	if err != nil {
		return nil, err
	}
	return &inventory, nil
}

// Save writes the inventory in directory.
func (i *Inventory) Save(directory string) error {
	content, err := yamlfile.Encode(i)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, FileName), content, 0o644)
}

// ListByRole returns the processes with role.
func (i *Inventory) ListByRole(role Role) []Process {
	return slices.DeleteFunc(slices.Clone(i.Processes), func(process Process) bool { return process.Role != role })
}

// ListMachines returns the distinct IP addresses of the processes, in ascending order.
func (i *Inventory) ListMachines() (addresses []netip.Addr) {
	for _, process := range i.Processes {
		addresses = append(addresses, process.IP)
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

// ListServices names the protocol at each address on which a server accepts connections.
func (i *Inventory) ListServices() map[netip.AddrPort]string {
	services := map[netip.AddrPort]string{}
	for _, process := range i.Processes {
		services[process.FeedAddress] = string(process.Role) + " feed"
	}
	for _, controller := range i.ListByRole(Controller) {
		services[controller.Address], services[controller.PeerAddress] = "api", "raft"
	}
	for _, frontend := range i.ListByRole(Frontend) {
		services[frontend.Address] = "session"
	}
	return services
}

// GetProcess returns the process with name.
func (i *Inventory) GetProcess(name string) (Process, error) {
	var names []string
	for _, process := range i.Processes {
		if process.Name == name {
			return process, nil
		}
		names = append(names, process.Name)
	}
	return Process{}, fmt.Errorf("process %q: expected one of %v", name, names)
}

// FindSimhost returns the process that runs host-hostNumber.
func (i *Inventory) FindSimhost(hostNumber int) (Process, error) {
	for _, process := range i.Processes {
		if hostNumber >= process.FirstHost && hostNumber < process.FirstHost+process.HostCount {
			return process, nil
		}
	}
	return Process{}, fmt.Errorf("host-%d is not a simulated host of this cluster", hostNumber)
}

// CountHosts returns the number of simulated hosts.
func (i *Inventory) CountHosts() (hostCount int) {
	for _, process := range i.Processes {
		hostCount += process.HostCount
	}
	return hostCount
}

// BuildTopology describes the cluster to the checker.
func (i *Inventory) BuildTopology() *simv1.Topology {
	controllerZones := map[string]string{}
	for _, controller := range i.ListByRole(Controller) {
		controllerZones[controller.Name] = controller.Zone
	}
	return &simv1.Topology{
		ControllerCount: uint32(len(controllerZones)),
		FrontendCount:   uint32(len(i.ListByRole(Frontend))),
		GatewayCount:    uint32(len(i.ListByRole(Gateway))),
		ControllerZones: controllerZones,
	}
}

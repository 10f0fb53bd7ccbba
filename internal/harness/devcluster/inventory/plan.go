package inventory

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/network/auth"
)

// Each IP address uses consecutive ports from FirstPort. They stay below the ephemeral range.
const (
	FirstPort = 7100
	lastPort  = 16383
)

// ZoneCount is the number of zones, zone-1 to zone-3. The processes of each role are assigned to them in turn.
const ZoneCount = 3

// Layout says where the processes of a new cluster run.
type Layout struct {
	// Addresses holds one IP address per process. An address may repeat.
	Addresses map[Role][]netip.Addr
	// Zones holds the zone of each address. Without an entry, a process takes the next of the ZoneCount zones.
	Zones map[netip.Addr]string
	// HostCount is divided evenly between the simhosts.
	HostCount int
	// TenantShardCount and UnderlayMTU are zero for their defaults.
	TenantShardCount int
	UnderlayMTU      int
	// ExtraArguments are appended to the command lines of a role.
	ExtraArguments map[Role][]string
}

// Create writes the credentials, client.yaml and inventory of a new cluster in directory.
func Create(directory string, layout Layout) (*Inventory, error) {
	inventory, err := assignAddresses(layout)
	if err != nil {
		return nil, err
	}
	inventory.UnderlayMTU = layout.UnderlayMTU
	options := bootstrap.Options{TenantShardCount: layout.TenantShardCount, UnderlayMTU: layout.UnderlayMTU}
	for _, process := range inventory.ListByRole(Controller) {
		options.Controllers = append(options.Controllers, bootstrap.Controller{
			Name: process.Name, APIAddress: process.Address, PeerAddress: process.PeerAddress,
		})
	}
	authority, err := bootstrap.CreateCluster(directory, options)
	if err != nil {
		return nil, err
	}
	for index, process := range inventory.Processes {
		inventory.Processes[index].Arguments = append(
			inventory.buildArguments(process),
			layout.ExtraArguments[process.Role]...)
		if process.Role != Frontend && process.Role != Gateway {
			continue
		}
		credentials, err := authority.IssueCredentials(auth.Role(process.Role), process.Name)
		if err != nil {
			return nil, err
		}
		if err := credentials.Save(filepath.Join(directory, process.Name)); err != nil {
			return nil, err
		}
	}
	return inventory, inventory.Save(directory)
}

func assignAddresses(layout Layout) (*Inventory, error) {
	inventory := &Inventory{FormatVersion: formatVersion}
	nextPorts := map[netip.Addr]int{}
	for _, role := range Roles {
		addresses := layout.Addresses[role]
		for index, ip := range addresses {
			allocatePorts := func(count int) netip.AddrPort {
				port := cmp.Or(nextPorts[ip], FirstPort)
				nextPorts[ip] = port + count
				return netip.AddrPortFrom(ip, uint16(port))
			}
			process := Process{
				Name:           fmt.Sprintf("%s-%d", role, index+1),
				Role:           role,
				IP:             ip,
				Address:        allocatePorts(1),
				MetricsAddress: allocatePorts(1),
			}
			process.Zone = cmp.Or(layout.Zones[ip], fmt.Sprintf("zone-%d", 1+index%ZoneCount))
			switch role {
			case Controller:
				process.DataDirectory = filepath.Join("data", process.Name)
				process.FeedAddress = allocatePorts(1)
				process.PeerAddress = allocatePorts(1)
			case Frontend:
				process.FeedAddress = allocatePorts(1)
			case Gateway:
				process.FeedAddress = process.Address
			case Simhost:
				process.DataDirectory = filepath.Join("data", process.Name)
				process.FirstHost = 1 + layout.HostCount*index/len(addresses)
				process.HostCount = 1 + layout.HostCount*(index+1)/len(addresses) - process.FirstHost
				process.FirstHostAddress = allocatePorts(process.HostCount)
			}
			if nextPorts[ip]-1 > lastPort {
				return nil, fmt.Errorf("address %s needs %d ports: at most %d are available", ip,
					nextPorts[ip]-FirstPort, lastPort-FirstPort+1)
			}
			inventory.Processes = append(inventory.Processes, process)
		}
	}
	return inventory, nil
}

func (i *Inventory) buildArguments(process Process) []string {
	arguments := []string{
		string(process.Role),
		"--zone", process.Zone,
		"--metrics-address", process.MetricsAddress.String(),
	}
	getFeedAddress := func(process Process) netip.AddrPort { return process.FeedAddress }
	replicaArguments := []string{"--credentials", process.Name,
		"--controllers", i.joinAddresses(Controller, getFeedAddress),
		"--peers", i.joinAddresses(Frontend, getFeedAddress) + "," + i.joinAddresses(Gateway, getFeedAddress)}
	switch process.Role {
	case Controller:
		return append(arguments, "--credentials", process.Name, "--data-dir", process.DataDirectory,
			"--api-address", process.Address.String(), "--peer-address", process.PeerAddress.String(),
			"--feed-address", process.FeedAddress.String())
	case Frontend:
		return slices.Concat(arguments, replicaArguments, []string{
			"--session-address", process.Address.String(), "--feed-address", process.FeedAddress.String(),
		})
	case Gateway:
		return slices.Concat(arguments, replicaArguments, []string{"--underlay-address", process.Address.String()})
	default:
		return append(arguments, "--config", bootstrap.ClientConfigFileName, "--data-dir", process.DataDirectory,
			"--frontends", i.joinAddresses(Frontend, func(frontend Process) netip.AddrPort { return frontend.Address }),
			"--first-host", strconv.Itoa(process.FirstHost), "--host-count", strconv.Itoa(process.HostCount),
			"--underlay-address", process.FirstHostAddress.String(), "--control-address", process.Address.String())
	}
}

func (i *Inventory) joinAddresses(role Role, getAddress func(Process) netip.AddrPort) string {
	var addresses []string
	for _, process := range i.ListByRole(role) {
		addresses = append(addresses, getAddress(process).String())
	}
	return strings.Join(addresses, ",")
}

package inventory

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// PlanController returns one more controller, on the address after the highest in use. Its ports are in the order
// that `fathom cluster add` expects.
func (i *Inventory) PlanController() Process {
	controllers := i.ListByRole(Controller)
	last := controllers[len(controllers)-1]
	lastNumber, _ := strconv.Atoi(strings.TrimPrefix(last.Name, "controller-"))
	name := fmt.Sprintf("controller-%d", lastNumber+1)
	ip := slices.MaxFunc(i.Processes, func(a, b Process) int { return a.IP.Compare(b.IP) }).IP.Next()
	added := Process{
		Name:           name,
		Role:           Controller,
		Zone:           fmt.Sprintf("zone-%d", 1+lastNumber%ZoneCount),
		IP:             ip,
		Address:        netip.AddrPortFrom(ip, FirstPort),
		PeerAddress:    netip.AddrPortFrom(ip, FirstPort+1),
		FeedAddress:    netip.AddrPortFrom(ip, FirstPort+2),
		MetricsAddress: netip.AddrPortFrom(ip, FirstPort+3),
		DataDirectory:  filepath.Join("data", name),
	}
	extraArguments := last.Arguments[min(len(last.Arguments), len(i.buildArguments(last))):]
	added.Arguments = append(i.buildArguments(added), extraArguments...)
	return added
}

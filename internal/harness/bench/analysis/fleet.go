package analysis

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// maxDescribedChangeCount bounds the changes of servers in the description of one host.
const maxDescribedChangeCount = 8

// fleet names the machines of a run, and follows the servers of each host.
type fleet struct {
	run        *record.Run
	simulators []record.Process
	// nameByAddress holds the process names by record.Process.Address.
	nameByAddress map[string]string
	// eventsByHost is in order of time after sortEvents.
	eventsByHost map[uint32][]*simv1.HostServers
}

func newFleet(run *record.Run) *fleet {
	f := &fleet{
		run: run, simulators: run.ListProcesses(workload.RoleSimhost),
		nameByAddress: map[string]string{}, eventsByHost: map[uint32][]*simv1.HostServers{},
	}
	for _, process := range run.Processes {
		f.nameByAddress[process.Address.String()] = process.Name
	}
	return f
}

func (f *fleet) addEvent(event *simv1.HostServers) {
	f.eventsByHost[event.Host] = append(f.eventsByHost[event.Host], event)
}

func (f *fleet) sortEvents() {
	for _, events := range f.eventsByHost {
		slices.SortStableFunc(events, func(a, b *simv1.HostServers) int { return cmp.Compare(a.Time, b.Time) })
	}
}

func (f *fleet) getSeconds(unixTime int64) float64 {
	return time.Duration(unixTime - f.run.StartTime).Round(time.Millisecond).Seconds()
}

// findSimulator returns an index in f.simulators, or -1.
func (f *fleet) findSimulator(host uint32) int {
	index, isFound := slices.BinarySearchFunc(f.simulators, int(host), func(simulator record.Process, host int) int {
		return cmp.Compare(min(max(host, simulator.FirstHost), simulator.FirstHost+simulator.HostCount-1), host)
	})
	if !isFound {
		return -1
	}
	return index
}

func (f *fleet) getServerName(address string) string {
	return cmp.Or(f.nameByAddress[address], address)
}

// getSenderName returns the name of the gateway or host with an underlay address.
func (f *fleet) getSenderName(address netip.AddrPort) string {
	for _, simulator := range f.simulators {
		offset := int(address.Port()) - int(simulator.FirstHostAddress.Port())
		if address.Addr() == simulator.FirstHostAddress.Addr() && offset >= 0 && offset < simulator.HostCount {
			return fmt.Sprint("host-", simulator.FirstHost+offset)
		}
	}
	return f.getServerName(address.String())
}

func (f *fleet) describeServers(event *simv1.HostServers) string {
	names := []string{cmp.Or(f.getServerName(event.Frontend), "no frontend")}
	if event.LeaveReason != "" {
		names[0] += " (" + event.LeaveReason + ")"
	}
	for _, gateway := range event.Gateways {
		names = append(names, f.getServerName(gateway))
	}
	return strings.Join(names, " ")
}

// describeHost names the machine of host, its servers at startTime, and their changes until endTime.
func (f *fleet) describeHost(host uint32, startTime, endTime int64) string {
	description := fmt.Sprint("host-", host)
	if index := f.findSimulator(host); index >= 0 {
		description += fmt.Sprintf(" on %s (%s)", f.simulators[index].Name, f.simulators[index].Address.Addr())
	}
	events := f.eventsByHost[host]
	for len(events) > 1 && events[1].Time <= startTime {
		events = events[1:]
	}
	for index, event := range events {
		if event.Time > endTime {
			break
		}
		if index > maxDescribedChangeCount {
			return description + ", and more"
		}
		description += fmt.Sprintf(", from %.3f s %s", f.getSeconds(event.Time), f.describeServers(event))
	}
	return description
}

// hostMove is the end of a session in or after the measured period.
type hostMove struct {
	host           uint32
	origin, reason string
	// endTime is that of the session, and resumeTime that of the next slice, or 0.
	endTime, resumeTime int64
}

func (f *fleet) listMoves() (moves []hostMove) {
	for host, events := range f.eventsByHost {
		for index, event := range events {
			if event.LeaveReason == "" || index == 0 || event.Time < f.run.StartTime {
				continue
			}
			move := hostMove{host: host, origin: f.getServerName(events[index-1].Frontend), reason: event.LeaveReason, endTime: event.Time}
			if offset := slices.IndexFunc(events[index:], func(later *simv1.HostServers) bool { return later.Frontend != "" }); offset >= 0 {
				move.resumeTime = events[index+offset].Time
			}
			moves = append(moves, move)
		}
	}
	return moves
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

var pingProtocols = map[string]simv1.Protocol{
	"icmp":   simv1.Protocol_PROTOCOL_ICMP,
	"icmpv6": simv1.Protocol_PROTOCOL_ICMP,
	"udp":    simv1.Protocol_PROTOCOL_UDP,
	"tcp":    simv1.Protocol_PROTOCOL_TCP,
}

// controllerProbeTimeout is how long `dev ping` waits for a controller before it uses the port cache.
const controllerProbeTimeout = time.Second

// pinger is a session of `dev ping`.
type pinger struct {
	session
	directory, from, to, protocol string
	replyTimeout                  time.Duration
	flow                          *simv1.Flow
	ports                         []cachedPort
}

func newDevPingCommand() *cobra.Command {
	p := &pinger{flow: &simv1.Flow{PacketCount: 3}}
	command := p.newCommand("ping", "Send packets from a simulated VM and count the replies", p.ping)
	command.Long = "Send packets from a simulated VM and count the replies. Loss is reported, and is not\n" +
		"a failure. While no controller answers, port names come from a cache in the cluster's\n" +
		"directory, which earlier writes and pings of this command line tool have filled."
	p.addPacketFlags(command, &p.from, &p.to, &p.flow.DestinationPort)
	addDecimalFlag(p.flags, &p.flow.PacketCount, "count", "number of packets")
	addDecimalFlag(p.flags, &p.flow.Size, "size", "IP packet size in bytes (default the smallest)")
	p.flags.Float64Var(&p.flow.PacketsPerSecond, "rate", 10, "packets per second")
	p.flags.StringVar(&p.protocol, "protocol", "icmp", "icmp, udp or tcp")
	p.flags.StringVar(&p.flow.SourceAddress, "source-address", "", "source `address` (default the sending port's)")
	p.flags.DurationVar(&p.replyTimeout, "reply-timeout", time.Second,
		"how long to wait for replies after the last packet")
	p.flags.StringVar(&p.directory, "dir", "", "`directory` of the cluster (default that of the configuration file)")
	completeChoices(command, "protocol", "icmp", "udp", "tcp")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if p.directory != "" && p.configPath == "" {
			p.configPath = filepath.Join(p.directory, "client.yaml")
		}
		p.directory = cmp.Or(p.directory, p.getConfigDirectory())
		return run(command, arguments)
	}
	return command
}

func (p *pinger) ping(ctx context.Context, _ []string) error {
	var isKnown bool
	p.flow.Protocol, isKnown = pingProtocols[strings.ToLower(strings.TrimSpace(p.protocol))]
	if !isKnown {
		return newUsageError("--protocol %q: must be icmp, udp or tcp", p.protocol)
	}
	if err := p.loadPorts(ctx); err != nil {
		return err
	}
	if err := p.resolveEnds(); err != nil {
		return err
	}
	simulator, err := p.connectSimulator()
	if err != nil {
		return err
	}
	defer simulator.Close()
	pingContext := ctx
	// The simulator refuses a rate that is not positive.
	if rate := p.flow.PacketsPerSecond; rate > 0 {
		sendDuration := time.Duration(min(float64(p.flow.PacketCount)/rate, math.MaxInt32) * float64(time.Second))
		var cancel context.CancelFunc
		pingContext, cancel = context.WithTimeout(ctx, sendDuration+max(p.replyTimeout, 0)+p.timeout)
		defer cancel()
	}
	response, err := simulator.Ping(pingContext, &simv1.PingRequest{Flow: p.flow, ReplyTimeout: int64(p.replyTimeout)})
	if err != nil {
		return err
	}
	toMilliseconds := func(nanoseconds int64) float64 { return float64(nanoseconds) / float64(time.Millisecond) }
	return p.printObject(output.Object{
		"sent":               response.Sent,
		"received":           response.Received,
		"duplicates":         response.Duplicates,
		"via_gateway":        response.ViaGateway,
		"via_direct":         response.ViaDirect,
		"replies_by_port":    p.nameReplies(ctx, response.RepliesByPortId),
		"min_round_trip_ms":  toMilliseconds(response.MinRoundTrip),
		"mean_round_trip_ms": toMilliseconds(response.MeanRoundTrip),
		"max_round_trip_ms":  toMilliseconds(response.MaxRoundTrip),
	},
		output.Table{Columns: "sent received via_gateway via_direct duplicates mean_round_trip_ms " +
			"max_round_trip_ms replies_by_port"})
}

// loadPorts reads the tenant's ports from a controller or, if none answers promptly, from the cache.
func (p *pinger) loadPorts(ctx context.Context) error {
	cache := openPortCache(p.directory, p.tenant)
	if cached := cache.read(); len(cached) > 0 {
		probeContext, cancel := context.WithTimeout(ctx, controllerProbeTimeout)
		defer cancel()
		_, err := p.client.GetTenant(probeContext, &fathomv1.GetTenantRequest{Name: p.tenant})
		if err != nil && probeContext.Err() != nil || connect.CodeOf(err) == connect.CodeUnavailable ||
			connect.CodeOf(err) == connect.CodeDeadlineExceeded {
			p.ports = append(p.ports, cached...)
			return nil
		}
	}
	response, err := fetchAllPages(ctx, p.fetchPorts)
	if err != nil {
		return err
	}
	current := convertToCachedPorts(response.(*fathomv1.ListPortsResponse).Ports)
	p.ports = append(p.ports, current...)
	cache.replace(current)
	return nil
}

// findPort returns the latest entry with this name.
func (p *pinger) findPort(flag, name string) (cachedPort, error) {
	for _, port := range slices.Backward(p.ports) {
		if port.Name == strings.TrimSpace(name) {
			return port, nil
		}
	}
	return cachedPort{}, fmt.Errorf("--%s %q: no such port in tenant %q", flag, name, p.tenant)
}

func (p *pinger) resolveEnds() error {
	source, err := p.findPort("from", p.from)
	if err != nil {
		return err
	}
	hostNumber, err := strconv.ParseUint(strings.TrimPrefix(source.Host, "host-"), 10, 32)
	if err != nil {
		return fmt.Errorf("--from %q: the port's host %q is not a simulated host", p.from, source.Host)
	}
	p.flow.Host = uint32(hostNumber)
	p.flow.PortId = source.ID
	address, addressErr := input.ParseAddress("--to", p.to)
	if addressErr == nil {
		p.flow.DestinationAddress = address.String()
		return nil
	}
	destination, err := p.findPort("to", p.to)
	if err != nil {
		return fmt.Errorf("%w, or the name of a port", addressErr)
	}
	p.flow.DestinationAddress = destination.Address
	return nil
}

func (p *pinger) connectSimulator() (*simclient.Client, error) {
	processes, err := inventory.Load(p.directory)
	if err != nil {
		return nil, err
	}
	process, err := processes.FindSimhost(int(p.flow.Host))
	if err != nil {
		return nil, err
	}
	trust, err := auth.ParseTrust([]byte(p.client.Config().CACertificate))
	if err != nil {
		return nil, err
	}
	return simclient.New(process.Address.String(), trust, p.client.Config().Token), nil
}

// nameReplies keys the counts by port name, or by ID if the name cannot be found.
func (p *pinger) nameReplies(ctx context.Context, countsByID map[uint64]uint32) map[string]uint32 {
	countsByName := map[string]uint32{}
	hasReloaded := false
	for id, count := range countsByID {
		hasID := func(port cachedPort) bool { return port.ID == id }
		if !hasReloaded && !slices.ContainsFunc(p.ports, hasID) {
			// The port may have been created during the ping. A failure leaves it unnamed.
			_ = p.loadPorts(ctx)
			hasReloaded = true
		}
		if index := slices.IndexFunc(p.ports, hasID); index >= 0 {
			countsByName[p.ports[index].Name] += count
		} else {
			countsByName[strconv.FormatUint(id, 10)] = count
		}
	}
	return countsByName
}

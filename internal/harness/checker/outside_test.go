package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	inboundFlowID  = 10
	outboundFlowID = 11
	// client sends the inbound flow to port 80 of publicAddress, and server receives the outbound flow from port 40000 of web.
	client, server = "198.51.100.1:5000", "198.51.100.2:53"
	publicAddress  = "203.0.113.1"
	natAddress     = "203.0.113.2"
)

// outsideBuilder extends builder by an outside with two uplinks. At version 2, db has publicAddress and admits the outside,
// and web has the block 1024-2047 of natAddress.
type outsideBuilder struct {
	*builder
	outside       *history.Writer
	socketIDs     map[[2]string]uint64
	inboundFlowID uint64
}

func newOutsideBuilder(t *testing.T) *outsideBuilder {
	b := &outsideBuilder{builder: newBuilderWithFeatureVersion(t, 5), socketIDs: map[[2]string]uint64{}, inboundFlowID: inboundFlowID}
	var err error
	b.outside, err = history.Create(b.directory, &simv1.Header{
		Source: "outside", StartTime: toTime(0), FirstHost: history.OutsideHost, HostCount: 3,
	})
	require.NoError(t, err)
	b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: &simv1.Topology{
		ControllerCount: 3, FrontendCount: 2, GatewayCount: 3, FeatureVersion: 5,
	}}})
	b.write(acme, 10, reserve("public", publicAddress), reserve("nat", natAddress), admitOutside(),
		setAccess("db", "10.0.0.11", publicAddress, ""), setAccess("web", "10.0.0.10", "", natAddress+":1024-2047"))
	b.report(1, 20, 2)
	b.report(2, 20, 2)
	b.outside.AddFlow(&simv1.Flow{
		Id: inboundFlowID, Host: history.OutsideHost, SourceAddress: "198.51.100.1", SourcePort: 5000,
		DestinationAddress: publicAddress, DestinationPort: 80, StartTime: toTime(1000),
	})
	b.addFlow(outboundFlowID, "198.51.100.2")
	return b
}

func reserve(name, address string) change {
	return change{
		operation:     &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: &fathomv1.PublicAddress{Name: name}}},
		publicAddress: &fathomv1.PublicAddress{Address: address},
	}
}

func release(name string) change {
	deletion := &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: name}}
	return change{operation: &fathomv1.Operation{Kind: deletion}}
}

func admitOutside() change {
	return createRule(&fathomv1.FirewallRule{Name: "open", Direction: "ingress", Action: "allow", RemotePrefixes: []string{"external"}})
}

// setAccess updates a port. public and block may be empty.
func setAccess(name, private, public, block string) change {
	port := &fathomv1.Port{Addresses: []string{private}, Tags: []string{name}, NatBlock: block}
	if public != "" {
		port.PublicIpAddresses = []string{public}
	}
	return change{operation: &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: name}}}, port: port}
}

// getSocket returns an endpoint behind gateway-1.
func (b *outsideBuilder) getSocket(local, remote string) history.Endpoint {
	key := [2]string{local, remote}
	if b.socketIDs[key] == 0 {
		b.socketIDs[key] = uint64(len(b.socketIDs) + 1)
		b.outside.AddEvent(&simv1.Event{Event: &simv1.Event_OutsideSocket{OutsideSocket: &simv1.OutsideSocket{
			Id: b.socketIDs[key], LocalAddress: local, RemoteAddress: remote,
		}}})
	}
	return history.Endpoint{PortID: b.socketIDs[key], Host: history.OutsideHost + 1}
}

// sendInbound records the next request of the inbound flow, with other addresses if the test says so.
func (b *outsideBuilder) sendInbound(milliseconds int, source, destination string) history.Send {
	b.sequence++
	send := history.Send{FlowID: b.inboundFlowID, Sender: b.getSocket(source, destination), Sequence: b.sequence, Time: toTime(milliseconds)}
	b.outside.AddSends(send)
	return send
}

// passOutbound records a request of web that reaches server from source, and returns the unsent reply.
func (b *outsideBuilder) passOutbound(milliseconds int, source string) history.Send {
	b.sequence++
	request := b.addSend(history.Send{FlowID: outboundFlowID, Sender: web, Sequence: b.sequence}, milliseconds)
	socket := b.getSocket(server, source)
	b.outside.AddDelivery(history.Delivery{Send: request, Time: toTime(milliseconds + 1), Receiver: socket})
	return history.Send{FlowID: outboundFlowID, Sender: socket, Sequence: b.sequence, Reply: true, Time: toTime(milliseconds + 1)}
}

// reusePublicAddress gives publicAddress to foreign at 3 s. The host of db reports neither version.
func (b *outsideBuilder) reusePublicAddress() {
	b.write(acme, 2000, setAccess("db", "10.0.0.11", "", ""), release("public"))
	b.write(other, 3000, reserve("public", publicAddress), admitOutside(), setAccess("foreign", "10.0.0.11", publicAddress, ""))
	b.hosts[2].AddReports(history.Report{Time: toTime(9000), TenantID: other, Version: 2, Host: 2})
}

func (b *outsideBuilder) failUplink(kind simv1.FaultKind, peers ...simv1.Role) {
	b.addFault(&simv1.Fault{Role: simv1.Role_ROLE_GATEWAY, Targets: []string{"gateway-1"}, Kind: kind, PeerRoles: peers}, 5000, 20_000)
}

func TestOutsidePackets(t *testing.T) {
	const public80, gateway = publicAddress + ":80", history.PathGateway
	sources := []simv1.Role{simv1.Role_ROLE_CONTROLLER, simv1.Role_ROLE_FRONTEND}
	for name, testCase := range map[string]struct {
		build             func(*outsideBuilder)
		expectedPromise   Promise
		expectedExemption string
	}{
		"permitted packets in both directions": {build: func(b *outsideBuilder) {
			b.deliver(b.sendInbound(1000, client, public80), db, gateway)
			b.deliver(b.passOutbound(1000, natAddress+":1500"), web, gateway)
			b.passOutbound(2000, natAddress+":1500")
		}},
		"the former tenant receives before the reuse": {build: func(b *outsideBuilder) {
			b.reusePublicAddress()
			b.deliver(b.sendInbound(2500, client, public80), db, gateway)
			b.deliver(b.sendInbound(3500, client, public80), foreign, gateway)
		}},
		"the former tenant receives after the reuse": {expectedPromise: PromiseIsolation, build: func(b *outsideBuilder) {
			b.reusePublicAddress()
			b.deliver(b.sendInbound(3500, client, public80), db, gateway)
		}},
		"the next tenant receives before the reuse": {expectedPromise: PromiseIsolation, build: func(b *outsideBuilder) {
			b.reusePublicAddress()
			b.deliver(b.sendInbound(2500, client, public80), foreign, gateway)
		}},
		"two tenants reserve one address": {expectedPromise: PromiseIsolation, build: func(b *outsideBuilder) {
			b.write(other, 3000, reserve("public", publicAddress))
			b.hosts[2].AddReports(history.Report{Time: toTime(4000), TenantID: other, Version: 2, Host: 2})
		}},
		"a private source leaves": {expectedPromise: PromiseIsolation, build: func(b *outsideBuilder) {
			b.passOutbound(1000, "10.0.0.10:40000")
		}},
		"a source beyond the block leaves": {expectedPromise: PromiseEnforcement, build: func(b *outsideBuilder) {
			b.passOutbound(1000, natAddress+":2048")
		}},
		"blocks overlap": {expectedPromise: PromiseDurability, build: func(b *outsideBuilder) {
			b.write(acme, 1000, setAccess("db", "10.0.0.11", "", natAddress+":2047-3070"))
		}},
		"a mapping changes": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.passOutbound(1000, natAddress+":1500")
			b.passOutbound(2000, natAddress+":1501")
		}},
		"a mapping changes with the block": {build: func(b *outsideBuilder) {
			b.passOutbound(1000, natAddress+":1500")
			b.write(acme, 1500, setAccess("web", "10.0.0.10", "", natAddress+":2048-3071"))
			b.passOutbound(2000, natAddress+":2500")
		}},
		"a mapping changes before the block": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.passOutbound(1000, natAddress+":1500")
			b.passOutbound(2000, natAddress+":1501")
			b.write(acme, 2500, setAccess("web", "10.0.0.10", "", natAddress+":2048-3071"))
		}},
		"a held packet leaves through a later block": {build: func(b *outsideBuilder) {
			b.passOutbound(1000, natAddress+":1500")
			held := b.addSend(history.Send{FlowID: outboundFlowID, Sender: web, Sequence: b.sequence + 1}, 2000)
			b.write(acme, 4000, setAccess("web", "10.0.0.10", "", natAddress+":2048-3071"))
			b.outside.AddDelivery(history.Delivery{Send: held, Time: toTime(4500), Receiver: b.getSocket(server, natAddress+":2500")})
		}},
		"a request enters a block": {expectedPromise: PromiseEnforcement, build: func(b *outsideBuilder) {
			b.deliver(b.sendInbound(1000, client, natAddress+":1500"), web, gateway)
		}},
		"a forged private source arrives": {expectedPromise: PromiseEnforcement, build: func(b *outsideBuilder) {
			b.deliver(b.sendInbound(1000, "10.0.0.10:5000", public80), db, gateway)
		}},
		"a forged public source arrives": {expectedPromise: PromiseEnforcement, build: func(b *outsideBuilder) {
			b.deliver(b.sendInbound(1000, natAddress+":5000", public80), db, gateway)
		}},
		"a packet arrives after its revocation is in force": {expectedPromise: PromiseEnforcement, build: func(b *outsideBuilder) {
			b.write(acme, 1000, deleteRule("open"))
			b.wait(1100, 3)
			b.deliver(b.sendInbound(1200, client, public80), db, gateway)
		}},
		"a request is lost": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.sendInbound(1000, client, public80)
		}},
		"a reply is lost": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.outside.AddSends(b.passOutbound(2000, natAddress+":1500"))
		}},
		"an outbound packet is lost": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.addSend(history.Send{FlowID: outboundFlowID, Sender: web}, 1000)
		}},
		"an outbound packet is lost when a gateway is cut from the others": {expectedExemption: exemptUplinkFault, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION, append(sources, simv1.Role_ROLE_GATEWAY)...)
			b.addSend(history.Send{FlowID: outboundFlowID, Sender: web}, 5500)
		}},
		"an outbound packet is lost when a gateway is cut from the control plane": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION, sources...)
			b.addSend(history.Send{FlowID: outboundFlowID, Sender: web}, 5500)
		}},
		"a host without a session lacks an address that has moved to it": {expectedExemption: exemptHostUnreachable, build: func(b *outsideBuilder) {
			b.addFault(newHostFault(1, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_CONTROL), 1000, 9000)
			b.write(acme, 2000, setAccess("db", "10.0.0.11", "", ""), setAccess("web", "10.0.0.10", publicAddress, ""))
			b.sendInbound(3000, client, public80)
		}},
		"a host without a session loses a packet for its address": {expectedPromise: PromiseAutonomy, build: func(b *outsideBuilder) {
			b.addFault(newHostFault(2, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_CONTROL), 1000, 9000)
			b.sendInbound(3000, client, public80)
		}},
		"an isolated uplink loses a packet before it withdraws": {expectedExemption: exemptUplinkFault, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION)
			b.sendInbound(8000, client, public80)
		}},
		"an isolated uplink never withdraws": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION)
			b.sendInbound(10_000, client, public80)
		}},
		"a stale uplink loses a packet that no change affects": {expectedPromise: PromiseDelivery, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION, sources...)
			b.sendInbound(10_000, client, public80)
		}},
		"a stale uplink lacks a new address": {expectedExemption: exemptUplinkFault, build: func(b *outsideBuilder) {
			b.failUplink(simv1.FaultKind_FAULT_KIND_PARTITION, sources...)
			b.write(acme, 6000, reserve("new", "203.0.113.3"), setAccess("db", "10.0.0.11", "203.0.113.3", ""))
			b.report(2, 7000, 3)
			b.sendInbound(10_000, client, "203.0.113.3:80")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newOutsideBuilder(t)
			testCase.build(b)
			require.NoError(t, b.outside.Close())
			result := b.check()
			expectedViolations := map[Promise]int64{}
			if testCase.expectedPromise != 0 {
				expectedViolations[testCase.expectedPromise] = 1
			}
			require.Equal(t, expectedViolations, result.ViolationsByPromise, "%v", result.Violations)
			if testCase.expectedExemption != "" {
				require.Equal(t, map[string]int64{testCase.expectedExemption: 1}, result.Exemptions)
			} else if testCase.expectedPromise == 0 {
				require.Empty(t, result.Exemptions)
			}
		})
	}
}

// addInboundFlow replaces the inbound flow by one to destination that has replies.
func (b *outsideBuilder) addInboundFlow(protocol simv1.Protocol, destination string) {
	b.inboundFlowID = outboundFlowID + 1
	b.outside.AddFlow(&simv1.Flow{
		Id: b.inboundFlowID, Host: history.OutsideHost, SourceAddress: "198.51.100.1", SourcePort: 5000, DestinationAddress: destination,
		DestinationPort: 80, StartTime: toTime(7000), Protocol: protocol, Echo: true, Handshake: protocol == simv1.Protocol_PROTOCOL_TCP,
	})
}

// passInbound records a request to port 80 of destination that reaches receiver, and returns the reply, which is not yet delivered.
func (b *outsideBuilder) passInbound(milliseconds int, destination string, receiver history.Endpoint) history.Send {
	request := b.sendInbound(milliseconds, client, destination+":80")
	b.deliver(request, receiver, history.PathGateway)
	return b.addSend(history.Send{FlowID: request.FlowID, Sender: receiver, Sequence: request.Sequence, Reply: true}, milliseconds+1)
}

// deliverOutside records that reply reaches the client from port 80 of source.
func (b *outsideBuilder) deliverOutside(reply history.Send, source string) {
	b.outside.AddDelivery(history.Delivery{Send: reply, Time: reply.Time + 1e6, Receiver: b.getSocket(client, source+":80")})
}

// The address moves from db to web at 6 s, which the host of db does not learn. web may not open connections to the outside.
func TestRepliesAreRequiredOnlyFromThePortThatAcceptedTheConnection(t *testing.T) {
	for acceptingPort, expectedViolationCount := range map[history.Endpoint]int{db: 0, web: 1} {
		b := newOutsideBuilder(t)
		b.write(acme, 6000, setAccess("db", "10.0.0.11", "", ""), setAccess("web", "10.0.0.10", publicAddress, ""),
			createRule(&fathomv1.FirewallRule{Name: "closed", Direction: "egress", Action: "deny", RemotePrefixes: []string{"external"}}))
		b.report(1, 6010, 3)
		b.addInboundFlow(simv1.Protocol_PROTOCOL_TCP, publicAddress)
		b.deliverOutside(b.passInbound(7000, publicAddress, acceptingPort), publicAddress)
		b.passInbound(9000, publicAddress, web)
		require.NoError(t, b.outside.Close())
		require.Len(t, b.check().Violations, expectedViolationCount)
	}
}

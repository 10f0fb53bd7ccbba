package checker

import (
	"encoding/binary"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	acme  = 0x101
	other = 0x201
	// endMilliseconds is the length of a built recording.
	endMilliseconds = 100_000
)

// The ports of newBuilder. web and db belong to acme; foreign has the address and the host of db.
var (
	web     = history.Endpoint{TenantID: acme, PortID: 1, Host: 1}
	db      = history.Endpoint{TenantID: acme, PortID: 2, Host: 2}
	foreign = history.Endpoint{TenantID: other, PortID: 3, Host: 2}
)

// toTime converts milliseconds from the start of a built recording to the driver's clock.
func toTime(milliseconds int) int64 {
	return time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano() + int64(milliseconds)*int64(time.Millisecond)
}

// builder writes a history of one driver and three simulators with one host each.
type builder struct {
	t         *testing.T
	directory string
	driver    *history.Writer
	hosts     map[uint32]*history.Writer
	// offsets holds the true offset of each host's clock.
	offsets map[uint32]int64
	// silentHosts holds the hosts that do not report the last version at the end.
	silentHosts map[uint32]bool
	versions    map[uint64]uint64
	sequence    uint32
	options     Options
}

// newBuilder returns a history in which both tenants are at version 1, and flow 1 is UDP from web to port 53 of db.
func newBuilder(t *testing.T) *builder { return newBuilderWithFeatureVersion(t, 0) }

func newBuilderWithFeatureVersion(t *testing.T, featureVersion uint32) *builder {
	b := &builder{
		t: t, directory: t.TempDir(), hosts: map[uint32]*history.Writer{}, offsets: map[uint32]int64{},
		silentHosts: map[uint32]bool{}, versions: map[uint64]uint64{},
	}
	var err error
	b.driver, err = history.Create(b.directory, &simv1.Header{Source: "driver"})
	require.NoError(t, err)
	for host := uint32(1); host <= 3; host++ {
		b.hosts[host], err = history.Create(b.directory, &simv1.Header{
			Source:         fmt.Sprint("simhost-", host),
			StartTime:      toTime(0),
			FirstHost:      host,
			HostCount:      1,
			FeatureVersion: featureVersion,
		})
		require.NoError(t, err)
	}
	createTenant := change{operation: &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}},
	}}
	b.write(acme, -100, createTenant, createPort("web", web, "10.0.0.10"), createPort("db", db, "10.0.0.11"))
	b.write(other, -100, createTenant, createPort("foreign", foreign, "10.0.0.11"))
	for _, port := range []history.Endpoint{web, db, foreign} {
		b.hosts[port.Host].AddReports(history.Report{
			Time:     toTime(0),
			TenantID: port.TenantID,
			Version:  1,
			Host:     port.Host,
			Initial:  true,
		})
	}
	b.addFlow(1, "10.0.0.11")
	return b
}

func (b *builder) addFlow(flowID uint64, destination string) {
	b.hosts[1].AddFlow(&simv1.Flow{
		Id: flowID, Host: 1, PortId: web.PortID, SourceAddress: "10.0.0.10", DestinationAddress: destination,
		Protocol: simv1.Protocol_PROTOCOL_UDP, SourcePort: 40000, DestinationPort: 53,
	})
}

// change is an operation with its result.
type change struct {
	operation *fathomv1.Operation
	port      *fathomv1.Port
	// publicAddress replaces port as the result.
	publicAddress *fathomv1.PublicAddress
}

func createPort(name string, port history.Endpoint, address string) change {
	request := &fathomv1.CreatePort{Name: name, Host: fmt.Sprint("host-", port.Host), Tags: []string{name}}
	return change{
		operation: &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: request}},
		port:      &fathomv1.Port{Id: port.PortID, Addresses: []string{address}},
	}
}

func deletePort(name string) change {
	return change{
		operation: &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}},
	}
}

func movePort(name, host string) change {
	return change{
		operation: &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: name, Host: host}}},
	}
}

func createRule(rule *fathomv1.FirewallRule) change {
	return change{operation: &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}}
}

func deleteRule(name string) change {
	return change{
		operation: &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}},
	}
}

func createRoute(name, prefix, nextHop string) change {
	return change{operation: &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateRoute{CreateRoute: &fathomv1.Route{Name: name, Prefix: prefix, NextHop: nextHop}},
	}}
}

// denyIngress returns a rule that denies everything to the ports that have tag.
func denyIngress(tag string) change {
	return createRule(&fathomv1.FirewallRule{
		Name:       "deny-" + tag,
		Direction:  "ingress",
		Action:     "deny",
		TargetTags: []string{tag},
	})
}

func buildWrite(tenantID, version uint64, milliseconds int, changes ...change) *simv1.Write {
	write := &simv1.Write{
		DueTime: toTime(milliseconds), InvokeTime: toTime(milliseconds), ReturnTime: toTime(milliseconds + 5),
		Outcome: simv1.Outcome_OUTCOME_SAVED, TenantId: tenantID, Version: version,
	}
	for _, entry := range changes {
		write.Operations = append(write.Operations, entry.operation)
		result := &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Port{Port: entry.port}}
		if entry.publicAddress != nil {
			result.Resource = &fathomv1.OperationResult_PublicAddress{PublicAddress: entry.publicAddress}
		}
		write.Results = append(write.Results, result)
	}
	return write
}

// write records the tenant's next version.
func (b *builder) write(tenantID uint64, milliseconds int, changes ...change) {
	b.versions[tenantID]++
	b.driver.AddWrite(buildWrite(tenantID, b.versions[tenantID], milliseconds, changes...))
}

func (b *builder) writeUnsaved(milliseconds int, outcome simv1.Outcome) {
	b.driver.AddWrite(&simv1.Write{
		InvokeTime: toTime(milliseconds),
		ReturnTime: toTime(milliseconds + 5),
		Outcome:    outcome,
		TenantId:   acme,
	})
}

func (b *builder) read(milliseconds int, read *simv1.Read) {
	read.InvokeTime = toTime(milliseconds)
	read.ReturnTime = toTime(milliseconds + 1)
	read.TenantId = acme
	b.driver.AddRead(read)
}

// wait records an answer of WaitForVersion for acme that names pendingHosts.
func (b *builder) wait(milliseconds int, version uint64, pendingHosts ...uint32) {
	b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: &simv1.Wait{
		InvokeTime: toTime(milliseconds - 1), ReturnTime: toTime(milliseconds), TenantId: acme, Version: version,
		InForce: len(pendingHosts) == 0, PendingHosts: pendingHosts, PendingHostCount: uint32(len(pendingHosts)),
	}}})
}

func (b *builder) report(host uint32, milliseconds int, version uint64) {
	b.hosts[host].AddReports(history.Report{
		Time:     toTime(milliseconds) + b.offsets[host],
		TenantID: acme,
		Version:  version,
		Host:     host,
	})
}

// send records the next request of flow 1, which is lost unless it is passed to deliver.
func (b *builder) send(milliseconds int) history.Send {
	b.sequence++
	return b.addSend(history.Send{FlowID: 1, Sender: web, Sequence: b.sequence}, milliseconds)
}

func (b *builder) addSend(send history.Send, milliseconds int) history.Send {
	send.Time = toTime(milliseconds) + b.offsets[send.Sender.Host]
	b.hosts[send.Sender.Host].AddSends(send)
	return send
}

// reply delivers request to db, and records db's reply.
func (b *builder) reply(request history.Send, milliseconds int) history.Send {
	b.deliver(request, db, history.PathGateway)
	return b.addSend(history.Send{
		FlowID:   request.FlowID,
		Sender:   db,
		Sequence: request.Sequence,
		Reply:    true,
	}, milliseconds)
}

// deliver records the delivery of send after 1 ms.
func (b *builder) deliver(send history.Send, receiver history.Endpoint, path history.Path) {
	deliveryTime := send.Time - b.offsets[send.Sender.Host] + int64(time.Millisecond) + b.offsets[receiver.Host]
	b.hosts[receiver.Host].AddDelivery(history.Delivery{Send: send, Time: deliveryTime, Receiver: receiver, Path: path})
}

func (b *builder) addFault(fault *simv1.Fault, startMilliseconds, endMilliseconds int) {
	fault.StartTime = toTime(startMilliseconds)
	fault.EndTime = toTime(endMilliseconds)
	b.driver.AddFault(fault)
}

func newHostFault(host uint32, kind simv1.FaultKind, plane simv1.Plane) *simv1.Fault {
	return &simv1.Fault{Role: simv1.Role_ROLE_HOST, Hosts: []uint32{host}, Kind: kind, Plane: plane}
}

// check ends the history at endMilliseconds and judges it.
func (b *builder) check() *Result {
	require.NoError(b.t, b.driver.Close())
	for host, writer := range b.hosts {
		if !b.silentHosts[host] {
			b.report(host, endMilliseconds-10, b.versions[acme])
		}
		require.NoError(b.t, writer.Close())
	}
	files, err := history.ListFiles(b.directory)
	require.NoError(b.t, err)
	for _, file := range files {
		b.replaceEndTime(file, toTime(endMilliseconds))
	}
	result, err := Check(b.directory, b.options)
	require.NoError(b.t, err)
	// Every test also shows that the verdict does not depend on the number of partitions.
	partitioned, err := Check(b.directory, Options{MemoryBytes: 8000})
	require.NoError(b.t, err)
	require.Greater(b.t, countPartitions(files, 8000), 1)
	require.Equal(b.t, result, partitioned)
	return result
}

// replaceEndTime rewrites the end block of file from the format's specification.
func (b *builder) replaceEndTime(file history.File, endTime int64) {
	content, err := os.ReadFile(file.Path)
	require.NoError(b.t, err)
	lastBlock := 0
	for offset := 8; offset < len(content); offset += 5 + int(binary.BigEndian.Uint32(content[offset+1:])) {
		lastBlock = offset
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(b.t, err)
	payload := encoder.EncodeAll(binary.AppendVarint(nil, endTime), nil)
	content = binary.BigEndian.AppendUint32(content[:lastBlock+1], uint32(len(payload)))
	require.NoError(b.t, os.WriteFile(file.Path, append(content, payload...), 0o644))
}

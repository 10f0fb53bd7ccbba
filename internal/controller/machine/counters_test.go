package machine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// idIssuer is a system shard and a tenant shard whose entries have a chosen time and feature version.
type idIssuer struct {
	t       *testing.T
	system  *System
	tenants *Tenants
	version feature.Version
}

func newIDIssuer(t *testing.T, version feature.Version) *idIssuer {
	return &idIssuer{t, NewSystem(2, &countingPublisher{}), NewTenants(1, 2, &countingPublisher{}), version}
}

// clone returns the state that a disk image taken now would hold.
func (i *idIssuer) clone() *idIssuer {
	clone := newIDIssuer(i.t, i.version)
	require.NoError(i.t, clone.system.Restore(i.system.position, bytes.NewReader(encodeSnapshot(i.t, i.system))))
	require.NoError(i.t, clone.tenants.Restore(i.tenants.position, bytes.NewReader(encodeSnapshot(i.t, i.tenants))))
	return clone
}

func (i *idIssuer) applySystemCommand(now time.Time, command *commandv1.SystemCommand) *commandv1.Result {
	command.FeatureVersion = uint32(i.version)
	command.Header = NewHeader("", fmt.Sprint(i.system.position.Index), nil, 1)
	encoded, err := command.MarshalVT()
	require.NoError(i.t, err)
	entries := []raftnode.Entry{{Index: i.system.position.Index + 1, Time: now, Command: encoded}}
	i.system.Apply(entries)
	return entries[0].Result.(*commandv1.Result)
}

// issueIDs creates a tenant, a port, a host and a token at the time now, and returns their IDs.
func (i *idIssuer) issueIDs(now time.Time) []uint64 {
	number := i.tenants.position.Index + 1
	name := fmt.Sprint("name-", number)
	creation := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}
	operations := []*fathomv1.Operation{{Kind: creation}, newPortCreation("web", "")}
	request, err := (&fathomv1.WriteRequest{Tenant: name, Operations: operations}).MarshalVT()
	require.NoError(i.t, err)
	write := &commandv1.Write{Header: NewHeader(name, name, request, 1), Request: request}
	command, err := (&commandv1.TenantCommand{FeatureVersion: uint32(i.version), Writes: []*commandv1.Write{write}}).
		MarshalVT()
	require.NoError(i.t, err)
	entries := []raftnode.Entry{{Index: number, Time: now, Command: command}}
	i.tenants.Apply(entries)
	written := entries[0].Result.(*TenantCommandResult).Writes[0].GetWrite()
	hosts := []*fathomv1.HostEnrollment{{Name: name, UnderlayAddress: fmt.Sprintf("192.0.2.%d:6081", number)}}
	enrolled := i.applySystemCommand(now, &commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: &fathomv1.EnrollHostsRequest{Hosts: hosts}},
	})
	created := i.applySystemCommand(now, &commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: name}},
	})
	return []uint64{
		written.TenantId, written.Results[len(written.Results)-1].GetPort().Id,
		enrolled.Enrollment.Hosts[0].Id, created.Token.Token.Id,
	}
}

func TestLostHistoryReissuesNoID(t *testing.T) {
	now := time.Now()
	for name, timesBeforeImage := range map[string][]time.Time{
		"erased":                              nil,
		"rolled back":                         {now},
		"rolled back after a clock was ahead": {now.Add(230 * 24 * time.Hour), now},
	} {
		t.Run(name, func(t *testing.T) {
			original := newIDIssuer(t, feature.Latest)
			for _, entryTime := range timesBeforeImage {
				original.issueIDs(entryTime)
			}
			image := original.clone()
			var lostIDs []uint64
			for second := range 10 {
				lostIDs = original.issueIDs(now.Add(time.Duration(second) * time.Second))
			}
			for index, id := range image.issueIDs(now.Add(10 * time.Second)) {
				require.Greater(t, id, lostIDs[index], "ID at index %d", index)
			}
		})
	}
}

func TestIDsOfFeatureVersion2IgnoreTheTime(t *testing.T) {
	require.Equal(t,
		newIDIssuer(t, feature.Version2).issueIDs(time.Now()),
		newIDIssuer(t, feature.Version2).issueIDs(time.Now().Add(time.Hour)))
}

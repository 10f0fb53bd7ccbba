package machine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// Each directory of testdata holds what one release wrote: a data directory with snapshots
// and later log entries, a backup, and their state. Never change one; add another with
//
//	go test ./internal/controller/machine -run TestGoldenData -create-golden format-N
var goldenNameToCreate = flag.String("create-golden", "", "name of a directory to add to testdata")

const (
	lastGoldenQuotaField = 5
	goldenMemberName     = "controller-1"
	testTimeout          = 30 * time.Second
)

var goldenBootstrap = raftnode.Bootstrap{
	ClusterID:  "golden",
	ShardCount: 2,
	Members:    []raftnode.Member{{Name: goldenMemberName, PeerAddress: "127.0.0.1:7401"}},
}

// The commands run once before the snapshots and once after, with # replaced by 1 and 2.
var (
	goldenSystemCommands = []string{
		`enroll_hosts {hosts {name: "host-#a" underlay_address: "192.0.2.#:6081"} hosts {name: "host-#b" underlay_address: "[2001:db8::#]:6081"}
		               hosts {name: "host-#c" underlay_address: "192.0.2.1#:6081"}}`,
		`update_host {name: "host-#c" fence: true}`,
		`create_token {name: "revoked-#"}`,
		`revoke_token_name: "revoked-#"`,
		`create_token {name: "token-#" tenant: "tenant-1" tenant_id: 257}`,
	}
	goldenWrites = []string{
		`operations {create_tenant {subnets: ["10.0.0.0/16", "fd00::/64"] quota {max_ports: 50}}}`,
		`operations {create_port {name: "web" host: "host-#a" tags: ["a", "b", "c", "d", "e"]}}
		 operations {create_port {name: "nat" host: "host-#a" addresses: ["10.0.0.8", "10.0.0.9"] mac: "02:00:00:00:00:99" ip_forwarding: true}}
		 operations {create_port {name: "deleted"}}`,
		`operations {create_rule {name: "no-ssh" direction: "egress" action: "deny" priority: 7 protocol: "tcp" ports: ["22", "80-90"]
		                          remote_prefixes: ["10.0.0.0/8", "fd00::/8"] remote_tags: "a" target_tags: "f"}}
		 operations {create_route {name: "egress" prefix: "0.0.0.0/0" next_hop: "nat"}}
		 operations {create_route {name: "orphan" prefix: "::/0" next_hop: "deleted"}}`,
		`operations {move_port {name: "web" host: "host-#b"}} operations {delete_port {name: "deleted"}}`,
		`operations {delete_port {name: "missing"}}`,
	}
	goldenRounds = []string{"1", "2"}
)

// goldenNode is a cluster of one member.
type goldenNode struct {
	*raftnode.Node
	t       *testing.T
	system  *System
	tenants *Tenants
	stop    func()
}

func startGoldenNode(t *testing.T, dataDirectory string, snapshotThreshold uint64) *goldenNode {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(auth.RoleController, goldenMemberName)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &goldenNode{t: t, system: NewSystem(2, &countingPublisher{}), tenants: NewTenants(1, 2, &countingPublisher{})}
	n.tenants.Audit, err = audit.Open(nil, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, n.tenants.Audit.Close()) })
	n.Node, err = raftnode.New(raftnode.Config{
		Credentials: credentials, DataDirectory: dataDirectory, Bootstrap: goldenBootstrap, Listener: listener,
		StateMachines: []raftnode.StateMachine{
			n.system, n.tenants,
		}, SnapshotThreshold: snapshotThreshold, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var runner sync.WaitGroup
	runner.Go(func() { assert.NoError(t, n.Run(ctx)) })
	n.stop = func() {
		cancel()
		runner.Wait()
	}
	t.Cleanup(n.stop)
	require.EventuallyWithT(
		t, func(collect *assert.CollectT) { require.Empty(collect, n.Status().WaitReason) }, testTimeout,
		10*time.Millisecond,
	)
	return n
}

func (n *goldenNode) proposeCommand(shardIndex int, command interface{ MarshalVT() ([]byte, error) }) any {
	encoded, err := command.MarshalVT()
	require.NoError(n.t, err)
	result, err := n.Propose(n.t.Context(), shardIndex, encoded)
	require.NoError(n.t, err)
	return result.Value
}

// runCommands returns the results of a round. Its request IDs are fixed, so a second run is a retry.
func (n *goldenNode) runCommands(round string) (results []*commandv1.Result) {
	for index, text := range goldenSystemCommands {
		command := &commandv1.SystemCommand{}
		require.NoError(n.t, prototext.Unmarshal([]byte(strings.ReplaceAll(text, "#", round)), command))
		command.FeatureVersion = uint32(feature.Latest)
		command.Header = NewHeader(round, fmt.Sprint(index), nil, 1)
		results = append(results, n.proposeCommand(0, command).(*commandv1.Result))
	}
	for index, text := range goldenWrites {
		request := &fathomv1.WriteRequest{}
		require.NoError(n.t, prototext.Unmarshal([]byte(strings.ReplaceAll(`tenant: "tenant-#" `+text, "#", round)),
			request))
		encoded, err := request.MarshalVT()
		require.NoError(n.t, err)
		write := &commandv1.Write{Header: NewHeader(request.Tenant, fmt.Sprint(index), encoded, 1), Request: encoded}
		n.system.Read(func(state SystemState) { write.HostIds, err = state.Registry.ResolveHosts(request.Operations) })
		require.NoError(n.t, err)
		command := &commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{write}}
		results = append(results, n.proposeCommand(1, command).(*TenantCommandResult).Writes...)
	}
	return results
}

// describeState returns, as JSON, all state that a new epoch does not change.
func (n *goldenNode) describeState() []byte {
	described := map[string]any{}
	describePage := func(items any, _ string, err error) any {
		require.NoError(n.t, err)
		return items
	}
	n.system.Read(func(state SystemState) {
		described["hosts"] = describePage(state.Registry.ListHosts(catalog.Page{}))
		described["tokens"] = state.Tokens.List(0, input.MaxPageSize)
		described["packet_keys"] = state.Registry.Replica().PacketKeys().GetKeys()
	})
	for _, round := range goldenRounds {
		name := "tenant-" + round
		n.tenants.Read(func(state TenantState) {
			tenant, err := state.Catalog.GetTenant(name)
			require.NoError(n.t, err)
			page, err := n.tenants.Audit.ReadPage(&commandv1.AuditQuery{TenantId: tenant.Id, Limit: input.MaxPageSize})
			require.NoError(n.t, err)
			var auditRecords []string
			for _, entry := range page.Entries {
				record, err := audit.DescribeEntry(entry)
				require.NoError(n.t, err)
				auditRecords = append(auditRecords,
					fmt.Sprint(record.Version, entry.UnixMs, record.TokenId, record.OperationCount,
						" ", record.Operation))
			}
			// The stored states lack the quotas of the kinds that later releases add.
			for field := range tenant.Quota.ProtoReflect().Range {
				if field.Number() > lastGoldenQuotaField {
					tenant.Quota.ProtoReflect().Clear(field)
				}
			}
			described[name] = map[string]any{
				"id":         tenant.Id,
				"quota":      tenant.Quota,
				"audit":      auditRecords,
				"departures": n.tenants.Departures.ListHosts(tenant.Id),
				"subnets":    describePage(state.Catalog.ListSubnets(name, catalog.Page{})),
				"ports":      describePage(state.Catalog.ListPorts(name, catalog.Page{})),
				"rules":      describePage(state.Catalog.ListRules(name, catalog.Page{})),
				"routes":     describePage(catalog.ListResources[fathomv1.Route](state.Catalog, name, catalog.Page{})),
			}
		})
		described["retries-"+round] = n.runCommands(round)
	}
	encoded, err := json.MarshalIndent(described, "", " ")
	require.NoError(n.t, err)
	return encoded
}

func createGoldenData(t *testing.T, directory string) {
	require.NoError(t, os.Mkdir(directory, 0o755))
	dataDirectory := filepath.Join(directory, "controller")
	n := startGoldenNode(t, dataDirectory, 1)
	secret := &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: bytes.Repeat([]byte{1},
		catalog.PacketKeyLength)}
	n.proposeCommand(0, &commandv1.SystemCommand{FeatureVersion: uint32(feature.Latest), Kind: secret})
	n.runCommands(goldenRounds[0])
	// Each shard takes a snapshot at its next poll.
	time.Sleep(time.Second)
	n.stop()

	n = startGoldenNode(t, dataDirectory, raftnode.DefaultSnapshotThreshold)
	n.runCommands(goldenRounds[1])
	var backup bytes.Buffer
	require.NoError(t, n.Backup(t.Context(), &backup))
	require.NoError(t, errors.Join(
		os.WriteFile(filepath.Join(directory, "backup"), backup.Bytes(), 0o644),
		os.WriteFile(filepath.Join(directory, "state.json"), n.describeState(), 0o644)))
	n.stop()
}

func TestGoldenData(t *testing.T) {
	if *goldenNameToCreate != "" {
		createGoldenData(t, filepath.Join("testdata", *goldenNameToCreate))
	}
	directories, _ := filepath.Glob("testdata/format-*")
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		requireState := func(t *testing.T, dataDirectory string) {
			expected, err := os.ReadFile(filepath.Join(directory, "state.json"))
			require.NoError(t, err)
			require.JSONEq(
				t, string(expected),
				string(startGoldenNode(t, dataDirectory, raftnode.DefaultSnapshotThreshold).describeState()),
			)
		}
		t.Run(filepath.Base(directory)+"/data_directory", func(t *testing.T) {
			dataDirectory := t.TempDir()
			require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(directory, "controller"))))
			requireState(t, dataDirectory)
		})
		t.Run(filepath.Base(directory)+"/backup", func(t *testing.T) {
			backup, err := os.ReadFile(filepath.Join(directory, "backup"))
			require.NoError(t, err)
			config := raftnode.RestoreConfig{
				Name:          goldenMemberName,
				DataDirectory: t.TempDir(),
				Bootstrap:     goldenBootstrap,
			}
			_, err = raftnode.Restore(config, bytes.NewReader(backup))
			require.NoError(t, err)
			requireState(t, config.DataDirectory)
		})
	}
}

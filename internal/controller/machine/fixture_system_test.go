package machine

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// testSystem is a system shard whose commands have a chosen feature version. Its clones share its clock.
type testSystem struct {
	*History
	t       *testing.T
	version feature.Version
	clock   *time.Time
}

func newTestSystem(t *testing.T, version feature.Version) *testSystem {
	s := &testSystem{History: NewOfflineSystem(), t: t, version: version, clock: new(time.Unix(1_800_000_000, 0))}
	s.applyCommand(&commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: []byte(generateSecret())},
	})
	return s
}

func generateSecret() string { return rand.Text()[:catalog.PacketKeyLength] }

func (s *testSystem) advanceClock() time.Time {
	*s.clock = s.clock.Add(time.Second)
	return *s.clock
}

func (s *testSystem) applyCommand(command *commandv1.SystemCommand) *commandv1.Result {
	command.FeatureVersion = uint32(s.version)
	encoded, err := command.MarshalVT()
	require.NoError(s.t, err)
	entries := []raftnode.Entry{{Index: s.position.Index + 1, Time: s.advanceClock(), Command: encoded}}
	s.Apply(entries)
	result, _ := entries[0].Result.(*commandv1.Result)
	return result
}

// runCommand applies a command in text format, which must succeed.
func (s *testSystem) runCommand(format string, arguments ...any) *commandv1.Result {
	command := new(commandv1.SystemCommand)
	require.NoError(s.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), command))
	command.Header = NewHeader("", rand.Text(), nil, 0)
	result := s.applyCommand(command)
	require.Nil(s.t, result.Error)
	return result
}

func (s *testSystem) enrollHost(number int) uint64 {
	return s.runCommand(`enroll_hosts {hosts {name: "host-%[1]d" underlay_address: "192.0.2.1:%[1]d"}}`, number).
		Enrollment.Hosts[0].Id
}

func (s *testSystem) deleteHost(id uint64) {
	host, _ := s.registry.Replica().Host(id)
	s.runCommand(`update_host {name: %q cordoned: true}`, host.Name)
	s.runCommand(`delete_host {name: %q host_id: %d registry_index: %d}`, host.Name, id, s.position.Index)
}

func (s *testSystem) advanceKeys(stepCount int) {
	for range stepCount {
		s.runCommand(`packet_key_step {step: %q key_set_version: %d secret: %q}`,
			GetNextKeyStep(s.registry), s.getKeySet().Version, generateSecret())
	}
}

// clone returns the state that a backup taken now would hold.
func (s *testSystem) clone() *testSystem {
	clone := *s
	clone.History = NewOfflineSystem()
	require.NoError(s.t, clone.Restore(s.position, bytes.NewReader(encodeSnapshot(s.t, s))))
	return &clone
}

func (s *testSystem) buildPayload(discarded ...*History) []byte {
	revocations, err := s.CollectRevocations(discarded...)
	require.NoError(s.t, err)
	payload, err := revocations.MarshalVT()
	require.NoError(s.t, err)
	return payload
}

// prepareRestore returns the data directory of a restore from s whose epoch has not started.
func (s *testSystem) prepareRestore(discarded ...*History) *testSystem {
	restored := s.clone()
	restored.prepareRecovery(discarded...)
	return restored
}

func (s *testSystem) prepareRecovery(discarded ...*History) {
	var payloads [][]byte
	if len(discarded) > 0 {
		payloads = append(payloads, s.buildPayload(discarded...))
	}
	s.LoadPendingEpoch(uint64(s.advanceClock().UnixMicro()), payloads)
}

func (s *testSystem) startPendingEpoch() *testSystem {
	if s.GetEpoch() > s.position.Epoch {
		s.StartEpoch(raftnode.Position{Epoch: s.GetEpoch(), Index: s.position.Index + 1})
	}
	return s
}

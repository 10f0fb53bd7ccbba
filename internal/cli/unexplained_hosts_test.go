package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

func TestRestoreNamesTheHostsOfAnOldBackupThatTheDirectoryLacks(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	clusterID := requireSuccess(t, "status", `{}`)["cluster_id"].(string)
	require.NoError(t, cluster.Stop(restoredController))
	command := &commandv1.SystemCommand{}
	require.NoError(t, prototext.Unmarshal([]byte(`enroll_hosts {hosts {name: "absent" underlay_address: "192.0.2.1:6081"}}`), command))
	command.Header, command.FeatureVersion = machine.NewHeader("", "first", nil, 0), uint32(feature.Version3)
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	loadBackup := func(system raftnode.StateMachine) error {
		system.Apply([]raftnode.Entry{{Index: 1, Time: time.Now().Add(-time.Hour), Command: encoded}})
		return nil
	}

	revocations := &revocationImport{directories: []string{restoredDirectory}, refusesLostRevocations: true}
	_, err = revocations.buildPayload(clusterID, loadBackup)
	require.ErrorContains(t, err, "would return unfenced: absent; add --accept-lost-revocations")
}

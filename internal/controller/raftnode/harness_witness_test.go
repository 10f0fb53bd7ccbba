package raftnode

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

// recordFile is the record in one process's credentials directory.
type recordFile struct{ credentials *auth.Credentials }

func (c *testCluster) newRecordFile() *recordFile {
	directory := c.t.TempDir()
	credentials, err := c.authority.IssueCredentials(auth.RoleGateway, "owner")
	require.NoError(c.t, err)
	require.NoError(c.t, credentials.Save(directory))
	credentials, err = auth.LoadCredentials(directory, auth.RoleGateway)
	require.NoError(c.t, err)
	return &recordFile{credentials}
}

func (f *recordFile) getPath() string {
	return filepath.Join(f.credentials.Directory(), witness.FileName)
}

func (f *recordFile) openStore() *witness.Store { return witness.OpenStore(f.credentials) }

// replaceRecord erases the file if record is nil.
func (f *recordFile) replaceRecord(record *witnessv1.Record) {
	_ = os.Remove(f.getPath()) // The file may not exist.
	store := f.openStore()
	store.ApplyUpdate(&witnessv1.State{Incarnation: store.GetState().Incarnation, Record: record})
}

// testWitnesses are gateways that every node reaches while they run.
type testWitnesses struct {
	mutex     sync.Mutex
	processes []*testWitness
}

type testWitness struct {
	name string
	file *recordFile
	// store is nil while the process is stopped. testWitnesses.mutex guards it.
	store *witness.Store
	// progress survives restarts. testWitnesses.mutex guards it.
	progress *witnessv1.Progress
}

func (c *testCluster) addWitness() *testWitness {
	c.witnesses.mutex.Lock()
	defer c.witnesses.mutex.Unlock()
	added := &testWitness{name: fmt.Sprint("gateway/gateway-", len(c.witnesses.processes)+1), file: c.newRecordFile()}
	added.store = added.file.openStore()
	c.witnesses.processes = append(c.witnesses.processes, added)
	return added
}

func (w *testWitnesses) setRunning(isRunning bool, processes ...*testWitness) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, process := range processes {
		process.store = nil
		if isRunning {
			process.store = process.file.openStore()
		}
	}
}

// eraseRecords restarts processes without their records.
func (w *testWitnesses) eraseRecords(processes ...*testWitness) {
	w.setRunning(false, processes...)
	for _, process := range processes {
		process.file.replaceRecord(nil)
		process.progress = nil
	}
	w.setRunning(true, processes...)
}

func (w *testWitnesses) listReachable() (reachable []witness.Witness) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, process := range w.processes {
		if process.store == nil {
			continue
		}
		sendUpdate := func(update *witnessv1.State) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if process.store != nil {
				process.store.ApplyUpdate(update)
			}
		}
		sendProgress := func(progress *witnessv1.Progress) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if process.store != nil {
				process.progress = witness.MergeProgress(process.progress, progress)
			}
		}
		reachable = append(reachable, witness.Witness{
			Name: process.name, State: process.store.GetState(), SendUpdate: sendUpdate,
			Progress: process.progress, SendProgress: sendProgress,
		})
	}
	return reachable
}

// waitForWitnesses waits until the running witnesses are those that nodes name, and all hold the current record.
func (c *testCluster) waitForWitnesses(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil(func() error {
		reachable := c.witnesses.listReachable()
		expectedNames := slices.Sorted(slices.Values(chooseWitnesses(reachable)))
		for _, n := range nodes {
			membership := n.getProcess().cluster.Load().Membership
			current := newWitnessRecord(membership)
			current.Index = n.getProcess().ShardStatus(systemShard).Applied.Index
			records := []*witnessv1.Record{n.getProcess().config.Witnesses.Store.GetState().Record}
			for _, holder := range reachable {
				records = append(records, holder.State.Record)
			}
			if witness.CompareRecords(slices.MinFunc(records, witness.CompareRecords), current) < 0 ||
				!isWitnessed(membership) || !slices.Equal(expectedNames, slices.Sorted(slices.Values(current.WitnessNames))) {
				return fmt.Errorf("%s has the witnesses %v, expected %q", n.member.Name, membership.Witnesses, expectedNames)
			}
		}
		return nil
	})
}

// machineImage is a node's data directory and the record beside its credentials.
type machineImage struct {
	disk   *vfs.MemFS
	record *witnessv1.Record
}

func (n *testNode) takeImage() machineImage {
	return machineImage{disk: n.copyDisk(), record: n.recordFile.openStore().GetState().Record}
}

// loadImage requires that n is stopped.
func (n *testNode) loadImage(image machineImage) {
	n.disk = image.disk.CrashClone(vfs.CrashCloneCfg{})
	n.recordFile.replaceRecord(image.record)
}

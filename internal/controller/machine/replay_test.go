package machine

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// Each line of testdata/replay.txt names a random log of feature versions 1 to 4, and has the digests that release
// 563cfc69 computes for it. To compare more logs, copy this file and random_log_test.go into that release's source, so
// both must compile there. Run the test there with -write-replay-digests and then here, both with the same -replay-file.
var (
	replayFilePath      = flag.String("replay-file", "testdata/replay.txt", "logs to replay, with their digests")
	writesReplayDigests = flag.Bool("write-replay-digests", false, "replace the digests in -replay-file")
)

const (
	replayLogFormat      = "seed=%d names=%d entries=%d"
	lastReplayedVersion  = feature.Version4
	entriesPerReplayStep = 200
)

// replay applies a random log to a controller, and its feed to a replica. It hashes everything that they return or store.
type replay struct {
	t       *testing.T
	log     randomLog
	tenants *Tenants
	replica *model.Shard
	now     time.Time

	resultDigest, feedDigest, snapshotDigest hash.Hash
	savedCount                               int
}

func (*replay) Reset(int, int, uint64, uint64) {}

func (r *replay) Publish(_ int, _ uint64, records []*feed.Record) {
	for _, record := range records {
		r.savedCount++
		r.feedDigest.Write(record.Data)
		change := &statev1.Change{}
		require.NoError(r.t, change.UnmarshalVT(record.Data))
		require.NoError(r.t, r.replica.Apply(change, &model.Delta{}))
	}
}

func (r *replay) hashMessage(digest hash.Hash, message interface{ MarshalVT() ([]byte, error) }) {
	encoded, err := message.MarshalVT()
	require.NoError(r.t, err)
	fmt.Fprintf(digest, "%d:%s", len(encoded), encoded)
}

func (r *replay) applyEntry(version feature.Version) {
	command := &commandv1.TenantCommand{FeatureVersion: uint32(version)}
	for range 1 + r.log.IntN(3) {
		write := r.log.drawWrite(r.t, r.tenants.catalog)
		if r.log.IntN(10) > 0 {
			command.Writes = append(command.Writes, write)
			continue
		}
		request := &fathomv1.WriteRequest{DryRun: true}
		require.NoError(r.t, request.UnmarshalVT(write.Request))
		r.hashMessage(r.resultDigest, r.tenants.DryRun(write, request, version))
	}
	encoded, err := command.MarshalVT()
	require.NoError(r.t, err)
	r.now = r.now.Add(time.Duration(r.log.IntN(400)) * time.Millisecond)
	entries := []raftnode.Entry{{Index: r.tenants.position.Index + 1, Time: r.now, Command: encoded}}
	// The timing of freeDeletedTenants would decide the order of ports in a snapshot.
	r.tenants.isFreeingMemory = true
	r.tenants.Apply(entries)
	r.tenants.catalog.RunDeferredWork()
	for _, result := range entries[0].Result.(*TenantCommandResult).Writes {
		r.hashMessage(r.resultDigest, result)
		for _, written := range result.GetWrite().GetResults() {
			r.log.routesByName[written.GetRoute().GetName()] = written.GetRoute()
		}
	}
	fmt.Fprint(r.feedDigest, r.tenants.hash.value)
}

// hasOnlyLineage reports whether chunk has AuditLog.lineage_ends and nothing else. The last release skips that field, and
// no command depends on it. It is found by its name, because that release does not declare it.
func hasOnlyLineage(chunk *commandv1.SnapshotChunk) bool {
	if len(chunk.AuditLogs) != 1 {
		return false
	}
	remaining := chunk.CloneVT()
	log := remaining.AuditLogs[0].ProtoReflect()
	field := log.Descriptor().Fields().ByName("lineage_ends")
	if field == nil || !log.Has(field) {
		return false
	}
	log.Clear(field)
	return remaining.EqualVT(&commandv1.SnapshotChunk{AuditLogs: []*commandv1.AuditLog{{}}})
}

// hashSnapshot sorts the lists that a snapshot has in the order of a Go map.
func (r *replay) hashSnapshot(snapshot []byte) {
	var departures []string
	for reader := bufio.NewReader(bytes.NewReader(snapshot)); ; {
		chunk, err := readChunk(reader)
		if errors.Is(err, io.EOF) {
			slices.Sort(departures)
			fmt.Fprint(r.snapshotDigest, departures)
			return
		}
		require.NoError(r.t, err)
		if hasOnlyLineage(chunk) {
			continue
		}
		catalogChunk := &statev1.CatalogChunk{}
		require.NoError(r.t, catalogChunk.UnmarshalVT(chunk.Catalog))
		// The address releases may differ between replicas, and no log entry depends on them.
		if len(catalogChunk.AddressReleases) > 0 {
			continue
		}
		catalogChunk.HasAllReleases = false
		slices.SortFunc(catalogChunk.Settings, func(a, b *statev1.TenantSettings) int { return cmp.Compare(a.TenantId, b.TenantId) })
		for _, departure := range chunk.Departures {
			departures = append(departures, fmt.Sprint(departure.Index, departure.TenantId, departure.HostId))
		}
		chunk.Catalog, chunk.Departures = nil, nil
		r.hashMessage(r.snapshotDigest, chunk)
		r.hashMessage(r.snapshotDigest, catalogChunk)
	}
}

// takeSnapshots hashes both snapshots, and sometimes continues from them or starts an epoch.
func (r *replay) takeSnapshots() {
	snapshot := encodeSnapshot(r.t, r.tenants)
	r.hashSnapshot(snapshot)
	loader := model.NewLoader(1, model.Options{})
	for chunk, err := range r.replica.Capture().Chunks() {
		require.NoError(r.t, cmp.Or(err, loader.Load(chunk)))
		r.snapshotDigest.Write(chunk)
	}
	fmt.Fprint(r.snapshotDigest, r.replica.EstimateBytes())
	loaded, err := loader.Finish()
	require.NoError(r.t, err)
	switch position := r.tenants.position; r.log.IntN(6) {
	case 0, 1:
		r.tenants, r.replica = NewTenants(1, 2, r), loaded
		require.NoError(r.t, r.tenants.Restore(position, bytes.NewReader(snapshot)))
	case 2:
		position.Epoch = uint64(r.now.UnixMicro())
		r.tenants.StartEpoch(position)
		r.replica.JumpEpoch(position.Epoch)
	}
}

// replayLog returns the line of the replay file for a log.
func replayLog(t *testing.T, seed uint64, nameCount, entryCount int) string {
	r := &replay{
		t: t, log: randomLog{Rand: rand.New(rand.NewPCG(seed, 0)), nameCount: nameCount, routesByName: map[string]*fathomv1.Route{}},
		replica: model.NewShard(1, model.Options{}), now: time.Unix(1_800_000_000, 0),
		resultDigest: sha256.New(), feedDigest: sha256.New(), snapshotDigest: sha256.New(),
	}
	r.tenants = NewTenants(1, 2, r)
	for index := range entryCount {
		// The last version has half of the log.
		r.applyEntry(min(feature.Version(1+6*index/entryCount), lastReplayedVersion))
		if (entryCount-index)%entriesPerReplayStep == 1 {
			r.takeSnapshots()
		}
	}
	return fmt.Sprintf(replayLogFormat+" writes=%d saved=%d results=%.8x feed=%.8x snapshots=%.8x",
		seed, nameCount, entryCount, r.log.writeCount, r.savedCount,
		r.resultDigest.Sum(nil), r.feedDigest.Sum(nil), r.snapshotDigest.Sum(nil))
}

func TestReleasedLogsReplayToTheSameBytes(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile(*replayFilePath)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	for index, line := range lines {
		var seed uint64
		var nameCount, entryCount int
		_, err := fmt.Sscanf(line, replayLogFormat, &seed, &nameCount, &entryCount)
		require.NoError(t, err)
		lines[index] = replayLog(t, seed, nameCount, entryCount)
		if !*writesReplayDigests {
			require.Equal(t, line, lines[index])
		}
	}
	if *writesReplayDigests {
		require.NoError(t, os.WriteFile(*replayFilePath, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
}

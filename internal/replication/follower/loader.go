package follower

import (
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/model"
)

// decoderSlots bounds the chunks that are decoded at once. With a runnable decoder per shard, the links would wait for
// a CPU for so long that their sources seemed silent, and the snapshots would start again.
var decoderSlots = make(chan struct{}, processors.MaxCount)

// shardLoader decodes the snapshot of one shard in the background, so that shards load in parallel.
type shardLoader struct {
	// registry is set for the system shard, and tenants for any other.
	registry *model.RegistryLoader
	tenants  *model.Loader
	failures *containment.Recorder
	// lastResult yields the result of the latest chunk. Each chunk's goroutine waits
	// for its predecessor, so an abandoned loader leaves no goroutine behind.
	lastResult chan error
}

func newShardLoader(shard int, options model.Options, failures *containment.Recorder) *shardLoader {
	l := &shardLoader{lastResult: make(chan error), failures: failures}
	close(l.lastResult)
	if shard == model.SystemShard {
		l.registry = model.NewRegistryLoader()
	} else {
		l.tenants = model.NewLoader(shard, options)
		l.tenants.Failures = failures
	}
	return l
}

func (l *shardLoader) addChunk(chunk []byte) {
	previous := l.lastResult
	result := make(chan error, 1)
	l.lastResult = result
	go func() {
		err := <-previous
		decoderSlots <- struct{}{}
		defer func() { <-decoderSlots }()
		switch {
		case err != nil:
			result <- err
		case l.registry != nil:
			result <- l.loadRegistryContained(func() error { return l.registry.Load(chunk) })
		default:
			result <- l.tenants.Load(chunk)
		}
	}()
}

// finish waits for the decoding, and stores its result as shard of state.
func (l *shardLoader) finish(state *model.State, shard int) error {
	err := <-l.lastResult
	switch {
	case err != nil:
	case l.registry != nil:
		err = l.loadRegistryContained(func() (err error) {
			state.Registry, err = l.registry.Finish()
			return err
		})
	default:
		state.Shards[shard], err = l.tenants.Finish()
	}
	return err
}

// loadRegistryContained turns a panic of load into an error. The replica then keeps its state, and asks for another snapshot.
func (l *shardLoader) loadRegistryContained(load func() error) (err error) {
	if !l.failures.Run(containment.StageRegistry, 0, func() {
		containment.InjectPanic(containment.SiteSnapshotLoad, model.SystemShard)
		err = load()
	}) {
		return model.ErrRegistryFailure
	}
	return err
}

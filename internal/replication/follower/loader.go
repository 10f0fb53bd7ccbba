package follower

import "fathom.example/fathom/internal/model"

// shardLoader decodes the snapshot of one shard in the background, so that shards load in parallel.
type shardLoader struct {
	// registry is set for the system shard, and tenants for any other.
	registry *model.RegistryLoader
	tenants  *model.Loader
	// lastResult yields the result of the latest chunk. Each chunk's goroutine waits
	// for its predecessor, so an abandoned loader leaves no goroutine behind.
	lastResult chan error
}

func newShardLoader(shard int, options model.Options) *shardLoader {
	l := &shardLoader{lastResult: make(chan error)}
	close(l.lastResult)
	if shard == model.SystemShard {
		l.registry = model.NewRegistryLoader()
	} else {
		l.tenants = model.NewLoader(shard, options)
	}
	return l
}

func (l *shardLoader) addChunk(chunk []byte) {
	previous := l.lastResult
	result := make(chan error, 1)
	l.lastResult = result
	go func() {
		switch err := <-previous; {
		case err != nil:
			result <- err
		case l.registry != nil:
			result <- l.registry.Load(chunk)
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
		state.Registry, err = l.registry.Finish()
	default:
		state.Shards[shard], err = l.tenants.Finish()
	}
	return err
}

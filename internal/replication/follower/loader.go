package follower

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/model"
)

// loader decodes the shards of a snapshot in parallel.
type loader struct {
	// inspectError sees the result of every step, also of a snapshot that is never installed.
	inspectError func(error) error
	install      func(*model.State)
	registry     *model.RegistryLoader
	shards       []*model.Loader
	// lastResults holds, per shard, the result of its latest chunk. Each chunk's goroutine waits
	// for its predecessor, so an abandoned loader leaves no goroutine behind.
	lastResults []chan error
}

func newLoader(shardCount int, options model.Options, inspectError func(error) error, install func(*model.State)) *loader {
	l := &loader{
		inspectError: inspectError, install: install,
		registry: model.NewRegistryLoader(), shards: make([]*model.Loader, shardCount),
	}
	for shard := range shardCount {
		if shard != model.SystemShard {
			l.shards[shard] = model.NewLoader(shard, options)
		}
		l.lastResults = append(l.lastResults, make(chan error))
		close(l.lastResults[shard])
	}
	return l
}

func (l *loader) enqueueStep(shard int, step func() error) {
	previous, result := l.lastResults[shard], make(chan error, 1)
	l.lastResults[shard] = result
	go func() {
		err := <-previous
		if err == nil {
			err = l.inspectError(step())
		}
		result <- err
	}()
}

func (l *loader) AddChunk(shard int, chunk []byte) error {
	l.enqueueStep(shard, func() error {
		if shard == model.SystemShard {
			return l.registry.Load(chunk)
		}
		return l.shards[shard].Load(chunk)
	})
	return nil
}

func (l *loader) Install(positions model.Positions) error {
	state := &model.State{Shards: make([]*model.Shard, len(l.shards)), Positions: positions}
	for shard := range l.shards {
		l.enqueueStep(shard, func() (err error) {
			if shard == model.SystemShard {
				state.Registry, err = l.registry.Finish()
			} else {
				state.Shards[shard], err = l.shards[shard].Finish()
			}
			return err
		})
	}
	var loadErr error
	for shard, result := range l.lastResults {
		if err := <-result; err != nil {
			loadErr = errors.Join(loadErr, fmt.Errorf("load shard %d: %w", shard, err))
		}
	}
	if loadErr == nil {
		l.install(state)
	}
	return loadErr
}

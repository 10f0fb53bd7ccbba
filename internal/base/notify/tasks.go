package notify

import (
	"context"
	"sync"
)

// RunAll calls each of tasks in a goroutine of its own, and returns when all have returned.
func RunAll(ctx context.Context, tasks ...func(context.Context)) {
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	running.Wait()
}

// Package contextpool gives thousands of concurrent calls contexts that end together, without a lock that all share.
package contextpool

import (
	"context"
	"math/rand/v2"
)

const poolSize = 256

// Pool holds children of one context. Every select locks its channels, so the calls must not share one Done channel.
// A child for each call would instead take its parent's mutex twice.
type Pool [poolSize]context.Context

// New returns a pool whose contexts end with parent, or when cancel is called.
func New(parent context.Context) (pool *Pool, cancel func()) {
	pool = new(Pool)
	cancels := make([]context.CancelFunc, poolSize)
	for index := range pool {
		pool[index], cancels[index] = context.WithCancel(parent)
	}
	return pool, func() {
		for _, cancelChild := range cancels {
			cancelChild()
		}
	}
}

// DrawContext returns a random one.
func (p *Pool) DrawContext() context.Context { return p[rand.N(poolSize)] }

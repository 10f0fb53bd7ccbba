package plan

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sort"
	"time"
)

// maxDrawCount bounds the draws that look for an element with some property.
const maxDrawCount = 32

// weightedChoice draws indexes in proportion to their weights. Its elements are the cumulative weights.
type weightedChoice []float64

func newWeightedChoice(weights ...float64) weightedChoice {
	choice := make(weightedChoice, len(weights))
	total := 0.0
	for index, weight := range weights {
		total += weight
		choice[index] = total
	}
	return choice
}

func (c weightedChoice) draw(random *rand.Rand) int {
	value := random.Float64() * c[len(c)-1]
	return min(sort.Search(len(c), func(index int) bool { return c[index] > value }), len(c)-1)
}

// removeAt removes one element of *elements in constant time, and returns it. The order changes.
func removeAt[T any](elements *[]T, index int) T {
	removed := (*elements)[index]
	last := len(*elements) - 1
	(*elements)[index] = (*elements)[last]
	*elements = (*elements)[:last]
	return removed
}

// removeFirst removes the first element of *elements, and returns it.
func removeFirst[T any](elements *[]T) T {
	first := (*elements)[0]
	*elements = (*elements)[1:]
	return first
}

// drawDistinct returns count distinct integers below limit, in time proportional to count.
func drawDistinct(random *rand.Rand, count, limit int) []int {
	values := make([]int, count)
	swapped := make(map[int]int, count)
	getValue := func(index int) int {
		if value, ok := swapped[index]; ok {
			return value
		}
		return index
	}
	for index := range values {
		other := index + random.IntN(limit-index)
		values[index] = getValue(other)
		swapped[other] = getValue(index)
	}
	return values
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// addOffset adds offset to the low 64 bits of address.
func addOffset(address netip.Addr, offset uint64) netip.Addr {
	bytes := address.As16()
	binary.BigEndian.PutUint64(bytes[8:], binary.BigEndian.Uint64(bytes[8:])+offset)
	return netip.AddrFrom16(bytes).Unmap()
}

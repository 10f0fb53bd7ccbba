package simulation

import "time"

// drawChance returns true with the given probability.
func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawDuration returns a duration that is uniform between 0 and limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

// drawSubset returns each of elements with the given probability.
func drawSubset[T any](s *simulation, probability float64, elements ...T) (subset []T) {
	for _, element := range elements {
		if s.drawChance(probability) {
			subset = append(subset, element)
		}
	}
	return subset
}

package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
)

func listPositions(indexes ...uint64) (positions []model.Positions) {
	for _, index := range indexes {
		positions = append(positions, model.Positions{Indexes: []uint64{index}})
	}
	return positions
}

func TestStablePosition(t *testing.T) {
	start := time.Unix(0, 0)
	var tracker stableTracker
	for _, head := range listPositions(1, 2, 3, 4) {
		tracker.recordHead(start, head)
	}
	for _, step := range []struct {
		name     string
		elapsed  time.Duration
		gateways []uint64
		expected uint64
	}{
		{"minimum while none lags", 50 * time.Millisecond, []uint64{1, 4, 4}, 1},
		{"no gateway", 60 * time.Millisecond, nil, 1},
		{"most lag", 500 * time.Millisecond, []uint64{2, 3, 4}, 2},
		{"all lag for over a second", 2 * time.Second, []uint64{3, 3, 3}, 2},
		{"one lags", 2 * time.Second, []uint64{2, 4, 4}, 4},
		{"never decreases", 0, []uint64{1}, 4},
	} {
		now := start.Add(step.elapsed)
		var gateways []*memberRecord
		for _, positions := range listPositions(step.gateways...) {
			gateways = append(gateways, &memberRecord{
				Member: Member{Acknowledged: positions, Lag: tracker.getLag(now, positions)},
			})
		}
		tracker.gateways = selectGateways(now, gateways, len(gateways))
		tracker.advanceStable()
		require.Equal(t, []uint64{step.expected}, tracker.stable.Indexes, step.name)
	}
}

package feed

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestSnapshotIsSentDuringItsEncodingAndEndsOnlyAfterSuccess(t *testing.T) {
	for expectedFrameCount, encodeError := range map[int]error{2: nil, 1: errors.New("encoding failed")} {
		var snapshot encodedSnapshot
		snapshot.addFrame(&feedv1.Frame{})
		frameCount := 0
		err := snapshot.visitFrames(t.Context(), func([]byte) error {
			if frameCount++; frameCount == 1 {
				snapshot.finish(encodeError)
			}
			return nil
		})
		require.ErrorIs(t, err, encodeError)
		require.Equal(t, expectedFrameCount, frameCount)
		require.Equal(t, encodeError != nil, snapshot.hasFailed())
	}
}

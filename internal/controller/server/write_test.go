package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
)

func TestRequestIDIsNormalizedAsInThePreviousReleaseUntilFinalization(t *testing.T) {
	for version, expected := range map[feature.Version]string{feature.Version3: "\uFEFFboot", feature.Version4: "boot"} {
		normalized, err := normalizeRequestID("\uFEFFboot\n", version)
		require.NoError(t, err)
		require.Equal(t, expected, normalized)
	}
}

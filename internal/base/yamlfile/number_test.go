package yamlfile

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWholeNumbersAreParsedExactly(t *testing.T) {
	for text, expected := range map[string]uint64{
		"0": 0, "0.0": 0, "2.0": 2, "100.00": 100, "1000.000": 1000, "1e9": 1e9, "1E+09": 1e9, "2.5e3": 2500, "1.000e3": 1000,
		"20e-1": 2, "9007199254740993.0": 1<<53 + 1, "18446744073709551615": math.MaxUint64,
	} {
		number, err := ParseWholeNumber(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, number, text)
	}
}

func TestInexactOrAmbiguousNumbersAreRefused(t *testing.T) {
	for expected, texts := range map[string][]string{
		"decimal number":     {"", "010", "0x10", "-1", "+1", "1_000", "1,000", "1.", ".5", "4/2", "1e999999999", ".inf"},
		"whole number":       {"2.5", "1e-1", "1.00000000000000000001"},
		"separate thousands": {"1.000", "100.000", "1.500"},
		"too large":          {"18446744073709551616", "1e99"},
	} {
		for _, text := range texts {
			_, err := ParseWholeNumber(text)
			require.ErrorContains(t, err, expected, text)
		}
	}
}

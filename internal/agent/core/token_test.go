package core

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestTokenIsValidOnlyBriefly(t *testing.T) {
	const tokenPeriod = (1 << 32) * time.Microsecond
	nextHop := netip.MustParseAddrPort("192.0.2.1:6081")
	for _, sentAt := range []Time{time.Hour, 5*tokenPeriod - time.Millisecond} {
		token := makeRequestToken(sentAt, nextHop)
		requestedAt, isRecent := findRequestTime(sentAt+time.Second, nextHop, token, maxAnswerAge)
		require.True(t, isRecent)
		require.Equal(t, sentAt, requestedAt)
		for _, age := range []Time{3 * time.Second, tokenPeriod} {
			_, isRecent := findRequestTime(sentAt+age, nextHop, token, maxAnswerAge)
			require.False(t, isRecent, "age %s", age)
		}
	}
}

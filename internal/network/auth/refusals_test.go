package auth

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPersistentAndRecentRefusalsAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table RefusalTable
		ip := netip.MustParseAddr("192.0.2.1")
		var port uint16
		newAddress := func() net.Addr {
			port++
			return net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, port))
		}
		failHandshakes := func() {
			for _, name := range []string{"gateway", "frontend"} {
				table.RecordFailure(newAddress(), &certificateError{errors.New(name + " has expired"), name})
			}
			table.RecordFailure(newAddress(), io.EOF)
			table.RecordFailure(newAddress(), &net.OpError{Op: "read", Err: errors.New("connection reset")})
		}
		failHandshakes()
		time.Sleep(minRefusalDuration)
		require.Empty(t, table.ListRefusals())
		failHandshakes()
		require.Equal(t, []Refusal{{ip, "frontend has expired"}, {ip, "gateway has expired"}}, table.ListRefusals())
		table.RecordSuccess(newAddress(), "frontend")
		require.Equal(t, []Refusal{{ip, "gateway has expired"}}, table.ListRefusals())

		time.Sleep(refusalRetention + time.Nanosecond)
		require.Empty(t, table.ListRefusals())
		failHandshakes()
		require.Empty(t, table.ListRefusals())
	})
}

func TestRefusalTableIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table RefusalTable
		address := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}
		refuse := func(name string) { table.RecordFailure(address, &certificateError{errors.New(name), name}) }
		refuse("gateway")
		time.Sleep(minRefusalDuration)
		refuse("gateway")
		for index := range 10 * maxRefusalCount {
			refuse(fmt.Sprint(index, strings.Repeat("x", 10_000)))
			require.LessOrEqual(t, len(table.records), maxRefusalCount)
		}
		require.Len(t, table.ListRefusals(), 1)
		for peer, record := range table.records {
			require.LessOrEqual(t, len(peer.commonName)+len(record.reason), 600)
		}
	})
}

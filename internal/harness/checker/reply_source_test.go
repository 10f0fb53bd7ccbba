package checker

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/history"
)

func TestReplyFromAnotherAddressIsLostAndJudgedByThatAddress(t *testing.T) {
	for source, expected := range map[string][]Promise{"10.0.0.11": nil, "10.0.0.99": {PromiseDelivery, PromiseEnforcement}} {
		b := newBuilder(t)
		request := b.send(1000)
		reply := b.reply(request, 1001)
		b.hosts[web.Host].AddDelivery(history.Delivery{
			Send: reply, Time: toTime(1002), Receiver: web, ReplySource: netip.MustParseAddr(source).As16(),
		})
		var actual []Promise
		for _, violation := range b.check().Violations {
			actual = append(actual, violation.Promise)
		}
		require.ElementsMatch(t, expected, actual, source)
	}
}

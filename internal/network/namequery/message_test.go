package namequery

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestQueriesAndAnswersRoundTrip(t *testing.T) {
	ipv4, ipv6 := netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("fd00::2")
	label := strings.Repeat("a", MaxLabelLength)
	for _, test := range []struct {
		question   Question
		recordData []byte
		expected   Answer
	}{
		{Question{Type: TypeIPv4, Label: label}, ipv4.AsSlice(), Answer{Addresses: []netip.Addr{ipv4}}},
		{Question{Type: TypeIPv6, Label: "db"}, slices.Repeat(ipv6.AsSlice(), 8), Answer{Addresses: slices.Repeat([]netip.Addr{ipv6}, 8)}},
		{Question{Type: TypeIPv6, Label: "db"}, nil, Answer{}},
		{Question{Type: TypeExistence, Kind: KindBalancer, Label: "db"}, nil, Answer{Status: StatusNotFound}},
		{Question{Type: TypeSubnetOverlap, Prefix: netip.MustParsePrefix("fd00::/12")}, nil, Answer{}},
		{Question{Type: TypeReverse, Address: ipv6}, []byte(label), Answer{Kind: KindBalancer, Label: label}},
	} {
		question := test.question
		var query Query
		if !query.Decode(question.AppendQuery(nil)) ||
			(Question{query.Type, query.Kind, string(query.Label), query.Address, query.Prefix}) != question {
			t.Fatalf("decoded %+v, expected %+v", query, question)
		}
		body := query.AppendAnswer(nil, test.expected.Status, test.expected.Kind, test.recordData)
		if answer, ok := question.DecodeAnswer(body); !ok || !reflect.DeepEqual(answer, test.expected) || len(body) > QueryLength {
			t.Errorf("decoded %+v from %d bytes, expected %+v", answer, len(body), test.expected)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Question{Type: TypeIPv4, Label: "db"}.AppendQuery(nil))
	f.Add([]byte{byte(StatusFound), byte(KindPort), 10, 0, 0, 1, 10})
	f.Fuzz(func(t *testing.T, body []byte) {
		var query Query
		if query.Decode(body) && (query.Address.IsValid() || query.Prefix.IsValid()) == (len(query.Label) > 0) {
			t.Errorf("query %+v does not have exactly one key", query)
		}
		answer, _ := Question{Type: TypeIPv4}.DecodeAnswer(body)
		if slices.ContainsFunc(answer.Addresses, func(address netip.Addr) bool { return !address.Is4() }) {
			t.Errorf("an IPv4 answer has the addresses %v", answer.Addresses)
		}
	})
}

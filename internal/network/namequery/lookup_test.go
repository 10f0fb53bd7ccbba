package namequery

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func makeAddresses(first string, count int) (addresses []netip.Addr, recordData []byte) {
	for address := netip.MustParseAddr(first); len(addresses) < count; address = address.Next() {
		addresses, recordData = append(addresses, address), append(recordData, address.AsSlice()...)
	}
	return addresses, recordData
}

// runLookup answers query number queryIndex with getRecordData(queryIndex), and delivers every partial answer twice.
func runLookup(t *testing.T, question Question, getRecordData func(queryIndex int) []byte) (answer Answer, queryCount int) {
	t.Helper()
	lookup := Lookup{Question: question}
	for queryCount < 100 {
		queryBody := lookup.AppendQuery(nil)
		var query Query
		if !query.Decode(queryBody) || query.Type != question.Type || query.Kind != question.Kind ||
			string(query.Label) != question.Label || query.Address != question.Address {
			t.Fatalf("decoded %+v, expected %+v", query, question)
		}
		body := query.AppendAnswer(nil, StatusFound, KindBalancer, getRecordData(queryCount))
		queryCount++
		if len(body) > len(queryBody) {
			t.Fatalf("the answer has %d bytes, the query only %d", len(body), len(queryBody))
		}
		answer, progress := lookup.HandleAnswer(body)
		if progress == ProgressComplete {
			return answer, queryCount
		}
		if _, progress = lookup.HandleAnswer(body); progress != ProgressIgnored {
			t.Fatalf("a duplicate has progress %d", progress)
		}
	}
	t.Fatal("the lookup did not complete")
	return answer, queryCount
}

func TestLookupAssemblesAddresses(t *testing.T) {
	for _, test := range []struct {
		recordType                       Type
		first                            string
		addressCount, expectedQueryCount int
	}{{TypeIPv4, "10.0.0.1", 0, 1}, {TypeIPv4, "10.0.0.1", 28, 1}, {TypeIPv4, "10.0.0.1", 300, 2}, {TypeIPv6, "fd00::1", 300, 5}} {
		expected, recordData := makeAddresses(test.first, test.addressCount)
		answer, queryCount := runLookup(t, Question{Type: test.recordType, Label: "db"}, func(int) []byte { return recordData })
		if !slices.Equal(answer.Addresses, expected) || queryCount != test.expectedQueryCount {
			t.Errorf("%+v: %d addresses after %d queries", test, len(answer.Addresses), queryCount)
		}
	}
}

func TestLookupNeverMixesTwoAddressLists(t *testing.T) {
	_, oldData := makeAddresses("fd00::1", 300)
	for _, newCount := range []int{1, 300, 400} {
		expected, newData := makeAddresses("fd01::1", newCount)
		answer, _ := runLookup(t, Question{Type: TypeIPv6, Label: "db"}, func(queryIndex int) []byte {
			if queryIndex < 2 {
				return oldData
			}
			return newData
		})
		if !slices.Equal(answer.Addresses, expected) {
			t.Errorf("the answer is not the %d new addresses: %v", newCount, answer.Addresses)
		}
	}
}

func TestReverseLookupReturnsTheLongestLabel(t *testing.T) {
	label := strings.Repeat("a", MaxLabelLength)
	question := Question{Type: TypeReverse, Address: netip.MustParseAddr("fd00::1")}
	answer, queryCount := runLookup(t, question, func(int) []byte { return []byte(label) })
	if answer.Label != label || answer.Kind != KindBalancer || queryCount != 1 {
		t.Errorf("answer %+v after %d queries", answer, queryCount)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add((&Lookup{Question: Question{Type: TypeIPv4, Label: "db"}}).AppendQuery(nil))
	f.Add((&Query{bodyLength: minBodyLength}).AppendAnswer(nil, StatusFound, KindPort, []byte{10, 0, 0, 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var query Query
		if query.Decode(body) && len(query.AppendAnswer(nil, StatusFound, KindPort, make([]byte, 4096))) > len(body) {
			t.Error("the answer is longer than the query")
		}
		answer, _ := (&Lookup{Question: Question{Type: TypeIPv4}}).HandleAnswer(body)
		if slices.ContainsFunc(answer.Addresses, func(address netip.Addr) bool { return !address.Is4() }) {
			t.Errorf("an IPv4 answer has the addresses %v", answer.Addresses)
		}
	})
}

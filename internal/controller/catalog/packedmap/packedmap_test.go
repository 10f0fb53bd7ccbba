package packedmap

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

type pair struct{ key, value string }

func collectPairs(sequence iter.Seq2[[]byte, []byte]) (pairs []pair) {
	for key, value := range sequence {
		pairs = append(pairs, pair{string(key), string(value)})
	}
	return pairs
}

func listPairsFrom(reference map[string]string, first string) (pairs []pair) {
	for _, key := range slices.Sorted(maps.Keys(reference)) {
		if key >= first {
			pairs = append(pairs, pair{key, reference[key]})
		}
	}
	return pairs
}

// makeRandomKey returns short keys, keys that differ only in trailing zeros, and keys with equal 24-byte prefixes.
func makeRandomKey(random *rand.Rand) string {
	prefix := []string{"", strings.Repeat("k", 22), strings.Repeat("z", MaxLength-6)}[random.IntN(3)]
	return fmt.Sprint(prefix, random.IntN(2000)) + strings.Repeat("\x00", random.IntN(2))
}

func TestMapAgreesWithBuiltinMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var packed Map
	reference := map[string]string{}
	for _, insertionPercent := range []int{90, 50, 5, 0, 0, 80} {
		capture := packed.Capture()
		expectedCapture := listPairsFrom(reference, "")
		for range 60_000 {
			key := makeRandomKey(random)
			expectedValue, exists := reference[key]
			value, found := packed.Get([]byte(key))
			require.Equal(t, exists, found)
			require.Equal(t, expectedValue, string(value))
			if random.IntN(100) >= insertionPercent {
				require.Equal(t, exists, packed.Delete([]byte(key)))
				delete(reference, key)
				continue
			}
			newValue := strings.Repeat("v", []int{0, 8, MaxLength}[random.IntN(3)])
			require.Equal(t, !exists, packed.Insert([]byte(key), []byte(newValue)))
			if !exists {
				reference[key] = newValue
			}
		}
		require.Equal(t, len(reference), packed.Len())
		require.Equal(t, expectedCapture, collectPairs(capture), "a capture changed with the map")
		for _, first := range []string{"", makeRandomKey(random), "\xff"} {
			require.Equal(t, listPairsFrom(reference, first), collectPairs(packed.AscendFrom([]byte(first))))
		}
	}
}

func TestBuilderAcceptsKeysInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, unorderedCount := range []int{0, 5, 20_000} {
		keys := make([]string, 20_000)
		for index := range keys {
			keys[index] = makeRandomKey(random)
		}
		slices.Sort(keys)
		for range unorderedCount {
			first, second := random.IntN(len(keys)), random.IntN(len(keys))
			keys[first], keys[second] = keys[second], keys[first]
		}
		var packed Map
		builder, reference := NewBuilder(&packed), map[string]string{}
		for _, key := range keys {
			_, exists := reference[key]
			require.Equal(t, !exists, builder.Add([]byte(key), []byte(key)))
			reference[key] = key
		}
		builder.Flush()
		require.Equal(t, len(reference), packed.Len())
		require.Equal(t, listPairsFrom(reference, ""), collectPairs(packed.Capture()))
		for key := range reference {
			require.True(t, packed.Delete([]byte(key)))
		}
	}
}

func (m *Map) computeCapacity() (byteCount int) {
	for _, current := range m.branches {
		for _, stored := range current.leaves {
			byteCount += int(unsafe.Sizeof(stored)) + cap(stored.data)
		}
	}
	return byteCount
}

func TestCommonPrefixesTakeNoMemory(t *testing.T) {
	const keyCount = 100_000
	var packed Map
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
		packed.Insert(fmt.Appendf(nil, "instance-of-the-web-tier-%06d", index), nil)
	}
	require.Less(t, packed.computeCapacity(), 7*keyCount)
}

func TestDeletionReleasesLeaves(t *testing.T) {
	const keyCount, survivorInterval = 100_000, 50
	var packed Map
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "port-%06d", index) }
	for index := range keyCount {
		packed.Insert(formatKey(index), nil)
	}
	for index := range keyCount {
		if index%survivorInterval != 0 {
			packed.Delete(formatKey(index))
		}
	}
	recordBytes := packed.Len() * (recordHeaderSize + len(formatKey(0)))
	require.Less(t, packed.computeCapacity(), 2*recordBytes)

	for index := 0; index < keyCount; index += survivorInterval {
		packed.Delete(formatKey(index))
	}
	require.Empty(t, packed.branches)
}

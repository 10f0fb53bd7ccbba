package sessiondatagram

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

const hostID = 256

var testUpdate = &sessionv1.Update{Sequence: 7, Versions: []uint64{257, 10, 1}, Indexes: []uint64{3, 4}}

func newTestCodec(t testing.TB, keyByte byte, sender Sender) *Codec {
	codec, err := NewCodec(bytes.Repeat([]byte{keyByte}, KeyLength), hostID, sender)
	require.NoError(t, err)
	return codec
}

func sealUpdate(codec *Codec) []byte {
	datagram := make([]byte, testUpdate.SizeVT()+Overhead)
	codec.Seal(datagram, testUpdate)
	return datagram
}

func TestOtherEndOpensDatagram(t *testing.T) {
	datagram := sealUpdate(newTestCodec(t, 1, Frontend))
	parsedID, isValid := ParseHeader(datagram, Frontend)
	require.True(t, isValid)
	require.EqualValues(t, hostID, parsedID)
	var update sessionv1.Update
	require.NoError(t, newTestCodec(t, 1, Host).Open(datagram, &update))
	require.True(t, testUpdate.EqualVT(&update))
}

func TestNoncesAreDistinct(t *testing.T) {
	nonces := map[string]bool{}
	for _, codec := range []*Codec{newTestCodec(t, 1, Frontend), newTestCodec(t, 1, Host)} {
		for range 3 {
			nonces[string(sealUpdate(codec)[nonceOffset:headerLength])] = true
		}
	}
	require.Len(t, nonces, 6)
}

func TestReflectedAndForeignDatagramsAreRefused(t *testing.T) {
	frontend := newTestCodec(t, 1, Frontend)
	require.ErrorIs(t, frontend.Open(sealUpdate(frontend), &sessionv1.Update{}), ErrUnauthenticated)
	require.ErrorIs(t, newTestCodec(t, 2, Host).Open(sealUpdate(frontend), &sessionv1.Update{}), ErrUnauthenticated)
	_, err := NewCodec([]byte{1}, hostID, Host)
	require.ErrorContains(t, err, "datagram_key has 1 bytes")
}

func FuzzOpen(f *testing.F) {
	genuine, host := sealUpdate(newTestCodec(f, 1, Frontend)), newTestCodec(f, 1, Host)
	for index := range genuine {
		altered := bytes.Clone(genuine)
		altered[index] ^= 1
		f.Add(altered)
		f.Add(genuine[:index])
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		err := host.Open(bytes.Clone(datagram), &sessionv1.Update{})
		require.Equal(t, bytes.Equal(datagram, genuine), err == nil)
	})
}

// Package sessiondatagram encrypts the UDP datagrams that carry a host session's
// version updates and their reports. session.proto says when they are used.
//
//	offset  length
//	     0       1  type: 0xf1 from the frontend, 0xf2 from the host
//	     1       8  host ID
//	     9       8  counter, unique among the sender's datagrams under this key
//	    17       n  a sessionv1.Update or sessionv1.Report, encrypted with AES-128-GCM
//	  17+n      16  tag, which also covers the header
//
// The type is the format's version. It is not a valid first byte of Geneve, so
// these datagrams share a host's underlay socket. The key is random, belongs to one
// session, and is sent over TLS. A replay is harmless, because both messages are
// matched to the session's sequence numbers.
package sessiondatagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
)

// Message is a protobuf message with generated encoders.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

const (
	// KeyLength is the length of a session's key.
	KeyLength = 16
	// Overhead is the length of a datagram beyond that of its message.
	Overhead = headerLength + 16
	// MaxMessageSize keeps a datagram within any underlay's MTU.
	MaxMessageSize = 1200
	// HostCounterOffset is the offset of the low 32 bits of the host ID's counter.
	HostCounterOffset = 4

	headerLength = 17
	// The nonce is the end of the host ID and the counter.
	nonceOffset = headerLength - 12
	// directionBit, in the counter, separates the nonces of the two senders.
	directionBit = 1 << 63
)

// Sender names the end that sends a datagram. Its value is the datagram's type.
type Sender byte

// The two ends of a session.
const (
	Frontend Sender = 0xf1
	Host     Sender = 0xf2
)

// ErrUnauthenticated means that the session's other end did not send the datagram.
var ErrUnauthenticated = errors.New("datagram does not belong to the session")

// ParseHeader returns the unauthenticated host ID of datagram, and whether it has the type of sender.
func ParseHeader(datagram []byte, sender Sender) (hostID uint64, isValid bool) {
	if len(datagram) < Overhead || datagram[0] != byte(sender) {
		return 0, false
	}
	return binary.BigEndian.Uint64(datagram[1:]), true
}

// Codec is one end of one session. It is safe for concurrent use.
type Codec struct {
	aead    cipher.AEAD
	hostID  uint64
	sender  Sender
	counter atomic.Uint64
}

// NewCodec returns the codec with which sender seals its datagrams and opens those of the other end.
func NewCodec(key []byte, hostID uint64, sender Sender) (*Codec, error) {
	if len(key) != KeyLength {
		return nil, fmt.Errorf("datagram_key has %d bytes: expected %d", len(key), KeyLength)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	codec := &Codec{aead: aead, hostID: hostID, sender: sender}
	if sender == Host {
		codec.counter.Store(directionBit)
	}
	return codec, nil
}

// Seal fills datagram, whose length must be message.SizeVT() + Overhead.
func (c *Codec) Seal(datagram []byte, message Message) {
	header := datagram[:headerLength]
	body := datagram[headerLength : len(datagram)-c.aead.Overhead()]
	header[0] = byte(c.sender)
	binary.BigEndian.PutUint64(header[1:], c.hostID)
	binary.BigEndian.PutUint64(header[9:], c.counter.Add(1))
	if size, err := message.MarshalToSizedBufferVT(body); err != nil || size != len(body) {
		panic(fmt.Sprintf("encode %T of %d bytes into %d: %v", message, size, len(body), err))
	}
	c.aead.Seal(body[:0], header[nonceOffset:], body, header)
}

// Open decrypts datagram in place and decodes it into message, which must be empty.
func (c *Codec) Open(datagram []byte, message Message) error {
	if len(datagram) < Overhead || datagram[0] == byte(c.sender) {
		return ErrUnauthenticated
	}
	header := datagram[:headerLength]
	sealed := datagram[headerLength:]
	body, err := c.aead.Open(sealed[:0], header[nonceOffset:], sealed, header)
	if err != nil {
		return ErrUnauthenticated
	}
	return message.UnmarshalVT(body)
}

package geneve

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
)

const minSecretLength = 16

// Key is one cluster packet key.
type Key struct {
	ID uint32
	// Secret is at least 16 random bytes.
	Secret []byte
}

// KeyRing holds the keys that are accepted and the one that is used for sending. It is immutable
// and safe for concurrent use. A nil KeyRing accepts nothing.
type KeyRing struct {
	keys    []*ringKey
	sendKey *ringKey
}

type ringKey struct {
	id uint32
	// headMAC and tailMAC have independent keys; see Codec.
	headMAC, tailMAC cipher.AEAD
}

// cachedRingCount covers the stages of a key rotation, through which hosts pass at different times.
const cachedRingCount = 4

// KeyRingCache lets the hosts of one process share one copy of the expanded keys, which stays in the CPU cache. The
// zero value is empty. It is safe for concurrent use.
type KeyRingCache struct {
	mutex   sync.Mutex
	entries []cachedRing
}

type cachedRing struct {
	keys []Key
	ring *KeyRing
}

// GetKeyRing is NewKeyRing with a shared result. It retains keys. A nil cache shares nothing.
func (c *KeyRingCache) GetKeyRing(keys []Key, sendKeyID uint32) (*KeyRing, error) {
	if c == nil {
		return NewKeyRing(keys, sendKeyID)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	areEqual := func(a, b Key) bool { return a.ID == b.ID && bytes.Equal(a.Secret, b.Secret) }
	for _, entry := range c.entries {
		if entry.ring.sendKey.id == sendKeyID && slices.EqualFunc(entry.keys, keys, areEqual) {
			return entry.ring, nil
		}
	}
	ring, err := NewKeyRing(keys, sendKeyID)
	if err != nil {
		return nil, err
	}
	if len(c.entries) == cachedRingCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedRing{keys, ring})
	return ring, nil
}

// NewKeyRing returns the ring that accepts keys and sends with the key whose ID is sendKeyID.
func NewKeyRing(keys []Key, sendKeyID uint32) (*KeyRing, error) {
	ring := &KeyRing{}
	for _, key := range keys {
		if ring.findKey(key.ID) != nil {
			return nil, fmt.Errorf("packet key ID %d occurs twice", key.ID)
		}
		if len(key.Secret) < minSecretLength {
			return nil, fmt.Errorf("packet key %d has %d bytes, expected at least %d", key.ID, len(key.Secret),
				minSecretLength)
		}
		headMAC, headError := deriveMAC(key.Secret, "fathom packet head 1")
		tailMAC, tailError := deriveMAC(key.Secret, "fathom packet tail 1")
		if err := errors.Join(headError, tailError); err != nil {
			return nil, fmt.Errorf("packet key %d: %w", key.ID, err)
		}
		ring.keys = append(ring.keys, &ringKey{key.ID, headMAC, tailMAC})
	}
	ring.sendKey = ring.findKey(sendKeyID)
	if ring.sendKey == nil {
		return nil, fmt.Errorf("send key ID %d is not among the %d packet keys", sendKeyID, len(keys))
	}
	return ring, nil
}

func deriveMAC(secret []byte, label string) (cipher.AEAD, error) {
	key, err := hkdf.Expand(sha256.New, secret, label, minSecretLength)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (ring *KeyRing) findKey(id uint32) *ringKey {
	if ring == nil {
		return nil
	}
	for _, key := range ring.keys {
		if key.id == id {
			return key
		}
	}
	return nil
}

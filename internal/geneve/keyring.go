package geneve

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"runtime"
	"sync"
	"weak"
)

// Key is one cluster packet key.
type Key struct {
	ID uint32
	// Secret is an AES key of 16 or 32 bytes.
	Secret []byte
}

// KeyRing holds the keys that are accepted and the one that is used for sending. It is immutable
// and safe for concurrent use. A nil KeyRing accepts nothing.
type KeyRing struct {
	keys    []ringKey
	sendKey ringKey
}

type ringKey struct {
	id  uint32
	mac cipher.AEAD
}

// sharedRings maps the arguments of NewKeyRing to a weak.Pointer[KeyRing].
var sharedRings sync.Map

// NewKeyRing returns the ring that accepts keys and sends with the key whose ID is sendKeyID.
// Calls with equal arguments share one ring, so thousands of simulated hosts in a process use one
// copy of the expanded keys, which stays in the CPU cache.
func NewKeyRing(keys []Key, sendKeyID uint32) (*KeyRing, error) {
	identity := fmt.Sprint(sendKeyID, keys)
	if entry, ok := sharedRings.Load(identity); ok {
		if ring := entry.(weak.Pointer[KeyRing]).Value(); ring != nil {
			return ring, nil
		}
	}
	ring, err := buildKeyRing(keys, sendKeyID)
	if err != nil {
		return nil, err
	}
	pointer := weak.Make(ring)
	sharedRings.Store(identity, pointer)
	runtime.AddCleanup(ring, func(identity string) { sharedRings.CompareAndDelete(identity, pointer) }, identity)
	return ring, nil
}

func buildKeyRing(keys []Key, sendKeyID uint32) (*KeyRing, error) {
	ring := &KeyRing{}
	for _, key := range keys {
		if ring.findKey(key.ID) != nil {
			return nil, fmt.Errorf("packet key ID %d occurs twice", key.ID)
		}
		block, err := aes.NewCipher(key.Secret)
		if err != nil {
			return nil, fmt.Errorf("packet key %d: %w", key.ID, err)
		}
		mac, err := cipher.NewGCM(block)
		if err != nil {
			return nil, fmt.Errorf("packet key %d: %w", key.ID, err)
		}
		ring.keys = append(ring.keys, ringKey{key.ID, mac})
	}
	ring.sendKey = ringKey{sendKeyID, ring.findKey(sendKeyID)}
	if ring.sendKey.mac == nil {
		return nil, fmt.Errorf("send key ID %d is not among the %d packet keys", sendKeyID, len(keys))
	}
	return ring, nil
}

func (ring *KeyRing) findKey(id uint32) cipher.AEAD {
	if ring == nil {
		return nil
	}
	for _, key := range ring.keys {
		if key.id == id {
			return key.mac
		}
	}
	return nil
}

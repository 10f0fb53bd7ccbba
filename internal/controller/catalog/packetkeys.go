package catalog

import (
	"slices"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/input"
)

// PacketKeyLength is the length of a packet key's secret in bytes.
const PacketKeyLength = 16

// KeyPhase is the progress of a packet key rotation. The controller advances it
// only after every host has acknowledged the current key set.
type KeyPhase uint8

// Phases of a rotation, in order.
const (
	// KeyPhaseStable has at most one key.
	KeyPhaseStable KeyPhase = iota
	// KeyPhaseDistributing accepts both keys and sends with the old one.
	KeyPhaseDistributing
	// KeyPhaseRetiring accepts both keys and sends with the new one.
	KeyPhaseRetiring
)

// String returns the phase's name.
func (p KeyPhase) String() string { return [...]string{"stable", "distributing", "retiring"}[p] }

// KeyPhase returns the current phase.
func (r *Registry) KeyPhase() KeyPhase {
	switch set := r.replica.PacketKeys(); {
	case len(set.Keys) < 2:
		return KeyPhaseStable
	case set.SendingKeyId == set.Keys[0].Id:
		return KeyPhaseDistributing
	default:
		return KeyPhaseRetiring
	}
}

// AddPacketKey starts a rotation. A cluster's first key is used for sending at once.
func (r *Registry) AddPacketKey(secret []byte) (*statev1.RegistryChange, error) {
	return r.addPacketKey(secret, r.replica.PacketKeys().UnderlayMtu)
}

// AddInitialPacketKey gives a new cluster its key and its underlay MTU, where 0 means the default.
func (r *Registry) AddInitialPacketKey(secret []byte, underlayMTU uint32) (*statev1.RegistryChange, error) {
	return r.addPacketKey(secret, underlayMTU)
}

func (r *Registry) addPacketKey(secret []byte, underlayMTU uint32) (*statev1.RegistryChange, error) {
	if len(secret) != PacketKeyLength {
		return nil, input.NewInvalidError("secret_length", len(secret), "must be %d bytes", PacketKeyLength)
	}
	return r.changeKeys(KeyPhaseStable, func(set *statev1.PacketKeySet) {
		key := &statev1.PacketKey{Id: GetNextKeyID(set.SendingKeyId), Secret: slices.Clone(secret)}
		set.Keys = append(set.Keys, key)
		set.SendingKeyId = set.Keys[0].Id
		set.UnderlayMtu = underlayMTU
	})
}

// GetNextKeyID returns the ID of the packet key that follows the one with id.
func GetNextKeyID(id uint32) uint32 {
	const maxKeyID = 255
	return id%maxKeyID + 1
}

// ActivatePacketKey makes the new key the sending key.
func (r *Registry) ActivatePacketKey() (*statev1.RegistryChange, error) {
	return r.changeKeys(KeyPhaseDistributing, func(set *statev1.PacketKeySet) { set.SendingKeyId = set.Keys[1].Id })
}

// RetirePacketKey removes the old key, which ends the rotation.
func (r *Registry) RetirePacketKey() (*statev1.RegistryChange, error) {
	return r.changeKeys(KeyPhaseRetiring, func(set *statev1.PacketKeySet) { set.Keys = set.Keys[1:] })
}

func (r *Registry) changeKeys(required KeyPhase, modify func(*statev1.PacketKeySet)) (*statev1.RegistryChange, error) {
	if phase := r.KeyPhase(); phase != required {
		return nil, input.NewError(
			input.FailedPrecondition, "key_phase", phase, "this step of the rotation requires phase %s", required,
		)
	}
	set := r.replica.PacketKeys().CloneVT()
	modify(set)
	return r.commit(&statev1.RegistryChange{PacketKeys: set}), nil
}

// ReplacePacketKeys adopts the key set of a history that a restore discards.
func (r *Registry) ReplacePacketKeys(set *statev1.PacketKeySet) {
	r.commit(&statev1.RegistryChange{PacketKeys: set.CloneVT()})
}

// SetCertificatePolicy replaces the certificate policy in the key set.
func (r *Registry) SetCertificatePolicy(policy *certificatev1.Policy) *statev1.RegistryChange {
	set := r.replica.PacketKeys().CloneVT()
	set.CertificatePolicy = policy
	return r.commit(&statev1.RegistryChange{PacketKeys: set})
}

package core

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
)

// versionFieldCount is the number of elements of Update.versions per tenant.
const versionFieldCount = 3

// decodedUpdate holds the validated parts of an Update, so that applying it cannot fail halfway.
type decodedUpdate struct {
	ports        []*Port
	newHosts     []netip.AddrPort // of each departure; invalid if the port is on no host
	rules        []ruleSpec
	removedRules []portFlow
	gateways     []netip.AddrPort
	keyRing      *geneve.KeyRing
}

// decodeAll decodes each element of a repeated field.
func decodeAll[Message, Value any](field string, messages []Message, decode func(Message) (Value, error)) ([]Value, error) {
	if len(messages) == 0 {
		return nil, nil
	}
	values := make([]Value, len(messages))
	for index, message := range messages {
		var err error
		if values[index], err = decode(message); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, index, err)
		}
	}
	return values, nil
}

func (m *Machine) decodeUpdate(update *sessionv1.Update) (decoded decodedUpdate, err error) {
	var errs [7]error
	errs[0] = m.validateVersions(update)
	decoded.ports, errs[1] = decodeAll("ports", update.Ports, DecodePort)
	decoded.newHosts, errs[2] = decodeAll("departures", update.Departures, decodeNewHost)
	decoded.rules, errs[3] = decodeAll("rules", update.Rules, decodeRule)
	decoded.removedRules, errs[4] = decodeAll("removed_rules", update.RemovedRules, decodeFlowKey)
	decoded.gateways, errs[5] = decodeAll("gateways.addresses", update.Gateways.GetAddresses(), netipcodec.DecodeAddrPort)
	decoded.keyRing, errs[6] = decodeKeyRing(update.PacketKeys)
	return decoded, errors.Join(errs[:]...)
}

// validateVersions checks that no slice version decreases, and that the tenant of each port is listed.
func (m *Machine) validateVersions(update *sessionv1.Update) error {
	if len(update.Versions)%versionFieldCount != 0 {
		return fmt.Errorf("versions has %d elements: expected a multiple of %d", len(update.Versions), versionFieldCount)
	}
	for fields := range slices.Chunk(update.Versions, versionFieldCount) {
		tenantID, sliceVersion, lag := fields[0], fields[1], fields[2]
		if lag > sliceVersion {
			return fmt.Errorf("tenant %d has lag %d: expected at most its slice version %d", tenantID, lag, sliceVersion)
		}
		if t := m.tenants.Find(tenantID); t != nil && sliceVersion < t.sliceVersion {
			return fmt.Errorf("tenant %d has slice version %d: expected at least %d", tenantID, sliceVersion, t.sliceVersion)
		}
	}
	for _, message := range update.Ports {
		if !isTenantListed(update, message.GetTenantId()) {
			return fmt.Errorf("port %d has tenant %d, which is not in versions", message.GetPortId(), message.GetTenantId())
		}
	}
	return nil
}

func isTenantListed(update *sessionv1.Update, tenantID uint64) bool {
	for index := 0; index < len(update.Versions); index += versionFieldCount {
		if update.Versions[index] == tenantID {
			return true
		}
	}
	return false
}

func decodeNewHost(message *sessionv1.Departure) (netip.AddrPort, error) {
	if len(message.GetNewHostAddress()) == 0 {
		return netip.AddrPort{}, nil
	}
	return netipcodec.DecodeAddrPort(message.NewHostAddress)
}

func decodeRule(message *sessionv1.DirectRule) (ruleSpec, error) {
	flow, keyErr := decodeFlowKey(message.GetKey())
	peerAddress, addressErr := netipcodec.DecodeAddrPort(message.GetPeerAddress())
	if err := errors.Join(keyErr, addressErr); err != nil {
		return ruleSpec{}, err
	}
	return ruleSpec{
		key: flow.key, peerAddress: peerAddress,
		local:    makeBinding(flow.portID, message.Generation),
		peer:     makeBinding(message.PeerPortId, message.PeerGeneration),
		outbound: decodePermissions(message.Outbound), inbound: decodePermissions(message.Inbound),
		isRouted: message.OutboundRouted, isInitiator: message.Initiator,
	}, nil
}

func decodePermissions(message *sessionv1.Permissions) *policy.Permissions {
	if message == nil {
		return nil
	}
	return &policy.Permissions{Forward: message.Forward, Reply: message.Reply, Denied: message.Denied}
}

func decodeFlowKey(message *sessionv1.FlowKey) (portFlow, error) {
	local, localErr := netipcodec.DecodePrefix(message.GetLocalPrefix())
	remote, remoteErr := netipcodec.DecodePrefix(message.GetRemotePrefix())
	return portFlow{message.GetPortId(), flowKey{local, remote}}, errors.Join(localErr, remoteErr)
}

func decodeKeyRing(message *sessionv1.PacketKeys) (*geneve.KeyRing, error) {
	if message == nil {
		return nil, nil
	}
	keys := make([]geneve.Key, len(message.Keys))
	for index, key := range message.Keys {
		keys[index] = geneve.Key{ID: key.GetId(), Secret: key.GetSecret()}
	}
	return geneve.NewKeyRing(keys, message.SendKeyId)
}

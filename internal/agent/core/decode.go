package core

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// decodedUpdate holds the validated parts of an Update, so that applying it cannot fail halfway.
type decodedUpdate struct {
	DecodedPorts
	newHosts       []netip.AddrPort // of each departure; invalid if the port is on no host
	permissionSets permissionSets
	rules          []ruleSpec
	removedRules   []portFlow
	gateways       []netip.AddrPort
	keyRing        *geneve.KeyRing
}

// DecodedPorts is the part of a decoded Update that grows with the host's ports, and does not depend on its state.
type DecodedPorts struct {
	ports []*Port
	// tenantIDs holds those of Update.versions. portIDs holds those of ports if the update replaces the slice.
	tenantIDs, portIDs map[uint64]bool
}

// DecodePorts validates the ports of update and retains them. It needs no access to a Machine, so it delays no packet.
func DecodePorts(update *sessionv1.Update) (decoded DecodedPorts, err error) {
	if err := sessioncodec.ValidateVersions(update.Versions); err != nil || len(update.Ports) == 0 && !update.Replace {
		return decoded, err
	}
	decoded.tenantIDs = map[uint64]bool{}
	for versions := range sessioncodec.IterateVersions(update.Versions) {
		decoded.tenantIDs[versions.TenantID] = true
	}
	if update.Replace {
		decoded.portIDs = make(map[uint64]bool, len(update.Ports))
	}
	for _, message := range update.Ports {
		if !decoded.tenantIDs[message.GetTenantId()] {
			return decoded, fmt.Errorf("port %d has tenant %d, which is not in versions", message.GetPortId(), message.GetTenantId())
		}
		if update.Replace {
			decoded.portIDs[message.GetPortId()] = true
		}
	}
	if err = sessioncodec.ExpandPorts(update.Ports); err == nil {
		decoded.ports, err = decodeAll("ports", update.Ports, DecodePort)
	}
	return decoded, err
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

func (s *synchronizer) decodeUpdate(update *sessionv1.Update, ports DecodedPorts) (decoded decodedUpdate, err error) {
	decoded.DecodedPorts = ports
	var errs [7]error
	errs[0] = s.validateVersions(update)
	decoded.newHosts, errs[2] = decodeAll("departures", update.Departures, decodeNewHost)
	decoded.permissionSets, errs[1] = decodePermissionSets(update.PermissionSets)
	decoded.rules, errs[3] = decodeAll("rules", update.Rules, func(message *sessionv1.DirectRule) (ruleSpec, error) {
		return decodeRule(message, decoded.permissionSets, s.permissionSets)
	})
	decoded.removedRules, errs[4] = decodeAll("removed_rules", update.RemovedRules, decodeFlowKey)
	decoded.gateways, errs[5] = decodeAll("gateways.addresses", update.Gateways.GetAddresses(), netipcodec.DecodeAddrPort)
	decoded.keyRing, errs[6] = decodeKeyRing(update.PacketKeys, s.config.KeyRings)
	return decoded, errors.Join(errs[:]...)
}

// validateVersions checks that no slice version decreases.
func (s *synchronizer) validateVersions(update *sessionv1.Update) error {
	for versions := range sessioncodec.IterateVersions(update.Versions) {
		if t := s.tenants.Find(versions.TenantID); t != nil && versions.Slice < t.sliceVersion {
			return fmt.Errorf("tenant %d has slice version %d: expected at least %d",
				versions.TenantID, versions.Slice, t.sliceVersion)
		}
	}
	return nil
}

func decodeNewHost(message *sessionv1.Departure) (netip.AddrPort, error) {
	if len(message.GetNewHostAddress()) == 0 {
		return netip.AddrPort{}, nil
	}
	return netipcodec.DecodeAddrPort(message.NewHostAddress)
}

// permissionSets holds permission sets by their IDs in one session.
type permissionSets map[uint64]*policy.Permissions

func decodePermissionSets(messages []*sessionv1.Permissions) (permissionSets, error) {
	decoded, err := decodeAll("permission_sets", messages, sessioncodec.DecodePermissions)
	if len(decoded) == 0 {
		return nil, err
	}
	sets := permissionSets{}
	for index, permissions := range decoded {
		sets[messages[index].GetId()] = permissions
	}
	return sets, nil
}

// findPermissionSet returns nil for the ID 0.
func findPermissionSet(id uint64, added, held permissionSets) (*policy.Permissions, error) {
	permissions := cmp.Or(added[id], held[id])
	if permissions == nil && id != 0 {
		return nil, fmt.Errorf("permission set %d: the session has not sent it", id)
	}
	return permissions, nil
}

func decodeRule(message *sessionv1.DirectRule, added, held permissionSets) (ruleSpec, error) {
	flow, keyErr := decodeFlowKey(message.GetKey())
	peerAddress, addressErr := netipcodec.DecodeAddrPort(message.GetPeerAddress())
	outbound, outboundErr := findPermissionSet(message.GetOutboundSetId(), added, held)
	inbound, inboundErr := findPermissionSet(message.GetInboundSetId(), added, held)
	if err := errors.Join(keyErr, addressErr, outboundErr, inboundErr); err != nil {
		return ruleSpec{}, err
	}
	return ruleSpec{
		key: flow.key, peerAddress: peerAddress, peerHostID: message.GetPeerHostId(),
		local:    makeBinding(flow.portID, message.Generation),
		peer:     makeBinding(message.PeerPortId, message.PeerGeneration),
		outbound: outbound, inbound: inbound, inboundBalancerID: message.InboundBalancerId,
		coverage: sessioncodec.DecodeServiceSet(message.Coverage),
		isRouted: message.OutboundRouted, isInitiator: message.Initiator,
	}, nil
}

func decodeFlowKey(message *sessionv1.FlowKey) (portFlow, error) {
	key, err := sessioncodec.DecodeFlowKey(message)
	return portFlow{key.PortID, flowKey{key.Local, key.Remote, key.BackendPortID}}, err
}

func decodeKeyRing(message *sessionv1.PacketKeys, cache *geneve.KeyRingCache) (*geneve.KeyRing, error) {
	if message == nil {
		return nil, nil
	}
	keys := make([]geneve.Key, len(message.Keys))
	for index, key := range message.Keys {
		keys[index] = geneve.Key{ID: key.GetId(), Secret: key.GetSecret()}
	}
	return cache.GetKeyRing(keys, message.SendKeyId)
}

package ruleset

// TagID identifies a tag within a tenant while a port or rule uses the tag.
type TagID uint16

// Query describes one end of a flow: the target port, whose rules are asked, and its remote peer.
type Query struct {
	Egress        bool
	TargetTags    []TagID
	RemoteTags    []TagID
	RemoteAddress Address
	// IsRemoteInternal is set if RemoteAddress is in a subnet of the tenant.
	IsRemoteInternal bool
	// IsRemoteExternal is set if the peer is beyond an uplink.
	IsRemoteExternal bool
	// AnyService makes the query ignore Protocol and Port.
	AnyService bool
	Protocol   uint8
	Port       uint16
}

// Matches reports whether the rule matches query.
func (r *Rule) Matches(query *Query) bool {
	return r.Egress() == query.Egress && r.matchesService(query) &&
		r.MatchesTarget(query.TargetTags) && r.matchesRemote(query)
}

func (r *Rule) matchesService(query *Query) bool {
	if query.AnyService || r.Protocol() == 0 {
		return true
	}
	if r.Protocol() != query.Protocol {
		return false
	}
	for _, packed := range r.PortRanges() {
		if first, last := UnpackPortRange(packed); first <= query.Port && query.Port <= last {
			return true
		}
	}
	return r.record.portRangeCount == 0
}

// MatchesTarget reports whether the rule applies to a port with portTags.
func (r *Rule) MatchesTarget(portTags []TagID) bool {
	return r.record.targetTagCount == 0 || hasCommonTag(r.TargetTags(), portTags)
}

func (r *Rule) matchesRemote(query *Query) bool {
	return !r.RestrictsRemote() || query.IsRemoteInternal && r.RemoteInternal() || query.IsRemoteExternal && r.RemoteExternal() ||
		hasCommonTag(r.RemoteTags(), query.RemoteTags) ||
		r.getPrefixes(query.RemoteAddress.wordCount).contains(&query.RemoteAddress)
}

func hasCommonTag(ruleTags []uint32, portTags []TagID) bool {
	for _, ruleTag := range ruleTags {
		for _, portTag := range portTags {
			if TagID(ruleTag) == portTag {
				return true
			}
		}
	}
	return false
}

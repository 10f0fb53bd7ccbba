package input

import fathomv1 "fathom.example/fathom/api/fathom/v1"

// FindEmptiedMatchList returns a field that restricts previous, and that
// matches everything in updated because it is empty. It returns "" if there is none.
func FindEmptiedMatchList(previous, updated *fathomv1.FirewallRule) string {
	matchesAllPeers := len(updated.GetRemotePrefixes())+len(updated.GetRemoteTags()) == 0
	switch {
	case len(previous.GetPorts()) > 0 && len(updated.GetPorts()) == 0 && permitsPorts(updated.GetProtocol()):
		return "ports"
	case len(previous.GetRemotePrefixes()) > 0 && matchesAllPeers:
		return "remote_prefixes"
	case len(previous.GetRemoteTags()) > 0 && matchesAllPeers:
		return "remote_tags"
	case len(previous.GetTargetTags()) > 0 && len(updated.GetTargetTags()) == 0:
		return "target_tags"
	}
	return ""
}

// permitsPorts reports whether a rule with this normalized protocol matches packets that have ports.
func permitsPorts(protocol string) bool {
	return protocol == "any" || protocol == "tcp" || protocol == "udp"
}

package raftnode

import (
	"cmp"
	"context"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

const maxWitnessCount = 5

// updateWitnesses records in membership that its witnesses have stored its record, or else adds or removes one
// witness. Any majorities of two successive sets therefore intersect.
func (v *witnessView) updateWitnesses(membership *shardv1.Membership) {
	witnesses := membership.Witnesses
	names := witnesses.Names
	if !isWitnessed(membership) {
		if v.hasMajority(names, newWitnessRecord(membership)) {
			witnesses.StoredVersion = witnesses.Version
		}
		return
	}
	missing := v.listMissing(names, nil)
	lost := slices.DeleteFunc(slices.Clone(missing), func(name string) bool {
		return !v.isLost(name) && !isRetiredWitness(membership, name)
	})
	if len(missing) > 0 && len(lost) == 0 {
		return // They may be restarting.
	}
	chosen := chooseWitnesses(v.holders)
	var candidates [][]string
	if len(names) > len(chosen) {
		// A lost witness is removed first.
		for _, name := range slices.Concat(lost, names) {
			if !slices.Contains(chosen, name) {
				candidates = append(candidates, slices.DeleteFunc(slices.Clone(names), func(other string) bool {
					return other == name
				}))
			}
		}
	} else {
		for _, name := range chosen {
			if !slices.Contains(names, name) {
				candidates = append(candidates, append(slices.Clone(names), name))
			}
		}
	}
	if len(candidates) > 0 && len(candidates[0]) > 0 && v.hasMajority(candidates[0], nil) {
		witnesses.Names = candidates[0]
	}
}

// isRetiredWitness reports whether membership records servers, but not this one, whose certificate is then revoked.
func isRetiredWitness(membership *shardv1.Membership, name string) bool {
	return len(membership.Servers) > 0 && !slices.ContainsFunc(membership.Servers, func(server *shardv1.Server) bool {
		return auth.Identity{Role: auth.Role(server.Role), Name: server.Name}.String() == name
	})
}

// chooseWitnesses returns the names of an odd number of holders, or of none. It spreads them over zones.
func chooseWitnesses(holders []witness.Witness) (names []string) {
	count := min(maxWitnessCount, len(holders)-1+len(holders)%2)
	remaining := slices.Clone(holders)
	countByZone := map[string]int{}
	for range count {
		best := slices.MinFunc(remaining, func(a, b witness.Witness) int {
			return cmp.Compare(countByZone[a.Zone], countByZone[b.Zone])
		})
		countByZone[best.Zone]++
		names = append(names, best.Name)
		remaining = slices.DeleteFunc(remaining, func(other witness.Witness) bool { return other.Name == best.Name })
	}
	return names
}

// checkWitnessesReachable returns an error if a change of the system shard's voters could not complete.
func (n *Node) checkWitnessesReachable(membership *shardv1.Membership) error {
	view := n.witnessView.Load().excludeLostHolders()
	if names := membership.Witnesses.GetNames(); !view.hasMajority(names, nil) {
		return newUnavailableError("cannot change the controllers: %s", view.describeMissingMajority(names))
	}
	return nil
}

// describeWitnessProblem returns "" unless a majority of the witnesses has been missing for lossTimeout.
func (n *Node) describeWitnessProblem(membership *shardv1.Membership) string {
	view := n.witnessView.Load().excludeLostHolders()
	names := membership.Witnesses.GetNames()
	if view.hasMajority(names, nil) || !slices.ContainsFunc(names, view.isLost) {
		return ""
	}
	return "controllers cannot be added, removed or all restarted: " + view.describeMissingMajority(names)
}

// ConfirmMembership is the operator's statement that memberNames are the current members, and that the witnesses
// and learners that do not answer will not return. It lets the system shard start without them, and has new witnesses
// chosen. It overrides no record. Errors are as for Propose.
func (n *Node) ConfirmMembership(ctx context.Context, memberNames []string) error {
	var knownNames []string
	for _, member := range n.Members() {
		knownNames = append(knownNames, member.Name)
	}
	slices.Sort(knownNames)
	if !slices.Equal(knownNames, slices.Compact(slices.Sorted(slices.Values(memberNames)))) {
		return newNotSavedError(newInvalidArgumentError("controllers %q: %s has the members %q",
			memberNames, n.name, knownNames))
	}
	n.confirmationCount.Add(1)
	defer n.confirmationCount.Add(-1)
	for status := n.ShardStatus(systemShard); !status.IsServing; status = n.ShardStatus(systemShard) {
		if notify.Sleep(ctx, membershipPollInterval) != nil {
			return newNotSavedError(newUnavailableError("%s", status.WaitReason))
		}
	}
	return n.updateMembership(ctx, func(membership *shardv1.Membership) error {
		if n.checkWitnessesReachable(membership) != nil {
			membership.Witnesses.Names = nil
		}
		return nil
	})
}

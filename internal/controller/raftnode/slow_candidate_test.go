package raftnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestSlowMemberCampaignsAfterAllOthers(t *testing.T) {
	t.Parallel()
	voterIDs := []uint64{1, 2, 3}
	getCampaignTick := func(replicaID uint64, load nodeLoad) uint64 {
		g := &group{
			engine:    &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}, load: load},
			state:     &shardv1.ShardState{Configuration: &shardv1.Configuration{VoterIds: voterIDs}},
			placement: &shardv1.Placement{LeaderId: voterIDs[0]}, replicaID: replicaID,
		}
		g.scheduleCampaign(0)
		return g.leadership.campaignTick
	}
	lastTick := getCampaignTick(voterIDs[2], nodeLoad{})
	require.Less(t, getCampaignTick(voterIDs[0], nodeLoad{}), lastTick)
	require.Greater(t, getCampaignTick(voterIDs[0], nodeLoad{slowTime: time.Now()}), lastTick)
}

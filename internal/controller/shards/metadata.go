package shards

import (
	"encoding/json"

	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// Metadata is the encoding of raftnode.Member.Metadata.
type Metadata struct {
	// FeatureVersion is the highest version that the build supports.
	FeatureVersion feature.Version `json:"feature_version"`
	Release        string          `json:"release,omitempty"`
	APIAddress     string          `json:"api_address"`
	FeedAddress    string          `json:"feed_address"`
	Zone           string          `json:"zone,omitempty"`
}

// DecodeMetadata returns empty addresses for a member that has not published its own yet.
func DecodeMetadata(controller raftnode.Member) (metadata Metadata) {
	_ = json.Unmarshal(controller.Metadata, &metadata)
	return metadata
}

// GetBuild returns the zero value for a controller that has never started.
func (m Metadata) GetBuild() feature.Build {
	if m.APIAddress == "" {
		return feature.Build{}
	}
	return feature.DecodeBuild(m.Release, uint32(m.FeatureVersion))
}

// ListFeedAddresses returns the feed address of each controller that has published one.
func ListFeedAddresses(controllers []raftnode.Member) (addresses []string) {
	for _, controller := range controllers {
		if address := DecodeMetadata(controller).FeedAddress; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// ListAPIAndPeerAddresses returns the peer address of each controller, and its API address if it has published one.
func ListAPIAndPeerAddresses(controllers []raftnode.Member) (addresses []string) {
	for _, controller := range controllers {
		addresses = append(addresses, controller.PeerAddress)
		if address := DecodeMetadata(controller).APIAddress; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

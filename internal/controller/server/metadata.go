package server

import (
	"encoding/json"

	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// Metadata is the encoding of raftnode.Member.Metadata.
type Metadata struct {
	// FeatureVersion is the highest version that the build supports; 0 stands for feature.Version1.
	FeatureVersion feature.Version `json:"feature_version"`
	APIAddress     string          `json:"api_address"`
	FeedAddress    string          `json:"feed_address"`
	Zone           string          `json:"zone,omitempty"`
}

// decodeMetadata returns empty addresses for a member that has not published its own yet.
func decodeMetadata(controller raftnode.Member) (metadata Metadata) {
	_ = json.Unmarshal(controller.Metadata, &metadata)
	return metadata
}

// ListFeedAddresses returns the feed address of each controller that has published one.
func ListFeedAddresses(controllers []raftnode.Member) (addresses []string) {
	for _, controller := range controllers {
		if address := decodeMetadata(controller).FeedAddress; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

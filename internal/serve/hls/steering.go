package hls

import (
	"encoding/json"
	"time"
)

// Content Steering was made to move players between CDNs: a player polls for a list of pathways, and each
// pathway must have every rung. So a cap is a clone of the one pathway, whose playlists get a further parameter.
// With that, the playlist of a higher rung lists the segments of the rung that the parameter names.

// TopParameter has a viewer's cap, in the URLs of its playlists.
const TopParameter = "top"

// PathwayParameter is how a player that polls says which pathway it uses, and so which cap it has.
const PathwayParameter = "_HLS_pathway"

// wholePathway is the name of the pathway of variants that name none.
const wholePathway = "."

type steeringManifest struct {
	Version  int            `json:"VERSION"`
	TTL      int            `json:"TTL"`
	Priority []string       `json:"PATHWAY-PRIORITY"`
	Clones   []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

type pathwayClone struct {
	Base        string      `json:"BASE-ID"`
	ID          string      `json:"ID"`
	Replacement replacement `json:"URI-REPLACEMENT"`
}

type replacement struct {
	Parameters map[string]string `json:"PARAMS"`
}

// SteeringManifest writes the answer to a poll. top is the name of the highest rung to use, or empty for any.
// It has no RELOAD-URI, since Shaka stops polling at a relative one.
func SteeringManifest(top string, ttl time.Duration) []byte {
	m := steeringManifest{Version: 1, TTL: int(ttl.Seconds()), Priority: []string{wholePathway}}
	if top != "" {
		m.Priority = []string{top, wholePathway}
		m.Clones = []pathwayClone{{Base: wholePathway, ID: top, Replacement: replacement{map[string]string{TopParameter: top}}}}
	}
	text, _ := json.Marshal(m) // fails only for a type that JSON has no form of
	return text
}

package hls

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/serve/offer"
)

// Content Steering was made to move players between CDNs: a player polls for a list of pathways, and each
// pathway must have every rung. So a cap is a clone of the one pathway, whose playlists get a further parameter.
// With that, the playlist of a higher rung lists the segments of the rung that the parameter names.
//
// A clone has copies of the groups of subtitles, and hls.js shows none of those. So a playlist can list the
// pathways of its caps itself, all with the same groups. That is only for players that know pathways: ffmpeg
// would fetch every variant.

// TopParameter has a viewer's cap, in the URLs of its playlists.
const TopParameter = "top"

// PathwayParameter is how a player that polls says which pathway it uses, and so which cap it has.
const PathwayParameter = "_HLS_pathway"

// ListedParameter is in the polls of a player whose playlist has listed its caps.
const ListedParameter = "listed"

// wholePathway is the name of the pathway of variants that name none.
const wholePathway = "."

// steeringURL is the relative URL that a viewer polls.
func steeringURL(o offer.Offer) string {
	poll := offer.SteeringName + offer.Query(o.Ticket)
	if len(o.Caps) > 0 {
		poll += "&" + ListedParameter + "=1"
	}
	return poll
}

// pathway is what a variant's line and its URL gain in a playlist that lists caps.
type pathway struct{ attribute, query string }

func pathways(o offer.Offer) []pathway {
	if len(o.Caps) == 0 {
		return []pathway{{}}
	}
	all := []pathway{{attribute: fmt.Sprintf(",PATHWAY-ID=%q", wholePathway)}} // Shaka assumes no default
	for _, top := range o.Caps {
		all = append(all, pathway{fmt.Sprintf(",PATHWAY-ID=%q", top), "&" + TopParameter + "=" + top.String()})
	}
	return all
}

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
func SteeringManifest(top string, listed bool, ttl time.Duration) []byte {
	m := steeringManifest{Version: 1, TTL: int(ttl.Seconds()), Priority: []string{wholePathway}}
	if top != "" {
		m.Priority = []string{top, wholePathway}
	}
	if top != "" && !listed {
		m.Clones = []pathwayClone{{Base: wholePathway, ID: top, Replacement: replacement{map[string]string{TopParameter: top}}}}
	}
	text, _ := json.Marshal(m) // fails only for a type that JSON has no form of
	return text
}

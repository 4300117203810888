package hls

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/serve/offer"
)

// Content Steering was made to move players between CDNs: a player polls for a list of pathways, and each
// pathway must have every rung. So a cap is a clone of the one pathway, whose playlists get a further parameter.
// With that, the playlist of a higher rung lists the segments of the rung that the parameter names.
//
// A clone has copies of the groups of subtitles, and hls.js shows none of those. So a playlist can list the
// pathways of its caps itself, all with the same groups. A player that knows no pathways reads all of their lines,
// and may take any. So each is true of the rung that it leads to, and that is a rung which the viewer is offered anyway.

// TopParameter has a viewer's cap, in the URLs of its playlists.
const TopParameter = "top"

// PathwayParameter is how a player that polls says which pathway it uses, and so which cap it has.
const PathwayParameter = "_HLS_pathway"

// ListedParameter is in the polls of a player whose playlist has listed its caps.
const ListedParameter = "listed"

// PreparedParameter is in the polls of a player whose H.264 is prepared, and so has other bitrates.
const PreparedParameter = "prepared"

// wholePathway is the name of the pathway of variants that name none.
const wholePathway = "."

// steeringURL is the relative URL that a viewer polls.
func steeringURL(o offer.Offer) string {
	poll := offer.SteeringName + offer.Query(o.Ticket)
	if len(o.Caps) > 0 {
		poll += "&" + ListedParameter + "=1"
	}
	if o.Video[0].Rendition.IsPrepared() {
		poll += "&" + PreparedParameter + "=1"
	}
	return poll
}

// pathway is one list of variants.
type pathway struct {
	attribute string // what each of its lines gains
	rungs     []offer.Track
}

// pathways gives the offer's ladders, and then the same under each cap that is to be listed.
//
// hls.js keeps its place in the list when it changes pathways, so all are equally long: a rung above the cap gives
// its place to the highest that is left. Players take equal lines for one, so each repeat declares a bit a second more.
func pathways(o offer.Offer) []pathway {
	if len(o.Caps) == 0 {
		return []pathway{{rungs: o.Video}}
	}
	all := []pathway{{fmt.Sprintf(",PATHWAY-ID=%q", wholePathway), o.Video}} // Shaka assumes no default
	repeats := 0
	for _, top := range o.Caps {
		rungs, highest := slices.Clone(o.Video), o.Video[0]
		for i, rung := range rungs {
			switch {
			case rung.Copied: // it takes no encode, so no cap applies
			case i == 0, rung.Rendition.Form() != highest.Rendition.Form(), rung.Rendition.Height() <= top.Height():
				highest = rung
			default:
				repeats++
				rungs[i] = highest
				rungs[i].Bandwidth += repeats
			}
		}
		all = append(all, pathway{fmt.Sprintf(",PATHWAY-ID=%q", top), rungs})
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

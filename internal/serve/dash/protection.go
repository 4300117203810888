package dash

import (
	"encoding/xml"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

type contentProtection struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr,omitempty"`
	KeyID  string `xml:"cenc:default_KID,attr,omitempty"`
	Data   string `xml:",innerxml"`
}

// protectionPrefixes are those that key servers use, often without declaring them.
var protectionPrefixes = []xml.Attr{
	{Name: xml.Name{Local: "xmlns:cenc"}, Value: "urn:mpeg:cenc:2013"},
	{Name: xml.Name{Local: "xmlns:mspr"}, Value: "urn:microsoft:playready"},
	{Name: xml.Name{Local: "xmlns:dashif"}, Value: "https://dashif.org/CPS"},
	{Name: xml.Name{Local: "xmlns:clearkey"}, Value: "http://dashif.org/guidelines/clearKey"},
}

var systemValues = map[drm.System]string{drm.PlayReady: "MSPR 2.0", drm.ClearKey: "ClearKey1.0"}

func prefixesOf(o offer.Offer) []xml.Attr {
	if o.Scheme == "" {
		return nil
	}
	return protectionPrefixes
}

// protectionOf names a track's scheme and key, and then each key system. A clear track has nothing.
func protectionOf(o offer.Offer, t offer.Track) []contentProtection {
	if t.Key == nil {
		return nil
	}
	list := []contentProtection{{Scheme: "urn:mpeg:dash:mp4protection:2011", Value: string(o.Scheme), KeyID: t.Key.Content.ID.String()}}
	for _, signal := range t.Key.Signals {
		if signal.System.InDASH() {
			list = append(list, contentProtection{Scheme: "urn:uuid:" + signal.System.ID(), Value: systemValues[signal.System], Data: signal.DASH})
		}
	}
	return list
}

// sameKey reports whether two rungs can be in one adaptation set, which has only one key.
func sameKey(a, b offer.Track) bool { return a.Key == nil || a.Key.Content.ID == b.Key.Content.ID }

// allowSwitching lets a player move among the sets into which keys have divided a ladder.
func allowSwitching(sets []adaptationSet) {
	for i := range sets {
		var others []string
		for _, other := range sets {
			if other.ID != sets[i].ID {
				others = append(others, strconv.Itoa(other.ID))
			}
		}
		if len(others) > 0 {
			sets[i].SupplementalProperty = []descriptor{{"urn:mpeg:dash:adaptation-set-switching:2016", strings.Join(others, ",")}}
		}
	}
}

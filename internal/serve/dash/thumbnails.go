package dash

import (
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/stills"
)

// thumbnailsID is above that of any rendition's adaptation set.
const thumbnailsID = 256

// appendThumbnails adds the adaptation set of a title's sheets of thumbnails, if it has any.
func appendThumbnails(sets []adaptationSet, o offer.Offer) []adaptationSet {
	if o.Stills == nil {
		return sets
	}
	tiles := stills.TilesOf(o.Plan, o.Stills.Variant)
	sheets := representation{
		ID: "thumbnails", Bandwidth: tiles.Bandwidth(), Width: tiles.SheetSize().X, Height: tiles.SheetSize().Y,
		EssentialProperty: []descriptor{{"http://dashif.org/guidelines/thumbnail_tile", fmt.Sprintf("%dx%d", stills.Columns, stills.Rows)}},
		SegmentTemplate: template{
			Timescale: 1, Duration: uint64(stills.PerSheet * tiles.Interval / time.Second), Media: hls.SheetTemplate(o.Stills, "$Number$"),
		},
	}
	set := adaptationSet{ID: thumbnailsID, ContentType: "image", MimeType: "image/jpeg", StartWithSAP: 1, Representation: []representation{sheets}}
	return append(sets, set)
}

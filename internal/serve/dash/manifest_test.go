package dash_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

func offerOf(t *testing.T, plan *media.Plan) offer.Offer {
	o, err := offer.Of(&media.Title{Plan: *plan}, offertest.Encoder{}, 0)
	require.NoError(t, err)
	return o
}

// Caches keep these for a year, so their text must not change between releases.
func TestTheManifestOfAnEarlierRecipeStays(t *testing.T) {
	want, err := os.ReadFile("testdata/whole.mpd")
	require.NoError(t, err)
	require.Equal(t, string(want), string(dash.Manifest(offerOf(t, offertest.Whole()))))

	broken := offertest.Film([]media.Track{{}}, nil)
	broken.Cues = []uint32{100}
	require.Regexp(t, `id="audio1"(?s:.*)timescale="30000".*\s*<SegmentTimeline>\s*<S t="0" d="100100">`, string(dash.Manifest(offerOf(t, broken))))
}

func TestAnExactManifestDescribesItsPictures(t *testing.T) {
	o := offerOf(t, offertest.Whole())
	o.Exact = true
	text := string(dash.Manifest(o))
	require.Contains(t, text, `maxWidth="2160" maxHeight="1080" maxFrameRate="60000/1001" par="2:1"`)
	require.Contains(t, text, `width="720" height="360" sar="1:1" frameRate="30000/1001"`)
}

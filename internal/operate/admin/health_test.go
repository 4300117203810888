package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// haveEncoders has the coordinator answer, and list these builds.
func (f *follower) haveEncoders(builds ...string) {
	f.change(func() { f.failures, f.liveBuilds = []wire.FailedSegment{}, builds })
}

func TestATitleWhoseEncoderNoNodeHasIsBroken(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.change(func() { f.build = "real/2" })
	f.addSubtitles(t, "/library/de.srt", "de")
	healthWith := func(builds ...string) api.Health {
		f.haveEncoders(builds...)
		return *f.mustTitle(t, "film").Health
	}
	require.Equal(t, api.Health{State: api.Healthy}, healthWith("real/1", "real/2"))
	require.Equal(t, api.Health{State: api.Healthy}, healthWith(), "the coordinator can't tell")
	require.Equal(t, api.Health{State: api.Broken, Reason: `no node that is up has the encoder "real/1": start a node with it, or import the title with "--replace --reencode"`}, healthWith("real/2"))
	require.Equal(t, api.Health{State: api.Broken, Reason: `no node that is up has the encoder "real/2": start a node with it, or import the title with "--replace --reencode"`}, healthWith("real/1"))
}

func TestATitleThatIsWhollySavedNeedsNoEncoder(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,4\n")
	f.haveEncoders("real/1")
	for _, rendition := range media.Ladder {
		require.Equal(t, api.Broken, f.mustTitle(t, "film").Health.State)
		f.saveElsewhere(t, media.Key{Title: "film", Rendition: rendition}, "12345")
	}
	require.NotEqual(t, api.Broken, f.mustTitle(t, "film").Health.State)
}

func TestTheListOfBrokenTitlesHasThoseThatLackAnEncoder(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.haveEncoders("real/2")
	require.Equal(t, api.Broken, f.mustTitle(t, "film").Health.State)
	reply := f.send(t, "GET /titles?health=broken", "")
	require.Contains(t, reply.Body.String(), `"titles"`)
	require.Contains(t, reply.Body.String(), `"film"`)
	require.Contains(t, reply.Body.String(), "no node that is up has the encoder")
}

func TestAFailureOfOnlyTheSlowEncoderBreaksNoTitle(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	failed := f.keyOf(t, media.Key{Title: "film"})
	failed.Rendition = failed.Rendition.In(media.SlowH264)
	f.change(func() { f.failures = []wire.FailedSegment{{Key: failed, Reason: "it gave up"}} })
	film := f.mustTitle(t, "film")
	require.Equal(t, api.Healthy, film.Health.State)
	require.Equal(t, "it gave up", film.Prepared[0].Failure)
	require.NotContains(t, f.send(t, "GET /titles?health=broken", "").Body.String(), "film")
}

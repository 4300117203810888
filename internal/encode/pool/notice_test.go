package pool_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestANoticeInPlaceOfASidecarMayPass(t *testing.T) {
	server := buckettest.Start(t)
	server.Setenv()
	e := newEncoder(t)
	location := server.Put("Film.mp4", contents(t, videotest.Make(t, "a.mp4", h264, decoder)))
	server.Put("Film.en.srt", []byte(subRip))
	title := movedTo(probeAllRungs(t, e, location), location)
	cut := func(text string) error {
		server.Put("Film.en.srt", []byte(text))
		_, err := encode.Segment(t.Context(), e, &title.Plan, title.Key(media.Subtitles.Track(0), 0), encode.Pace{Width: 1})
		return err
	}
	err := cut("Back soon")
	assert.ErrorIs(t, err, encode.ErrSourceUnavailable)
	assert.NotErrorIs(t, err, encode.ErrSource)
	assert.ErrorIs(t, cut("1\n00:00:01,000 --> 00:00:03,000\nAn edit\n"), encode.ErrSource)
	assert.NoError(t, cut(subRip))
}

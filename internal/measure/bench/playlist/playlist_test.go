package playlist

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	mediaText = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:4.004,\n0.m4s?sig=a\n#EXTINF:0.033,last\n1.m4s\n#EXT-X-ENDLIST\n"
	// A short ladder, of which one rung is listed again with surround sound.
	masterText = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="stereo",NAME="a, b",URI="audio1/i"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="stereo",NAME="c",DEFAULT=YES,URI="audio2/i"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="surround",NAME="c",URI="audio3/i"
#EXT-X-STREAM-INF:BANDWIDTH=20,AVERAGE-BANDWIDTH=15,AUDIO="stereo"
480p/i?sig=a
#EXT-X-STREAM-INF:BANDWIDTH=10
360p/i
#EXT-X-STREAM-INF:BANDWIDTH=30,AUDIO="surround"
480p/i?sig=a
`
)

func gzipped(text string) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return packed.Bytes()
}

func TestParse(t *testing.T) {
	master, err := Parse([]byte(masterText), record.Multivariant)
	require.NoError(t, err)
	assert.Equal(t, []Variant{
		{Video: Track{media.R360, "360p/i"}, Peak: 10, Average: 10},
		{Video: Track{media.R480, "480p/i?sig=a"}, Audio: Track{media.Audio.Track(1), "audio2/i"}, Peak: 20, Average: 15},
	}, master.Variants)
	assert.Equal(t, 1, master.Listed)

	list, err := Parse(gzipped(mediaText), record.MediaPlaylist)
	require.NoError(t, err)
	assert.Equal(t, []string{"init.mp4", "0.m4s?sig=a", "1.m4s"}, []string{list.Init, list.URI(0), list.URI(1)})
	assert.Equal(t, 4004*time.Millisecond, list.Duration(0))
	assert.Equal(t, 2, list.Len())
}

func TestAnyLadderIsOrderedByHeight(t *testing.T) {
	master, err := Parse([]byte(strings.NewReplacer("360p", "source", "480p", "240p").Replace(masterText)), record.Multivariant)
	require.NoError(t, err)
	assert.Equal(t, media.R240, master.Variants[master.Listed].Video.Rendition)
	assert.Equal(t, media.RSource, master.Variants[1].Video.Rendition)
}

func TestListingIgnoresOnlySignatures(t *testing.T) {
	listing := func(old, with string) record.Fingerprint {
		list, err := Parse([]byte(strings.Replace(mediaText, old, with, 1)), record.MediaPlaylist)
		require.NoError(t, err)
		return list.Listing
	}
	assert.Equal(t, listing("", ""), listing("sig=a", "sig=b"))
	assert.NotEqual(t, listing("", ""), listing("4.004", "4.005"))
	assert.NotEqual(t, listing("", ""), listing("1.m4s", "2.m4s"))
}

func TestParseRefusesWhatIsNotWhole(t *testing.T) {
	for cut := range len(mediaText) - 1 {
		_, err := Parse([]byte(mediaText[:cut]), record.MediaPlaylist)
		assert.Error(t, err, "cut at %d", cut)
	}
	_, err := Parse([]byte(strings.Replace(masterText, "BANDWIDTH=10", "BANDWIDTH=0", 1)), record.Multivariant)
	assert.ErrorContains(t, err, "no bandwidth")
	_, err = Parse(gzipped(strings.Repeat("\n", MaxSize+1)), record.MediaPlaylist)
	assert.ErrorContains(t, err, "over 16 MiB")
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(masterText))
	f.Add([]byte(mediaText))
	f.Add(gzipped(mediaText))
	f.Fuzz(func(t *testing.T, body []byte) {
		if master, err := Parse(body, record.Multivariant); err == nil {
			assert.Less(t, master.Listed, len(master.Variants))
		}
		if list, err := Parse(body, record.MediaPlaylist); err == nil {
			for i := range list.Len() {
				assert.NotEmpty(t, list.URI(i))
				assert.LessOrEqual(t, list.Duration(i), time.Hour)
			}
		}
	})
}

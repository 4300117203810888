package stl_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/stl"
)

// header is that of German teletext, whose programme starts at ten hours.
func header(format, characterTable string) []byte {
	h := bytes.Repeat([]byte(" "), 1024)
	copy(h, "850"+format+"1"+characterTable+"08")
	copy(h[251:], "4023110000000")
	return h
}

// block shows for some seconds and five frames past ten hours.
func block(extension, from, to, row byte, text string) []byte {
	b := []byte{0, 0, 0, extension, 0, 10, 0, from, 5, 10, 0, to, 5, row, 2, 0}
	return append(b, (text + strings.Repeat("\x8f", 112))[:112]...)
}

func parse(t *testing.T, film cue.Film, parts ...[]byte) cue.Track {
	data := slices.Concat(parts...)
	require.True(t, stl.Is(data))
	track, err := stl.Parse(data, film)
	require.NoError(t, err)
	return track
}

func TestBlocksBecomeCues(t *testing.T) {
	comment := block(0xff, 1, 2, 20, "a remark")
	comment[15] = 1
	track := parse(t, cue.Film{}, header("STL25.01", "00"), comment,
		block(0xff, 1, 2, 20, "\x0d\x03\x0b\x0bGr\xc8u\xfbe\x06aus\x0a\x0a\x8a\x8a\x80K\xc8oln\x81 <3 \xd5"),
		block(0x00, 3, 4, 1, "In two bl"), block(0xfe, 3, 4, 1, "user data"), block(0xff, 3, 4, 1, "ocks"),
		block(0xff, 5, 7, 20, "Who?"), block(0xff, 6, 7, 22, "Me."),
	)
	at := func(seconds time.Duration) time.Duration {
		return 10*time.Hour + seconds*time.Second + 200*time.Millisecond
	}
	assert.Equal(t, cue.Track{Language: "de", Pace: 1, Origin: 10 * time.Hour, Cues: []cue.Cue{
		{Start: at(1), End: at(2), Payload: "Grüße aus\n<i>Köln</i> &lt;3 ♪"},
		{Start: at(3), End: at(4), Settings: "line:0", Payload: "In two blocks"},
		{Start: at(5), End: at(6), Payload: "Who?"},
		{Start: at(6), End: at(7), Payload: "Who?\nMe."},
	}}, track)
}

func TestCharacterTables(t *testing.T) {
	for table, want := range map[string]string{"00": "Æð", "01": "сѓ", "03": "ασ"} {
		track := parse(t, cue.Film{}, header("STL25.01", table), block(0xff, 1, 2, 20, "\xe1\xf3"))
		assert.Equal(t, want, track.Cues[0].Payload)
	}
}

func TestTheFilmDecidesBetweenTheRatesThatAHeaderCanMean(t *testing.T) {
	for _, c := range []struct {
		format   string
		filmRate float64
		origin   float64
	}{
		{"STL30.01", 30, 36000}, {"STL30.01", 30 / 1.001, 35999.964}, {"STL24.01", 24, 36000}, {"STL24.01", 24 / 1.001, 36036},
		{"STL23.01", 25, 36036}, {"STL25.01", 24 / 1.001, 36000},
	} {
		track := parse(t, cue.Film{FrameRate: c.filmRate}, header(c.format, "00"), block(0xff, 1, 2, 20, "a"))
		assert.InDelta(t, c.origin, track.Origin.Seconds(), 0.001, c)
	}
}

func TestFaultsAreNamed(t *testing.T) {
	whole := block(0xff, 1, 2, 20, "a")
	assert.Equal(t, []string{"is cut short, within a subtitle"}, parse(t, cue.Film{}, header("STL25.01", "00"), whole, whole[:50]).Notes)
	_, err := stl.Parse(header("STL25.01", "09"), cue.Film{})
	assert.ErrorContains(t, err, "character table")
	_, err = stl.Parse(header("STLxx.01", "00"), cue.Film{})
	assert.ErrorContains(t, err, "frame rate")
}

func FuzzCuesArePlain(f *testing.F) {
	f.Add([]byte("STL25.0110008"), []byte("4023110000000"), block(0xff, 1, 2, 20, "\x80\xc8a\x8a\x0db"))
	untagged := strings.NewReplacer("<i>", "", "</i>", "", "<u>", "", "</u>", "")
	f.Fuzz(func(t *testing.T, format, counts, blocks []byte) {
		h := header("STL25.01", "00")
		copy(h[3:], format)
		copy(h[251:], counts)
		track, _ := stl.Parse(append(h, blocks...), cue.Film{})
		for _, c := range track.Cues {
			require.True(t, utf8.ValidString(c.Payload))
			require.NotRegexp(t, `[<>\r\x00]|\n\n|^\n|\n$`, untagged.Replace(c.Payload))
			require.Less(t, c.Start, c.End)
		}
	})
}

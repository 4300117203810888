//go:build linux

package adapt_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/abr"
	"github.com/wick-cluster/wick/internal/media"
)

// choices has, by player and link, one digit a segment: the rung, from 0, in which it was last fetched whole.
type choices map[string]map[string]string

const recording = "testdata/choices.json"

var models = map[string]func() abr.Player{"hls.js": abr.NewHLSJS, "shaka": abr.NewShaka}

// simulate plays a model over a link, on a simulated clock, and gives its choices.
func simulate(p abr.Player, l link) (rungs string) {
	const full = 30 * time.Second
	s := abr.State{Listed: int(media.R720), Line: l.line, Segment: media.SegmentLength}
	for _, r := range media.Ladder {
		s.Variants = append(s.Variants, abr.Variant{Peak: 1.05 * float64(r.Bitrate()), Average: float64(r.Bitrate())})
	}
	now := time.Unix(0, 0)
	pass := func(d time.Duration) { now, s.Buffer = now.Add(d), max(0, s.Buffer-d) }
	for len(rungs) < segments {
		pass(max(0, s.Buffer-full))
		r := media.Video.Track(p.Choose(s))
		d := abr.Download{Bits: float64(r.Bitrate()) * s.Segment.Seconds(), Sent: now, Wait: l.wait(r, len(rungs))}
		if patience := p.Patience(s); patience > 0 && patience < d.Wait {
			pass(patience)
			p.GaveUp(s, patience)
			continue
		}
		d.Transfer = time.Duration(d.Bits / l.line * float64(time.Second))
		pass(d.Wait + d.Transfer)
		p.Loaded(s, d)
		s.Buffer, rungs = s.Buffer+s.Segment, rungs+string('0'+rune(r))
	}
	return rungs
}

func meanBitrate(rungs string) (mean float64) {
	for _, digit := range rungs {
		mean += float64(media.Video.Track(int(digit-'0')).Bitrate()) / float64(len(rungs))
	}
	return mean
}

func TestModelsChooseAsTheRealPlayersDid(t *testing.T) {
	text, err := os.ReadFile(recording)
	require.NoError(t, err)
	var recorded choices
	require.NoError(t, json.Unmarshal(text, &recorded))
	for player, model := range models {
		same := 0
		for name, l := range links {
			want, got := recorded[player][name], simulate(model(), l)
			require.Len(t, want, segments)
			t.Logf("%s on %s\n real %s %.2f Mbit/s\nmodel %s %.2f", player, name, want, meanBitrate(want)/1e6, got, meanBitrate(got)/1e6)
			assert.InEpsilon(t, meanBitrate(want), meanBitrate(got), 0.15, "%s on %s", player, name)
			for i := range segments {
				if want[i] == got[i] {
					same++
				}
			}
		}
		t.Logf("%s: %d of %d segments in the same rendition", player, same, len(links)*segments)
		assert.Greater(t, float64(same)/float64(len(links)*segments), 0.8, player)
	}
}

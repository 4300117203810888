package origin

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
	"github.com/wick-cluster/wick/test/seeded"
)

// variantLine is what a multivariant playlist says of one variant.
type variantLine struct {
	bandwidth                          int
	resolution, audio, pathway, target string
}

func variantsIn(t *testing.T, at, playlist string) (variants []variantLine) {
	for _, match := range regexp.MustCompile(`#EXT-X-STREAM-INF:(.*)\n(.*)`).FindAllStringSubmatch(playlist, -1) {
		attribute := func(name string) string {
			_, rest, _ := strings.Cut(","+match[1], ","+name+"=")
			value, _, _ := strings.Cut(rest, ",")
			return strings.Trim(value, `"`)
		}
		bandwidth, err := strconv.Atoi(attribute("BANDWIDTH"))
		require.NoError(t, err)
		variants = append(variants, variantLine{bandwidth, attribute("RESOLUTION"), attribute("AUDIO"), attribute("PATHWAY-ID"), resolve(t, at, match[2])})
	}
	return variants
}

// drawFilm draws a title with subtitles, and any ladder, standby rungs and sound.
func drawFilm(t *rapid.T) media.Plan {
	plan := *offertest.Film(make([]media.Track, rapid.IntRange(0, 2).Draw(t, "sounds")), []media.Track{{Language: "de"}})
	heights := []media.Rendition{media.R144, media.R360, media.R480, media.R540, media.R720, media.R1080, media.R2160}
	var rungs []media.Track
	for _, r := range rapid.SliceOfNDistinct(rapid.SampledFrom(heights), 1, 5, rapid.ID).Draw(t, "ladder") {
		rungs = append(rungs, media.Track{Rendition: r})
	}
	if rapid.Bool().Draw(t, "lite") {
		rungs = append(rungs, media.Track{Rendition: media.RLite, Standby: true})
	}
	if rapid.Bool().Draw(t, "source") {
		rungs = append(rungs, media.Track{Rendition: media.RSource, Copied: true, Standby: rapid.Bool().Draw(t, "standby")})
	}
	slices.SortFunc(rungs, media.CompareTracks)
	plan.Listed = slices.Concat(rungs, plan.Listed[len(media.Ladder):])
	return plan
}

// A player that knows no pathways takes any line at its word. One that does keeps its place in the list at a change.
func TestEveryVariantIsTrueOfWhatItServes(t *testing.T) {
	seeded.Check(t, func(drawn *rapid.T) {
		w := newWorldWithTickets(t)
		plan := drawFilm(drawn)
		w.titles["film"].Plan, w.rungsCut = plan, rapid.IntRange(0, 3).Draw(drawn, "tiers cut")
		at, reply := filmsMaster, w.get(filmsMaster, "User-Agent", "Mozilla/5.0")
		if to := reply.Header().Get("Location"); to != "" {
			at = resolve(t, at, to)
			reply = w.get(at, "User-Agent", "Mozilla/5.0")
		}
		offered := plan.Offered(media.Tiers - w.rungsCut)

		sizes, lines := map[string]int{}, map[variantLine]bool{}
		for _, v := range variantsIn(t, at, reply.Body.String()) {
			segment, _, _ := strings.Cut(w.firstEntry(t, v.target), "?")
			served, err := media.ParseRendition(path.Base(path.Dir(segment)))
			require.NoError(drawn, err)
			truth, _ := w.Variant(&plan, served)
			require.Equal(drawn, fmt.Sprint(truth.Width, "x", truth.Height), v.resolution)
			require.InDelta(drawn, truth.Bandwidth+250, v.bandwidth, 250, "its own, and that of its sound")
			require.Contains(drawn, offered, *plan.Track(served))
			if top, err := media.ParseRendition(v.pathway); err == nil && served != offered[0].Rendition && !plan.Track(served).Copied {
				require.LessOrEqual(drawn, served.Height(), top.Height())
			}
			require.False(drawn, lines[v], "hls.js takes equal lines for one")
			lines[v] = true
			sizes[v.pathway]++
		}
		require.NotEmpty(drawn, sizes)
		for _, size := range sizes {
			require.Equal(drawn, len(lines)/len(sizes), size)
		}
	})
}

func TestABrowserIsSteeredWithinItsOwnGroupOfSubtitles(t *testing.T) {
	w := newWorldWithTickets(t)
	w.titles["film"].Plan = *offertest.Film(nil, []media.Track{{Language: "de"}})
	w.cap = wire.Cap{Capped: true, Top: media.R480}
	playlist := w.get(filmsMaster, "User-Agent", "Mozilla/5.0").Body.String()
	poll := regexp.MustCompile(`SERVER-URI="(.*?)"`).FindStringSubmatch(playlist)
	require.NotNil(t, poll, playlist)

	assert.JSONEq(t, `{"VERSION": 1, "TTL": 4, "PATHWAY-PRIORITY": ["480p", "."]}`, w.get(resolve(t, filmsMaster, poll[1])).Body.String())
	assert.Equal(t, len(media.Ladder), strings.Count(playlist, `SUBTITLES="subtitles",PATHWAY-ID="."`))
	assert.Equal(t, 1, strings.Count(playlist, "TYPE=SUBTITLES"))
	var capped []string
	for _, v := range variantsIn(t, filmsMaster, playlist) {
		if v.pathway == "480p" {
			capped = append(capped, v.resolution)
		}
	}
	assert.ElementsMatch(t, []string{"720x360", "960x480", "960x480", "960x480"}, capped)

	assert.Equal(t, len(media.Ladder), strings.Count(w.get(filmsMaster, "User-Agent", "Lavf/59").Body.String(), "#EXT-X-STREAM-INF"))
}

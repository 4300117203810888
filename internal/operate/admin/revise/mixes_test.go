package revise_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/revise"
)

// dubOf probes a file of mixes such as "fr de+", where + adds a 5.1, ++ its AC-3 too, and ? has no language. Its
// recipe says so too, unless it is an old one.
func dubOf(t *testing.T, mixes string, isOld bool) media.Plan {
	var parts, languages []string
	for mix := range strings.FieldsSeq(mixes) {
		language := strings.Trim(mix, "+?")
		parts, languages = append(parts, "stereo"), append(languages, language)
		if strings.HasSuffix(mix, "+") {
			parts, languages = append(parts, "5.1"), append(languages, language)
		}
		if strings.HasSuffix(mix, "++") {
			parts, languages = append(parts, "AC-3"), append(languages, language)
		}
	}
	dub := probe(t, "/film.fr.mka", mixes, parts...)
	return withRecipe(t, dub, func(r *recipe.Recipe) {
		for n, language := range languages {
			dub.Listed[n].Language = language
			if !isOld {
				r.AudioTracks[n].Language = language
			}
		}
	})
}

func filmWithDub(t *testing.T, dub media.Plan) media.Plan {
	plan := probe(t, "/film.mkv", "a", "720p")
	_, err := plan.Attach(&dub)
	require.NoError(t, err)
	return plan
}

// withoutLayouts leaves what releases up to cluster version 8 noted of a removal.
func withoutLayouts(plan media.Plan) media.Plan {
	plan.Unwanted = slices.DeleteFunc(slices.Clone(plan.Unwanted), func(item string) bool { return strings.Contains(item, "#layout") })
	return plan
}

// heard gives each track's number in its file, its language, and a star if it is named "mine".
func heard(plan media.Plan) string {
	var tracks []string
	for _, track := range plan.Listed[1:] {
		tracks = append(tracks, fmt.Sprint(track.InRecipe().Number(), track.Language, map[string]string{"mine": "*"}[track.Name]))
	}
	return strings.Join(tracks, " ")
}

func TestACorrectedDubsMixesKeepTheirOwnLabelsAndRemovals(t *testing.T) {
	const none = -1
	for name, c := range map[string]struct {
		files             string // each corrects the one before
		removed, labelled int
		isOld             bool
		want              string
	}{
		"a new 5.1 before a removal":   {"fr de, fr+ de", 1, none, false, "0fr 1fr"},
		"the same in an old recipe":    {"fr de, fr+ de", 1, none, true, "0fr 1fr"},
		"a new mix before a removal":   {"fr de, fr es de", 1, none, false, "0fr 1es"},
		"a removal of no language":     {"fr de, fr es de", 1, none, true, "0fr"},
		"a removal that moves":         {"fr de, de fr", 1, none, true, "1fr"},
		"a removal that is left out":   {"fr de, fr, fr es de", 1, none, false, "0fr 1es"},
		"a removal through three":      {"fr de, fr+ de, fr+ es de", 1, none, false, "0fr 1fr 2es"},
		"a removed 5.1":                {"fr+ de, de+ fr+", 1, none, false, "0de 1de 2fr"},
		"a removal among untagged":     {"? ?, ?+ ?", 1, none, false, "0 1"},
		"a removal among namesakes":    {"fr fr, fr+ fr", 0, none, true, "2fr"},
		"labels after a new mix":       {"fr de, fr es de", none, 1, false, "0fr 1es 2de*"},
		"labels in an old recipe":      {"fr de, de fr", none, 1, true, "0de* 1fr"},
		"labels after a new 5.1":       {"fr de, fr+ de", none, 1, false, "0fr 1fr 2de*"},
		"labels of a new 5.1":          {"fr, fr+", none, 0, false, "0fr* 1fr*"},
		"labels of a mix that is gone": {"fr de, fr es", none, 1, false, "0fr 1es"},
		"another order":                {"fr de, de fr", none, none, true, "0de 1fr"},
		"fewer tracks":                 {"fr de, fr+ de+, fr de", none, 1, false, "0fr 1de*"},
	} {
		for _, isAdded := range []bool{false, true} {
			files := strings.Split(c.files, ", ")
			plan, err := filmWithDub(t, dubOf(t, files[0], c.isOld)), error(nil)
			if c.removed != none {
				plan, _, err = revise.Remove(after(t, nil, plan), media.Audio.Track(c.removed))
			} else if c.labelled != none {
				plan, _, err = revise.Set(after(t, nil, plan), media.Audio.Track(c.labelled), revise.Labels{Name: new("mine")})
			}
			require.NoError(t, err)
			if c.isOld {
				plan = withoutLayouts(plan)
			}
			reimport := func(file string, known revise.Evidence) {
				plan, _, err = revise.Replace(after(t, nil, plan), filmWithDub(t, dubOf(t, file, false)), known)
				require.NoError(t, err)
			}
			for i, file := range files[1:] {
				if isAdded && i == 0 {
					plan, _, err = revise.Add(after(t, nil, plan), new(dubOf(t, file, false)), revise.Labels{})
					require.NoError(t, err)
				} else {
					reimport(file, revise.Evidence{SameMaster: true})
				}
			}
			assert.Equal(t, c.want, heard(plan), "%s, added: %t", name, isAdded)
			last := files[len(files)-1]
			reimport(last, revise.Evidence{SameMaster: true})
			assert.Equal(t, c.want, heard(plan), "%s, added: %t, and imported again", name, isAdded)
			reimport(last, revise.Evidence{SameMaster: true, Reencode: true, Added: []media.Plan{dubOf(t, last, false)}})
			assert.Equal(t, c.want, heard(plan), "%s, added: %t, and encoded again", name, isAdded)
		}
	}
}

func TestADubThatWasRemovedWholeStaysOutThoughItGainsTracks(t *testing.T) {
	plan := filmWithDub(t, dubOf(t, "fr de", false))
	for track := range 2 {
		var err error
		plan, _, err = revise.Remove(after(t, nil, plan), media.Audio.Track(track))
		require.NoError(t, err)
	}
	plan, _, err := revise.Replace(after(t, nil, plan), filmWithDub(t, dubOf(t, "fr+ de", false)), revise.Evidence{SameMaster: true})
	require.NoError(t, err)
	assert.Empty(t, heard(plan))
}

func TestACorrectedDubThatWasMissingOnceKeepsOnlyItsRemovalOut(t *testing.T) {
	plan, _, err := revise.Remove(after(t, nil, filmWithDub(t, dubOf(t, "fr de", false))), media.Audio.Track(1))
	require.NoError(t, err)
	corrected := filmWithDub(t, dubOf(t, "fr+ de", false))
	for _, found := range []media.Plan{corrected, probe(t, "/film.mkv", "a", "720p"), corrected} {
		plan, _, err = revise.Replace(after(t, nil, plan), found, revise.Evidence{SameMaster: true})
		require.NoError(t, err)
	}
	assert.Equal(t, "0fr 1fr", heard(plan))
}

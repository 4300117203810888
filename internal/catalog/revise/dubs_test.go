package revise_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

func withRecipe(t *testing.T, plan media.Plan, edit func(*recipe.Recipe)) media.Plan {
	r, err := recipe.Of(&plan)
	require.NoError(t, err)
	edit(r)
	plan.Source = new(*plan.Source)
	plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	return plan
}

func leads(r *recipe.Recipe) { r.Origin = -time.Second }

func TestACorrectedDubIsTheDefaultBesideSilence(t *testing.T) {
	for _, steps := range [][]string{{"wrong", "right", "remove"}, {"wrong", "remove", "right"}} {
		master := probe(t, "/film.mkv", "a", "720p", "silence")
		master.Track(media.Audio.Track(0)).Default = true
		film := after(t, nil, master)
		for _, step := range steps {
			plan, _, err := revise.Remove(film, media.Audio.Track(1))
			if step != "remove" {
				plan, err = add(film, new(probe(t, "/"+step+".wav", step, "stereo")), revise.Labels{})
			}
			require.NoError(t, err)
			film = after(t, film, plan)
		}
		assert.Equal(t, []bool{false, true}, []bool{film.Plan.Listed[1].Default, film.Plan.Listed[2].Default}, steps)
	}
}

func TestARemovedLanguageOfADubIsKnownWhetherOrNotAC3IsPassed(t *testing.T) {
	withDub := func(mix ...string) media.Plan {
		plan, dub := probe(t, "/film.mkv", "a", "720p"), probe(t, "/film.mka", "b", append(mix, mix...)...)
		for i := range dub.Listed {
			dub.Listed[i].Language = []string{"fr", "de"}[i/len(mix)]
		}
		_, err := plan.Attach(&dub)
		require.NoError(t, err)
		return plan
	}
	for removed, kept := range map[int]string{0: "de", 3: "fr"} {
		plan, _, err := revise.Remove(after(t, nil, withDub("stereo", "5.1", "AC-3")), media.Audio.Track(removed))
		require.NoError(t, err)
		for _, mix := range [][]string{{"stereo", "5.1"}, {"stereo", "5.1", "AC-3"}} {
			plan, _, err = revise.Replace(after(t, nil, plan), withDub(mix...), revise.Evidence{SameMaster: true, Reencode: true})
			require.NoError(t, err)
			require.Len(t, plan.Listed[1:], len(mix))
			for _, track := range plan.Listed[1:] {
				assert.Equal(t, kept, track.Language)
			}
		}
	}
}

func TestAnAddedDubIsTimedAgainForAMasterWithAnotherLead(t *testing.T) {
	dub := probe(t, "/fr.wav", "fr", "stereo")
	plan, err := add(after(t, nil, probe(t, "/film.mkv", "a", "720p")), &dub, revise.Labels{})
	require.NoError(t, err)
	retimed := withRecipe(t, dub, leads)
	plan, _, err = revise.Replace(after(t, nil, plan), withRecipe(t, probe(t, "/film.mkv", "b", "720p"), leads), revise.Evidence{Added: []media.Plan{retimed}})
	require.NoError(t, err)
	assert.Equal(t, retimed.Source.Recipe, plan.Files[0].Source.Recipe)
}

func TestAnImportedDubThatIsAddedFromItsNewPlaceKeepsItsLabelsAndRemovals(t *testing.T) {
	for _, labels := range []revise.Labels{{Name: new("VF"), Default: new(true)}, {Name: new("VF"), Default: new(true), Language: new("fr-CA")}} {
		plan := probe(t, "/film.mkv", "a", "720p", "stereo")
		dub, err := plan.Attach(new(probe(t, "/film.flac", "b", "stereo", "5.1")))
		require.NoError(t, err)
		plan, _, err = revise.Set(after(t, nil, plan), dub[0], labels)
		require.NoError(t, err)
		plan, _, err = revise.Remove(after(t, nil, plan), dub[1])
		require.NoError(t, err)
		plan, err = add(after(t, nil, plan), new(probe(t, "/dubs/film.flac", "b", "stereo", "5.1")), revise.Labels{})
		require.NoError(t, err)
		require.Len(t, after(t, nil, plan).Plan.Listed, 3)
		assert.Equal(t, []any{"VF", true, "/dubs/film.flac"}, []any{plan.Listed[2].Name, plan.Listed[2].Default, plan.Files[0].Source.Location})
	}
}

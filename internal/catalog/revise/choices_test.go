package revise_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/media"
)

// delivery probes a master with two mixes, a sidecar and a dub.
func delivery(t *testing.T, master, dub string, dubsParts ...string) media.Plan {
	plan := probe(t, "/film.mkv", master, "720p", "stereo", "5.1", "stereo", ".en.srt")
	plan.Listed[1].Default, plan.Listed[2].Default = true, true
	_, err := plan.Attach(new(probe(t, "/film.fr.wav", dub, dubsParts...)))
	require.NoError(t, err)
	return plan
}

// edited has lost the master's first mix, and has an operator's labels on every other track.
func edited(t *testing.T) *media.Title {
	film := after(t, nil, delivery(t, "a", "fr", "stereo"))
	plan, _, err := revise.Remove(film, media.Audio.Track(0))
	require.NoError(t, err)
	film = after(t, film, plan)
	for track, labels := range map[media.Rendition]revise.Labels{
		media.Audio.Track(2):     {Name: new("Original"), Default: new(true)},
		media.Audio.Track(3):     {Name: new("VF")},
		media.Subtitles.Track(0): {Name: new("SDH")},
	} {
		plan, _, err = revise.Set(film, track, labels)
		require.NoError(t, err)
		film = after(t, film, plan)
	}
	return film
}

func menu(plan media.Plan) (choices []string) {
	for _, track := range plan.Listed[1:] {
		choices = append(choices, fmt.Sprintf("%s/%t", track.Name, track.Default))
	}
	return choices
}

func TestAReencodeKeepsAnOperatorsLabelsAndRemovals(t *testing.T) {
	film := edited(t)
	for _, isOfVersion9 := range []bool{false, false, true, false} {
		if isOfVersion9 { // which had no record of the master's removals
			film.Plan.Removals = nil
		}
		plan, notes, err := revise.Replace(film, delivery(t, "a", "fr", "stereo"), revise.Evidence{SameMaster: true, Reencode: true})
		require.NoError(t, err)
		assert.Equal(t, "720p audio3 audio4 subtitles1", renditions(plan))
		assert.Equal(t, []string{"Original/true", "VF/false", "SDH/false"}, menu(plan))
		assert.Empty(t, notes)
		film = after(t, film, plan)
	}
}

func TestACorrectedFileBesideTheMasterKeepsItsLabels(t *testing.T) {
	corrected := delivery(t, "a", "remixed", "stereo", "5.1")
	corrected.Track(media.Subtitles.Track(0)).Inputs = "other cues"
	plan, notes, err := revise.Replace(edited(t), corrected, revise.Evidence{SameMaster: true})
	require.NoError(t, err)
	assert.Equal(t, []string{"Original/true", "VF/false", "VF/false", "SDH/false"}, menu(plan))
	assert.Empty(t, notes)
}

func TestAnotherMasterAsksAboutItsOwnTracks(t *testing.T) {
	film := edited(t)
	_, _, err := revise.Replace(film, delivery(t, "b", "fr", "stereo"), revise.Evidence{})
	require.ErrorContains(t, err, `You labelled audio3 "Original"`)
	asked := askedTrack.FindAllStringSubmatch(err.Error(), -1)
	require.Len(t, asked, 2)

	answers := revise.Answers{Leave: []string{asked[0][1]}, Take: []string{asked[1][1] + "=audio3"}}
	plan, notes, err := revise.Replace(film, delivery(t, "b", "fr", "stereo"), revise.Evidence{Answers: answers})
	require.NoError(t, err)
	assert.Equal(t, []string{"Original/true", "VF/false", "SDH/false"}, menu(plan))
	assert.Empty(t, notes)

	plan, notes = takingAll(t, film, delivery(t, "b", "fr", "stereo"), revise.Evidence{})
	assert.Equal(t, []string{"/true", "/true", "/false", "VF/false", "SDH/false"}, menu(plan))
	assert.Equal(t, []string{`The labels of audio3 ("Original") are not kept, since that track is gone.`}, notes)
}

func TestAMasterWithNoDigestKeepsItsChoices(t *testing.T) {
	undigested := delivery(t, "a", "fr", "stereo")
	undigested.Source.Digest = nil
	plan, _, err := revise.Remove(after(t, nil, undigested), media.Audio.Track(0))
	require.NoError(t, err)
	plan, _, err = revise.Set(after(t, nil, plan), media.Audio.Track(2), revise.Labels{Name: new("Original")})
	require.NoError(t, err)
	film := after(t, nil, plan)

	plan, _, err = revise.Replace(film, delivery(t, "a", "fr", "stereo"), revise.Evidence{SameMaster: true, Reencode: true})
	require.NoError(t, err)
	assert.Equal(t, "720p audio3 audio4 subtitles1", renditions(plan))
	assert.Equal(t, "Original", plan.Listed[1].Name)
	_, _, err = revise.Replace(film, delivery(t, "b", "fr", "stereo"), revise.Evidence{})
	assert.ErrorContains(t, err, "can't tell")
}

func TestAQuestionBlamesNoRemovalOnALaterMaster(t *testing.T) {
	film := edited(t)
	plan, _ := takingAll(t, film, delivery(t, "b", "fr", "stereo"), revise.Evidence{})
	_, _, err := revise.Replace(after(t, film, plan), delivery(t, "c", "fr", "stereo"), revise.Evidence{})
	assert.ErrorContains(t, err, "You removed: a track of an earlier master")
}

package revise_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

func TestFullSubtitlesDoNotGiveWayUnaskedToForcedOnes(t *testing.T) {
	withSubtitles := func(content, file string, forced bool) media.Plan {
		plan := probe(t, "/film.mkv", content, "720p", file)
		plan.Listed[1].Language, plan.Listed[1].Forced = "en", forced
		return plan
	}
	film, next := after(t, nil, withSubtitles("a", "full.srt", false)), withSubtitles("b", "forced.srt", true)
	_, _, err := revise.Replace(film, next, revise.Evidence{})
	require.ErrorContains(t, err, "would lose")

	labelled, _, err := revise.Set(film, media.Subtitles.Track(0), revise.Labels{Name: new("English")})
	require.NoError(t, err)
	film = after(t, film, labelled)
	var answers revise.Answers
	_, _, err = revise.Replace(film, next, revise.Evidence{})
	if err != nil {
		for _, line := range askedTrack.FindAllStringSubmatch(err.Error(), -1) {
			answers.Take = append(answers.Take, line[1])
		}
	}
	_, _, err = revise.Replace(film, next, revise.Evidence{Answers: answers})
	known.Bug(t, "An error is expected", func(t require.TestingT) { require.ErrorContains(t, err, "would lose") })
}

func TestLeavingAMixOfANewMasterDropsNoDubOfItsLanguage(t *testing.T) {
	old := masterWith(t, "a", "en de")
	dub := probe(t, "/film.de.wav", "dub", "stereo")
	dub.Listed[0].Language = "de"
	_, err := old.Attach(&dub)
	require.NoError(t, err)
	film := after(t, nil, old)
	plan, _, err := revise.Remove(film, media.Audio.Track(1))
	require.NoError(t, err)
	film = after(t, film, plan)

	next := masterWith(t, "b", "en de")
	_, _, err = revise.Replace(film, next, revise.Evidence{})
	require.Error(t, err)
	asked := askedTrack.FindAllStringSubmatch(err.Error(), -1)
	require.Len(t, asked, 2, err)
	answers := revise.Answers{Take: []string{asked[0][1]}, Leave: []string{asked[1][1]}}
	plan, _, err = revise.Replace(film, next, revise.Evidence{Answers: answers})
	isKept := slices.ContainsFunc(plan.Listed, func(track media.Track) bool { return track.Language == "de" })
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, isKept || err != nil) })
}

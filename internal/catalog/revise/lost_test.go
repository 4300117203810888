package revise_test

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/media"
)

var lostTrack = regexp.MustCompile(`(?m)^  (\w+)  (\w+) \(`)

// replaceLosing is Replace for an operator who lets go of each track that the delivery lacks.
func replaceLosing(title *media.Title, probed media.Plan, known revise.Evidence) (media.Plan, []string, error) {
	plan, notes, err := revise.Replace(title, probed, known)
	if _, losesTracks := errors.AsType[*revise.LossError](err); !losesTracks {
		return plan, notes, err
	}
	known.Answers.Leave = slices.Clone(known.Answers.Leave)
	for _, line := range lostTrack.FindAllStringSubmatch(err.Error(), -1) {
		known.Answers.Leave = append(known.Answers.Leave, line[1])
	}
	return revise.Replace(title, probed, known)
}

// masterWith probes a master whose mixes are such as "en+ fr!", where + adds a 5.1, ! is a commentary and ? has no language.
func masterWith(t *testing.T, content, mixes string) media.Plan {
	parts, tracks := []string{"720p"}, []string{""}
	for mix := range strings.FieldsSeq(mixes) {
		for _, part := range []string{"stereo", "5.1"}[:1+strings.Count(mix, "+")] {
			parts, tracks = append(parts, part), append(tracks, mix)
		}
	}
	plan := probe(t, "/film.mkv", content, parts...)
	for i, mix := range tracks {
		plan.Listed[i].Language = strings.Trim(mix, "+!?")
		if strings.Contains(mix, "!") {
			plan.Listed[i].Role = media.Commentary
		}
	}
	return plan
}

func TestANewMasterLosesNoMixUnasked(t *testing.T) {
	for _, c := range []struct{ old, next, lost string }{
		{"en fr", "fr en de", ""},
		{"? pt", "pt-BR en", ""},
		{"en", "?", ""},
		{"en fr", "en", "audio2"},
		{"en fr+", "en de+", "audio2"},
		{"en fr", "?", "audio2"},
		{"en", "", "audio1"},
		{"en+", "en", "audio2"},
		{"en! en", "en", "audio1"},
		{"en", "en!", "audio1"},
		{"pt-BR", "pt-PT", "audio1"},
	} {
		film, next := after(t, nil, masterWith(t, "a", c.old)), masterWith(t, "b", c.next)
		_, _, err := revise.Replace(film, next, revise.Evidence{})
		if c.lost == "" {
			require.NoError(t, err, c)
			continue
		}
		require.Error(t, err, c)
		named := lostTrack.FindAllStringSubmatch(err.Error(), -1)
		require.Len(t, named, 1, c)
		require.Equal(t, c.lost, named[0][2], c)

		answered := revise.Evidence{Answers: revise.Answers{Leave: []string{named[0][1]}}}
		plan, notes, err := revise.Replace(film, next, answered)
		require.NoError(t, err, c)
		require.Contains(t, strings.Join(notes, " "), "Track "+c.lost, c)
		require.Zero(t, revise.RemovedKinds(after(t, film, plan)), "a later master may bring it back")
		_, _, err = revise.Replace(film, masterWith(t, "c", c.next), answered)
		require.Error(t, err, "an answer fits only its own delivery")
	}
}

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
	require.ErrorContains(t, err, "would lose")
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
	_, _, err = revise.Replace(film, next, revise.Evidence{Answers: answers})
	require.ErrorContains(t, err, "would lose")
	require.ErrorContains(t, err, ".de.wav")
}

func TestATrackOfAnotherPurposeStandsForNone(t *testing.T) {
	for _, role := range []media.Role{media.Description, media.Commentary} {
		film, dub := after(t, nil, masterWith(t, "a", "en")), probe(t, "/late/mix.wav", "dub", "stereo")
		plan, err := add(film, &dub, revise.Labels{Language: new("en"), Role: &role})
		require.NoError(t, err)
		longer := masterWith(t, "b", "en en")
		longer.Frames *= 2
		_, _, err = revise.Replace(after(t, film, plan), longer, revise.Evidence{})
		require.ErrorContains(t, err, "mix.wav")
	}

	captioned, plain := probe(t, "/film.mkv", "a", "720p", ".en.sdh.srt"), probe(t, "/film.mkv", "b", "720p", ".en.srt")
	captioned.Listed[1].Language, captioned.Listed[1].Role, plain.Listed[1].Language = "en", media.Captions, "en"
	_, _, err := revise.Replace(after(t, nil, captioned), plain, revise.Evidence{})
	require.ErrorContains(t, err, ".en.sdh.srt")
}

func TestAWrongTagLetsNoOtherFileStandForADub(t *testing.T) {
	film, dub := after(t, nil, masterWith(t, "a", "en")), probe(t, "/late/mix.wav", "dub", "stereo")
	dub.Listed[0].Language = "en"
	plan, err := add(film, &dub, revise.Labels{Language: new("de")})
	require.NoError(t, err)
	longer := masterWith(t, "b", "en en")
	longer.Frames *= 2
	_, _, err = revise.Replace(after(t, film, plan), longer, revise.Evidence{})
	require.ErrorContains(t, err, "mix.wav")
}

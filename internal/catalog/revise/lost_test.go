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

package revise_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/media"
)

// history is what happens at random to one dub, which reaches the title both by imports and by "track add".
type history struct {
	dubbed
	*rand.Rand
	file    string   // as dub takes it; its tags are always right
	earlier []string // its deliveries
	removed []string // languages
	story   []string
}

// correct gives the file new content, or now and then an earlier one.
func (h *history) correct() {
	if len(h.earlier) > 0 && h.IntN(4) == 0 {
		h.file = h.earlier[h.IntN(len(h.earlier))]
		return
	}
	mixes := []string{"fr", "de", "es", "pt"}
	h.Shuffle(len(mixes), func(i, j int) { mixes[i], mixes[j] = mixes[j], mixes[i] })
	h.file = strings.Join(mixes[:2+h.IntN(3)], " ") + strings.Repeat(" ", len(h.earlier))
	h.earlier = append(h.earlier, h.file)
}

// answering makes a change as an operator would, who leaves out each language that was ever removed.
func (h *history) answering(change func(revise.Answers) (media.Plan, error)) {
	var answers revise.Answers
	plan, err := change(answers)
	if err != nil {
		for _, line := range askedTrack.FindAllStringSubmatch(err.Error(), -1) {
			stream, _ := strconv.Atoi(line[3]) // an audio track always has one
			if slices.Contains(h.removed, strings.Fields(h.file)[stream]) {
				answers.Leave = append(answers.Leave, line[1])
			} else {
				answers.Take = append(answers.Take, line[1])
			}
		}
		plan, err = change(answers)
	}
	require.NoError(h.t, err, h.story)
	h.commit(plan, nil, nil)
}

func (h *history) importFile() {
	h.answering(func(answers revise.Answers) (media.Plan, error) {
		found := probe(h.t, "/film.mkv", "a", "720p")
		_, err := found.Attach(new(h.dub(h.file)))
		require.NoError(h.t, err)
		plan, _, err := replaceLosing(h.title, found, revise.Evidence{SameMaster: true, Answers: answers})
		return plan, err
	})
}

func (h *history) addFile() {
	h.answering(func(answers revise.Answers) (media.Plan, error) {
		added, err := revise.Add(h.title, new(h.dub(h.file)), revise.Labels{}, answers)
		return added.Plan, err
	})
}

func (h *history) wanted() []string {
	return slices.DeleteFunc(strings.Fields(h.file), func(language string) bool { return slices.Contains(h.removed, language) })
}

func (h *history) languages() (all []string) {
	for _, track := range h.title.Plan.Listed[1:] {
		all = append(all, track.Language)
	}
	return all
}

func (h *history) step() (name string) {
	kind, playing := h.IntN(6), h.languages()
	if kind == 0 && len(playing) > 0 {
		language := playing[h.IntN(len(playing))]
		h.removed = append(h.removed, language)
		for at := slices.Index(playing, language); at >= 0; at = slices.Index(h.languages(), language) {
			h.commit(revise.Remove(h.title, h.title.Plan.Listed[1+at].Rendition))
		}
		return "remove " + language
	}
	if kind < 3 {
		name, h.location = "move", fmt.Sprintf("/%d/film.fr.mka", h.IntN(3))
	} else {
		name = "correct"
		h.correct()
	}
	if h.IntN(5) == 0 {
		name += ", lose"
		h.deliver("", "")
	}
	if h.IntN(2) == 0 && len(h.wanted()) > 0 {
		name += ", add"
		h.addFile()
	}
	h.importFile()
	return name + ", import"
}

func TestARemovalFollowsItsFileThroughAnyHistoryOfImportsAndAdditions(t *testing.T) {
	for seed := range uint64(300) {
		h := &history{dubbed: dubbed{t: t, location: "/film.fr.mka"}, Rand: rand.New(rand.NewPCG(seed, 2))}
		h.correct()
		h.deliver(h.file, "")
		h.story = []string{fmt.Sprint("seed ", seed), h.file}
		for range 12 {
			name := h.step()
			h.story = append(h.story, fmt.Sprintf("%s: %q at %s plays %s", name, h.file, h.location, h.languages()))
			where := strings.Join(h.story, "\n")
			for _, language := range h.removed {
				require.NotContains(t, h.languages(), language, where)
			}
			require.Subset(t, h.languages(), h.wanted(), where)

			again := h.dubbed
			again.deliver(h.file, "")
			require.True(t, revise.Same(h.title, &again.title.Plan), "an import with no change, %s", where)
		}
	}
}

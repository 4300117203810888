package revise_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/revise"
)

// history is what happens at random to one dub, whose tags are always right. wick hears of each step before the next.
type history struct {
	dubbed
	*rand.Rand
	file    string   // as dubOf takes it
	earlier []string // its deliveries
	folders []string // to which it may move back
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
	h.file = strings.Join(mixes[:1+h.IntN(len(mixes))], " ") + strings.Repeat(" ", len(h.earlier))
	h.earlier = append(h.earlier, h.file)
}

// follow records where the file lies now, with no new revision.
func (h *history) follow(plan *media.Plan) {
	plan.Files = slices.Clone(plan.Files)
	for i := range plan.Files {
		if file := &plan.Files[i].Source; string(file.Digest) == h.file {
			file.Location = h.dub(h.file).Source.Location
		}
	}
}

// importFile makes a revision only if an import would.
func (h *history) importFile() (isRevised bool) {
	plan, _, err := revise.Replace(h.title, filmWithDub(h.t, h.dub(h.file)), revise.Evidence{SameMaster: true})
	require.NoError(h.t, err)
	if revise.Same(h.title, &plan) && !revise.FollowsRemoved(h.title, &plan) {
		h.follow(&h.title.Plan)
		return false
	}
	h.follow(&plan)
	h.commit(plan, nil, nil)
	return true
}

func (h *history) move() {
	h.folder = fmt.Sprint("/", len(h.story))
	if len(h.folders) > 0 && h.IntN(2) == 0 {
		h.folder = h.folders[h.IntN(len(h.folders))]
	}
}

// kept gives the file's languages that play now.
func (h *history) kept() []string {
	return slices.DeleteFunc(strings.Fields(h.file), func(language string) bool { return !slices.Contains(h.languages(), language) })
}

// step gives the languages that must play after it.
func (h *history) step() (name string, kept []string) {
	kind, tracks := h.IntN(7), h.title.Plan.Listed[1:]
	switch {
	case kind == 0 && len(tracks) > 0:
		track := tracks[h.IntN(len(tracks))]
		h.removed = append(h.removed, track.Language)
		kept = slices.DeleteFunc(h.kept(), func(language string) bool { return language == track.Language })
		h.commit(revise.Remove(h.title, track.Rendition))
		return "remove " + track.Language, kept
	case kind == 1:
		kept = h.kept()
		h.folders = append(h.folders, h.folder)
		h.move()
		h.importFile()
		return "move and import", kept
	case kind == 2 && len(tracks) > 0:
		kept = h.kept()
		h.folders = slices.DeleteFunc(h.folders, func(folder string) bool { return folder == h.folder }) // a file there counts as removed
		h.move()
		h.add(h.file)
		return "move and add", kept
	case kind == 3:
		kept = h.kept()
		h.deliver("")
		h.importFile()
		return "lose and find", kept
	}
	h.correct()
	kept = h.kept()
	if kind == 4 || len(kept) == 0 { // to add a file with nothing else would ask for the removed mixes
		h.importFile()
		return "correct and import", kept
	}
	h.add(h.file)
	if kind == 5 {
		h.importFile()
		return "correct, add and import", kept
	}
	h.removeOthersThan(h.file)
	return "correct, add and remove the old tracks", kept
}

func TestARemovalFollowsItsFileThroughAnyHistory(t *testing.T) {
	for seed := range uint64(300) {
		h := &history{dubbed: dubbed{t: t}, Rand: rand.New(rand.NewPCG(seed, 2))}
		h.correct()
		h.deliver(h.file)
		h.story = []string{h.file}
		for range 12 {
			name, kept := h.step()
			h.story = append(h.story, fmt.Sprintf("%s: %q in %q plays %s", name, h.file, h.folder, h.languages()))
			where := fmt.Sprintf("seed %d:\n%s", seed, strings.Join(h.story, "\n"))
			for _, language := range h.removed {
				require.NotContains(t, h.languages(), language, where)
			}
			require.Subset(t, h.languages(), kept, where)
			require.ElementsMatch(t, h.kept(), h.languages(), "each plays once, %s", where)

			again := *h
			again.title = new(*h.title)
			require.False(t, again.importFile(), "an import with no change, %s", where)
		}
	}
}

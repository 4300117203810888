package revise_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/revise"
)

// dubbed is a title whose dub is delivered again and again.
type dubbed struct {
	t      *testing.T
	title  *media.Title
	isOld  bool // a release up to cluster version 8 takes the steps
	notes  []string
	folder string // of the file, below the master's
}

func (d *dubbed) dub(file string) media.Plan {
	dub := dubOf(d.t, file, d.isOld)
	dub.Source.Location = d.folder + dub.Source.Location
	return dub
}

func (d *dubbed) add(file string) {
	d.commit(revise.Add(d.title, new(d.dub(file)), revise.Labels{}))
}

// removeOthersThan ends a correction: it removes the tracks of a file's earlier deliveries.
func (d *dubbed) removeOthersThan(file string) {
	for _, track := range d.title.Plan.Listed[1:] {
		isListed := d.title.Plan.Track(track.Rendition) != nil
		if isListed && d.fileOf(track.Rendition) != file {
			d.commit(revise.Remove(d.title, track.Rendition))
		}
	}
}

func (d *dubbed) fileOf(r media.Rendition) string {
	return string(d.title.Plan.Files[d.title.Plan.Track(r).File-1].Source.Digest)
}

// languages has that of each listed track.
func (d *dubbed) languages() (all []string) {
	for _, track := range d.title.Plan.Listed[1:] {
		all = append(all, track.Language)
	}
	return all
}

// deliver imports a file as dubOf describes it. An empty one is missing.
func (d *dubbed) deliver(file string) {
	plan := probe(d.t, "/film.mkv", "a", "720p")
	if file != "" {
		plan = filmWithDub(d.t, d.dub(file))
	}
	var err error
	if d.title != nil {
		plan, d.notes, err = revise.Replace(d.title, plan, revise.Evidence{SameMaster: true})
	}
	d.commit(plan, nil, err)
}

func (d *dubbed) commit(plan media.Plan, _ []media.Rendition, err error) {
	require.NoError(d.t, err)
	if d.isOld {
		plan = withoutLayouts(plan)
	}
	d.title = after(d.t, d.title, plan)
}

// follow takes steps such as "fr de, -1, *0 fr-CA, upgrade": a delivery, a removal by a track's number in its file,
// and a label with any language. The steps before an upgrade are an old release's.
func follow(t *testing.T, steps string) *dubbed {
	d := &dubbed{t: t, isOld: strings.Contains(steps, "upgrade")}
	track := func(digit byte) media.Rendition {
		tracks := d.title.Plan.Listed
		return tracks[slices.IndexFunc(tracks, func(t media.Track) bool { return t.InRecipe() == media.Audio.Track(int(digit-'0')) })].Rendition
	}
	for step := range strings.SplitSeq(steps, ", ") {
		switch {
		case step == "upgrade":
			d.isOld = false
		case step == "move":
			d.folder = "/audio"
		case step == "missing":
			d.deliver("")
		case step[0] == '-':
			d.commit(revise.Remove(d.title, track(step[1])))
		case step[0] == '*':
			labels := revise.Labels{Name: new("mine")}
			if _, language, ok := strings.Cut(step, " "); ok {
				labels.Language = &language
			}
			d.commit(revise.Set(d.title, track(step[1]), labels))
		default:
			d.deliver(step)
		}
	}
	return d
}

func TestAMixThatMayBeARemovedOneStaysOut(t *testing.T) {
	for steps, c := range map[string]struct{ want, note string }{ // a second space gives a file other content
		"fr de, -1, fr  de, -0, fr de":           {"", ""},
		"fr de, -1, missing, fr  de":             {"0fr", ""},
		"fr de, -1, fr, upgrade, fr  de":         {"0fr", "Mix 2 (de)"},
		"fr de, -1, fr, de":                      {"", "Mix 1 (de)"},
		"fr de, -1, fr es, fr es de":             {"0fr", "Mix 3 (de)"},
		"fr de, -1, fr de de+":                   {"0fr", "Mix 3 (de)"},
		"fr pt, -1, fr pt-BR":                    {"0fr", ""},
		"fr pt, *1, fr pt-BR":                    {"0fr 1pt*", ""},
		"fr en, *1 de, -1, fr de":                {"0fr", ""},
		"fr en, *1 de, -1, fr en de":             {"0fr", "Mix 3 (de)"},
		"en en, -1, fr de":                       {"0fr", "Mix 2 (de)"},
		"fr de, *0 de, *1 fr, de fr":             {"0de* 1fr*", ""},
		"? ?, -1, ? ? ?":                         {"", "Mix 1 (no language)"},
		"? ? ?, *1 fr, *2 es, -0, ? ?":           {"", "are not kept"},
		"fr de, *1, fr es":                       {"0fr 1es", "are not kept"},
		"fr de es, -2, ? ?, fr de es":            {"0fr 1de", ""},
		"fr de, *0 fr-CA, -1, upgrade, de fr":    {"1fr-CA*", "Mix 1 (de)"},
		"fr de, -1, missing, upgrade, fr de":     {"0fr", ""},
		"fr+ de, -1, missing, de fr+":            {"0de 1fr", ""},
		"fr de, -1, upgrade, fr  de, fr es de":   {"0fr", "Mix 2 (es)"},
		"fr de, -1, fr  de, -0, upgrade, fr  de": {"", ""},
	} {
		d := follow(t, steps)
		assert.Equal(t, c.want, heard(d.title.Plan), steps)
		assert.Contains(t, strings.Join(d.notes, " "), c.note, steps)
		assert.Equal(t, c.note == "", len(d.notes) == 0, "%s: %s", steps, d.notes)
	}
}

func TestARemovedSurroundTrackOutlastsADeliveryThatLacksIt(t *testing.T) {
	for steps, want := range map[string]string{
		"de+, -1, de, de+ ":                     "0de",
		"de+, -1, upgrade, de, de , de+ ":       "0de",
		"fr+ de+, -1, fr de, fr+  de+":          "0fr 2de 3de",
		"fr+ de, -1, fr de, -1, fr+  de":        "0fr",
		"de++, -2, de+, de++ ":                  "0de 1de",
		"de++, -1, de, de++ ":                   "0de",
		"fr+ de+, -3, fr+, fr+  de+":            "0fr 1fr 2de",
		"fr de++, -3, fr, fr , es+ fr de++":     "0es 1es 2fr 3de 4de",
		"fr de+, -2, fr, fr de, -1, fr, fr  de": "0fr",
	} {
		assert.Equal(t, want, heard(follow(t, steps).title.Plan), steps)
	}
}

func TestASurroundTrackThatWasAddedAgainIsWantedAgain(t *testing.T) {
	d := follow(t, "de+, -1, -0")
	d.add("de+")
	d.deliver("de+ ")
	assert.Equal(t, "0de 1de", heard(d.title.Plan))
}

func TestAnOldReleasesRemovalsHoldWhateverContentTheyWereNotedWith(t *testing.T) {
	d := follow(t, "fr de, -1, fr  de, -0")
	d.title.Plan.Unwanted = slices.DeleteFunc(withoutLayouts(d.title.Plan).Unwanted, func(item string) bool {
		return item != d.title.Plan.Unwanted[0] && strings.HasSuffix(item, "audio2")
	})
	require.Len(t, d.title.Plan.Unwanted, 2)
	d.deliver("fr  de")
	assert.Empty(t, heard(d.title.Plan))
}

func TestAddingADubSaysWhichMixesAreInDoubt(t *testing.T) {
	d := follow(t, "fr de, -1")
	assert.Len(t, revise.Doubts(d.title, new(dubOf(t, "fr de de", false)), revise.Labels{}), 2)
	_, _, err := revise.Add(d.title, new(dubOf(t, "? ? ?", false)), revise.Labels{})
	require.ErrorContains(t, err, "may be one that you removed")
}

// The second mix was removed, and is now the first.
func TestARemovalFollowsAnUntaggedMixThatMoves(t *testing.T) {
	d := follow(t, "? ?, -1, ?  ?")
	known.Bug(t, "Should not be", func(t require.TestingT) { require.NotEqual(t, "0", heard(d.title.Plan)) })
}

// An old recipe has nothing of the tag that the label replaced, so the label may have been meant to overrule it.
func TestALabelOfAnOldRecipeStaysOffAnotherLanguageInItsPlace(t *testing.T) {
	d := follow(t, "fr de, *1, upgrade, fr es")
	known.Bug(t, "Not equal", func(t require.TestingT) { require.Equal(t, "0fr 1es", heard(d.title.Plan)) })
}

func TestARemovedMixStaysOutWhenItsFileIsAddedASecondTime(t *testing.T) {
	d := follow(t, "fr de, -1")
	d.add("fr  de")
	require.Equal(t, "0fr", heard(d.title.Plan))
	d.add("fr   de")
	require.Equal(t, "0fr 0fr", heard(d.title.Plan), "the earlier track stays until it is removed")
	d.removeOthersThan("fr   de")
	d.add("de es fr")
	d.removeOthersThan("de es fr")
	assert.ElementsMatch(t, []string{"es", "fr"}, d.languages())
}

// addedLessSecond is a title to which a dub was added from a location, and whose second mix was then removed.
func addedLessSecond(t *testing.T, file, location string, given revise.Labels) *dubbed {
	d := follow(t, "missing")
	d.commit(revise.Remove(d.title, d.addFrom(file, location, given)[1]))
	return d
}

func (d *dubbed) addFrom(file, location string, given revise.Labels) []media.Rendition {
	dub := d.dub(file)
	dub.Source.Location = location
	plan, added, err := revise.Add(d.title, &dub, given)
	d.commit(plan, added, err)
	return added
}

func TestARemovedMixStaysOutWhenTheOtherWasGivenAnotherLanguage(t *testing.T) {
	french := revise.Labels{Language: new("fr")}
	for _, file := range []string{"fr de", "? ?"} {
		d := addedLessSecond(t, file, "/dubs/x.mka", french)
		d.commit(revise.Set(d.title, d.title.Plan.Listed[1].Rendition, revise.Labels{Language: new("fr-CA")}))
		d.addFrom(file+" ", "/dubs/x.mka", french)
		assert.Equal(t, []string{"fr-CA", "fr"}, d.languages(), file)
	}
}

func TestARemovedMixStaysOutWhenItsCorrectionHasAMoreExactLanguage(t *testing.T) {
	d := addedLessSecond(t, "fr de", "/dubs/x.mka", revise.Labels{Language: new("fr")})
	added := d.addFrom("fr de ", "/dubs/x.mka", revise.Labels{Language: new("fr-CA")})
	known.Bug(t, "should have 1 item", func(t require.TestingT) { require.Len(t, added, 1) })
}

func TestAQueryAndOtherLanguagesTellAnotherDubFromACorrectedOne(t *testing.T) {
	const url = "https://store/get?"
	for _, c := range []struct {
		from, to, file string
		added          int
	}{
		{"asset=1", "asset=2", "es it", 2},
		{"asset=1", "asset=2", "es it pt", 3},
		{"token=1", "token=2", "fr  de", 1},
		{"token=1", "token=2", "? ?", 1},
		{"asset=1&sig=1", "asset=1&sig=2", "es it", 1},
	} {
		d := addedLessSecond(t, "fr de", url+c.from, revise.Labels{})
		assert.Len(t, d.addFrom(c.file, url+c.to, revise.Labels{}), c.added, c)
		d.addFrom("fr   de", url+c.from, revise.Labels{})
		assert.NotContains(t, d.languages(), "de", c)
	}
}

func TestAnotherDubThatAQueryChoosesIsAddedWholeThoughItSharesALanguage(t *testing.T) {
	d := addedLessSecond(t, "fr de", "https://store/get?asset=1", revise.Labels{})
	added := d.addFrom("fr it", "https://store/get?asset=2", revise.Labels{})
	known.Bug(t, "should have 2 item", func(t require.TestingT) { require.Len(t, added, 2) })
}

func TestADubThatWasRemovedWholeIsAddedWhole(t *testing.T) {
	d := follow(t, "fr de, -1, -0")
	d.add("fr  de")
	require.Equal(t, "0fr 1de", heard(d.title.Plan))
	d.add("fr de es")
	d.removeOthersThan("fr de es")
	assert.ElementsMatch(t, []string{"fr", "de", "es"}, d.languages())
}

func TestADubThatACopyReplacedStaysOut(t *testing.T) {
	d := follow(t, "fr de, -1")
	for _, copied := range []string{"fr de", "fr  de"} {
		d.folder = "/elsewhere"
		d.add(copied)
		d.removeOthersThan(copied)
		d.folder = ""
		d.deliver("fr de")
	}
	d.deliver("fr   de")
	assert.Equal(t, "0fr", heard(d.title.Plan))
}

func TestARemovedMixStaysOutWhenItsFileMovesAndIsCorrectedLater(t *testing.T) {
	for steps, want := range map[string]string{
		"de, -0, move, de, de ":                "",
		"de, -0, de , move, de , de  ":         "",
		"de, -0, upgrade, move, de, de ":       "",
		"fr de, -1, fr, move, fr, fr  de":      "0fr",
		"fr de, -1, move, fr de, -0, fr  de":   "",
		"fr de, -1, missing, move, fr de, de ": "",
	} {
		assert.Equal(t, want, heard(follow(t, steps).title.Plan), steps)
	}
}

func TestAMixThatWasInDoubtComesInOnceItIsToldApart(t *testing.T) {
	for steps, want := range map[string]string{
		"fr de, -1, fr ? ?, fr es de":                 "0fr 1es",
		"fr de, -1, fr ? ?, move, fr ? ?, fr es de":   "0fr 1es",
		"fr de, -1, ? ? ?, move, ? ? ?, fr es de":     "0fr 1es",
		"fr de, -1, fr ? ?, fr es it":                 "0fr",
		"fr de, -1, fr ? ?, fr  ? ?":                  "0fr",
		"fr de, -1, fr de de, fr  de de":              "0fr",
		"fr de, -1, upgrade, fr de, fr ? ?, fr es de": "0fr",
	} {
		assert.Equal(t, want, heard(follow(t, steps).title.Plan), steps)
	}
}

// The mix that is left is the first, but only its sound could tell that.
func TestAWantedMixPlaysOnWhenItsFileDropsAnUntaggedRemovedOne(t *testing.T) {
	d := follow(t, "? ?, -1, ?")
	known.Bug(t, "Not equal", func(t require.TestingT) { require.Equal(t, "0", heard(d.title.Plan)) })
}

// A move tells nothing of which mix it is.
func TestAMixThatIsInDoubtIsNamedAgainWhenItsFileMoves(t *testing.T) {
	d := follow(t, "? ?, -1, ?, move, ?")
	require.Empty(t, heard(d.title.Plan))
	require.Contains(t, strings.Join(d.notes, " "), "wick catalog track add")
	d.add("?")
	assert.Equal(t, "0", heard(d.title.Plan))
}

func TestAMixThatIsInDoubtComesInAsItsNoteAdvises(t *testing.T) {
	d := follow(t, "? ?, -1, ?")
	require.Empty(t, heard(d.title.Plan))
	require.Contains(t, strings.Join(d.notes, " "), "wick catalog track add")
	d.add("?")
	assert.Equal(t, "0", heard(d.title.Plan))
	d.deliver("?")
	assert.Equal(t, "0", heard(d.title.Plan), "after the next import")
}

func TestAnEarlierRevisionTellsWhatAnOldReleaseRemovedFromAMissingDub(t *testing.T) {
	for steps, want := range map[string]string{"fr de, -1": "0fr", "fr de, -1, -0": ""} {
		d := follow(t, "fr de, -1, upgrade")
		listed := d.title
		d.isOld = true
		if want == "" {
			d.commit(revise.Remove(d.title, listed.Plan.Listed[1].Rendition))
		}
		d.deliver("")
		d.title.Plan.Unwanted = append(d.title.Plan.Unwanted, revise.UnnotedRemovals([]*media.Title{d.title, listed})...)
		d.isOld = false
		d.deliver("fr  de")
		assert.Equal(t, want, heard(d.title.Plan), steps)
	}
}

// randomDeliveries draws files, and knows what each of their tracks really is.
type randomDeliveries struct {
	*rand.Rand
	losesTags bool
	orders    map[int][]string    // with no tags, a change that keeps the count of mixes can't be seen
	sounds    map[string][]string // each file's true languages, by track
	files     []string
}

func (r *randomDeliveries) next() string {
	if len(r.files) > 0 && r.IntN(4) == 0 {
		return r.files[r.IntN(len(r.files))]
	}
	languages := []string{"fr", "de", "es", "pt"}
	r.Shuffle(len(languages), func(i, j int) { languages[i], languages[j] = languages[j], languages[i] })
	languages = languages[:1+r.IntN(len(languages))]
	if earlier := r.orders[len(languages)]; r.losesTags && earlier != nil {
		languages = earlier
	}
	r.orders[len(languages)] = languages
	file, isBare := strings.Repeat(" ", len(r.files)), r.losesTags && r.IntN(3) == 0
	var sounds []string
	for _, language := range languages {
		tag := language + []string{"", "", "-BE"}[r.IntN(3)]
		if isBare {
			tag = "?"
		}
		sounds = append(sounds, language)
		if r.IntN(3) == 0 {
			tag, sounds = tag+"+", append(sounds, language)
		}
		file += tag + " "
	}
	r.files, r.sounds[file] = append(r.files, file), sounds
	return file
}

func TestNoDeliveryBringsARemovedMixBackOrMovesALabel(t *testing.T) {
	for seed := range uint64(200) {
		r := randomDeliveries{Rand: rand.New(rand.NewPCG(seed, 1)), losesTags: seed%2 == 0, orders: map[int][]string{}, sounds: map[string][]string{}}
		d, file, oldSteps := &dubbed{t: t}, "", r.IntN(2)*3
		var removed, story []string
		for step := range 10 {
			tracks := []media.Track(nil)
			if d.title != nil {
				tracks = d.title.Plan.Listed[1:]
			}
			d.isOld = step < oldSteps
			kind := r.IntN(8)
			switch {
			case len(tracks) > 0 && kind < 4:
				sounds := r.sounds[file]
				sound := sounds[tracks[r.IntN(len(tracks))].InRecipe().Number()]
				stereo := tracks[slices.IndexFunc(tracks, func(t media.Track) bool { return sounds[t.InRecipe().Number()] == sound })].Rendition
				if kind < 2 {
					removed, story = append(removed, sound), append(story, "remove "+sound)
					d.commit(revise.Remove(d.title, stereo))
				} else if oldSteps == 0 || r.losesTags || file != r.files[0] { // in an old recipe, a label hides the tag
					story = append(story, "label "+sound)
					d.commit(revise.Set(d.title, stereo, revise.Labels{Name: new("mine " + sound), Language: new(sound + "-CA")}))
				}
			case d.isOld && step > 0:
				continue
			default:
				file = r.next()
				if kind == 7 && step > 0 {
					file = ""
				}
				story = append(story, fmt.Sprintf("%q %s", file, r.sounds[file]))
				d.deliver(file)
			}
			where := fmt.Sprintf("seed %d, %d old steps: %s", seed, oldSteps, strings.Join(story, ", "))
			for _, track := range d.title.Plan.Listed[1:] {
				sound := r.sounds[file][track.InRecipe().Number()]
				require.NotContains(t, removed, sound, where)
				require.Equal(t, track.Labelled, track.Name == "mine "+sound, where)
			}
			if len(removed) == 0 {
				require.Len(t, d.title.Plan.Listed[1:], len(r.sounds[file]), where)
			}
			again := dubbed{t: t, title: d.title}
			again.deliver(file)
			require.True(t, revise.Same(d.title, &again.title.Plan), "an unchanged file, %s", where)
		}
	}
}

package revise_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// dubbed is a title whose dub is delivered again and again.
type dubbed struct {
	t        *testing.T
	title    *media.Title
	location string
	question string // of the last step
}

// dub probes a file of mixes such as "fr de+", where + adds a 5.1, ++ its AC-3 too, and ? has no language.
// More spaces give it other content.
func (d *dubbed) dub(mixes string) media.Plan {
	var parts, languages []string
	for mix := range strings.FieldsSeq(mixes) {
		for _, part := range []string{"stereo", "5.1", "AC-3"}[:1+strings.Count(mix, "+")] {
			parts, languages = append(parts, part), append(languages, strings.Trim(mix, "+?"))
		}
	}
	dub := probe(d.t, d.location, mixes, parts...)
	for n, language := range languages {
		dub.Listed[n].Language = language
	}
	return dub
}

func (d *dubbed) commit(plan media.Plan, _ []media.Rendition, err error) {
	require.NoError(d.t, err)
	d.title = after(d.t, d.title, plan)
}

// ask makes a change, which must be refused just if there are replies. Each is for one track: + takes it, - leaves it,
// and a digit takes it with the labels of that track of the earlier file.
func (d *dubbed) ask(replies string, change func(revise.Answers) (media.Plan, error)) {
	var answers revise.Answers
	plan, err := change(answers)
	if replies != "" {
		require.Error(d.t, err, "replies %s to %s", replies, d.heard())
		d.question = err.Error()
		asked := askedTrack.FindAllStringSubmatch(d.question, -1)
		require.Len(d.t, asked, len(replies), d.question)
		for i, line := range asked {
			switch replies[i] {
			case '-':
				answers.Leave = append(answers.Leave, line[1])
			case '+':
				answers.Take = append(answers.Take, line[1])
			default:
				answers.Take = append(answers.Take, line[1]+"="+d.track(replies[i]).String())
			}
		}
		plan, err = change(answers)
	}
	d.commit(plan, nil, err)
}

// deliver imports a file, or none.
func (d *dubbed) deliver(mixes, replies string) {
	found := probe(d.t, "/film.mkv", "a", "720p")
	if mixes != "" {
		_, err := found.Attach(new(d.dub(mixes)))
		require.NoError(d.t, err)
	}
	d.ask(replies, func(answers revise.Answers) (media.Plan, error) {
		if d.title == nil {
			return found, nil
		}
		plan, _, err := replaceLosing(d.title, found, revise.Evidence{SameMaster: true, Answers: answers})
		return plan, err
	})
}

func (d *dubbed) add(mixes, replies string, given revise.Labels) (added revise.Addition) {
	d.ask(replies, func(answers revise.Answers) (_ media.Plan, err error) {
		added, err = revise.Add(d.title, new(d.dub(mixes)), given, answers)
		return added.Plan, err
	})
	return added
}

// track is the first with a number in its file.
func (d *dubbed) track(digit byte) media.Rendition {
	tracks := d.title.Plan.Listed
	return tracks[slices.IndexFunc(tracks, func(t media.Track) bool { return t.InRecipe() == media.Audio.Track(int(digit-'0')) })].Rendition
}

// heard gives each track's number in its file, its language, and a star if it is named "mine".
func (d *dubbed) heard() string {
	var tracks []string
	for _, track := range d.title.Plan.Listed[1:] {
		tracks = append(tracks, fmt.Sprint(track.InRecipe().Number(), track.Language, map[string]string{"mine": "*"}[track.Name]))
	}
	return strings.Join(tracks, " ")
}

// follow takes steps such as "fr de, -1, *0 fr-CA, de fr:-0, add fr": a delivery, a removal by a track's number in its
// file, a label with any language, a delivery with replies, and an added file.
func follow(t *testing.T, steps string) *dubbed {
	d := &dubbed{t: t, location: "/film.fr.mka"}
	for step := range strings.SplitSeq(steps, ", ") {
		step, replies, _ := strings.Cut(step, ":")
		switch mixes, isAdded := strings.CutPrefix(step, "add "); {
		case isAdded:
			d.add(mixes, replies, revise.Labels{})
		case step == "move":
			d.location = "/audio" + d.location
		case step == "missing":
			d.deliver("", "")
		case step[0] == '-':
			d.commit(revise.Remove(d.title, d.track(step[1])))
		case step[0] == '*':
			labels := revise.Labels{Name: new("mine")}
			if _, language, ok := strings.Cut(step, " "); ok {
				labels.Language = &language
			}
			d.commit(revise.Set(d.title, d.track(step[1]), labels))
		default:
			d.deliver(step, replies)
		}
	}
	return d
}

func expect(t *testing.T, cases map[string]string) {
	for steps, want := range cases {
		t.Run(steps, func(t *testing.T) { assert.Equal(t, want, follow(t, steps).heard()) })
	}
}

func TestTheSameTrackKeepsItsRemovalAndLabelsUnasked(t *testing.T) {
	expect(t, map[string]string{
		"fr de, de fr, es":                   "0es",
		"fr de, -1, move, fr de":             "0fr",
		"fr de, -1, *0, move, fr de":         "0fr*",
		"de, -0, de , de+":                   "",
		"de, -0, missing, move, de":          "",
		"de, *0, de , de+":                   "0de* 1de*",
		"en, *0 de, en , de":                 "0de*",
		"fr de, *1, fr de, missing, fr de":   "0fr 1de",
		"de, -0, add de, de , missing, de  ": "0de",
	})
}

func TestARemovalFollowsAnUntaggedMixThatMoves(t *testing.T) {
	expect(t, map[string]string{
		"? ?, -1, ?  ?:-+":                      "1",
		"fr de, -1, fr  de:-+":                  "1de",
		"? ?, -1, ?  ?:-+, ?  ?":                "1",
		"fr de, -1, missing, fr de:+":           "0fr",
		"de, -0, move, de :-, de  ":             "",
		"fr de, -1, fr:+, fr , de:-, fr  de:+-": "0fr",
	})
}

func TestAWantedMixPlaysOnWhenItsFileDropsAnUntaggedRemovedOne(t *testing.T) {
	expect(t, map[string]string{"? ?, -1, ?:+": "0", "? ?, -1, ?:+, move, ?, ? ": "0"})
}

func TestALabelGoesOnlyWhereItIsToldTo(t *testing.T) {
	expect(t, map[string]string{
		"fr de, *1, fr es:++":                   "0fr 1es",
		"fr de, *1, de+ fr:1+":                  "0de* 1de* 2fr",
		"? ?, *0 fr, *1 de, ?  ?:10":            "0de* 1fr*",
		"fr de, *1, ? ?:+1":                     "0 1de*",
		"fr, *0, de:+":                          "0de",
		"fr de, *1, add es fr de:++1, es fr de": "0es 1fr 2de*",
	})
}

func TestALabelOfAnOldRecipeStaysOffAnotherLanguageInItsPlace(t *testing.T) {
	for _, c := range [][4]string{{"fr de, *1", "fr es", "++", "0fr 1es"}, {"de, *0", "es", "+", "0es"}, {"de, *0", "de ", "", "0de*"}} {
		d := follow(t, c[0])
		d.forget()
		d.deliver(c[1], c[2])
		assert.Equal(t, c[3], d.heard())
	}
}

func TestARemovedSurroundTrackOutlastsADeliveryThatLacksIt(t *testing.T) {
	expect(t, map[string]string{
		"de+, -1, de, de+ ":               "0de",
		"de+, -1, de+ , move, de+ ":       "0de",
		"de++, -2, de+, de++ ":            "0de 1de",
		"de++, -1, de, de++ ":             "0de",
		"de+, -1, missing, de+ ":          "0de",
		"de+, -1, add de+ ":               "0de",
		"fr+ de+, -1, fr de, fr+  de+:-+": "0fr 2de 3de",
		"fr de+, -2, fr, fr ?+:-":         "0fr 1",
		"fr de+, -2, de, de+:-":           "0de",
		"de+, -1, -0, add de+, de+ ":      "0de 1de",
		"fr+ de, -2, fr+  de+:+-":         "0fr 1fr",
	})
}

func TestARemovedMixStaysOutWhenItsCorrectionHasAMoreExactLanguage(t *testing.T) {
	d := follow(t, "missing, add fr de, -1")
	assert.Len(t, d.add("fr de ", "+-", revise.Labels{Language: new("fr-CA")}).Tracks, 1)
	assert.Equal(t, "0fr 0fr-CA", d.heard(), "the earlier track stays until it is removed")
}

func TestAnotherDubThatAQueryChoosesIsAddedWholeThoughItSharesALanguage(t *testing.T) {
	d := follow(t, "missing")
	d.location = "https://store/get?asset=1"
	d.commit(revise.Remove(d.title, d.add("fr de", "", revise.Labels{}).Tracks[1]))
	d.location = "https://store/get?asset=2"
	assert.Len(t, d.add("fr it", "++", revise.Labels{}).Tracks, 2)
}

func TestARemovedMixIsAddedAgainOnlyByItsCode(t *testing.T) {
	for _, steps := range []string{"fr de, -1", "missing, add fr de, -1"} {
		d := follow(t, steps)
		again := d.add("fr de", "", revise.Labels{})
		require.Equal(t, "0fr", d.heard())
		_, code, _ := strings.Cut(strings.TrimSuffix(again.Notes[0], "."), "--take ")
		for range 2 {
			added, err := revise.Add(d.title, new(d.dub("fr de")), revise.Labels{}, revise.Answers{Take: []string{code}})
			d.commit(added.Plan, nil, err)
			require.Equal(t, "0fr 1de", d.heard())
		}
		d.deliver("fr de", "")
		assert.Equal(t, "0fr 1de", d.heard())
	}
	d := follow(t, "fr de, -1, -0")
	_, err := revise.Add(d.title, new(d.dub("fr de")), revise.Labels{}, revise.Answers{})
	assert.ErrorContains(t, err, "you removed or left out each of its tracks: give --take ")
}

func TestADubThatACopyReplacedStaysOut(t *testing.T) {
	d := follow(t, "de, move, add de")
	d.location = "/film.fr.mka"
	d.deliver("de", "")
	d.deliver("de ", "")
	assert.Equal(t, "0de", d.heard())
}

func TestAQuestionNamesTheTracksAndWhatToType(t *testing.T) {
	d := follow(t, "fr de, -1, *0, de fr:-0")
	codes := askedTrack.FindAllStringSubmatch(d.question, -1)
	assert.Equal(t, fmt.Sprintf(`wick can't tell whether these tracks are ones that you removed or labelled:
  %s  "film.fr.mka", stream 0, de
  %s  "film.fr.mka", stream 1, fr
You removed: "film.fr.mka", de.
You labelled audio1 "mine" ("film.fr.mka", fr). To keep its labels, give --take CODE=audio1.
Name each in --take or --leave. To take them all, add: --take %[1]s --take %[2]s`, codes[0][1], codes[1][1]), d.question)

	for want, answers := range map[string]revise.Answers{
		"in both":                {Take: []string{codes[0][1]}, Leave: []string{codes[0][1]}},
		"no track that it could": {Take: []string{codes[0][1] + "=audio9"}},
		codes[1][1] + "  ":       {Leave: []string{codes[0][1]}},
	} {
		_, err := revise.Add(follow(t, "fr de, -1, *0").title, new(d.dub("de fr")), revise.Labels{}, answers)
		assert.ErrorContains(t, err, want)
	}
	_, err := revise.Add(d.title, new(d.dub("de  fr")), revise.Labels{}, revise.Answers{Take: []string{codes[0][1], codes[1][1]}})
	assert.ErrorContains(t, err, "can't tell", "an old answer fits no later delivery")
}

// forget leaves the title as cluster version 9 stored it, with some items in Unwanted.
func (d *dubbed) forget(unwanted ...string) {
	d.title.Plan.Removals, d.title.Plan.Unwanted = nil, unwanted
	for i := range d.title.Plan.Listed {
		d.title.Plan.Listed[i].OwnTag = nil
	}
}

func oldItem(content, part string) string {
	return fmt.Sprintf("*.fr.mka#%s\x00%.12x#%[1]s", part, sha256.Sum256([]byte(content)))
}

func TestTheRemovalsOfEarlierReleasesHold(t *testing.T) {
	const layout = "*.fr.mka#layout\x00" + `{"Digest":"ZnIgZGU=","Mixes":[{"Language":"fr"},{"Language":"de","Removed":true}]}`
	for _, c := range []struct {
		steps                string
		unwanted             []string
		mixes, replies, want string
	}{
		{"fr de, -1", []string{oldItem("fr de", "audio2"), layout}, "fr de", "", "0fr"},
		{"fr de, -1", []string{oldItem("fr de", "audio2"), layout}, "de fr", "-+", "1fr"},
		{"fr de, -1", nil, "fr  de", "+-", "0fr"},
		{"de+, -1", []string{oldItem("de+", "audio2")}, "de+ ", "-", "0de"},
		{"de+, -1, missing", []string{oldItem("de+", "audio2")}, "de+", "+", "0de"},
		{"de++, -2, missing", []string{oldItem("de++", "ac3-2")}, "de++", "+", "0de 1de"},
		{"de+, -0", []string{oldItem("de+", "audio1"), oldItem("de+", "audio2")}, "de+", "", ""},
		{"de, -0", []string{oldItem("de", "audio1")}, "de ", "-", ""},
		{"de, -0", []string{"film.fr.mka#audio1"}, "de", "-", ""},
		{"fr de", []string{layout}, "fr es", "", "0fr 1es"},
	} {
		d := follow(t, c.steps)
		d.forget(c.unwanted...)
		d.deliver(c.mixes, c.replies)
		assert.Equal(t, c.want, d.heard(), c)
		assert.Empty(t, d.title.Plan.Unwanted)
		d.deliver(c.mixes, "")
		assert.Equal(t, c.want, d.heard(), c)
	}

	film := after(t, nil, probe(t, "/film.mkv", "a", "720p"))
	film.Plan.Unwanted = []string{fmt.Sprintf("*.de.srt#\x00%d#", xxhash.Sum64String(".de.srt"))}
	plan, _, err := replaceLosing(film, probe(t, "/film.mkv", "a", "720p", ".de.srt"), revise.Evidence{SameMaster: true})
	require.NoError(t, err)
	assert.True(t, revise.Same(film, &plan))
}

// Cluster version 6 made no record when an added track was removed, and the revision that listed it may be deleted.
func TestAnAddedTrackThatAnEarlierReleaseRemovedStaysOut(t *testing.T) {
	for replies, want := range map[string]string{"-": "", "+": "0de"} {
		d := &dubbed{t: t, location: "/film.fr.mka"}
		d.title = after(t, &media.Title{ID: "film~2"}, withRecipe(t, probe(t, "/film.mkv", "a", "720p"), func(r *recipe.Recipe) { r.Version = 6 }))
		d.deliver("", "")
		d.deliver("de", replies)
		require.Equal(t, want, d.heard())
		d.deliver("de", "")
		if want != "" {
			d.deliver("de es", "") // it asks only once
		}
	}
}

func FuzzAnOldRemovalKeepsNoOtherContentOut(f *testing.F) {
	for _, seed := range []string{oldItem("de", "audio1"), "film.fr.mka#audio1", "#\x00#", "*.fr.mka#layout\x00{"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, item string) {
		d := follow(t, "fr")
		d.forget(item)
		d.deliver("fr", "")
		require.Equal(t, "0fr", d.heard())
	})
}

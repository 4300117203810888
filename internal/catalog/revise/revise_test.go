package revise_test

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

// probe plans a file as an encoder would. Each of parts is "720p", "stereo", "silence", "5.1", "AC-3", or the name of a sidecar.
func probe(t require.TestingT, location, content string, parts ...string) media.Plan {
	plan := media.StandInPlan(time.Minute, media.StandIn{})
	plan.StandIn, plan.Build, plan.Source = nil, "libav/6/x", &media.Source{Location: location, Digest: []byte(content)}
	r, mixes := recipe.Recipe{Version: recipe.Version}, 0
	for _, part := range parts {
		track := media.Track{Price: time.Second}
		switch part {
		case "720p":
			track.Rendition, track.Nth = media.R720, 1
			r.Rungs = append(r.Rungs, recipe.Rung{SPS: make([]byte, 4), PPS: []byte{1}})
		case "stereo", "silence", "5.1", "AC-3":
			track.Rendition = media.Audio.Track(len(r.AudioTracks))
			if part == "stereo" || part == "silence" {
				mixes++
			}
			feed := recipe.Feed{Stream: recipe.Stream{Index: mixes - 1}}
			audio := recipe.Audio{Feeds: []recipe.Feed{feed}, Surround: part == "5.1", Lacking: part == "silence"}
			if part == "AC-3" {
				audio.Surround, audio.Dolby, track.Copied = true, &recipe.Dolby{}, true
			}
			r.AudioTracks = append(r.AudioTracks, audio)
		default:
			track.Rendition, track.Name = media.Subtitles.Track(len(r.Subtitles)), part
			r.Subtitles = append(r.Subtitles, recipe.Subtitles{Sidecar: part, Sum: xxhash.Sum64String(part)})
		}
		plan.Listed = append(plan.Listed, track)
	}
	var err error
	plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	require.NoError(t, recipe.HashInputs(&plan))
	return plan
}

type emptyCatalog struct{}

func (emptyCatalog) Title(media.TitleID) (*media.Title, bool, error) { return nil, false, nil }
func (emptyCatalog) HasTombstone(media.TitleID) (bool, error)        { return false, nil }
func (emptyCatalog) Deleted(media.TitleID) bool                      { return false }

func after(t require.TestingT, old *media.Title, plan media.Plan) *media.Title {
	next := &media.Title{ID: "film", Plan: plan}
	if old != nil {
		next.ID = old.ID.At(old.ID.Revision() + 1)
	}
	require.NoError(t, revise.Name(next, emptyCatalog{}, false))
	require.NoError(t, next.Plan.CheckTracks())
	return next
}

func add(title *media.Title, probed *media.Plan, given revise.Labels) (media.Plan, error) {
	added, err := revise.Add(title, probed, given, revise.Answers{})
	return added.Plan, err
}

// takingAll answers that every new track is wanted.
func takingAll(t require.TestingT, title *media.Title, probed media.Plan, known revise.Evidence) (media.Plan, []string) {
	plan, notes, err := replaceLosing(title, probed, known)
	if err != nil {
		for _, line := range askedTrack.FindAllStringSubmatch(err.Error(), -1) {
			known.Answers.Take = append(known.Answers.Take, line[1])
		}
		plan, notes, err = replaceLosing(title, probed, known)
	}
	require.NoError(t, err)
	return plan, notes
}

func renditions(plan media.Plan) string {
	var names []string
	for _, track := range plan.Listed {
		names = append(names, track.Rendition.String())
	}
	return strings.Join(names, " ")
}

func TestAMixsSurroundFollowsItsStereo(t *testing.T) {
	film := after(t, nil, probe(t, "/film.mkv", "a", "720p", "stereo", "stereo", "5.1"))
	stereo, surround := media.Audio.Track(1), media.Audio.Track(2)

	plan, changed, err := revise.Set(film, surround, revise.Labels{Language: new("fr"), Default: new(true)})
	require.NoError(t, err)
	assert.Equal(t, []media.Rendition{stereo, surround}, changed)
	assert.Equal(t, []any{"français", true, true}, []any{plan.Track(stereo).Name, plan.Track(stereo).Default, plan.Track(surround).Default})

	for removed, left := range map[media.Rendition]string{stereo: "720p audio1", surround: "720p audio1 audio2", stereo - 1: "720p audio2 audio3"} {
		plan, _, err = revise.Remove(film, removed)
		require.NoError(t, err)
		assert.Equal(t, left, renditions(plan))
	}
}

func TestAnAddedTrackIsNamedAsLeftOutOfAnotherCut(t *testing.T) {
	film := after(t, nil, probe(t, "/film.mkv", "a", "720p"))
	plan, err := add(film, new(probe(t, "/fr.wav", "fr", "stereo")), revise.Labels{})
	require.NoError(t, err)
	film = after(t, film, plan)

	for frames, want := range map[uint32]string{2: "720p audio1", 200: "720p"} {
		other := probe(t, "/film.mkv", "b", "720p")
		other.Frames += frames
		_, _, err = revise.Replace(film, other, revise.Evidence{})
		assert.Equal(t, want == "720p", err != nil, "it goes only if the operator says so")
		plan, notes, err := replaceLosing(film, other, revise.Evidence{})
		require.NoError(t, err)
		next := after(t, film, plan)
		assert.Equal(t, want, renditions(next.Plan))
		assert.Equal(t, want == "720p", strings.Contains(strings.Join(notes, " "), `("fr.wav") is left out`))
		assert.NotContains(t, film.Names(), next.Names()[len(next.Names())-1], "its segments have other boundaries")
	}
}

// folder is what an import finds.
type folder struct {
	master         string
	sidecars, dubs []string
}

func (f folder) probe(t require.TestingT) media.Plan {
	plan := probe(t, "/film.mkv", f.master, append([]string{"720p", "stereo", "5.1"}, f.sidecars...)...)
	for _, dub := range f.dubs {
		_, err := plan.Attach(new(probe(t, "/"+dub, dub, "stereo")))
		require.NoError(t, err)
	}
	return plan
}

// contentOf says what a track is made of, by the plan that an encoder would get for it.
func contentOf(t require.TestingT, revision *media.Title, track *media.Track) string {
	plan := revision.Plan.OfFile(track.File)
	r, n, err := recipe.OfTrack(plan, track.Rendition)
	require.NoError(t, err)
	if track.Rendition.Kind() == media.Subtitles {
		return r.Subtitles[n].Sidecar
	}
	return path.Join(string(plan.Source.Digest), track.InRecipe().String())
}

func TestANameKeepsItsContentAndUnchangedContentItsName(t *testing.T) {
	some := func(t *rapid.T, names ...string) []string {
		return slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.SampledFrom(names), rapid.ID).Draw(t, "files")))
	}
	seeded.Check(t, func(t *rapid.T) {
		files := folder{master: "a"}
		film := after(t, nil, files.probe(t))
		contents := map[media.TitleID]string{}
		moveOn := func(plan media.Plan) {
			next, names := after(t, film, plan), map[string]media.TitleID{}
			for _, track := range film.Plan.Listed {
				contents[track.ID], names[contentOf(t, film, &track)] = contentOf(t, film, &track), track.ID
			}
			for _, track := range next.Plan.Listed {
				content := contentOf(t, next, &track)
				if was, known := contents[track.ID]; known {
					require.Equal(t, was, content)
				}
				if name, kept := names[content]; kept {
					require.Equal(t, name, track.ID, content)
				}
			}
			film = next
		}
		t.Repeat(map[string]func(*rapid.T){
			"replace": func(t *rapid.T) {
				was := files
				files = folder{rapid.SampledFrom([]string{"a", "b"}).Draw(t, "master"), some(t, ".ca.srt", ".de.srt", ".en.srt"), some(t, "es.wav", "it.wav")}
				plan, _ := takingAll(t, film, files.probe(t), revise.Evidence{SameMaster: was.master == files.master})
				moveOn(plan)
			},
			"add": func(t *rapid.T) {
				name := rapid.SampledFrom([]string{"fr.wav", "pl.wav"}).Draw(t, "file")
				plan, err := add(film, new(probe(t, "/late/"+name, name, "stereo", "5.1")), revise.Labels{Default: new(rapid.Bool().Draw(t, "default"))})
				require.NoError(t, err)
				moveOn(plan)
			},
			"set or remove": func(t *rapid.T) {
				if len(film.Plan.Listed) == 1 {
					return
				}
				r := rapid.SampledFrom(film.Plan.Listed[1:]).Draw(t, "track").Rendition
				plan, _, err := revise.Set(film, r, revise.Labels{Name: new("chosen"), Default: new(true)})
				if rapid.Bool().Draw(t, "remove") {
					plan, _, err = revise.Remove(film, r)
				}
				require.NoError(t, err)
				moveOn(plan)
			},
			"": func(t *rapid.T) {
				plan, _, err := revise.Replace(film, files.probe(t), revise.Evidence{SameMaster: true})
				require.NoError(t, err)
				require.True(t, revise.Same(film, &plan), "an import of the same files changes nothing: %s became %s", renditions(film.Plan), renditions(plan))
			},
		})
	})
}

func TestAFilesOtherTracksShareOnlyItsLanguage(t *testing.T) {
	file := probe(t, "/late.ttml", "x", "all", "forced", "other")
	file.Listed[1].Forced, file.Listed[2].Language = true, "ja"
	plan, err := add(after(t, nil, probe(t, "/film.mkv", "a", "720p")), &file, revise.Labels{Language: new("de"), Default: new(true)})
	require.NoError(t, err)
	var labels []any
	for _, track := range plan.Listed[1:] {
		labels = append(labels, track.Language, track.Default)
	}
	assert.Equal(t, []any{"de", true, "de", false, "ja", false}, labels)
}

func TestATrackWhoseFileWasOverwrittenIsNamed(t *testing.T) {
	film := after(t, nil, probe(t, "/film.mkv", "a", "720p"))
	plan, err := add(film, new(probe(t, "/fr.wav", "first", "stereo")), revise.Labels{})
	require.NoError(t, err)
	film = after(t, film, plan)

	assert.Empty(t, revise.Overwritten(film, new(probe(t, "/fr.wav", "first", "stereo"))))
	assert.Empty(t, revise.Overwritten(film, new(probe(t, "/de.wav", "second", "stereo"))))
	notes := revise.Overwritten(film, new(probe(t, "/fr.wav", "second", "stereo")))
	require.Len(t, notes, 1)
	assert.Contains(t, notes[0], "audio1 has what this file held before")
}

func TestAnAddedDubGoesOnAsAACOnceItsAC3IsNotPassed(t *testing.T) {
	master := probe(t, "/film.mkv", "a", "720p")
	plan, err := add(after(t, nil, master), new(probe(t, "/de.ac3", "b", "stereo", "5.1", "AC-3")), revise.Labels{})
	require.NoError(t, err)
	known := revise.Evidence{SameMaster: true, Reencode: true, Added: []media.Plan{probe(t, "/de.ac3", "b", "stereo", "5.1")}}
	plan, _, err = revise.Replace(after(t, nil, plan), master, known)
	require.NoError(t, err)
	assert.Equal(t, "720p audio1 audio2", renditions(plan))
}

func TestALateMixTakesTheDefaultFromSilence(t *testing.T) {
	own, late := media.Audio.Track(0), media.Audio.Track(1)
	master := probe(t, "/film.mkv", "a", "720p", "silence")
	master.Track(own).Default = true
	film, mix := after(t, nil, master), probe(t, "/film.wav", "b", "stereo")
	defaults := func(plan media.Plan) []bool { return []bool{plan.Track(own).Default, plan.Track(late).Default} }

	plan, err := add(film, &mix, revise.Labels{})
	require.NoError(t, err)
	assert.Equal(t, []bool{false, true}, defaults(plan))
	plan, err = add(film, &mix, revise.Labels{Role: new(media.Commentary)})
	require.NoError(t, err)
	assert.Equal(t, []bool{true, false}, defaults(plan))

	found := probe(t, "/film.mkv", "a", "720p", "silence")
	_, err = found.Attach(&mix)
	require.NoError(t, err)
	found.Track(late).Default = true
	plan, _, err = revise.Replace(film, found, revise.Evidence{SameMaster: true, SameSidecars: true})
	require.NoError(t, err)
	assert.Equal(t, []bool{false, true}, defaults(plan))
}

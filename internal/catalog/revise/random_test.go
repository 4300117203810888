package revise_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// stream is a mix or a text. Only the test knows what it truly is: its tag may lie, unless it is alone in its file.
type stream struct {
	truth, tag  string
	hasSurround bool
}

type file struct {
	content string
	streams []stream
}

const masterPath = "/film.mkv"

var (
	filePaths = map[media.Kind][]string{
		media.Audio:     {"/film.a.mka", "/film.b.mka", "/film.c.mka", "/dubs/film.a.mka"},
		media.Subtitles: {"/film.a.srt", "/film.b.srt", "/film.c.srt"},
	}
	// truths are languages. Those of added files are apart, so that a title never has one twice.
	truths      = map[media.Kind][]string{media.Audio: {"fr", "de", "es", "pt", "en"}, media.Subtitles: {"it", "nl", "pl"}}
	addedTruths = []string{"ja", "ko", "zh"}
)

// studio delivers a title's files again and again, and its operator removes and labels tracks and answers questions.
type studio struct {
	*rand.Rand
	t       *testing.T
	title   *media.Title
	files   map[string]file // what an import finds
	added   file
	known   map[string]file // every file so far, by content
	removed map[string]bool // as "fr" or "fr 5.1"
	labels  map[string]bool // by truth, for as long as it stays listed
	chose   bool
}

func (s *studio) newFile(truths []string, mayBeSurround bool) file {
	f := file{content: fmt.Sprint("content ", len(s.known))}
	for _, truth := range truths {
		tag := truth
		if len(truths) > 1 && s.IntN(2) == 0 {
			tag = []string{"", "", "fr", "de", "fr-CA"}[s.IntN(5)]
		}
		f.streams = append(f.streams, stream{truth, tag, mayBeSurround && s.IntN(3) == 0})
	}
	s.known[f.content] = f
	return f
}

func (s *studio) shuffled(all []string) []string {
	all = slices.Clone(all)
	s.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// redeliver keeps, renames, corrects or drops each file, and makes new ones of the streams that are left.
func (s *studio) redeliver() {
	before, master := s.files, s.files[masterPath]
	s.files = map[string]file{}
	isFree := func(truth string) bool {
		return !slices.Contains(streamsOf(slices.Collect(maps.Values(s.files))), truth)
	}
	some := func(kind media.Kind, most int) []string {
		free := slices.DeleteFunc(s.shuffled(truths[kind]), func(truth string) bool { return !isFree(truth) })
		return free[:min(len(free), s.IntN(most+1))]
	}
	if master.content == "" || s.IntN(5) == 0 {
		master = s.newFile(some(media.Audio, 2), true)
	}
	s.files[masterPath] = master
	for _, kind := range []media.Kind{media.Audio, media.Subtitles} {
		for _, place := range s.shuffled(filePaths[kind]) {
			f, isAudio := before[place], kind == media.Audio
			switch s.IntN(8) {
			case 0:
				f = before[s.shuffled(filePaths[kind])[0]]
			case 1, 2:
				var same []string
				for _, stream := range f.streams {
					same = append(same, stream.truth)
				}
				f = s.newFile(s.shuffled(same), isAudio)
			case 3, 4:
				f = s.newFile(some(kind, map[bool]int{true: 3, false: 1}[isAudio]), isAudio)
			}
			if len(f.streams) > 0 && !slices.ContainsFunc(f.streams, func(st stream) bool { return !isFree(st.truth) }) {
				s.files[place] = f
			}
		}
	}
}

// streamsOf names each track that some files give.
func streamsOf(files []file) (names []string) {
	for _, f := range files {
		for _, stream := range f.streams {
			names = append(names, stream.truth)
			if stream.hasSurround {
				names = append(names, stream.truth+" 5.1")
			}
		}
	}
	return names
}

func (s *studio) probeFile(place string, f file, before, behind []string) media.Plan {
	parts, tags := before, make([]string, len(before))
	for _, stream := range f.streams {
		parts, tags = append(parts, "stereo"), append(tags, stream.tag)
		if stream.hasSurround {
			parts, tags = append(parts, "5.1"), append(tags, stream.tag)
		}
	}
	plan := probe(s.t, place, f.content, append(parts, behind...)...)
	for i, tag := range tags {
		plan.Listed[i].Language = tag
	}
	return plan
}

func (s *studio) probe() media.Plan {
	var sidecars []string
	var texts []file
	for _, place := range filePaths[media.Subtitles] {
		if f, exists := s.files[place]; exists {
			sidecars, texts = append(sidecars, strings.TrimPrefix(place, "/film")), append(texts, f)
		}
	}
	plan := withRecipe(s.t, s.probeFile(masterPath, s.files[masterPath], []string{"720p"}, sidecars), func(r *recipe.Recipe) {
		for n, f := range texts {
			r.Subtitles[n].Sum = xxhash.Sum64String(f.content)
		}
	})
	for n, f := range texts {
		plan.Track(media.Subtitles.Track(n)).Language = f.streams[0].tag
	}
	require.NoError(s.t, recipe.HashInputs(&plan))
	for _, place := range filePaths[media.Audio] {
		if f, exists := s.files[place]; exists {
			_, err := plan.Attach(new(s.probeFile(place, f, nil, nil)))
			require.NoError(s.t, err)
		}
	}
	return plan
}

// truthOf says what an encoder would make of a listed track.
func (s *studio) truthOf(track media.Track) string {
	plan := s.title.Plan.OfFile(track.File)
	r, n, err := recipe.OfTrack(plan, track.Rendition)
	require.NoError(s.t, err)
	if track.Rendition.Kind() == media.Audio {
		audio := r.AudioTracks[n]
		return s.known[string(plan.Source.Digest)].streams[audio.Feeds[0].Stream.Index].truth + map[bool]string{true: " 5.1"}[audio.Surround]
	}
	for content, f := range s.known {
		if xxhash.Sum64String(content) == r.Subtitles[n].Sum {
			return f.streams[0].truth
		}
	}
	return "unknown"
}

func (s *studio) isRemoved(name string) bool {
	return s.removed[name] || s.removed[strings.TrimSuffix(name, " 5.1")]
}

var askedTrack = regexp.MustCompile(`(?m)^  (\w+)  "(.+?)"(?:, stream (\d+))?.*?( 5\.1)?$`)

// answer reads a refusal as an operator would, who listens to each track that it names.
func (s *studio) answer(refusal error, files map[string]file) (answers revise.Answers) {
	require.True(s.t, s.chose, "a title with no choices was asked: %v", refusal)
	asked := askedTrack.FindAllStringSubmatch(refusal.Error(), -1)
	require.NotEmpty(s.t, asked, refusal.Error())
	for _, line := range asked {
		index, _ := strconv.Atoi(line[3]) // a sidecar has no stream
		code, name := line[1], files[path.Join("/", line[2])].streams[index].truth+line[4]
		if s.isRemoved(name) {
			answers.Leave = append(answers.Leave, code)
			continue
		}
		for _, track := range s.title.Plan.Listed[1:] {
			if s.labels[name] && s.truthOf(track) == name {
				code += "=" + track.Rendition.String()
			}
		}
		answers.Take = append(answers.Take, code)
	}
	return answers
}

func (s *studio) replace(reencode bool) (isSame bool) {
	known := revise.Evidence{SameMaster: string(s.title.Plan.Source.Digest) == s.files[masterPath].content, Reencode: reencode}
	if reencode && s.added.content != "" {
		known.Added = []media.Plan{s.probeFile("/late/dubs.mka", s.added, nil, nil)}
	}
	plan, _, err := replaceLosing(s.title, s.probe(), known)
	if err != nil {
		known.Answers = s.answer(err, s.files)
		plan, _, err = replaceLosing(s.title, s.probe(), known)
	}
	require.NoError(s.t, err)
	isSame = revise.Same(s.title, &plan)
	if !isSame {
		s.title = after(s.t, s.title, plan)
	}
	return isSame && known.Answers.Take == nil && known.Answers.Leave == nil
}

func (s *studio) commit(plan media.Plan, _ []media.Rendition, err error) {
	require.NoError(s.t, err)
	s.title, s.chose = after(s.t, s.title, plan), true
}

// add corrects the added file: it adds the new delivery, and removes the tracks of the last.
func (s *studio) add() {
	const place = "/late/dubs.mka"
	f := s.newFile(s.shuffled(addedTruths)[:2+s.IntN(2)], true)
	if !slices.ContainsFunc(streamsOf([]file{f}), func(name string) bool { return !s.isRemoved(name) }) {
		return
	}
	for _, truth := range addedTruths {
		delete(s.labels, truth)
	}
	probed := s.probeFile(place, f, nil, nil)
	plan, added, err := addFile(s.title, &probed, revise.Answers{})
	if err != nil {
		plan, added, err = addFile(s.title, &probed, s.answer(err, map[string]file{place: f}))
	}
	s.commit(plan, added, err)
	for _, track := range s.title.Plan.Listed[1:] {
		now := s.title.Plan.Track(track.Rendition)
		if now != nil && string(s.title.Plan.OfFile(now.File).Source.Digest) == s.added.content {
			s.commit(revise.Remove(s.title, track.Rendition))
		}
	}
	s.added = f
}

func addFile(title *media.Title, probed *media.Plan, answers revise.Answers) (media.Plan, []media.Rendition, error) {
	addition, err := revise.Add(title, probed, revise.Labels{}, answers)
	return addition.Plan, addition.Tracks, err
}

func (s *studio) step() {
	tracks, step := s.title.Plan.Listed[1:], s.IntN(10)
	if len(tracks) == 0 || step > 3 {
		s.redeliver()
		s.replace(step == 9)
		return
	}
	track := tracks[s.IntN(len(tracks))]
	name := s.truthOf(track)
	switch step {
	case 0, 1:
		s.removed[name] = true
		s.commit(revise.Remove(s.title, track.Rendition))
	case 2:
		truth := strings.TrimSuffix(name, " 5.1")
		s.labels[truth] = true
		s.commit(revise.Set(s.title, track.Rendition, revise.Labels{Name: new("mine " + truth)}))
	default:
		s.add()
	}
}

func (s *studio) check() {
	var listed []string
	for _, track := range s.title.Plan.Listed[1:] {
		name := s.truthOf(track)
		truth := strings.TrimSuffix(name, " 5.1")
		listed = append(listed, name)
		if s.labels[truth] || strings.HasPrefix(track.Name, "mine") {
			require.Equal(s.t, "mine "+truth, track.Name, "a label was lost, or went to another track")
		}
	}
	wanted := slices.DeleteFunc(streamsOf(append(slices.Collect(maps.Values(s.files)), s.added)), s.isRemoved)
	require.ElementsMatch(s.t, wanted, listed, "a removed track plays, or a wanted one does not")
	maps.DeleteFunc(s.labels, func(truth string, _ bool) bool { return !slices.Contains(listed, truth) })
	require.True(s.t, s.replace(false), "an import of the same files asks nothing and changes nothing")
}

func TestARemovalOrLabelStaysWithItsTrackThroughAnyDeliveries(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &studio{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, known: map[string]file{}, removed: map[string]bool{}, labels: map[string]bool{}}
			s.redeliver()
			s.title = after(t, nil, s.probe())
			for range 12 {
				s.step()
				s.check()
			}
		})
	}
}

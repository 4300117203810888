package admin

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// shelf is a follower whose sources are texts in a map, by location. Beside Film.mp4, a probe takes Film.LL.srt,
// Film.LL.wav, Dubs/Film.LL.wav and Audio/LL/Film.wav, where LL is one of the shelfLanguages.
type shelf struct {
	*follower
	t      *testing.T
	files  map[string]string
	notes  []string // of every probe
	banned string   // a location of which the store won't say whether it has a file

	oldRecipe int // the version that probes give, if that is not the newest
}

var shelfLanguages = []string{"de", "en", "es", "fr", "it"}

func newShelf(t *testing.T, files map[string]string) *shelf {
	s := &shelf{follower: newFollower(t), t: t, files: files}
	s.handler.importing.importer.Sources = s
	s.handler.importing.importer.ProbeTracks, s.handler.tracks.ProbeTracks = s.probeTracks, s.probeTracks
	s.handler.monitor.Setbacks = func(context.Context) starts.Setbacks { return starts.Setbacks{} }
	return s
}

func dubPlaces(master, language string) []string {
	folder, name := path.Split(strings.TrimSuffix(master, path.Ext(master)))
	return []string{folder + name + "." + language + ".wav", folder + "Dubs/" + name + "." + language + ".wav", folder + "Audio/" + language + "/" + name + ".wav"}
}

func (s *shelf) record(location string) (media.Source, error) {
	if location == s.banned {
		return media.Source{}, errors.Join(encode.Fault("forbidden"), fs.ErrPermission)
	}
	content, exists := s.files[location]
	if !exists {
		return media.Source{}, errors.Join(encode.Fault("no such file"), fs.ErrNotExist)
	}
	return media.Source{Location: location, Fingerprint: "1," + content, Digest: []byte(content)}, nil
}

func (s *shelf) Glance(_ context.Context, location string, like *media.Source) error {
	record, err := s.record(location)
	if err == nil && like != nil && !record.SameContent(like) {
		return source.ErrChanged
	}
	return err
}

func (s *shelf) Identify(_ context.Context, location string) (media.FileID, error) {
	record, err := s.record(location)
	record.Digest = nil
	return record.FileID(), err
}

func (s *shelf) Recognize(ctx context.Context, old *media.Source, location string, _ bool) (source.Recognition, error) {
	record, _ := s.record(location) // Glance gives the error
	return source.Recognition{Record: record}, s.Glance(ctx, location, old)
}

func (s *shelf) plan(location string, made recipe.Recipe, tracks []media.Track) (media.Plan, error) {
	record, err := s.record(location)
	if err != nil {
		return media.Plan{}, err
	}
	plan := media.StandInPlan(time.Minute, media.StandIn{})
	plan.Build, plan.StandIn, plan.Source, plan.Listed = s.build, nil, &record, tracks
	made.Version = cmp.Or(s.oldRecipe, recipe.Version)
	record.Recipe, err = made.Encode()
	if err != nil {
		return plan, err
	}
	return plan, recipe.HashInputs(&plan)
}

func (s *shelf) ProbeWith(ctx context.Context, location string, options recipe.Options) (media.Plan, []string, error) {
	runOnce(&s.onProbe)
	made := recipe.Recipe{Options: options, Rungs: []recipe.Rung{{SPS: make([]byte, 4), PPS: []byte{1}}}}
	tracks := []media.Track{{Rendition: media.R720, Nth: 1, Price: time.Second}}
	for _, language := range shelfLanguages {
		name := "." + language + ".srt"
		if text, exists := s.files[source.Beside(location, name)]; exists {
			tracks = append(tracks, media.Track{Rendition: media.Subtitles.Track(len(made.Subtitles)), Price: time.Second, Language: language})
			made.Subtitles = append(made.Subtitles, recipe.Subtitles{Sidecar: name, Sum: sumOf(text)})
		}
	}
	plan, err := s.plan(location, made, tracks)
	for _, language := range shelfLanguages {
		for _, place := range dubPlaces(location, language) {
			if dub, _, absent := s.probeTracks(ctx, nil, place); err == nil && absent == nil {
				dub.Listed[0].Language = language
				_, err = plan.Attach(&dub)
			}
		}
	}
	return plan, s.notes, err
}

func (s *shelf) probeTracks(_ context.Context, _ *media.Plan, location string) (media.Plan, []string, error) {
	made, kind := recipe.Recipe{AudioTracks: []recipe.Audio{{Feeds: []recipe.Feed{{}}}}}, media.Audio
	if path.Ext(location) == ".srt" {
		made, kind = recipe.Recipe{Subtitles: []recipe.Subtitles{{Sum: sumOf(s.files[location])}}}, media.Subtitles
	}
	plan, err := s.plan(location, made, []media.Track{{Rendition: kind.Track(0), Price: time.Second}})
	return plan, nil, err
}

func sumOf(text string) uint64 { return xxhash.Sum64String(text) }

// sidecarSums has the sum of each sidecar that a plan lists, by location.
func sidecarSums(plan *media.Plan) map[string]uint64 {
	sums := map[string]uint64{}
	made, err := recipe.Of(plan)
	for _, track := range plan.Listed {
		if err == nil && track.File == 0 && made.FromSidecar(&track) {
			subtitles := made.Subtitles[track.InRecipe().Number()]
			sums[source.Beside(plan.Source.Location, subtitles.Sidecar)] = subtitles.Sum
		}
	}
	return sums
}

func (s *shelf) CheckSidecars(_ context.Context, title *media.Title, probed *media.Plan) error {
	sums := sidecarSums(&title.Plan)
	if probed != nil && !maps.Equal(sums, sidecarSums(probed)) {
		return encode.Fault("it has other files of subtitles")
	}
	for location, sum := range sums {
		if sumOf(s.files[location]) != sum {
			return encode.Fault("no %s", location)
		}
	}
	return nil
}

// scan lists a folder, whose name ends in a slash.
func (s *shelf) scan(folder string) string {
	below := slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(file string) bool { return !strings.HasPrefix(file, folder) })
	listing, err := catalog.FromPrefix(folder, below, nil)
	require.NoError(s.t, err)
	return string(listing.CSV)
}

func (s *shelf) try(how api.Catalog, text string) (api.ImportResult, error) {
	how.CSV = []byte(text)
	return s.client.Import(s.t.Context(), how, nil)
}

func (s *shelf) must(how api.Catalog, text string) api.ImportResult {
	s.t.Helper()
	result, err := s.try(how, text)
	require.NoError(s.t, err)
	return result
}

// copyAll copies each file whose location holds a text to the one that holds another, and gives the old locations.
func (s *shelf) copyAll(from, to string) (old []string) {
	for _, file := range slices.Sorted(maps.Keys(s.files)) {
		if strings.Contains(file, from) {
			s.files[strings.Replace(file, from, to, 1)], old = s.files[file], append(old, file)
		}
	}
	return old
}

func (s *shelf) erase(files []string) {
	for _, file := range files {
		delete(s.files, file)
	}
}

func (s *shelf) rename(from, to string) { s.erase(s.copyAll(from, to)) }

func (s *shelf) filesOf(id string) ledger.TitleFiles {
	files, err := s.leader.FilesOf(media.TitleID(id))
	require.NoError(s.t, err)
	return files
}

// onAir has the content of each master that plays in clear, by title.
func (s *shelf) onAir() map[string]string {
	page, err := s.client.Titles(s.t.Context(), "", 100)
	require.NoError(s.t, err)
	masters := map[string]string{}
	for _, title := range page.Titles {
		if live := s.filesOf(title.ID).Live; live != nil && live.Plays(time.Now()) && live.Protection == "" {
			masters[title.ID] = string(live.Plan.Source.Digest)
		}
	}
	return masters
}

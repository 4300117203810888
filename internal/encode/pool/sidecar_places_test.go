package pool_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

var otherSubRip = strings.Replace(subRip, "00:00:0", "00:00:1", 2)

// filmWith writes Film.mp4 with sidecars, and gives its folder.
func filmWith(t *testing.T, sidecars ...string) string {
	folder := filepath.Dir(written(t, "Film.mp4", contents(t, videotest.Make(t, "a.mp4", h264, decoder))))
	for _, name := range sidecars {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(subRip), 0o600))
	}
	return folder
}

func languagesOf(plan *media.Plan) (languages []string) {
	for _, track := range labels(plan, media.Subtitles) {
		languages = append(languages, track.Language)
	}
	return languages
}

func movedTo(plan *media.Plan, location string) *media.Title {
	at := *plan.Source
	at.Location = location
	return &media.Title{ID: "film", Plan: plan.Relocated(&at)}
}

func TestSidecarsInEveryDocumentedFolderAtOnce(t *testing.T) {
	t.Parallel()
	files := []string{"Subs/Film/2_English.srt", "Subs/French/Film.srt", "Subs/es-419/Film.srt"}
	for n := range 70 {
		files = append(files, fmt.Sprintf("Subs/Sequel %c%c/English.srt", 'a'+n/26, 'a'+n%26))
	}
	assert.Equal(t, []string{"en", "fr", "es-419"}, languagesOf(probe(t, newEncoder(t), filmWith(t, files...)+"/Film.mp4")))
}

func TestSidecarsThatCannotBeUsedAreNamedWithTheTrueCause(t *testing.T) {
	t.Parallel()
	folder := filmWith(t, "Subs/German/Film.srt")
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write([]byte(subRip))
	require.NoError(t, w.Close())
	require.NoError(t, os.WriteFile(folder+"/Film.en.srt", packed.Bytes(), 0o600))
	require.NoError(t, os.Symlink("French", folder+"/Subs/French"))
	plan, notes, err := newEncoder(t).Probe(t.Context(), folder+"/Film.mp4")
	require.NoError(t, err)
	assert.Equal(t, []string{"de"}, languagesOf(&plan))
	assert.Regexp(t, `"Subs/French": too many levels.*"\*.en.srt" is left out: it is compressed`, fmt.Sprint(notes))
}

func TestSidecarsOfAnEpisodeAreTakenOrNamed(t *testing.T) {
	t.Parallel()
	folder := filmWith(t, "Ep 2.1.it.srt", "fr/Ep 2.srt", "Ep 2/Ep 2.de.srt", "Subs/en.forced/Ep 2.srt")
	require.NoError(t, os.Rename(folder+"/Film.mp4", folder+"/Ep 2.mp4"))
	const noParagraph = `<tt><body><div><span begin="1s" end="2s">Hola</span></div></body></tt>`
	require.NoError(t, os.WriteFile(folder+"/Ep 2.es.ttml", []byte(noParagraph), 0o600))
	plan, notes, err := newEncoder(t).Probe(t.Context(), folder+"/Ep 2.mp4")
	require.NoError(t, err)
	assert.ElementsMatch(t, []string{"fr", "de", "en"}, languagesOf(&plan))
	assert.Contains(t, fmt.Sprint(notes), `"*.1.it.srt" is left out: it may be another film's`)
	assert.Contains(t, fmt.Sprint(notes), `"*.es.ttml" is left out`)
}

func TestASidecarRenamedWithItsFilmStillPlays(t *testing.T) {
	t.Parallel()
	for from, to := range map[string]string{"film.en.srt": "Harbour.en.srt", "Film.en.srt": "harbour.en.srt"} {
		e, folder := newEncoder(t), filmWith(t, from)
		title := movedTo(probe(t, e, folder+"/Film.mp4"), folder+"/Harbour.mp4")
		require.NoError(t, os.Rename(folder+"/Film.mp4", folder+"/Harbour.mp4"))
		require.NoError(t, os.Rename(folder+"/"+from, folder+"/"+to))
		require.NoError(t, e.CheckSidecars(t.Context(), title, nil))
		assert.Equal(t, cuesBySegment, cues(t, e, &title.Plan, 0))
	}
}

func TestATrailerCostsAFilmNoSubtitlesInSilence(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filmWith(t, "English.srt", "Subs/French.srt")
	location := folder + "/Film.mp4"
	title := movedTo(probeAllRungs(t, e, location), location)
	require.Equal(t, []string{"en", "fr"}, languagesOf(&title.Plan))
	for _, name := range []string{"Trailer.mp4", "Trailer.srt", "It.mp4", "It.srt"} {
		require.NoError(t, os.WriteFile(folder+"/"+name, []byte(subRip), 0o600))
	}
	plan, notes, err := e.Probe(t.Context(), location)
	require.NoError(t, err)
	assert.Regexp(t, `"English.srt" is left out.*"Subs/French.srt" is left out`, fmt.Sprint(notes))
	assert.NotRegexp(t, `Trailer|It\.srt`, fmt.Sprint(notes))
	assert.NoError(t, e.CheckSidecars(t.Context(), title, &plan), "the title's own files are as they were")

	require.NoError(t, os.Remove(folder+"/English.srt"))
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, &plan), encode.ErrSource)
}

func TestATitleKeepsNoSidecarThatIsNamedForANewVideo(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Film.Extended.en.srt", "Subs/Film.Extended.en.srt"} {
		e, folder := newEncoder(t), filmWith(t, "Film.en.srt", name)
		location := folder + "/Film.mp4"
		title := movedTo(probe(t, e, location), location)
		require.NoError(t, os.WriteFile(folder+"/Film.Extended.mp4", nil, 0o600))
		assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)), encode.ErrSource, name)
	}
}

func TestSidecarsAreCheckedByTheirCues(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filmWith(t, "Film.en.srt")
	location := folder + "/Film.mp4"
	title := movedTo(probe(t, e, location), location)
	assert.NoError(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)))

	t.Log("a recipe that sums the same file differently")
	later := probe(t, e, location)
	r, err := recipe.Of(later)
	require.NoError(t, err)
	r.Subtitles[0].Sum++
	later.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	assert.NoError(t, e.CheckSidecars(t.Context(), title, later))

	t.Log("a further file, which only a probe minds")
	require.NoError(t, os.WriteFile(folder+"/Film.fr.srt", []byte(subRip), 0o600))
	assert.NoError(t, e.CheckSidecars(t.Context(), title, nil))
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)), encode.ErrSource)

	t.Log("other cues, and none")
	require.NoError(t, os.Remove(folder+"/Film.fr.srt"))
	require.NoError(t, os.WriteFile(folder+"/Film.en.srt", []byte(otherSubRip), 0o600))
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, nil), encode.ErrSource)
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)), encode.ErrSource)
	assert.ErrorContains(t, e.CheckSidecars(t.Context(), movedTo(&title.Plan, filmWith(t)+"/Film.mp4"), nil), ".en.srt")
}

func TestASidecarThatNamesAnotherLanguageHasChanged(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filmWith(t)
	location := folder + "/Film.mp4"
	in := func(language string) *media.Plan {
		text := `<tt xml:lang="` + language + `"><body><p begin="1s" end="2s">Hi</p></body></tt>`
		require.NoError(t, os.WriteFile(folder+"/Film.ttml", []byte(text), 0o600))
		return probe(t, e, location)
	}
	title := movedTo(in("en"), location)
	assert.NoError(t, e.CheckSidecars(t.Context(), title, in("en")))
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, in("fr")), encode.ErrSource)

	t.Log("it had none, and the encoder has changed too")
	unnamed, named := movedTo(in(""), location), in("fr")
	named.Build += "+"
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), unnamed, named), encode.ErrSource)

	t.Log("recipe 2 went by a file's name, of which later ones make more")
	r, err := recipe.Of(&unnamed.Plan)
	require.NoError(t, err)
	r.Version = 2
	unnamed.Plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	assert.NoError(t, e.CheckSidecars(t.Context(), unnamed, named))
}

func TestSidecarsInABucket(t *testing.T) {
	server := buckettest.Start(t)
	server.Setenv()
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	var cutOff atomic.Value // the prefix whose listings break off
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") == cutOff.Load() {
			fmt.Fprint(w, "<ListBucketResult><IsTrunc")
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer front.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
	e, film := newEncoder(t), contents(t, videotest.Make(t, "a.mp4", h264, decoder))

	t.Run("a listing that breaks off fails the probe", func(t *testing.T) {
		location := server.Put("a/Film.mp4", film)
		server.Put("a/Subs/French/Film.srt", []byte(subRip))
		server.Put("a/Subs/Film/English.srt", []byte(subRip))
		for _, prefix := range []string{"a/", "a/Subs/", "a/Subs/French/", "a/Subs/Film/"} {
			cutOff.Store(prefix)
			_, _, err := e.Probe(t.Context(), location)
			assert.ErrorIs(t, err, encode.ErrSourceUnavailable, prefix)
		}
		cutOff.Store("none")
		assert.Equal(t, []string{"en", "fr"}, languagesOf(probeAllRungs(t, e, location)))
	})
	t.Run("a title stays with its version", func(t *testing.T) {
		require.NoError(t, server.Client.EnableVersioning(t.Context(), buckettest.Bucket))
		location := server.Put("b/Film.mp4", film)
		server.Put("b/Film.en.srt", []byte(subRip))
		title := movedTo(probeAllRungs(t, e, location), location)
		server.Put("b/Film.en.srt", []byte(otherSubRip))
		server.Put("b/Film.en.srt", []byte(otherSubRip+"\n"))
		assert.Equal(t, cuesBySegment, cues(t, e, &title.Plan, 0))
		assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, probeAllRungs(t, e, location)), encode.ErrSource, "a replacement must see the new one")
	})
}

package pool_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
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
	"github.com/wick-cluster/wick/internal/source"
)

func TestABanOfATitlesSidecarMayPass(t *testing.T) {
	server := buckettest.Start(t)
	server.Setenv()
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	var banned atomic.Value // a key's ending
	banned.Store("none")
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, fmt.Sprint(banned.Load())) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer front.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
	e := newEncoder(t)
	location := server.Put("Film.mp4", contents(t, videotest.Make(t, "a.mp4", h264, decoder)))
	server.Put("Film.en.srt", []byte(subRip))
	server.Put("Film.xml", []byte(imsc(driving)))
	server.Put("Film.de.wav", []byte("RIFF"))
	title := movedTo(probeAllRungs(t, e, location), location)
	for _, ending := range []string{".wav", ".xml", ".srt"} {
		banned.Store(ending)
		_, notes, err := e.Probe(t.Context(), location)
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(notes), source.Unread, ending)
	}
	err = e.CheckSidecars(t.Context(), title, nil)
	assert.ErrorIs(t, err, encode.ErrSourceUnavailable)
	assert.NotErrorIs(t, err, encode.ErrSource)
	banned.Store("none")
	assert.NoError(t, e.CheckSidecars(t.Context(), title, nil))
}

func TestAddedSubtitlesInMarkupAreNoWebPage(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, beside(t, nil))
	for _, text := range []string{
		"<!-- Delivered today -->\n" + imsc(sign),
		"<HTML><SAMI><SYNC Start=5000><P>BRIDGE CLOSED<SYNC Start=7000><P>&nbsp;",
	} {
		location, _ := serve(t, written(t, "text", []byte(text)))
		plan, _, err := e.ProbeTracks(t.Context(), film, location+"/de.ttml")
		require.NoError(t, err)
		requireCues(t, e, &plan, 0, signCues)
	}
}

func TestASidecarWhoseStartWasCorrectedHasChanged(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filmWith(t)
	location := folder + "/Film.mp4"
	save := func(start string) {
		text := `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><head><metadata><documentStartOfProgramme>` + start +
			`</documentStartOfProgramme></metadata></head><body><p begin="10:00:01:00" end="10:00:02:00">Hi</p></body></tt>`
		require.NoError(t, os.WriteFile(folder+"/Film.en.ttml", []byte(text), 0o600))
	}
	save("09:59:55:00")
	title := movedTo(probe(t, e, location), location)
	assert.NoError(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)))
	save("10:00:00:00")
	assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)), encode.ErrSource)
}

// asRecipe gives a plan the version of an earlier recipe, which must have found the same in its files.
func asRecipe(t *testing.T, plan *media.Plan, version int) *media.Plan {
	r := recipeOf(t, plan)
	r.Version = version
	var err error
	plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	builds, err := newEncoder(t).Builds(t.Context())
	require.NoError(t, err)
	plan.Build = builds[slices.IndexFunc(builds, func(build string) bool { return strings.HasPrefix(build, fmt.Sprintf("libav/%d/", version)) })]
	return plan
}

func TestACorrectedStartIsNoticedUnderEveryRecipeThatReadsOne(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, name := range []string{"/Film.en.ttml", "/Film.en.forced.ttml"} {
		folder := filmWith(t)
		location := folder + "/Film.mp4"
		with := func(start string) *media.Plan {
			text := `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><head><metadata><documentStartOfProgramme>` + start +
				`</documentStartOfProgramme></metadata></head><body><p begin="10:00:01:00" end="10:00:02:00">Hi</p></body></tt>`
			require.NoError(t, os.WriteFile(folder+name, []byte(text), 0o600))
			return probe(t, e, location)
		}
		for version := 5; version <= recipe.Version; version++ {
			title := movedTo(asRecipe(t, with("09:59:55:00"), version), location)
			assert.NoError(t, e.CheckSidecars(t.Context(), title, probe(t, e, location)), "%s in recipe %d", name, version)
			assert.ErrorIs(t, e.CheckSidecars(t.Context(), title, with("10:00:00:00")), encode.ErrSource, "%s in recipe %d", name, version)
		}
	}
}

func TestAFileHasNotChangedBecauseANewerRecipeFindsAnotherStartInIt(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filmWith(t)
	location := folder + "/Film.mp4"
	with := func(opening string) *media.Plan {
		text := "<SAMI><BODY>" + opening + "<SYNC Start=3601000><P>Two<SYNC Start=3602000><P>&nbsp;"
		require.NoError(t, os.WriteFile(folder+"/Film.en.smi", []byte(text), 0o600))
		return probe(t, e, location)
	}
	title := movedTo(asRecipe(t, with(""), 7), location) // which passes over a tag that closes itself
	assert.NoError(t, e.CheckSidecars(t.Context(), title, with("<SYNC Start=1000/><P>One")))
}

// checkAfterStating checks a title of recipe 6, whose forced file counted from zero and now states another start.
func checkAfterStating(t *testing.T, start string) error {
	e, folder := newEncoder(t), filmWith(t)
	location := folder + "/Film.mp4"
	with := func(start string) *media.Plan {
		text := `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><head><metadata><documentStartOfProgramme>` + start +
			`</documentStartOfProgramme></metadata></head><body><p begin="00:00:01:00" end="00:00:02:00">Hi</p>` +
			`<p begin="01:00:01:00" end="01:00:02:00">Bye</p></body></tt>`
		require.NoError(t, os.WriteFile(folder+"/Film.en.forced.ttml", []byte(text), 0o600))
		return probe(t, e, location)
	}
	title := movedTo(asRecipe(t, with("00:00:00:00"), 6), location)
	return e.CheckSidecars(t.Context(), title, with(start))
}

func TestAStartThatAnOldTitlesForcedFileGainsIsNoticed(t *testing.T) {
	t.Parallel()
	assert.NoError(t, checkAfterStating(t, "00:00:00:00"))
	assert.ErrorContains(t, checkAfterStating(t, "00:00:01:00"), "another start")
}

func TestAStartOfAnHourThatAnOldTitlesForcedFileGainsIsNoticed(t *testing.T) {
	t.Parallel()
	assert.ErrorContains(t, checkAfterStating(t, "01:00:00:00"), "another start")
}

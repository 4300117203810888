package admin

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// CheckSidecars finds a title's subtitles everywhere but in a folder named "bare".
func (*follower) CheckSidecars(_ context.Context, title *media.Title, _ *media.Plan) error {
	if strings.Contains(title.Plan.Source.Location, "/bare/") {
		return encode.Fault("no .en.srt")
	}
	return nil
}

// changeFolder does steps such as "+file", "-file", "link>target" and "link=target", which is a hard link.
func changeFolder(t *testing.T, root, steps string) {
	for step := range strings.FieldsSeq(steps) {
		at := strings.IndexAny(step, "+->=")
		name, file := filepath.Join(root, step[:at]), filepath.Join(root, step[at+1:])
		require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o700))
		switch step[at] {
		case '+':
			require.NoError(t, os.WriteFile(file, []byte(file), 0o600))
		case '-':
			require.NoError(t, os.Remove(file))
		case '>':
			require.NoError(t, os.Symlink(file, name))
		case '=':
			require.NoError(t, os.Link(file, name))
		}
	}
}

func TestAFileThatWasTakenDownGetsNoSecondID(t *testing.T) {
	for name, c := range map[string]struct {
		before, after string
		added         int // films that are truly new
	}{
		"a file of the same name comes":     {"+m/a.b.mp4", "+m/a,b.mp4", 1},
		"a file of the same name goes":      {"+a.b.mp4 +a,b.mp4", "-a,b.mp4", 0},
		"the same, in a folder with no id":  {"+#/a.mp4 +#/a.mkv", "-#/a.mkv", 0},
		"a link to its folder":              {"+m/a.mp4", "b>m z>m", 0},
		"a link to it":                      {"+m/a.mp4", "b.mp4>m/a.mp4", 0},
		"a hard link":                       {"+m/a.mp4", "b.mp4=m/a.mp4 z.mp4=m/a.mp4", 0},
		"a second link to a folder outside": {"+../out/a.mp4 m>../out", "b>../out", 0},
		"a second link to a file outside":   {"+../out/a.mp4 +z.txt m.mp4>../out/a.mp4", "b.mp4>../out/a.mp4", 0},
	} {
		for _, deleted := range []bool{false, true} {
			f, root := newFollower(t), filepath.Join(t.TempDir(), "library")
			require.NoError(t, os.Mkdir(root, 0o700))
			importFolder := func(steps string) api.ImportResult {
				changeFolder(t, root, steps)
				listing, err := catalog.FromFolder(root)
				require.NoError(t, err, name)
				return f.importWith(t, api.Catalog{SkipBad: true}, string(listing.CSV))
			}
			importFolder(c.before)
			page, err := f.client.Titles(t.Context(), "", 10)
			require.NoError(t, err)
			var ids []string
			for _, title := range page.Titles {
				ids = append(ids, title.ID)
			}
			require.NoError(t, f.client.Withdraw(t.Context(), ids))
			if deleted {
				require.NoError(t, f.client.Delete(t.Context(), ids))
				assert.Equal(t, c.added, importFolder(c.after).Added, name)
				continue
			}
			result := importFolder(c.after)
			assert.Equal(t, []int{c.added, 0}, []int{result.Added, result.Skipped}, name)
			result = importFolder("")
			assert.Equal(t, []int{0, 0, len(ids) + c.added}, []int{result.Added, result.Updated, f.leader.TitleCount()}, name)
		}
	}
}

func TestAFileThatMovedBelowAFolderWithNoLetterKeepsItsID(t *testing.T) {
	f, root := newFollower(t), t.TempDir()
	for n, steps := range []string{"+new/a.mp4 +#/z.txt", "#/a.mp4=new/a.mp4 -new/a.mp4 new/a.mp4>#/a.mp4", ""} {
		changeFolder(t, root, steps)
		listing, err := catalog.FromFolder(root)
		require.NoError(t, err)
		f.importWith(t, api.Catalog{}, string(listing.CSV))
		require.Equal(t, 1, f.leader.TitleCount(), "after import %d", n+1)
	}
}

func TestADryRunChangesNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\nb,10\nc,10\n")
	version := f.leader.CatalogVersion()
	result := f.importWith(t, api.Catalog{Replace: true, DryRun: true}, "id,duration,name,year\na,10,,\nb,10,B,\nc,20,,\nd,10,,\n")
	assert.Equal(t, []api.Change{{ID: "b", Outcome: api.Updated}, {ID: "c", Outcome: api.Replaced}, {ID: "d", Outcome: api.Added}}, result.Changes)
	assert.Equal(t, []int{1, 1, 1, 1}, []int{result.Added, result.Updated, result.Replaced, result.Unchanged})
	assert.Equal(t, version, f.leader.CatalogVersion())
	assert.Equal(t, 3, f.leader.TitleCount())

	_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte("id,duration\na,10\n"), Reencode: true}, nil)
	requireRefusal(t, err, http.StatusBadRequest, "needs --replace")
}

func TestADryRunThatIsMisspeltImportsNothing(t *testing.T) {
	f := newFollower(t)
	for _, query := range []string{"dry_run", "dry-run=true", "dry=1", "dry_run=true;replace=true", "dry_run=false&dry_run=true"} {
		reply := f.serve(t.Context(), "POST /catalog?"+query, strings.NewReader("id,duration\na,10\n"))
		assert.Equal(t, http.StatusBadRequest, reply.Code, query)
	}
	assert.Zero(t, f.leader.TitleCount())
}

func TestASourceMovesOnlyWithItsSubtitles(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.hasSidecar = true })
	const bare = "id,source\nfilm,bare/film.mp4\n"
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	_, err := f.importCSV(t, bare)
	requireRefusal(t, err, http.StatusBadRequest, "no .en.srt")
	require.Equal(t, "/library/film.mp4", f.mustTitle(t, "film").Source)
	f.change(func() { f.build = "real/2" })
	require.Equal(t, api.ImportResult{Replaced: 1}, f.importWith(t, leaving(t, f, api.Catalog{Replace: true, Base: "/library"}, bare), bare))
}

func TestAnImportKeepsADigestThatCameWhileItRan(t *testing.T) {
	for _, place := range []string{"/library/a.mp4", "/library/new/a.mp4"} {
		for _, whileProbing := range []bool{true, false} {
			f := newFollower(t)
			f.mustImport(t, "id,source\na,a.mp4\n")
			record := func() media.Source {
				title, _, err := f.leader.Title("a")
				require.NoError(t, err)
				return *title.Plan.Source
			}
			digested, hook := record(), &f.onCommit
			digested.Digest = []byte("12345678")
			if whileProbing {
				hook = &f.onProbe
			}
			hook.Store(new(func() {
				_, err := f.Commit(t.Context(), ledger.Command{Relocate: []ledger.Relocation{{ID: "a", To: digested}}})
				assert.NoError(t, err)
			}))
			f.importWith(t, api.Catalog{Replace: true}, "id,source\na,"+place+"\n")
			digested.Location = place
			assert.Equal(t, digested, record())
		}
	}
}

package catalog_test

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
)

func folderOf(t *testing.T, files ...string) string {
	root := t.TempDir()
	for _, file := range files {
		path := filepath.Join(root, file)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	return root
}

// listed maps each file of a folder's catalogue to its id.
func listed(t *testing.T, root string) map[string]string {
	listing, err := catalog.FromFolder(root)
	require.NoError(t, err)
	rows, err := catalog.Parse(bytes.NewReader(listing.CSV))
	require.NoError(t, err)
	ids := map[string]string{}
	for _, row := range rows {
		ids[strings.TrimPrefix(row.Source, root+"/")] = string(row.ID)
	}
	return ids
}

func TestFolderNamesEachVideo(t *testing.T) {
	want := map[string]string{
		"harbour.mp4":                     `^harbour$`,
		"Series/S01E02 - Été (2019).MKV":  `^series-s01e02-ete-2019$`,
		`-i "a", b; #1.mov`:               `^i-a-b-1$`,
		"twin.mp4":                        `^twin-[0-9a-f]{8}$`,
		"twin.avi":                        `^twin-[0-9a-f]{8}$`,
		"千と千尋.mp4":                        `^[0-9a-f]{8}$`,
		"Брат 2.mp4":                      `^2-[0-9a-f]{8}$`,
		"!!!.mp4":                         `^[0-9a-f]{8}$`,
		"total.mp4":                       `^total$`,
		strings.Repeat("x", 200) + ".mp4": `^x{55}-[0-9a-f]{8}$`,
	}
	files := []string{"harbour.srt", "harbour.de.forced.ass", "harbour.en.vtt", "harbour.ssa", "cover.jpg", "._harbour.mp4", ".trash/old.mp4", "@eaDir/harbour.mp4/film.mp4"}
	for file := range want {
		files = append(files, file)
	}
	got := listed(t, folderOf(t, files...))
	require.Len(t, got, len(want))
	for file, pattern := range want {
		require.Regexp(t, pattern, got[file], file)
	}
}

func TestFolderFollowsLinksOnce(t *testing.T) {
	root, elsewhere := folderOf(t, "a.mp4"), folderOf(t, "b.mp4")
	require.NoError(t, os.Symlink(elsewhere, filepath.Join(root, "more")))
	require.NoError(t, os.Symlink(root, filepath.Join(elsewhere, "loop")))
	require.NoError(t, os.Symlink("nowhere", filepath.Join(root, "broken.mp4")))
	require.Equal(t, map[string]string{"a.mp4": "a", "more/b.mp4": "more-b", "broken.mp4": "broken"}, listed(t, root))
}

func TestFolderRefusals(t *testing.T) {
	_, err := catalog.FromFolder(folderOf(t, "notes.txt"))
	require.ErrorContains(t, err, "holds no video files")
	listing, err := catalog.FromFolder(folderOf(t, "good.mp4", "two\nlines.mp4"))
	require.NoError(t, err)
	require.ErrorContains(t, catalog.Refuse(listing.Bad), `two\nlines.mp4": rename it`)
	require.Contains(t, string(listing.CSV), "good.mp4")
}

func TestAListingHasNoFormulaAndKeepsItsNames(t *testing.T) {
	names := []string{"=1+1", "+1", "-2", "@SUM(A1)", "'=quoted", "'71", " =spaced"}
	var files []string
	for _, name := range names {
		files = append(files, name+".mp4")
	}
	listing, err := catalog.FromFolder(folderOf(t, files...))
	require.NoError(t, err)
	records, err := csv.NewReader(bytes.NewReader(listing.CSV)).ReadAll()
	require.NoError(t, err)
	for _, cell := range slices.Concat(records...) {
		require.NotRegexp(t, `^\s*[-=+@]`, cell)
	}
	rows, err := catalog.Parse(bytes.NewReader(listing.CSV))
	require.NoError(t, err)
	var got []string
	for _, row := range rows {
		got = append(got, row.Name)
	}
	require.ElementsMatch(t, names, got)
}

func TestAPrefixListsLikeAFolder(t *testing.T) {
	listing, err := catalog.FromPrefix("s3://b/m/", []string{"s3://b/m/.old/a.mp4", "s3://b/m/Series/One.MKV", "s3://b/m/Series/One.srt", "s3://b/m/empty/"}, nil)
	require.NoError(t, err)
	require.Equal(t, "id,name,source,scanned_as\nseries-one,One,s3://b/m/Series/One.MKV,series-one\n", string(listing.CSV))
}

func TestALinkNeverTakesAFilesID(t *testing.T) {
	root := folderOf(t, "Films/Harbour/a.mp4")
	require.NoError(t, os.Symlink("Films/Harbour", filepath.Join(root, "Best")))
	require.NoError(t, os.Symlink("Films/Harbour/a.mp4", filepath.Join(root, "=b.mp4")))
	require.Equal(t, map[string]string{"Films/Harbour/a.mp4": "films-harbour-a"}, listed(t, root))
	listing, err := catalog.FromFolder(root)
	require.NoError(t, err)
	require.Len(t, listing.Notes, 2)
}

func TestALinkToAListedLinkMakesNoFurtherTitle(t *testing.T) {
	root, store := folderOf(t, "Best/x.txt", "Drama/x.txt"), folderOf(t, "x.mp4")
	require.NoError(t, os.Symlink(filepath.Join(store, "x.mp4"), filepath.Join(root, "Drama/Film.mp4")))
	require.NoError(t, os.Symlink("../Drama/Film.mp4", filepath.Join(root, "Best/Film.mp4")))
	require.NoError(t, os.Symlink("Best/Film.mp4", filepath.Join(root, "A.mp4")))
	require.Equal(t, map[string]string{"Drama/Film.mp4": "drama-film"}, listed(t, root))
}

func TestBinsAndSnapshotsAreLeftOutAndNamed(t *testing.T) {
	files := []string{
		"...And Justice.mp4", "Films/.45.mp4", "Films/._a.mp4", "@Recycle/a.mp4", "@Recycle/b.mp4",
		"@Recently-Snapshot/1/a.mp4", "#snapshot/1/a.mp4", "Films/$Recycle.Bin/a.mp4",
	}
	var locations []string
	for _, file := range files {
		locations = append(locations, "s3://b/"+file)
	}
	ofFolder, err := catalog.FromFolder(folderOf(t, files...))
	require.NoError(t, err)
	ofPrefix, err := catalog.FromPrefix("s3://b/", locations, nil)
	require.NoError(t, err)
	for _, listing := range []catalog.Listing{ofFolder, ofPrefix} {
		require.Regexp(t, `^id,name,source,scanned_as\nand-justice,.*\n$`, string(listing.CSV))
		var named []string
		for _, note := range listing.Notes {
			named = append(named, strings.Split(note, `"`)[1])
		}
		require.ElementsMatch(t, []string{"Films/.45.mp4", "@Recycle", "@Recently-Snapshot", "#snapshot", "Films/$Recycle.Bin"}, named)
	}
}

func TestAPackagesPiecesAreNoTitles(t *testing.T) {
	files := []string{
		"IMF/ASSETMAP.xml", "IMF/CPL.xml", "IMF/video.mxf", "IMF/audio.mxf", "IMF/screener.mp4",
		"DCP/ASSETMAP", "DCP/reel1/picture.MXF", "news.mxf",
	}
	root := folderOf(t, files...)
	require.Equal(t, map[string]string{"IMF/screener.mp4": "imf-screener", "news.mxf": "news"}, listed(t, root))
	inFolder, err := catalog.FromFolder(root)
	require.NoError(t, err)
	for i := range files {
		files[i] = "s3://b/" + files[i]
	}
	inBucket, err := catalog.FromPrefix("s3://b/", files, nil)
	require.NoError(t, err)
	require.ElementsMatch(t, inFolder.Bad, inBucket.Bad)
	require.Len(t, inFolder.Bad, 2)
	require.Contains(t, inFolder.Bad[1].Cause, `"IMF" is an IMF package or a DCP, whose 2 MXF files`)

	_, err = catalog.FromFolder(filepath.Join(root, "DCP"))
	require.ErrorContains(t, err, "is an IMF package or a DCP")
}

package catalog

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const mediaPlaylist = "#EXTM3U\r\n#EXT-X-TARGETDURATION:6\r\n"

func TestAPlaylistsSegmentsAreNoTitlesAndSkippedMediaIsNamed(t *testing.T) {
	files := map[string]string{
		"live/master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n",
		"live/index.m3u8":  mediaPlaylist + "#EXTINF:6,\n0.ts?token=x\n#EXTINF:6,\nparts/one%201.ts\n#EXTINF:6,\nhttps://cdn.example/live/2.ts\n",
		"live/0.ts":        "", "live/parts/one 1.ts": "", "live/2.ts": "", "live/whole.ts": "",
		"cmaf/index.m3u8": mediaPlaylist + "#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:6,\n0.m4s\n", "cmaf/init.mp4": "", "cmaf/0.m4s": "",
		"ranges.m3u8": mediaPlaylist + "#EXT-X-BYTERANGE:9@0\nranges.ts\n#EXT-X-BYTERANGE:9\nranges.ts\n", "ranges.ts": "",
		"favourites.m3u": "#EXTM3U\n#EXTINF:5400,Harbour\nHarbour.mp4\nranges.ts\n", "Harbour.mp4": "",
		"Dubs/Harbour.fr.wav": "", "talk.m4a": "", ".hidden/a.m4a": "",
	}
	root, locations := t.TempDir(), []string{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		require.NoError(t, os.MkdirAll(filepath.Join(root, path.Dir(name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(files[name]), 0o600))
		locations = append(locations, "s3://b/"+name)
	}
	ofFolder, err := FromFolder(root)
	require.NoError(t, err)
	ofPrefix, err := FromPrefix("s3://b/", locations, func(location string) ([]byte, error) {
		return []byte(files[strings.TrimPrefix(location, "s3://b/")]), nil
	})
	require.NoError(t, err)
	for _, listing := range []Listing{ofFolder, ofPrefix} {
		rows, err := Parse(strings.NewReader(string(listing.CSV)))
		require.NoError(t, err)
		var ids []string
		for _, row := range rows {
			ids = append(ids, string(row.ID))
		}
		assert.ElementsMatch(t, []string{"harbour", "live-whole", "ranges"}, ids)
		notes := fmt.Sprint(listing.Notes)
		for _, named := range []string{`"live/index.m3u8" is passed over: it is a playlist, whose 3 segments`, "live/master.m3u8", "favourites.m3u", "talk.m4a"} {
			assert.Contains(t, notes, named)
		}
		assert.NotContains(t, notes, "Harbour.fr.wav")
		assert.NotContains(t, notes, "a.m4a")
	}

	unread, err := FromPrefix("s3://b/", locations, func(string) ([]byte, error) { return nil, errors.New("forbidden") })
	require.NoError(t, err)
	assert.Len(t, unread.Bad, 5)
}

func FuzzAPlaylistNamesEachSegmentOnceByACleanPath(f *testing.F) {
	f.Add(mediaPlaylist + "#EXT-X-MAP:URI=\"a.mp4\"\n../b.ts\n%zz\n/c.ts\n")
	f.Fuzz(func(t *testing.T, text string) {
		segments := segmentsOf("live/index.m3u8", text)
		require.NotEqual(t, 1, len(segments))
		require.Len(t, slices.Compact(slices.Clone(segments)), len(segments))
		for _, segment := range segments {
			require.Equal(t, path.Clean(segment), segment)
		}
	})
}

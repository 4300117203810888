//go:build linux && manual

package upgrade

import (
	"archive/tar"
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// TestRecordARelease builds each release that has no recording yet, and has it write one.
func TestRecordARelease(t *testing.T) {
	if _, err := os.Stat(sourcesArchive); err != nil {
		recordSources(t)
	}
	placeSources(t)
	eachRelease(t, func(t *testing.T, release member.Version) {
		if _, err := os.Stat(recordingPath(release)); err == nil {
			return
		}
		folder := t.TempDir()
		// A backup may flush the ledger, so the folders come from a cluster that made none.
		record(t, release, folder, killedFolders, func(l *library, at string) {
			rig.Kill(l.Nodes...)
			l.Stop()
			require.NoError(l.t, os.CopyFS(at, os.DirFS(l.Dir)))
			require.NoError(l.t, os.RemoveAll(filepath.Join(at, "logs")))
			require.NoError(l.t, os.RemoveAll(filepath.Join(at, local.ManifestName)))
		})
		record(t, release, folder, ledgerBackup, func(l *library, at string) { rig.Install(l.t, l.backUp(), at) })
		if !t.Failed() {
			pack(t, folder, recordingPath(release))
		}
	})
}

// recordSources makes sources so small that their segments fit in the repository. The first release
// enlarges any source to 1080p, so its clip has fewer frames.
func recordSources(t *testing.T) {
	folder := t.TempDir()
	rig.Install(t, rig.ClipAtRate(t, "96x54", 6, 2), filepath.Join(folder, "slow-clip.mp4"))
	rig.Install(t, rig.Clip(t, "96x54", 6), filepath.Join(folder, "clip.mp4"))
	smaller := strings.Fields("-map 0 -vf scale=64:36 -c:v libx264 -crf 35 -g 48 -c:a aac -b:a 16k -c:s copy -default_mode passthrough")
	videotest.FFmpeg(t, slices.Concat([]string{"-i", rig.Film(t)}, smaller, []string{filepath.Join(folder, "film.mkv")})...)
	pack(t, folder, sourcesArchive)
}

func record(t *testing.T, release member.Version, folder string, what remains, leave func(l *library, at string)) {
	t.Run(string(what), func(t *testing.T) {
		clip := "clip.mp4"
		if release == member.Version1 {
			clip = "slow-clip.mp4"
		}
		l := newLibraryOf(t, release, filepath.Join(sourcesFolder, clip), recordedOptions(t, release))
		l.addFilmOf(release, filepath.Join(sourcesFolder, "film.mkv"))
		l.signed = served{}
		l.signed.crawl(t, l.Nodes[2], l.signForGood("signed"), everything)
		answers := recordedAnswers{Served: l.served, Signed: l.signed, TakenDown: l.takenDown, Clip: l.clip}
		require.NoError(t, clusterfile.WriteJSON(filepath.Join(folder, what.answersName()), answers))
		leave(l, filepath.Join(folder, string(what)))
	})
}

// signForGood gives the URL that the release would sign, but for an expiry beyond the year that it allows.
func (l *library) signForGood(id string) string {
	listed := strings.Fields(l.Wick("keys", "list", "--secrets"))
	secret, err := hex.DecodeString(listed[2])
	require.NoError(l.t, err)
	sign := func(expiry time.Time) string {
		grant, mac := fmt.Sprintf("v1.%s.%d", listed[0], expiry.Unix()), hmac.New(sha256.New, secret)
		mac.Write([]byte(grant + "/" + id))
		return "/s/" + grant + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16]) + master(id)
	}
	own, err := l.Nodes[0].API.Sign(l.t.Context(), api.SignRequest{ID: id})
	require.NoError(l.t, err)
	require.Equal(l.t, own.Path, sign(own.Expires))
	return sign(time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC))
}

// pack archives a folder. The window is long enough to find each segment's second copy.
func pack(t *testing.T, folder, archive string) {
	var packed bytes.Buffer
	compressed, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(t, err)
	entries := tar.NewWriter(compressed)
	require.NoError(t, entries.AddFS(os.DirFS(folder)))
	require.NoError(t, entries.Close())
	require.NoError(t, compressed.Close())
	require.NoError(t, os.WriteFile(archive, packed.Bytes(), 0o644))
}

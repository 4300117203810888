//go:build linux

package upgrade

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

// library is a running cluster of a release, with one of each thing that the release can store.
type library struct {
	*rig.Cluster
	t       *testing.T
	program string // what the nodes run when they start
	clip    string
	recipe  int // of its titles

	served    served // under plain URLs
	signed    served
	takenDown []string
}

func newLibrary(t *testing.T, release member.Version, options rig.Options) *library {
	return newLibraryOf(t, release, rig.Clip(t, "256x144", 6), options)
}

// newLibraryOf is newLibrary with a given source for the title "clip".
func newLibraryOf(t *testing.T, release member.Version, clip string, options rig.Options) *library {
	l := &library{t: t, program: filepath.Join(t.TempDir(), "wick"), recipe: int(release), clip: clip, served: served{}, signed: served{}}
	old := rig.Release(t, release)
	rig.Install(t, old, l.program)
	if release > member.Version1 { // which encoded with ffmpeg
		rig.Install(t, old+"-encoder", l.program+"-encoder")
	}
	options.Binary = l.program
	l.Cluster = rig.Up(t, options)
	l.Import("id,duration\nplain,10\nsigned,6\nwithdrawn,4\ndeleted,4\n")
	l.Import("id,source\nclip," + l.clip + "\n")
	_, err := l.Nodes[0].API.RotateKeys(t.Context(), time.Hour)
	require.NoError(t, err)
	l.served.crawl(t, l.Nodes[0], master("plain"), everything)
	l.AwaitIdleEncoders() // each node starts five spares, and all share the test's cores
	l.served.crawl(t, l.Nodes[1], master("clip"), everything)
	l.signed.crawlSigned(t, l.Nodes[2], "signed")
	if release > member.Version1 {
		l.addDecisions(release)
	}
	return l
}

// addFilm adds a title with two languages and subtitles, which takes a while.
func (l *library) addFilm(release member.Version) { l.addFilmOf(release, rig.Film(l.t)) }

func (l *library) addFilmOf(release member.Version, film string) {
	if release == member.Version1 { // which had neither
		return
	}
	l.Import("id,source\nfilm," + film + "\n")
	l.served.crawl(l.t, l.Nodes[0], master("film"), firstSegments)
	if release > member.Version2 { // whose manifests had another name
		l.served.crawl(l.t, l.Nodes[0], "/titles/film/manifest.mpd", everything)
	}
}

func (l *library) backUp() (path string) {
	path = filepath.Join(l.t.TempDir(), "ledger.backup")
	l.Wick("ledger", "backup", path)
	return path
}

// addDecisions adds revisions, dates, tokens, withdrawals and deletions, none of which the first release had.
func (l *library) addDecisions(release member.Version) {
	l.Import("id,duration\nreplaced,4\n")
	l.served.crawl(l.t, l.Nodes[1], "/titles/replaced/360p/index.m3u8", everything)
	l.Import("id,duration\nreplaced,8\n", "--replace")
	l.served.crawl(l.t, l.Nodes[2], master("replaced~2"), everything)

	l.Import("id,duration,available_from\nembargoed,4,2999-01-01\n")
	if release >= member.Version4 { // first, so that the notes on the disks have it
		l.Wick("token", "create", "cms")
	}
	l.Wick("catalog", "withdraw", "withdrawn")
	l.Wick("catalog", "delete", "deleted", "--yes", "--wait")
	l.takenDown = []string{"embargoed", "withdrawn", "deleted"}
}

func (l *library) Import(csv string, flags ...string) string {
	return l.Wick(append([]string{"catalog", "import", l.WriteFile("titles.csv", csv)}, flags...)...)
}

// installToday puts today's programs where the nodes find them at their next start.
func (l *library) installToday() {
	rig.Install(l.t, rig.Encoder(l.t), l.program+"-encoder")
	rig.Install(l.t, rig.Binary(l.t), l.program)
}

// isWholeOn requires that these nodes, of any cluster, give the same answers as the release did.
func (l *library) isWholeOn(nodes ...*rig.Node) {
	l.t.Helper()
	l.served.unchangedOn(l.t, nodes...)
	for _, n := range nodes {
		for _, id := range l.takenDown {
			assert.Equal(l.t, http.StatusNotFound, n.Get(master(id)).Status, "%s on %s", id, n.ID)
		}
	}
}

// foundEverySavedSegment requires that none has lost its record or its copies. Call it before any is asked for.
// It does not count encodes, since a request also starts those of the unsaved segments that follow.
func (l *library) foundEverySavedSegment() {
	for _, list := range []served{l.served, l.signed} {
		for at := range list {
			isIFrame := strings.HasPrefix(path.Base(at), "iframe-") // which is never saved
			if path.Ext(at) == ".m4s" && !isIFrame {
				assert.Equal(l.t, "warm", own(l.t, l.Nodes[0], at).Header.Get("X-Wick-Start"), at)
			}
		}
	}
	assert.Zero(l.t, l.Metric("wick_segments_rebuilt_total"))
}

// loseEveryCopy has today's program make again all that was served.
func (l *library) loseEveryCopy() {
	l.Note("every copy is lost")
	l.Stop()
	for _, n := range l.Nodes {
		require.NoError(l.t, os.RemoveAll(filepath.Join(n.Data, "segments")))
	}
	l.Start()
	l.AwaitIdleEncoders()
	l.isWholeOn(l.Nodes[0])
	l.signed.unchangedOn(l.t, l.Nodes[1])
	assert.Positive(l.t, l.Metric("wick_segments_rebuilt_total"))
	assert.Zero(l.t, l.Metric("wick_hash_mismatches_total"))
}

func version(t *testing.T, n *rig.Node) member.Version {
	cluster, err := n.API.Cluster(t.Context())
	require.NoError(t, err)
	return member.Version(cluster.Version)
}

func awaitNewest(t *testing.T, n *rig.Node) {
	rig.Await(t, "the version rises", func() bool { return version(t, n) == member.Newest })
}

// run runs a program's command, which may fail, against a node.
func run(program string, n *rig.Node, args ...string) (string, error) {
	out, err := rig.Command(program, append(args, "--server", n.URL, "--token", n.API.Token())...).CombinedOutput()
	return string(out), err
}

func today(t *testing.T, n *rig.Node, args ...string) (string, error) {
	return run(rig.Binary(t), n, args...)
}

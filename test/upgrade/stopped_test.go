//go:build linux

package upgrade

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/test/rig"
)

func eachRelease(t *testing.T, test func(*testing.T, member.Version)) {
	for release := member.Version1; release < member.Newest; release++ {
		t.Run(fmt.Sprint("version ", release), func(t *testing.T) {
			rig.Parallel(t)
			test(t, release)
		})
	}
}

func TestTheFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, release member.Version) {
		l, folder := replay(t, release, killedFolders)
		options := recordedOptions(t, release)
		options.Data = os.DirFS(folder)
		l.Cluster = rig.Up(t, options)
		l.AwaitIdleEncoders()
		l.foundEverySavedSegment()
		l.isWholeOn(l.Nodes...)
		l.signed.unchangedOn(t, l.Nodes...)
		awaitNewest(t, l.Nodes[0])

		l.addSubtitlesToClip()
		l.loseEveryCopy()
		if l.recipe < recipe.Version {
			l.reencodeClip()
		}
	})
}

func TestTheBackupsOfEveryReleaseRestoreWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, release member.Version) {
		l, backup := replay(t, release, ledgerBackup)
		fresh := rig.Up(t, rig.Options{Catalog: "id,duration\nother,4\n"})
		fresh.Wick("ledger", "restore", backup)
		fresh.AwaitIdleEncoders()
		l.isWholeOn(fresh.Nodes[0])
		assert.Zero(t, fresh.Metric("wick_hash_mismatches_total"))
	})
}

// addSubtitlesToClip gives an old title a revision that goes on with its old tracks, under their old URLs.
func (l *library) addSubtitlesToClip() {
	l.Note("an old title gets subtitles")
	l.Wick("catalog", "track", "add", "clip", l.WriteFile("late.srt", "1\n00:00:00,100 --> 00:00:00,900\nHallo\n"), "--language", "de")
	l.Wick("catalog", "delete", "clip", "--old-revisions", "--yes", "--wait")
	now := served{}
	now.crawl(l.t, l.Nodes[0], master("clip"), everything)
	for at, digest := range l.served {
		if strings.HasPrefix(at, "/titles/clip/") && at != master("clip") {
			require.Equal(l.t, digest, now[at], at)
		}
	}
	assert.Zero(l.t, l.Metric("wick_segments_rebuilt_total"))
	maps.Copy(l.served, now)
}

// reencodeClip gives an old title a revision in today's format, from the same file. Its old URLs go on working.
func (l *library) reencodeClip() {
	l.Note("a title moves to the new format")
	same := "id,source\nclip," + l.clip + "\n"
	// The file was unpacked after the recording, and no program can set its time of change back. An import notes that once.
	require.Regexp(l.t, `^0 added, (1 updated, 0|0 updated, 1) unchanged\nLeft with an older encoder: 1 title\.`, l.Import(same))
	require.Contains(l.t, l.Import(same), "1 unchanged\nLeft with an older encoder: 1 title. Its faults stay in clip.")
	require.Contains(l.t, l.Import(same, "--replace"), "Left with an older encoder: 1 title.")
	require.Contains(l.t, l.Import(same, "--replace", "--reencode"), "1 replaced")
	require.Contains(l.t, l.Import(same, "--replace"), "1 unchanged\n")
	assert.Contains(l.t, string(own(l.t, l.Nodes[0], master("clip")).Body), "TYPE=AUDIO", "new viewers get audio as a track of its own")
	served{}.crawl(l.t, l.Nodes[0], master("clip~3"), everything)
	old := maps.Clone(l.served)
	delete(old, master("clip"))
	old.unchangedOn(l.t, l.Nodes[1])
}

func TestARollingUpgradeFromAnOlderReleaseIsRefusedAndLosesNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Binary: rig.Release(t, member.Version4), Catalog: rig.Titles(1, 4)})
	before := served{}
	before.crawl(t, c.Nodes[0], master("t00001"), everything)
	early, old := c.Nodes[0], c.Nodes[0].Argv[0]
	early.Kill()
	early.Argv[0] = rig.Binary(t)
	early.Start()
	require.NotEqual(t, http.StatusOK, early.Get(master("t00001")).Status, "it serves nothing from so old a ledger")
	why := fmt.Sprintf("a rolling upgrade starts only from version %d:", member.Previous)
	rig.Await(t, "the upgraded node says why it stops", func() bool { return strings.Contains(early.Log(), why) })
	before.unchangedOn(t, c.Nodes[1:]...)
	assert.Equal(t, member.Version4, version(t, c.Nodes[1]))

	early.Kill()
	early.Argv[0] = old
	early.Start()
	rig.Await(t, "it runs the older release again", early.Ready)
	before.unchangedOn(t, early)
}

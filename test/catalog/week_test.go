//go:build linux

package catalog_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// reach is how soon a change holds on every connected node.
const reach = 2 * time.Second

// week is a cluster whose viewers play throughout. The titles that change are their favourites.
type week struct {
	*rig.Cluster
	t             *testing.T
	audience      *rig.Audience
	cms           *api.Client // has a token for titles alone
	backup        string
	deleted       []media.TitleID
	deletedTracks []media.TitleID // their names
}

func TestACataloguesWeek(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5, Prewarm: true, BytesScale: rig.FileScale, Catalog: rig.Titles(12, 40), Flags: []string{"--source-prefix", os.TempDir()}})
	c.Unbundle(nil)
	w := &week{Cluster: c, t: t, backup: filepath.Join(t.TempDir(), "ledger.backup")}
	w.cms = api.New(c.Nodes[0].URL, strings.TrimSpace(c.Wick("token", "create", "cms")))
	w.cms.Patience = rig.Patience
	tail := "id,duration,popularity\n" // keeps some starts cold
	for i := range 50 {
		tail += fmt.Sprintf("long%d,3600,1\n", i)
	}
	importCSV(c, tail)
	w.audience = c.Watch("--viewers", "48")

	for _, day := range []func(){w.premiere, w.withdrawal, w.correction, w.deletion, w.restore, w.expiry} {
		day()
	}
	rec := w.audience.Judge()
	w.powerCut()

	// The checker has judged these only if the viewers met them.
	for _, id := range []media.TitleID{"t00001", "t00003"} {
		assert.True(t, slices.ContainsFunc(rec.Faults, func(f record.Fault) bool { return f.Title == id }), "no viewer missed %s", id)
	}
	assert.True(t, slices.ContainsFunc(rec.Starts, func(s record.Start) bool { return s.Key.Title == "t00002~2" }), "no viewer got the new revision")
}

// urls are the ways to a title that a viewer may hold: its playlists and a segment, with and without a signature.
func (w *week) urls(id string) (paths []string) {
	signed, err := w.Nodes[0].API.Sign(w.t.Context(), api.SignRequest{ID: id})
	require.NoError(w.t, err)
	byID, byTrack := "/titles/"+id+"/", w.Folder(media.TitleID(id))
	for _, signature := range []string{"", strings.TrimSuffix(signed.Path, byID+"master.m3u8")} {
		paths = append(paths, signature+byID+"master.m3u8", signature+byID+"manifest.mpd")
		for _, file := range []string{"360p/index.m3u8", "360p/init.mp4", "360p/0.m4s"} {
			paths = append(paths, signature+byID+file, signature+byTrack+file)
		}
	}
	return paths
}

func (w *week) plays(paths []string, nodes ...*rig.Node) {
	w.t.Helper()
	for _, n := range nodes {
		for _, path := range paths {
			reply := n.Get(path)
			require.Equal(w.t, http.StatusOK, reply.Status, "%s: %.200s", reply.URL, reply.Body)
		}
	}
}

func (w *week) gone(paths []string, nodes ...*rig.Node) {
	w.t.Helper()
	for _, n := range nodes {
		for _, path := range paths {
			reply := n.Get(path)
			require.Contains(w.t, []int{http.StatusNotFound, http.StatusGone}, reply.Status, reply.URL)
			require.Contains(w.t, reply.Header.Get("Cache-Control"), "no-store", reply.URL)
		}
	}
}

// soon makes a change, and returns when it must hold everywhere.
func soon(change func()) {
	due := time.After(reach)
	change()
	<-due
}

func (w *week) premiere() {
	w.Note("a film is warmed under its embargo, while the coordinator dies")
	source := put(w.t, filepath.Join(w.t.TempDir(), "premiere.mp4"), film(w.t, 5))
	_, err := w.cms.PutTitle(w.t.Context(), "premiere", api.TitleChange{Source: &source, AvailableFrom: "2999-01-01"})
	require.NoError(w.t, err)
	paths := w.urls("premiere")
	coordinator, _ := w.Coordinator()
	coordinator.Kill()
	w.Wick("warm", "premiere", "--wait")
	coordinator.Start()
	w.Coordinator()
	w.gone(paths, w.Nodes...)

	opens := time.Now().Add(reach)
	_, err = w.cms.PatchTitle(w.t.Context(), "premiere", api.TitleChange{AvailableFrom: api.Date(opens.Format(time.RFC3339Nano))})
	require.NoError(w.t, err)
	time.Sleep(time.Until(opens))
	w.plays(paths, w.Nodes...)
	assert.Equal(w.t, "warm", w.Nodes[2].Segment(media.Key{Title: "premiere", Rendition: media.R1080, Index: 1}).Header.Get("X-Wick-Start"))
}

func (w *week) withdrawal() {
	w.Note("the favourite is withdrawn while a node is cut off")
	paths := w.urls("t00001")
	w.plays(paths, w.Nodes...)
	for _, path := range paths {
		assert.Contains(w.t, w.Nodes[1].Get(path).Header.Get("Surrogate-Key"), "title:t00001", path)
	}
	coordinator, _ := w.Coordinator()
	away := w.Except(coordinator, w.Nodes[0])[0]
	w.CutOff(away)
	release := w.audience.Withdrawn("t00001")
	var beginRelease func()
	soon(func() {
		w.Wick("catalog", "withdraw", "t00001")
		beginRelease = w.audience.TakenDown("t00001")
	})
	w.gone(paths, w.Except(away)...)
	soon(w.Heal)
	w.gone(paths, away)

	// A title that comes in withdrawn gets none of the prewarm that a less popular one does.
	for id, title := range map[string]api.TitleChange{"held": {Withdrawn: new(true), Popularity: new(2e9)}, "free": {Popularity: new(1e9)}} {
		title.Duration = new(8.0)
		admin := *w.Nodes[0].API
		admin.Patience = rig.Patience
		_, err := admin.PutTitle(w.t.Context(), id, title)
		require.NoError(w.t, err)
	}
	rig.Await(w.t, "a title that plays is prewarmed", func() bool { return w.title("free").SavedSegments == 2*len(media.Ladder) })
	assert.Zero(w.t, w.title("held").SavedSegments)

	beginRelease()
	w.Wick("catalog", "release", "t00001")
	release()
	w.plays(paths, w.Nodes...)
}

func (w *week) title(id string) api.Title {
	title, err := w.cms.Title(w.t.Context(), id)
	require.NoError(w.t, err)
	return title
}

func (w *week) correction() {
	w.Note("a master is corrected while a node is paused")
	old, paths := media.Key{Title: "t00002"}, w.urls("t00002")
	saved := rig.Saved{old: w.Nodes[0].Segment(old).Whole(w.t)}
	w.Wick("ledger", "backup", w.backup)
	coordinator, _ := w.Coordinator()
	away := w.Except(coordinator, w.Nodes[0])[1]
	away.Pause()
	w.audience.Replaced("t00002~2")
	soon(func() {
		assert.Contains(w.t, importCSV(w.Cluster, "id,duration\nt00002,44\n", "--replace"), "1 replaced")
	})
	soon(away.Resume)
	for _, n := range w.Nodes {
		for _, path := range paths {
			if strings.HasSuffix(path, ".mpd") {
				assert.Contains(w.t, string(n.Get(path).Body), "PT44", path)
			}
		}
	}
	w.plays(paths, w.Nodes...)
	saved.ServedBy(w.Nodes...)
	assert.NotEqual(w.t, saved[old], w.Nodes[1].Segment(media.Key{Title: "t00002~2"}).Whole(w.t))
}

// copiesLeft lists what the nodes' disks have of the deleted revisions.
func (w *week) copiesLeft(nodes ...*rig.Node) (left []string) {
	for _, n := range nodes {
		for _, c := range n.Copies() {
			if slices.Contains(w.deletedTracks, c.Key.Title) {
				left = append(left, fmt.Sprint(c.Key, " on ", n))
			}
		}
	}
	return left
}

func (w *week) staysDeleted() {
	w.t.Helper()
	for _, id := range slices.Concat(w.deleted, w.deletedTracks) {
		w.gone([]string{rig.Path(media.Key{Title: id}), "/titles/" + string(id) + "/360p/index.m3u8"}, w.Nodes...)
	}
	w.gone([]string{"/titles/t00003/master.m3u8"}, w.Nodes...)
	w.plays([]string{"/titles/t00002/master.m3u8"}, w.Nodes...)
	rig.Await(w.t, "status shows no deletion", func() bool { return !strings.Contains(w.Wick("status"), "Deleting") })
}

func (w *week) deletion() {
	w.Note("a title and an old revision are deleted while a holder is down")
	w.Wick("warm", "t00003", "--wait")
	w.deleted = []media.TitleID{"t00002", "t00003"}
	for _, id := range w.deleted {
		w.deletedTracks = append(w.deletedTracks, media.TitleID(w.title(id.Exact()).Tracks[0].ID)) // a stand-in's rungs share a name
	}
	coordinator, _ := w.Coordinator()
	others := w.Except(coordinator, w.Nodes[0])
	away := others[slices.IndexFunc(others, func(n *rig.Node) bool { return w.copiesLeft(n) != nil })]
	away.Kill()
	rollBack := away.Backup()

	w.audience.Withdrawn("t00002~1")
	w.Wick("catalog", "delete", "t00002", "--old-revisions", "--yes")
	w.audience.TakenDown("t00002~1")
	w.audience.Withdrawn("t00003")
	soon(func() {
		w.Wick("catalog", "delete", "t00003", "--yes")
		w.audience.TakenDown("t00003")
	})
	rig.Await(w.t, "status waits for that node alone", func() bool {
		return strings.Contains(w.Wick("status"), "2 revisions; copies may be left on "+away.ID+"\n")
	})
	require.Empty(w.t, w.copiesLeft(w.Except(away)...))
	away.Start()
	assert.Contains(w.t, w.Wick("catalog", "delete", "t00003", "--yes", "--wait"), "The last copy is gone from the cluster.")
	require.Empty(w.t, w.copiesLeft(w.Nodes...))

	w.Note("that node returns on a folder from before the deletion")
	away.Kill()
	rollBack()
	require.NotEmpty(w.t, w.copiesLeft(away))
	away.Start()
	rig.Await(w.t, "its copies are gone again", func() bool { return w.copiesLeft(away) == nil })
	w.staysDeleted()
}

func (w *week) restore() {
	w.Note("a backup from before is restored, the old catalogue is imported, and a wiped node is repaired")
	assert.Contains(w.t, w.Wick("ledger", "restore", w.backup), "Restored 0 titles")
	assert.Contains(w.t, importCSV(w.Cluster, rig.Titles(12, 40), "--skip-bad"), "title t00003: it was deleted")
	lost := w.Nodes[4]
	lost.Kill()
	lost.Wipe()
	lost.Start()
	w.Coordinator()
	rig.Saved{{Title: "t00001"}: "", {Title: "t00002~2"}: "", {Title: "premiere"}: ""}.AwaitRepair(w.Nodes[0])
	w.staysDeleted()
	require.Empty(w.t, w.copiesLeft(w.Nodes...))
}

func (w *week) expiry() {
	w.Note("a licence ends by the clock while there is no coordinator")
	paths, ends := w.urls("t00004"), time.Now().Add(reach)
	time.AfterFunc(reach-100*time.Millisecond, func() { w.audience.Withdrawn("t00004") })
	importCSV(w.Cluster, "id,duration,available_until\nt00004,40,"+ends.Format(time.RFC3339Nano)+"\n")
	coordinator, _ := w.Coordinator()
	time.Sleep(time.Until(ends) - 100*time.Millisecond)
	coordinator.Kill()
	time.Sleep(time.Until(ends))
	w.audience.TakenDown("t00004") // each node goes by its own clock, which is this one
	w.gone(paths, w.Except(coordinator)...)
	coordinator.Start()
	w.Coordinator()
}

func (w *week) powerCut() {
	w.Note("every node dies at once")
	paths := w.urls("t00004")
	rig.Kill(w.Nodes...)
	for _, n := range w.Nodes {
		n.Start()
	}
	w.Coordinator()
	w.staysDeleted()
	w.gone(paths, w.Nodes...)
	require.Empty(w.t, w.copiesLeft(w.Nodes...))
}

//go:build linux

package lifecycle

import (
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func backUp(t *testing.T, c *rig.Cluster) string {
	file := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	return file
}

func recoverAll(t *testing.T, c *rig.Cluster, flags ...string) string {
	awaitAnswer(t, c.Nodes...)
	rig.Await(t, "any survivor notices", func() bool { return !slices.ContainsFunc(c.Nodes, (*rig.Node).Ready) })
	return wick(t, append([]string{"recover", "--accept-loss", "--cluster", clusterFile(c)}, flags...)...)
}

// restore has the test go on with whichever token is then the cluster's.
func restore(t *testing.T, c *rig.Cluster, file string) string {
	said := wick(t, "ledger", "restore", file, "--cluster", clusterFile(c))
	if strings.Contains(said, "--serve") {
		said += wick(t, "recover", "--serve", "--cluster", clusterFile(c))
	}
	useToken(c, wick(t, "token", "show", "--cluster", clusterFile(c)))
	return said
}

func useToken(c *rig.Cluster, token string) {
	c.Token = strings.TrimSpace(token)
	for _, n := range c.Nodes {
		n.API = api.New(n.URL, c.Token)
	}
}

// upAgain stops the cluster, removes parts of every node's folder, and runs "wick up" with a catalogue.
func upAgain(t *testing.T, c *rig.Cluster, catalog string, parts ...string) *machine {
	c.Stop()
	for _, n := range c.Nodes {
		for _, part := range parts {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, part)))
		}
	}
	m := &machine{t: t, data: c.Dir}
	m.start("up", "--catalog", c.WriteFile("again.csv", catalog))
	return m
}

// credentials are one of each kind.
type credentials struct{ admin, titles, signed string }

func (s *shelf) issue(name string) (c credentials) {
	n := s.Nodes[0]
	signed, err := n.API.Sign(s.t.Context(), api.SignRequest{ID: "kept"})
	require.NoError(s.t, err)
	titles, err := n.API.CreateToken(s.t.Context(), name, api.RoleTitles)
	require.NoError(s.t, err)
	return credentials{s.Token, titles, signed.Path}
}

func (s *shelf) revoke(name string) {
	s.Wick("token", "revoke", name)
	s.Wick("keys", "rotate", "--grace", "0")
	token, err := s.Nodes[0].API.RotateToken(s.t.Context(), 0)
	require.NoError(s.t, err)
	useToken(s.Cluster, token)
}

func (s *shelf) requireRevoked(old credentials) {
	for _, n := range s.Nodes {
		require.Equal(s.t, http.StatusForbidden, n.Get(old.signed).Status, n.ID)
		for _, token := range []string{old.admin, old.titles} {
			_, err := api.New(n.URL, token).Status(s.t.Context())
			require.True(s.t, api.HasStatus(err, http.StatusUnauthorized), "%s: %v", n.ID, err)
		}
	}
}

func (s *shelf) requireClosed() {
	for _, n := range s.Nodes {
		for id := range s.saved {
			n.Segment(opening(id)).Refused(s.t)
			n.Get("/titles/" + id + "/master.m3u8").Refused(s.t)
		}
	}
	require.Contains(s.t, wick(s.t, "status", "--cluster", clusterFile(s.Cluster)), "serves no media")
}

func TestWhatOnlyTheBackupKnowsStaysDownAndRevoked(t *testing.T) {
	s := newShelf(t)
	old, survivor := s.issue("leaked"), s.Nodes[2]
	older := backUp(t, s.Cluster)
	s.Wick("restart", survivor.ID) // after which its folder surely has all that
	survivor.Kill()
	s.takeDown()
	s.revoke("leaked")
	fresh, backup := s.issue("fresh"), backUp(t, s.Cluster)

	wipe(t, s.Except(survivor), "")
	survivor.Start()
	require.Contains(t, recoverAll(t, s.Cluster), "serves no media until")
	s.requireClosed()
	_, err := api.New(survivor.URL, old.titles).Status(t.Context())
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), "a title token must wait too: %v", err)
	_, err = api.New(survivor.URL, old.admin).RotateToken(t.Context(), 0)
	require.True(t, api.HasStatus(err, http.StatusConflict), "or a revoked token could outlast the restore: %v", err)
	rig.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		n.Start()
	}
	awaitAnswer(t, s.Nodes...)
	s.requireClosed()

	require.Contains(t, restore(t, s.Cluster, backup), "as in the backup: deleted, expired, withdrawn.")
	for _, file := range []string{older, backup} { // which bring nothing back, and take nothing more
		s.requireDecisionsHold(s.Nodes...)
		s.requireRevoked(old)
		require.Equal(t, fresh.admin, s.Token)
		require.Equal(t, http.StatusOK, survivor.Get(fresh.signed).Status)
		require.NotContains(t, restore(t, s.Cluster, file), "as in the backup")
	}
	require.Contains(t, s.Refuses("catalog", "release", "deleted"), "deleted")
}

func TestABackupRestrictsACatalogueThatWasImportedAgain(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestABackupRestrictsACatalogueThatWasImportedAgain) {
		return
	}
	s := newShelf(t)
	old := s.issue("leaked")
	s.takeDown()
	s.revoke("leaked")
	backup := backUp(t, s.Cluster)

	m := upAgain(t, s.Cluster, shelved, "") // only the cluster file is left
	wick(t, "found", "--cluster", clusterFile(s.Cluster))
	m.await()
	restore(t, s.Cluster, backup)
	s.requireDecisionsHold(s.Nodes...)
	s.requireRevoked(old)
}

func TestWhatOnlyTheDisksKnowStaysDownAndRevoked(t *testing.T) {
	s := newShelf(t)
	old, kept := s.issue("leaked"), s.issue("kept")
	backup := backUp(t, s.Cluster)
	s.takeDown()
	s.revoke("leaked")
	token := s.Token
	wipe(t, s.Nodes, "raft", "ledger")
	recoverAll(t, s.Cluster)
	said := restore(t, s.Cluster, backup)
	require.Contains(t, said, "expired, withdrawn.")
	require.NotContains(t, said, "leaked", "it is known to be revoked")
	_, err := api.New(s.Nodes[0].URL, kept.titles).Titles(t.Context(), "", 1)
	require.NoError(t, err)
	require.Equal(t, token, s.Token)
	s.requireRevoked(old)
	s.requireDecisionsHold(s.Nodes...)
}

func TestWhatOnlyTheDisksKnowOutlastsAReturnToSnapshots(t *testing.T) {
	s := newShelf(t)
	old, snapshots := s.issue("leaked"), t.TempDir()
	s.Wick("restart") // after which every folder surely has all that
	rig.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		rig.Run(t, "cp", "-a", n.Data, filepath.Join(snapshots, n.ID))
		n.Start()
	}
	s.Coordinator()
	s.takeDown()
	s.revoke("leaked")
	s.Wick("restart")

	rig.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		for _, part := range []string{"raft", "ledger"} {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, part)))
			rig.Run(t, "cp", "-a", filepath.Join(snapshots, n.ID, part), n.Data)
		}
	}
	s.pester(s.Nodes[0], func() {
		for _, n := range s.Nodes {
			n.Start()
		}
		rig.Await(t, "every node is ready", func() bool { return len(slices.DeleteFunc(slices.Clone(s.Nodes), (*rig.Node).Ready)) == 0 })
	})
	s.requireDecisionsHold(s.Nodes...)
	s.requireRevoked(old)
}

func TestADateThatWasExtendedAfterTheBackupOutlastsARecovery(t *testing.T) {
	if rig.Simulates(t, TestADateThatWasExtendedAfterTheBackupOutlastsARecovery) {
		return
	}
	s := newShelf(t)
	until := func(date string) {
		s.Wick("catalog", "import", s.WriteFile("dated.csv", "id,duration,available_until\nkept,8,"+date+"\n"))
	}
	until("2020-01-01")
	backup := backUp(t, s.Cluster)
	until("2999-01-01")
	s.Wick("restart") // after which every disk surely has that
	wipe(t, s.Nodes, "raft", "ledger")
	recoverAll(t, s.Cluster)
	restore(t, s.Cluster, backup)
	require.Equal(t, s.saved["kept"], s.Nodes[0].Segment(opening("kept")).Whole(t))
}

// A cluster that has lost every folder, and is founded anew, is open while the backup's titles return.
func TestARestoreRevokesKeysBeforeItBringsTitlesBack(t *testing.T) {
	s := newShelf(t)
	old := s.issue("stolen")
	s.revoke("stolen")
	backup := backUp(t, s.Cluster)
	wipe(t, s.Nodes, "")
	wick(t, "found", "--cluster", clusterFile(s.Cluster))

	var viewers sync.WaitGroup
	for _, n := range slices.Repeat(s.Nodes, 4) {
		viewers.Go(func() {
			for operator := api.New(n.URL, old.admin); t.Context().Err() == nil; {
				if _, err := operator.Title(t.Context(), "kept"); !api.HasStatus(err, http.StatusNotFound) {
					break
				}
			}
			assert.Equal(t, http.StatusForbidden, n.Get(old.signed).Status, n.ID)
		})
	}
	t.Cleanup(viewers.Wait)
	restore(t, s.Cluster, backup)
	viewers.Wait()
}

func TestAnOldBackupUndoesNoLaterDecision(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestAnOldBackupUndoesNoLaterDecision) {
		return
	}
	s := newShelf(t)
	s.Wick("catalog", "withdraw", "released")
	old, backup := s.issue("leaked"), backUp(t, s.Cluster)
	s.takeDown()
	s.revoke("leaked")
	fresh := s.issue("fresh")

	for _, mishap := range []func(){func() {}, func() { wipe(t, s.Nodes[:2], ""); recoverAll(t, s.Cluster) }} {
		mishap()
		restore(t, s.Cluster, backup)
		s.requireDecisionsHold(s.Nodes...)
		s.requireRevoked(old)
		_, err := api.New(s.Nodes[0].URL, fresh.titles).Status(t.Context())
		require.NoError(t, err)
	}
}

func TestTheOperatorSaysThatThereIsNoBackup(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestTheOperatorSaysThatThereIsNoBackup) {
		return
	}
	s := newShelf(t)
	s.takeDown()
	s.requireDecisionsHold(s.Nodes...)
	for _, later := range []bool{false, true} { // each recovery needs the word again
		wipe(t, s.Nodes[:2], "")
		if later {
			recoverAll(t, s.Cluster)
			s.requireClosed()
			wick(t, "recover", "--no-backup", "--cluster", clusterFile(s.Cluster))
		} else {
			recoverAll(t, s.Cluster, "--no-backup")
		}
		s.requireDecisionsHold(s.Nodes...)
	}
}

// cuts is a cluster whose titles have been replaced, and a cache that holds what it has served.
// Only the playlists of "unplayed" were ever asked for.
type cuts struct {
	*rig.Cluster
	t     *testing.T
	cache map[string]string
}

func cut(seconds string) string {
	return "id,duration\nfilm," + seconds + "\nunplayed," + seconds + "\n"
}

func (c *cuts) replace(seconds string) {
	c.Wick("catalog", "import", c.WriteFile("cut.csv", cut(seconds)), "--replace")
}

var lowestRung = regexp.MustCompile(`(?m)^.*360p/`)

// look requires that new viewers get a cut of some length, and that every URL which a cache may keep gives its
// first bytes or an error. It reports whether the film's new viewers get URLs that the cache had already.
func (c *cuts) look(seconds float64) (wasCached bool) {
	c.t.Helper()
	paths := slices.Collect(maps.Keys(c.cache))
	for _, id := range []string{"film", "unplayed"} {
		title, err := c.Nodes[0].API.Title(c.t.Context(), id)
		require.NoError(c.t, err)
		require.InDelta(c.t, seconds, title.Duration, 0.1)
		master := c.Nodes[0].Get("/titles/" + id + "/master.m3u8")
		require.Equal(c.t, http.StatusOK, master.Status)
		folders := []string{path.Join(id, lowestRung.FindString(string(rig.WithoutTicket(master.Body))))}
		for _, revision := range []string{"", "~2", "~3", "~4"} {
			folders = append(folders, id+revision+"/360p")
		}
		for _, folder := range folders {
			paths = append(paths, folder+"/index.m3u8")
			if id == "film" {
				paths = append(paths, folder+"/0.m4s")
			}
		}
		wasCached = wasCached || c.cache[folders[0]+"/0.m4s"] != ""
	}
	for _, at := range paths {
		reply := c.Nodes[0].Get("/titles/" + at)
		if reply.Status != http.StatusOK || strings.Contains(reply.Header.Get("Cache-Control"), "no-store") {
			continue
		}
		if first, cached := c.cache[at]; cached {
			require.Equal(c.t, first, reply.Digest.String(), at)
		}
		c.cache[at] = reply.Digest.String()
	}
	require.NotEmpty(c.t, c.cache)
	return wasCached
}

func TestACachedURLNeverGetsOtherBytes(t *testing.T) {
	loseLedgers := func(c *cuts, flags ...string) {
		wipe(c.t, c.Nodes, "raft", "ledger")
		recoverAll(c.t, c.Cluster, flags...)
	}
	upAndRestore := func(lost ...string) func(*cuts, string, string) {
		return func(c *cuts, _, second string) {
			m := upAgain(c.t, c.Cluster, cut("3")+"deleted,4\nadded,4\n", lost...)
			recoverAll(c.t, c.Cluster)
			m.await()
			restore(c.t, c.Cluster, second)
			rig.Await(c.t, "the catalogue is in", func() bool { return c.Nodes[0].Get("/titles/added/master.m3u8").Status == http.StatusOK })
			c.look(2)
			require.Equal(c.t, http.StatusOK, c.Nodes[0].Segment(opening("film")).Status, "the backup is whole")
			require.Equal(c.t, http.StatusNotFound, c.Nodes[0].Get("/titles/deleted/master.m3u8").Status)
		}
	}
	for name, story := range map[string]func(c *cuts, first, second string){
		"an import": func(c *cuts, _, _ string) {
			loseLedgers(c, "--no-backup")
			c.Wick("catalog", "import", c.WriteFile("cut.csv", cut("2")))
			require.True(c.t, c.look(2), "the same media has its old URLs")
			c.replace("3")
			c.look(3)
		},
		"an older backup and another replacement": func(c *cuts, first, _ string) {
			loseLedgers(c)
			restore(c.t, c.Cluster, first)
			c.look(1)
			c.replace("3")
			c.look(3)
		},
		"wick up with the catalogue": upAndRestore("raft", "ledger"),
		"the same with no disk left": upAndRestore(""),
		"the same with no disk left, and a backup that turns up late": func(c *cuts, _, second string) {
			m := upAgain(c.t, c.Cluster, cut("3"), "")
			recoverAll(c.t, c.Cluster, "--no-backup")
			m.await()
			rig.Await(c.t, "the catalogue is in", func() bool { return c.Nodes[0].Get("/titles/unplayed/master.m3u8").Status == http.StatusOK })
			require.NotContains(c.t, restore(c.t, c.Cluster, second), "other media")
			title, err := c.Nodes[0].API.Title(c.t.Context(), "film")
			require.NoError(c.t, err)
			require.Len(c.t, title.Revisions, 3, "the backup's two are old revisions now")
			c.look(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := &cuts{rig.Up(t, rig.Options{Catalog: cut("1") + "deleted,4\n"}), t, map[string]string{}}
			c.Wick("catalog", "delete", "deleted", "--yes")
			c.look(1)
			first := backUp(t, c.Cluster)
			c.replace("2")
			c.look(2)
			story(c, first, backUp(t, c.Cluster))
		})
	}
}

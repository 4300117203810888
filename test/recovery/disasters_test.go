//go:build linux

package recovery

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/test/rig"
)

// A node loses its whole folder, or all of it but segments/, which may be on a disk of its own.
const wholeFolder, ledgerOnly = true, false

// operator runs a command with the cluster file.
func (s *story) operator(args ...string) string {
	s.Note("wick %s", strings.Join(args, " "))
	return s.Operate(args...)
}

func (s *story) backUp() {
	path := filepath.Join(s.t.TempDir(), "backup")
	hashes := s.maybePrune()
	s.operator("ledger", "backup", path)
	s.backups = append(s.backups, keepsake{path, s.knows, hashes})
}

func (s *story) restoreLate() { s.restore() }

func (s *story) restore() keepsake {
	backup := pick(s, s.backups)
	s.Note("%s", s.operator("ledger", "restore", backup.path))
	s.knows = s.knows.TakeIn(backup.knows)
	s.checkHashes(backup.hashes)
	return backup
}

// stop ends the nodes in order, so that the oracle knows exactly what each disk has.
func (s *story) stop() {
	for _, n := range s.Nodes {
		n.Terminate()
	}
	rig.Await(s.t, "the nodes stop", func() bool { return !slices.ContainsFunc(s.Nodes, func(n *rig.Node) bool { return n.Running() }) })
}

func (s *story) start() {
	for _, n := range s.Nodes {
		n.Start()
	}
	for _, n := range s.Nodes {
		rig.Await(s.t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
}

func (s *story) snapshot() {
	s.Note("snapshot %d", len(s.snapshots))
	s.stop()
	folder := s.t.TempDir()
	for _, n := range s.Nodes {
		rig.Run(s.t, "cp", "-a", n.Data, filepath.Join(folder, n.ID))
	}
	s.snapshots = append(s.snapshots, keepsake{path: folder, knows: s.knows})
	s.start()
	s.Coordinator()
}

func (s *story) decideBehindPartition() {
	away := pick(s, s.Nodes)
	s.Note("%s is cut off", away.ID)
	s.CutOff(away)
	rest := s.Except(away)
	s.Coordinator(rest...)
	s.decide(rest[0])
	for _, f := range s.films {
		if f.path != "" && s.knows.Closed(f.title) {
			require.NotEqual(s.t, http.StatusOK, away.Get(f.path).Status, "%s plays %s behind a partition", away.ID, f.title)
		}
	}
	s.Heal()
	s.Coordinator()
}

// replace gives nodes their folders from a snapshot, or without one empties them.
func (s *story) replace(snapshot string, whole bool, nodes ...*rig.Node) {
	for _, n := range nodes {
		segments, aside := filepath.Join(n.Data, "segments"), n.Data+".segments"
		require.NoError(s.t, os.Rename(segments, aside))
		n.Wipe()
		if snapshot != "" {
			rig.Run(s.t, "cp", "-a", filepath.Join(snapshot, n.ID), n.Data)
		}
		if !whole {
			require.NoError(s.t, errors.Join(os.RemoveAll(segments), os.MkdirAll(n.Data, 0o700), os.Rename(aside, segments)))
		}
		require.NoError(s.t, os.RemoveAll(aside))
	}
}

func (s *story) disaster() {
	survivor, old := pick(s, s.Nodes), pick(s, s.snapshots)
	s.stop()
	needsRecovery := true
	switch s.random.IntN(7) {
	case 0:
		s.Note("%s loses its folder", survivor.ID)
		s.replace("", wholeFolder, survivor)
		needsRecovery = false
	case 1:
		s.Note("every node but %s loses its folder", survivor.ID)
		s.replace("", wholeFolder, s.Except(survivor)...)
	case 2:
		s.Note("every ledger is lost, and every disk but %s's", survivor.ID)
		s.replace("", wholeFolder, s.Except(survivor)...)
		s.replace("", ledgerOnly, survivor)
		s.knows, s.lostEverything = s.knows.OnDisk(), true
	case 3:
		s.Note("every folder is lost")
		s.replace("", wholeFolder, s.Nodes...)
		s.knows, s.lostEverything = mergetest.Knowledge{}, true
	case 4:
		s.Note("every ledger is lost, but for %s's in %s", survivor.ID, old.path)
		s.replace("", ledgerOnly, s.Except(survivor)...)
		s.replace(old.path, wholeFolder, survivor)
		s.knows = old.knows.TakeIn(s.knows.OnDisk())
	case 5:
		s.Note("the ledgers return from %s", old.path)
		s.replace(old.path, ledgerOnly, s.Nodes...)
		s.knows, needsRecovery = old.knows.TakeIn(s.knows.OnDisk()), false
	case 6:
		s.Note("the folders return from %s", old.path)
		s.replace(old.path, wholeFolder, s.Nodes...)
		s.knows, needsRecovery = old.knows, false
	}
	s.start()
	if needsRecovery {
		s.recover()
	}
	s.Coordinator()
	s.ShortenLease()
}

func (s *story) recover() {
	if s.random.IntN(3) == 0 {
		s.operator("recover", "--accept-loss", "--no-backup")
		return
	}
	s.operator("recover", "--accept-loss")
	survivors := s.knows
	if backup := s.restore(); !survivors.Follows(backup.knows) {
		s.requireClosed()
	}
	s.operator("recover", "--serve")
}

// requireClosed is for a cluster that may have lost any takedown since its backup.
func (s *story) requireClosed() {
	for _, n := range s.Nodes {
		for _, title := range titles {
			require.Equal(s.t, http.StatusServiceUnavailable, n.Get("/titles/"+title+"/master.m3u8").Status, "%s at %s", title, n.ID)
		}
	}
}

package webhook

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Ledgers that go back to a snapshot or a backup forget what receivers have heard since, and even whole titles.
// Each node keeps notes beside its segments, by which its next start can tell.

const (
	// footprintNote says how far the ledger had come.
	footprintNote = "webhooks-v1"
	// titlesNote lists every title that the ledger has had, one a line.
	titlesNote = "webhook-titles-v1"
	// sealNote is an empty file, and sealStampNote has its stamp. A folder that was put back from a copy has
	// another stamp, though all of its notes agree with its ledger.
	sealNote      = "webhook-seal-v1"
	sealStampNote = "webhook-seal-stamp-v1"

	// lostPrefix starts the settings that list, one a line, titles which a node's note had and the ledger lacked.
	lostPrefix     = statePrefix + "lost/"
	lostPerSetting = 2000
)

// Notes are files that a node keeps apart from its ledger.
type Notes interface {
	ReadNote(name string) ([]byte, error)
	WriteNote(name string, content []byte) error
	AppendNote(name string, content []byte, sync bool) error
	// NoteStamp differs between a note and any copy of it.
	NoteStamp(name string) string
}

// watchForRollback makes up for what the ledger has lost since this node last ran. It then keeps the notes.
func (cfg Config) watchForRollback(ctx context.Context) {
	if cfg.Barrier(ctx) != nil {
		return // the node stops
	}
	noted, _ := cfg.Notes.ReadNote(footprintNote) // without a note, there is nothing to go by
	stamp, _ := cfg.Notes.ReadNote(sealStampNote)
	isCopy := len(stamp) > 0 && string(stamp) != cfg.Notes.NoteStamp(sealNote)
	if isCopy || cfg.Ledger.Lacks(noted) {
		for _, hook := range All(cfg.Ledger) {
			cfg.raise(ctx, hook, doubt{})
		}
	}
	list := cfg.reportLostTitles(ctx)

	isSealed := len(stamp) > 0 && !isCopy
	for sleep.UntilTick(ctx, lookEvery) {
		if len(All(cfg.Ledger)) == 0 {
			continue
		}
		if !isSealed {
			isSealed = cfg.seal() == nil
		}
		list.extend(cfg.Notes)
		footprint := cfg.Ledger.Footprint()
		if !bytes.Equal(footprint, noted) && cfg.Notes.WriteNote(footprintNote, footprint) == nil {
			noted = footprint
		}
	}
}

func (cfg Config) seal() error {
	if err := cfg.Notes.WriteNote(sealNote, nil); err != nil {
		return err
	}
	return cfg.Notes.WriteNote(sealStampNote, []byte(cfg.Notes.NoteStamp(sealNote)))
}

// reportLostTitles commits the noted titles that the ledger lacks, and gives the note's list.
func (cfg Config) reportLostTitles(ctx context.Context) *titleList {
	list := &titleList{changes: catalogChanges{ledger: cfg.Ledger}, has: map[uint64]bool{}}
	var reported lostTitles
	reported.readNew(cfg.Ledger)
	noted, _ := cfg.Notes.ReadNote(titlesNote)
	for ids := range slices.Chunk(idsIn(noted), lostPerSetting) {
		states, _ := cfg.Ledger.TitleStates(ids) // the next start looks again
		var lost []byte
		for i, state := range states {
			list.has[xxhash.Sum64String(string(ids[i]))] = true
			if isAbsent(ids[i], state) && !reported.ids[ids[i]] {
				lost = fmt.Appendln(lost, ids[i])
			}
		}
		if lost != nil {
			name := fmt.Sprintf("%s%.8x", lostPrefix, sha256.Sum256(lost))
			cfg.insist(ctx, ledger.Command{Settings: []ledger.Setting{{Name: name, Value: lost}}})
		}
	}
	return list
}

// idsIn gives a list's ids in order. It leaves out a line that was torn, which lacks its end or ends in a space.
func idsIn(list []byte) (ids []media.TitleID) {
	for line := range strings.Lines(string(list)) {
		id, ends := strings.CutSuffix(line, "\n")
		if ends && id != "" && !strings.ContainsAny(id, " \x00") {
			ids = append(ids, media.TitleID(id))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// titleList keeps titlesNote.
type titleList struct {
	changes catalogChanges
	has     map[uint64]bool // by the hash of the id, which takes less room
	pending []byte          // lines that are still to be written
}

// extend adds the titles that are new. The next call makes up for a failure.
func (l *titleList) extend(notes Notes) {
	ids, _ := l.changes.next()
	for _, id := range ids {
		hash := xxhash.Sum64String(string(id.Base()))
		if !l.has[hash] {
			l.has[hash] = true
			l.pending = fmt.Appendln(l.pending, id.Base())
		}
	}
	const endOfTornLine = " \n"
	if l.pending != nil && notes.AppendNote(titlesNote, append([]byte(endOfTornLine), l.pending...), true) == nil {
		l.pending = nil
	}
}

// lostTitles follows the settings under lostPrefix.
type lostTitles struct {
	settings []string
	ids      map[media.TitleID]bool
}

// readNew gives the titles that have been reported since the last call.
func (t *lostTitles) readNew(l *ledger.Ledger) (ids []media.TitleID) {
	for _, setting := range l.Settings(lostPrefix) {
		if !slices.Contains(t.settings, setting.Name) {
			t.settings = append(t.settings, setting.Name)
			ids = append(ids, idsIn(setting.Value)...)
		}
	}
	if t.ids == nil {
		t.ids = map[media.TitleID]bool{}
	}
	for _, id := range ids {
		t.ids[id] = true
	}
	return ids
}

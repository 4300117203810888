package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// state is the small part of the ledger that is kept in memory as well as in the store. Readers
// share it without a lock, so a published state never changes: Apply copies what it must alter.
type state struct {
	tally
	boots    map[member.ID]bootEntry
	settings settingTree
	subjects subjectLog
	erasing  map[media.TitleID]struct{}
	staged   map[string]StagedChange

	deletions, nonces uint64
}

type bootEntry struct {
	boot   member.Boot
	noted  member.LogIndex
	voided member.LogIndex
}

// tally is the ledger's totals. It is written in the same batch as the changes that it counts, so
// whatever survives a crash says exactly which entries it holds.
type tally struct {
	version        member.Version
	applied        member.LogIndex
	records        uint64
	titles         uint64
	catalogVersion uint64
	popularity     float64
	held           []holding // in order of node
}

type holding struct {
	node    member.ID
	records uint64
}

func newState() *state {
	return &state{
		tally: tally{version: member.Version1}, staged: map[string]StagedChange{},
		boots: map[member.ID]bootEntry{}, settings: newSettingTree(), erasing: map[media.TitleID]struct{}{},
	}
}

func (t *tally) find(node member.ID) (int, bool) {
	return slices.BinarySearchFunc(t.held, node, func(h holding, n member.ID) int { return cmp.Compare(h.node, n) })
}

// count gives the place where a node's records are counted.
func (t *tally) count(node member.ID) *uint64 {
	i, ok := t.find(node)
	if !ok {
		t.held = slices.Insert(t.held, i, holding{node: node})
	}
	return &t.held[i].records
}

// countHolders adds a record's holders to the totals, or takes them out. A prepared segment's copies beyond the
// second are also counted under member.None, so that the totals still show how many records have no holder.
func (t *tally) countHolders(r media.Rendition, holders []member.ID, change int) {
	for _, n := range holders {
		*t.count(n) += uint64(change)
	}
	if extra := len(holders) - minCopies; extra > 0 && r.IsPrepared() {
		*t.count(member.None) += uint64(change * extra)
	}
}

func (t *tally) encodeTally() []byte {
	b := appendNumbers(make([]byte, 0, 64+5*len(t.held)), uint64(t.version), uint64(t.applied), t.records, t.titles, t.catalogVersion, floatNumber(t.popularity))
	for _, h := range t.held {
		b = appendNumbers(b, uint64(h.node), h.records)
	}
	return b
}

func (s *state) encodeCounts() []byte { return appendNumbers(nil, s.deletions, s.nonces) }

// absorb takes in one stored pair, if it is of a kind that is kept in memory.
func (s *state) absorb(key, value []byte) error {
	f := fields{rest: value}
	switch key[0] {
	case spaceTally:
		version := f.number()
		if version > uint64(member.Newest) {
			return newerVersion(version)
		}
		s.tally = tally{
			version: member.Version(version),
			applied: member.LogIndex(f.number()), records: f.number(), titles: f.number(),
			catalogVersion: f.number(), popularity: f.float(),
		}
		for len(f.rest) > 0 {
			s.held = append(s.held, holding{member.ID(f.number()), f.number()})
		}
	case spaceBoot:
		if len(key) != len(bootKey(0)) {
			return errCorrupt
		}
		node := member.ID(binary.BigEndian.Uint32(key[1:]))
		s.boots[node] = bootEntry{member.Boot(f.number()), member.LogIndex(f.number()), member.LogIndex(f.number())}
	case spaceSetting:
		s.settings.put(Setting{Name: string(key[1:]), Value: append([]byte{}, value...)})
	case spaceCounts:
		s.deletions, s.nonces = f.number(), f.number()
	case spaceErasing:
		s.erasing[media.TitleID(key[1:])] = struct{}{}
	case spaceStaged:
		s.staged[string(key[1:])] = parseStaged(key, &f)
	}
	return f.err
}

func loadState(db store) (*state, error) {
	s := newState()
	return s, each(db, []byte{spaceTally}, []byte{spaceStaged + 1}, func(key, value []byte) (bool, error) {
		return true, s.absorb(key, value)
	})
}

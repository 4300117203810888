package renew

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// shelf is a catalogue that counts the titles that are read of it.
type shelf struct {
	titles  map[media.TitleID]*media.Title
	changes []media.TitleID // one a version
	forgot  bool
	reads   int
}

func (s *shelf) put(id media.TitleID, popularity float64, source media.Source) {
	s.titles[id], s.changes = &media.Title{ID: id, Popularity: popularity, Plan: media.Plan{Source: &source}}, append(s.changes, id)
}

func (s *shelf) ChangedSince(version uint64) ([]media.TitleID, uint64, bool) {
	if s.forgot {
		return nil, uint64(len(s.changes)), false
	}
	return s.changes[version:], uint64(len(s.changes)), true
}

func (s *shelf) EachTitle(visit func(*media.Title) bool) error {
	for _, t := range s.titles {
		s.reads++
		visit(t)
	}
	return nil
}

func (s *shelf) Title(id media.TitleID) (*media.Title, bool, error) {
	s.reads++
	return s.titles[id], s.titles[id] != nil, nil
}

func TestBacklogReadsOnlyWhatChanged(t *testing.T) {
	s, b := &shelf{titles: map[media.TitleID]*media.Title{}}, newBacklog()
	digested, undigested := media.Source{Location: "/a", Digest: []byte{1}, Mark: 1}, media.Source{Location: "/a", Mark: 1}
	follow := func(reads int, want ...media.TitleID) {
		t.Helper()
		s.reads = 0
		require.NoError(t, b.follow(s))
		var order []media.TitleID
		b.untried.Ascend(func(c chore) bool { order = append(order, c.id); return true })
		require.Equal(t, want, order)
		require.Equal(t, reads, s.reads)
	}
	for i := range 1000 {
		s.put(media.TitleID(fmt.Sprint("t", i)), 1, digested)
	}
	s.put("minor", 1, undigested)
	s.put("major", 9, undigested)
	follow(1002, "major", "minor")
	follow(0, "major", "minor")

	s.put("old", 0, media.Source{Location: "/a"})
	s.put("moved", 5, undigested)
	follow(2, "major", "moved", "minor", "old")
	s.put("major", 9, digested)
	s.put("minor", 7, undigested)
	follow(2, "minor", "moved", "old")
	s.changes = append(s.changes, "old")
	delete(s.titles, "old")
	follow(1, "minor", "moved")

	s.put("moved", 5, digested)
	s.forgot = true
	follow(1003, "minor")
}

// This test recorded the logs in this folder. It runs in internal/ledger of the commit that a file is named after.
// Commit 5d01528 noted no folders and had no quotes, so there the lines that end in "0.4" are left out.

package ledger

import (
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

type step struct {
	_      struct{} `cbor:",toarray"`
	Term   member.Epoch
	Entry  []byte
	Result []byte
	Ledger []byte
}

type dice struct {
	*rand.Rand
	fixture
	term member.Epoch
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func maybe[T any](d dice, choices ...T) *T {
	if d.IntN(3) > 0 {
		return nil
	}
	return new(pick(d, choices...))
}

func (d dice) base() media.TitleID {
	return media.TitleID(fmt.Sprint("t", d.IntN(3)+int(d.Applied())/40))
}
func (d dice) id() media.TitleID { return d.base().At(pick(d, 1, 1, 1, 2, 2, 3)) }
func (d dice) key() media.Key    { return media.Key{Title: d.id(), Index: d.Uint32N(3)} }

func (d dice) index() member.LogIndex {
	return pick(d, 0, d.Applied(), d.Applied()-member.LogIndex(d.IntN(min(20, int(d.Applied())+1))))
}

func (d dice) source() media.Source {
	return media.Source{Location: pick(d, "/a", "/b"), Fingerprint: pick(d, "x", "y"), Recipe: []byte{1}, Digest: pick(d, nil, []byte{7}), Within: pick(d, nil, nil, []string{"/"})}
}

func (d dice) title() media.Title {
	t := title(d.id(), 12*time.Second, pick(d, 0, 1.5, 7))
	if t.Name = pick(d, "a", "b"); d.IntN(3) > 0 {
		t.Plan.StandIn, t.Plan.Source = nil, new(d.source())
		t.Plan.Listed = []media.Track{{Price: 5}, {Rendition: 1, Price: 9, Language: "en", Name: "n", Role: 1, Default: true, Forced: true}}
	}
	return t
}

func (d dice) edit() Edit {
	e := Edit{
		ID: d.base(), Name: maybe(d, "a", "b"), Popularity: maybe(d, 0, 1, 2.25, 3, 4, -1), Withdrawn: maybe(d, true, false),
		From: maybe[media.Date](d, 0, 10, 30), Until: maybe[media.Date](d, 0, 20, 40), Ahead: d.IntN(3) == 0,
	}
	if d.IntN(5) == 0 {
		e.Media = e.ID.At(pick(d, 1, 2))
	}
	if place := (Place{pick(d, "p", "q"), member.LogIndex(1 + d.IntN(3))}); d.IntN(3) == 0 { // 0.4
		e.Quotes = Quotes{Quote[bool]{Place: place, Value: true}, Quote[media.Date]{Place: place, Value: 10}, Quote[media.Date]{Place: place, Value: 40}} // 0.4
	} // 0.4
	return e
}

func (d dice) command() (c Command) {
	switch d.IntN(16) {
	case 0, 1, 2, 3:
		c.Titles, c.Decided = []media.Title{d.title()}, d.index()
		if e := d.edit(); d.IntN(2) == 0 {
			e.ID, e.Media = c.Titles[0].ID.Base(), c.Titles[0].ID
			c.Edits = []Edit{e}
		}
		return c // with no nonce, which would store the words of a refusal
	case 4, 5, 6:
		c.Edits, c.Since = []Edit{d.edit(), d.edit()}[:1+d.IntN(2)], d.index()
	case 7:
		c.Edits, c.Decided = []Edit{d.edit()}, d.index()
	case 8:
		c.Relocate, c.Decided = []Relocation{{ID: d.id(), From: maybe(d, d.source()), To: d.source()}}, d.index()
		if d.IntN(2) == 0 {
			c.IfSaved = []Tally{{ID: c.Relocate[0].ID, Saved: d.Uint32N(2)}}
		}
	case 9:
		c.Delete, c.Since = []Deletion{{ID: d.id(), Whole: d.IntN(3) == 0, Alone: d.IntN(3) == 0}}, d.index()
	case 10:
		c.Spent, c.Erase = []Spent{{ID: d.id(), Plan: pick(d, "p", "q")}}[:d.IntN(2)], d.Erasing()
	case 11:
		c.Settings = []Setting{Switch(pick(d, "warm/a", "drain/n1", "removed/n2", PrewarmPaused, "other"), d.IntN(2) == 0)}
		c.Since, c.If = d.index(), []Setting{Switch("other", true)}[:d.IntN(4)/3]
	case 12, 13:
		for range 3 {
			made, source := claim(d.key(), pick(d, "a", "a", "b"), 1, pick[member.ID](d, 2, 2, 3, 9)), d.source()
			made.Epoch, made.Checksum = pick(d, d.term, d.term, d.term, 99), pick[media.Checksum](d, 0, 5)
			made.Cut = pick(d, 0, (&media.Plan{Source: &source}).Cut())
			c.Claims = append(c.Claims, made)
		}
		return c
	case 14:
		c.Moves = []Move{{Key: d.key(), Digest: media.Sum([]byte("a")), From: []member.ID{1, 2}, Keep: []member.ID{1}, Add: receipts(3)}}
		c.Evict = []Eviction{{Key: d.key(), Digest: media.Sum([]byte("a")), From: []member.ID{1, 2}}}
		c.Adopt = []Adoption{{Key: d.key(), Record: Record{Digest: media.Sum([]byte("a")), Size: 1, Holders: []member.ID{1, 2}}}}
	case 15:
		c.Boots, c.Voids = boots(3), []Void{{Node: 3, Boot: bootOf(3), Through: d.Applied()}}
	}
	c.Nonce = fmt.Append(nil, int(d.Applied())-d.IntN(20)/19) // now and then a repeat
	return c
}

func TestRecordOldLogs(t *testing.T) {
	var logs [][]step
	for seed := range uint64(6) {
		d := dice{rand.New(rand.NewPCG(seed, 0)), fixture{OpenMemory(), t}, 1}
		version, log := member.Version(min(1+seed, 4)), []step{}
		for i := range 600 {
			if i%150 == 149 {
				d.term, version = d.term+1, min(version+1, member.Version4)
			}
			c := Command{Boots: boots(3)}
			c.Settings = d.NoteFolder(1, "name", true) // 0.4
			if i > 0 {
				c = d.command()
			}
			data := c.Encode()
			data[len(commandMagic)] = byte(version)
			result, err := d.Apply(d.Applied()+1, d.term, data)
			require.NoError(t, err)
			sum := sha256.Sum256(d.snapshot())
			log = append(log, step{Term: d.term, Entry: data, Result: must(encoding.Marshal(result)), Ledger: sum[:3]})
		}
		logs = append(logs, log)
	}
	file, err := os.Create("old-logs.cbor.gz")
	require.NoError(t, err)
	defer file.Close()
	packed := must(gzip.NewWriterLevel(file, gzip.BestCompression))
	require.NoError(t, encoding.NewEncoder(packed).Encode(logs))
	require.NoError(t, packed.Close())
}

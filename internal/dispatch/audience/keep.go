package audience

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"iter"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Popularity is kept in the ledger's settings, a few kilobytes at a time, so that no write holds up a viewer's commit.
// The titles' counts are spread over pages by a hash of their ids. What changes quickly has a setting of its own.
const (
	latelySetting = "audience/v1/lately"
	pagePrefix    = "audience/v1/titles/"
	pages         = share.TitleSlices // so that one share writes each
	// rowSize is a row of a page: four bytes of the hash, the title's arrivals, and those of all titles meanwhile.
	rowSize = 6
	// keptAtOnce is the bytes of pages after which Keep stops.
	keptAtOnce = 5 << 10
	// staleShare is how much of the evidence a page may lack before it is written again.
	staleShare = 0.005
	keptRecent = 64 // titles
)

type lately struct {
	Ladders [classes][rungs]float64   `cbor:"1,keyasint"`
	Recent  float64                   `cbor:"2,keyasint"`
	Titles  map[media.TitleID]float64 `cbor:"3,keyasint"`
	Peak    peak                      `cbor:"4,keyasint"`
}

// keeper is the part of Popularity that goes to the ledger and comes back.
type keeper struct {
	heard   int        // arrivals since this coordinator began
	written [pages]int // heard, as of each page's last write
	next    int        // page
	rows    map[rowKey][2]byte
	recent  map[media.TitleID]float64
}

type rowKey struct {
	page int
	hash uint32
}

func keyOf(id media.TitleID) rowKey {
	h := fnv.New64a()
	_, _ = h.Write([]byte(id)) // a hash never fails
	return rowKey{int(h.Sum64() % pages), uint32(h.Sum64() / pages)}
}

// squeeze puts a count into a byte, to within 5%.
func squeeze(count float64) byte {
	return byte(min(math.MaxUint8, math.Round(8*math.Log2(1+max(0, count)))))
}

func unsqueeze(b byte) float64 { return math.Exp2(float64(b)/8) - 1 }

func (p *Popularity) restore(now time.Time, s Settings) {
	if kept := (lately{}); read(s, latelySetting, &kept) {
		p.ladders, p.recent, p.peak = kept.Ladders, kept.Titles, kept.Peak
		p.Recent.Add(now, kept.Recent)
	}
	p.rows = map[rowKey][2]byte{}
	for page := range pages {
		rows, _ := s.Setting(pagePrefix + strconv.Itoa(page))
		for ; len(rows) >= rowSize; rows = rows[rowSize:] {
			p.rows[rowKey{page, binary.BigEndian.Uint32(rows)}] = [2]byte(rows[4:])
			p.arrivals = max(p.arrivals, unsqueeze(rows[5]))
		}
	}
}

// recall gives a title what an earlier coordinator knew of it.
func (p *Popularity) recall(now time.Time, in *Interest) {
	row := p.rows[keyOf(in.id)]
	in.arrivals, in.since = unsqueeze(row[0]), p.arrivals-unsqueeze(row[1])
	in.Recent.Add(now, p.recent[in.id])
}

// Keep gives the settings that most need writing. It must be given every title of the catalogue.
func (p *Popularity) Keep(now time.Time, all iter.Seq[*Interest]) []ledger.Setting {
	p.rows, p.recent = nil, nil
	var rows [pages][]byte
	var busy []*Interest
	for in := range all {
		if key := keyOf(in.id); p.stale(key.page) {
			rows[key.page] = append(binary.BigEndian.AppendUint32(rows[key.page], key.hash), squeeze(in.arrivals), squeeze(p.arrivals-in.since))
		}
		if in.Recent.At(now) > 1 {
			busy = append(busy, in)
		}
	}
	slices.SortFunc(busy, func(a, b *Interest) int { return cmp.Compare(b.Recent.At(now), a.Recent.At(now)) })
	kept := lately{Ladders: p.ladders, Recent: p.Recent.At(now), Titles: map[media.TitleID]float64{}, Peak: p.peak}
	for _, in := range busy[:min(len(busy), keptRecent)] {
		kept.Titles[in.id] = in.Recent.At(now)
	}
	settings := []ledger.Setting{{Name: latelySetting, Value: encode(kept)}}
	for size, looked := 0, 0; size < keptAtOnce && looked < pages; looked++ {
		if page := p.next; p.stale(page) {
			settings = append(settings, ledger.Setting{Name: pagePrefix + strconv.Itoa(page), Value: rows[page]})
			size, p.written[page] = size+len(rows[page]), p.heard
		}
		p.next = (p.next + 1) % pages
	}
	return settings
}

func (p *Popularity) stale(page int) bool {
	return float64(p.heard-p.written[page]) > staleShare*p.arrivals
}

// Unkept reports whether Keep has anything to write.
func (p *Popularity) Unkept(now time.Time) bool {
	return p.Recent.At(now) > 1 || p.stale(p.next)
}

package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// The first byte of a key says what it holds. Numbers in keys are big-endian, so they sort.
const (
	spaceAiring     = 'A' // catalogue id -> airExceptions
	spaceFiles      = 'F' // catalogue id -> the ids of its deleted revisions' files
	spaceName       = 'N' // a decision's number -> the first eight bytes of its nonce, once that has left the ring
	spaceOpened     = 'O' // catalogue id -> the index from which it counts as idle
	spaceTally      = 'a' // the one tally, which starts with the cluster's version
	spaceBoot       = 'b' // node -> boot, index of its note, index voided
	spaceSetting    = 'c' // name -> value
	spaceCounts     = 'd' // the one pair of counts: deletions, nonces
	spaceErasing    = 'e' // deleted revision that may still have records -> nothing
	spaceStaged     = 'f' // name of a staged change -> its pieces, its parts, the next part
	spaceSwitch     = 'g' // name of a switch -> the index at which it was last decided
	spaceTrail      = 'h' // term -> the index of its last nonce, its first nonce
	spaceOnce       = 'i' // a command's Once -> result
	spaceOnceRing   = 'j' // place in a ring -> Once; alone, the count
	spaceListing    = 'l' // catalogue id -> listing
	spaceMerged     = 'm' // catalogue id, or 0 and a credential -> the decisions that merges left standing
	spaceNonce      = 'n' // place in a ring -> nonce
	spaceResult     = 'o' // nonce -> result
	spaceRank       = 'p' // inverted popularity, current revision -> nothing
	spacePiece      = 'q' // staged change, part, number -> bytes
	spaceRecord     = 'r' // revision, 0, rendition, index -> digest, size, epoch, holders, and perhaps 0, facts
	spaceSpent      = 's' // catalogue id -> what releases 0.3 and 0.4 knew of lost ledgers; nothing new reads it
	spaceTitle      = 't' // revision -> popularity, frames, name, shape
	spaceSealed     = 'u' // only in a backup: revision -> the sealed location of its source
	spaceOrigin     = 'v' // only in a backup: the one Origin
	spaceDisputed   = 'w' // catalogue id -> the indexes of its disputed values
	spaceDeleted    = 'x' // deleted revision -> the count of deletions with it, and in a mark of 0.4 its frames
	spaceTombstones = 'y' // catalogue id -> its tombstones
	spaceLink       = 'z' // a link of the trail that a merge brought -> nothing
)

var (
	firstKey, lastKey = []byte{0x00}, []byte{0xff} // every key lies between them
	errCorrupt        = errors.New("the ledger holds a damaged value")
)

func bootKey(node member.ID) []byte {
	return binary.BigEndian.AppendUint32([]byte{spaceBoot}, uint32(node))
}

func settingKey(name string) []byte { return append([]byte{spaceSetting}, name...) }

func idKey(space byte, id media.TitleID) []byte {
	return append(append(make([]byte, 0, 1+len(id)), space), id...)
}

const rankPrefixLen = 1 + 8

// appendRankKey orders titles by falling popularity, then id. The bits of a float that is not
// negative sort as the number does.
func appendRankKey(b []byte, popularity float64, id media.TitleID) []byte {
	b = binary.BigEndian.AppendUint64(append(b, spaceRank), ^math.Float64bits(math.Abs(popularity)))
	return append(b, id...)
}

const recordSuffixLen = 1 + 1 + 4

func appendRecordKey(b []byte, k media.Key) []byte {
	b = append(append(b, spaceRecord), k.Title...)
	return binary.BigEndian.AppendUint32(append(b, 0, byte(k.Rendition)), k.Index)
}

// pastTracks is no track's number, so that it can end a range of keys.
const pastTracks = math.MaxUint8

// allOf is the range of a revision's segments.
func allOf(id media.TitleID) (first, end media.Key) {
	return media.Key{Title: id}, media.Key{Title: id, Rendition: pastTracks}
}

// splitRecordKey undoes appendRecordKey. The title points into key.
func splitRecordKey(key []byte) (title []byte, r media.Rendition, index uint32, err error) {
	end := len(key) - recordSuffixLen
	if end < 1 {
		return nil, 0, 0, errCorrupt
	}
	return key[1:end], media.Rendition(key[end+1]), binary.BigEndian.Uint32(key[end+2:]), nil
}

// justAfter turns a key into the smallest key above it.
func justAfter(key []byte) []byte { return append(key, 0) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// fields reads a stored value piece by piece. After a short read it gives zeros and keeps the error.
type fields struct {
	rest []byte
	err  error
}

func (f *fields) number() uint64 {
	v, n := binary.Uvarint(f.rest)
	if n <= 0 {
		f.rest, f.err = nil, errCorrupt
		return 0
	}
	f.rest = f.rest[n:]
	return v
}

func (f *fields) bytes(n uint64) []byte {
	if n > uint64(len(f.rest)) {
		f.rest, f.err = nil, errCorrupt
		return nil
	}
	b := f.rest[:n:n]
	f.rest = f.rest[n:]
	return b
}

// A float's low bytes are mostly zero, so it is shortest as a varint when they come first.
func floatNumber(v float64) uint64 { return bits.ReverseBytes64(math.Float64bits(v)) }

func (f *fields) float() float64 { return math.Float64frombits(bits.ReverseBytes64(f.number())) }

func appendRecord(b []byte, r Record) []byte {
	b = appendNumbers(append(b, r.Digest[:]...), uint64(r.Size), uint64(r.Epoch))
	for _, h := range r.Holders {
		b = appendNumbers(b, uint64(h))
	}
	if r.Facts != (Facts{}) {
		b = append(appendNumbers(b, uint64(member.None)), must(encoding.Marshal(r.Facts))...)
	}
	return b
}

func parseRecord(value []byte) (Record, error) {
	f := fields{rest: value}
	r := Record{Holders: make([]member.ID, 0, minCopies)}
	copy(r.Digest[:], f.bytes(uint64(len(r.Digest))))
	r.Size, r.Epoch = uint32(f.number()), member.Epoch(f.number())
	for len(f.rest) > 0 {
		holder := member.ID(f.number())
		if holder == member.None && f.err == nil {
			return withFacts(r, f.rest)
		}
		r.Holders = append(r.Holders, holder)
	}
	return r, f.err
}

// skimRecord is parseRecord for a scan of millions. It takes no memory, and leaves the facts encoded.
func skimRecord(value []byte) (size uint32, holders int, facts []byte, _ error) {
	f := fields{rest: value}
	f.bytes(uint64(len(media.Digest{})))
	size = uint32(f.number())
	f.number() // the epoch
	for len(f.rest) > 0 && member.ID(f.number()) != member.None {
		holders++
	}
	return size, holders, f.rest, f.err
}

// isPrunedRecord takes a damaged record for a saved one, so that whoever reads it meets the error.
func isPrunedRecord(value []byte) bool {
	_, holders, encoded, err := skimRecord(value)
	if holders > 0 || err != nil {
		return false
	}
	var facts Facts
	return decode(encoded, &facts) == nil && facts.Pruned
}

func withFacts(r Record, encoded []byte) (Record, error) {
	err := decode(encoded, &r.Facts)
	return r, err
}

// storedTitle is a title whose plan is still encoded, which is all that applying a command needs.
type storedTitle struct {
	popularity float64
	frames     uint32
	name       string
	shape      []byte
}

func appendTitle(b []byte, t *storedTitle) []byte {
	b = appendNumbers(b, floatNumber(t.popularity), uint64(t.frames), uint64(len(t.name)))
	return append(append(b, t.name...), t.shape...)
}

func parseTitle(value []byte) (storedTitle, error) {
	f := fields{rest: value}
	t := storedTitle{popularity: f.float(), frames: uint32(f.number()), name: string(f.bytes(f.number()))}
	t.shape = f.rest
	return t, f.err
}

// parsePlan decodes a shape, and makes sure that no method of the plan can divide by zero.
func parsePlan(shape []byte, frames uint32) (media.Plan, error) {
	var p media.Plan
	if err := decode(shape, &p); err != nil {
		return p, fmt.Errorf("its plan is unreadable: %w", err)
	}
	p.Frames = frames
	switch {
	case p.Timescale == 0 || p.FrameTicks == 0 || p.SegmentFrames == 0 || p.PartFrames == 0:
		return p, errors.New("its plan has no frame rate or no segment length")
	case len(p.Listed) == 0 && uint64(p.SegmentFrames) > 2*uint64(p.PartFrames):
		return p, errors.New("its plan cuts a segment into more than two parts, and lists no tracks")
	case uint64(p.SegmentFrames) > maxParts*uint64(p.PartFrames):
		return p, fmt.Errorf("its plan cuts a segment into more than %d parts", maxParts)
	case p.Build == "" || (p.StandIn == nil) == (p.Source == nil):
		return p, errors.New("its plan does not name exactly one encoder")
	}
	// Which tracks a title has is its plan's own affair, so a new rung needs no new rule here.
	var listed [math.MaxUint8 + 1]bool
	for _, t := range p.Listed {
		if t.Rendition == pastTracks || listed[t.Rendition] {
			return p, errors.New("it lists a track twice")
		}
		listed[t.Rendition] = true
	}
	return p, nil
}

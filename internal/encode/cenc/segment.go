package cenc

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// Encryption keeps each sample's length, but adds boxes to each moof. So a segment is read first, which gives the new
// moof boxes and the whole size, and is then written in one pass into memory that the caller provides.

// The flags of tfhd, trun and senc.
const (
	baseIsMoof = 0x020000

	hasDataOffset       = 0x001
	hasFirstSampleFlags = 0x004
	hasAllSampleFields  = 0xf00 // duration, size, flags and composition offset

	hasSubsamples = 0x2
)

// Segment is a clear segment that has been read, and is ready to be encrypted.
type Segment struct {
	encrypter *Encrypter
	fragments []fragment
}

// fragment is a moof box as it will be, and the clear mdat box that follows it.
type fragment struct {
	moof, mdat box
	samples    []sample // which fill the mdat, in order
}

type sample struct {
	size       int
	isVideo    bool
	iv         uint64
	subsamples []subsample // audio has one, which is not listed
}

// segmentReader holds what runs on from one fragment to the next.
type segmentReader struct {
	scheme  Scheme
	tracks  map[uint32]*track
	firstIV uint64
	samples int
}

// Read prepares the rendition's segment that has an index. The result refers to the clear bytes.
func (e *Encrypter) Read(clearSegment []byte, index uint32) (Segment, error) {
	boxes, err := splitBoxes(clearSegment)
	if err != nil || len(boxes)%2 != 0 {
		return Segment{}, errMalformed
	}
	r := segmentReader{scheme: e.scheme, tracks: map[uint32]*track{}, firstIV: e.firstIV + uint64(index)*maxSamples}
	for id, t := range e.tracks {
		r.tracks[id] = &t
	}
	s := Segment{encrypter: e}
	for pair := range slices.Chunk(boxes, 2) {
		f, err := r.readFragment(pair[0], pair[1])
		if err != nil {
			return Segment{}, err
		}
		s.fragments = append(s.fragments, f)
	}
	return s, nil
}

// Size is the bytes of the encrypted segment.
func (s Segment) Size() (size int) {
	for _, f := range s.fragments {
		size += len(f.moof) + len(f.mdat)
	}
	return size
}

// Encrypt fills out, which has Size bytes.
func (s Segment) Encrypt(out []byte) {
	for _, f := range s.fragments {
		out = out[copy(out, f.moof):]
		out = out[copy(out, f.mdat[:boxHeader]):]
		in := f.mdat.body()
		for _, sample := range f.samples {
			s.encrypter.encryptSample(out[:sample.size], in[:sample.size], sample)
			out, in = out[sample.size:], in[sample.size:]
		}
	}
}

// readFragment insists that the samples fill the mdat, so that no byte of it can go out unexamined.
func (r *segmentReader) readFragment(moof, mdat box) (fragment, error) {
	children, err := splitBoxes(moof.body())
	if err != nil || moof.kind() != "moof" || mdat.kind() != "mdat" {
		return fragment{}, errMalformed
	}
	f := fragment{moof: slices.Clone(moof[:boxHeader]), mdat: mdat}
	var offsetFields []int // where each trun's data offset is in the new moof
	unread := mdat.body()
	for _, child := range children {
		start := len(f.moof)
		f.moof = append(f.moof, child...)
		if child.kind() != "traf" {
			continue
		}
		run, err := r.readRun(child, unread, len(moof)+len(mdat)-len(unread))
		if err != nil {
			return fragment{}, err
		}
		unread = unread[run.size:]
		f.samples = append(f.samples, run.samples...)
		offsetFields = append(offsetFields, start+run.offsetField)
		f.moof = r.appendSampleEncryption(f.moof, run)
		binary.BigEndian.PutUint32(f.moof[start:], uint32(len(f.moof)-start))
	}
	if len(unread) > 0 {
		return fragment{}, errMalformed
	}
	binary.BigEndian.PutUint32(f.moof, uint32(len(f.moof)))
	growth := uint32(len(f.moof) - len(moof))
	for _, at := range offsetFields {
		binary.BigEndian.PutUint32(f.moof[at:], binary.BigEndian.Uint32(f.moof[at:])+growth)
	}
	return f, nil
}

// run is one track's samples in a fragment.
type run struct {
	isVideo     bool
	samples     []sample
	size        int
	offsetField int // where the trun's data offset is in the traf
}

// readRun reads a traf as package fmp4 writes it, with one trun at its end. Its samples must begin data, which lies
// at an offset from the clear moof.
func (r *segmentReader) readRun(traf box, data []byte, offset int) (run, error) {
	const headWords, sampleWords = 3, 4
	tfhd, tfhdErr := findBox(traf.body(), "tfhd")
	trun, trunErr := findBox(traf.body(), "trun")
	if tfhdErr != nil || trunErr != nil {
		return run{}, errMalformed
	}
	t, count := r.tracks[tfhd.word(1)], int(trun.word(1))
	trunStart := len(traf) - len(trun)
	fields := trun.word(0) & (hasDataOffset | hasFirstSampleFlags | hasAllSampleFields)
	hasUsualFields := fields == hasDataOffset|hasAllSampleFields && len(trun.body()) == 4*(headWords+sampleWords*count)
	isInPlace := tfhd.word(0) == baseIsMoof && int(trun.word(2)) == offset && slices.Equal(traf[trunStart:], trun)
	if t == nil || !hasUsualFields || !isInPlace {
		return run{}, errMalformed
	}
	if r.samples+count > maxSamples {
		return run{}, errors.New("it has too many samples")
	}

	found := run{isVideo: t.isVideo, samples: make([]sample, count), offsetField: trunStart + boxHeader + 8}
	for i := range found.samples {
		s := sample{size: int(trun.word(headWords + sampleWords*i + 1)), isVideo: t.isVideo, iv: r.firstIV + uint64(r.samples)}
		if s.size > len(data)-found.size {
			return run{}, errMalformed
		}
		var err error
		s.subsamples, err = t.subsamples(data[found.size:][:s.size], r.scheme)
		if err != nil {
			return run{}, err
		}
		found.samples[i] = s
		found.size += s.size
		r.samples++
	}
	return found, nil
}

// appendSampleEncryption adds to an unfinished moof the senc box, which has each sample's IV and subsamples.
// Before it go saiz and saio, by which older players find the same entries.
func (r *segmentReader) appendSampleEncryption(moof []byte, run run) []byte {
	var entries, sizes []byte
	longest := 0
	for _, s := range run.samples {
		start := len(entries)
		entries = r.appendEntry(entries, s)
		sizes = append(sizes, byte(len(entries)-start))
		longest = max(longest, len(entries)-start)
	}
	count := words(uint32(len(run.samples)))

	// Audio under CBCS has empty entries. A picture of over 40 slices has one that is too long for saiz to state.
	if 0 < longest && longest <= math.MaxUint8 {
		const saioSize, sencHead = boxHeader + 12, boxHeader + 8
		defaultSize := []byte{0}
		if int(slices.Min(sizes)) == longest {
			defaultSize, sizes = sizes[:1], nil
		}
		moof = append(moof, newBox("saiz", words(0), defaultSize, count, sizes)...)
		moof = append(moof, newBox("saio", words(0, 1, uint32(len(moof)+saioSize+sencHead)))...)
	}
	var flags uint32
	if run.isVideo {
		flags = hasSubsamples
	}
	return append(moof, newBox("senc", words(flags), count, entries)...)
}

func (r *segmentReader) appendEntry(entries []byte, s sample) []byte {
	if r.scheme == CENC {
		entries = binary.BigEndian.AppendUint64(entries, s.iv)
	}
	if !s.isVideo {
		return entries
	}
	entries = binary.BigEndian.AppendUint16(entries, uint16(len(s.subsamples)))
	for _, part := range s.subsamples {
		entries = binary.BigEndian.AppendUint16(entries, uint16(part.clear))
		entries = binary.BigEndian.AppendUint32(entries, uint32(part.protected))
	}
	return entries
}

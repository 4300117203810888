package fmp4

// Sample is one picture, as NAL units that each follow a 4-byte length or as OBUs, or one frame of audio.
type Sample struct {
	Data     []byte
	Duration uint32 // in ticks
	Sync     bool   // decoding can start here
	// Offset is how many ticks after its decoding a picture is shown. Only video with B-frames has any.
	Offset uint32 `cbor:",omitempty"`
}

// Run is consecutive samples of one track.
type Run struct {
	Track   Track
	Start   uint64 // the first sample's decode time, in ticks
	Samples []Sample
}

const (
	baseIsMoof = 0x020000
	// A trun has a data offset, and each sample its duration, size, flags and composition offset.
	trunFields  = 0x000f01
	syncSample  = 0x02000000
	otherSample = 0x01010000
	version1    = 1 << 24
)

// Fragment is a moof box and its mdat. Sequence numbers start at 1 and rise through a title.
func Fragment(sequence uint32, runs ...Run) []byte {
	buf := appendHead(make([]byte, 0, headRoom(runs)+dataSize(runs)), sequence, runs)
	for _, run := range runs {
		for _, s := range run.Samples {
			buf = append(buf, s.Data...)
		}
	}
	return buf
}

// Head is a Fragment up to its samples' data, of which it reads only the lengths.
func Head(sequence uint32, runs ...Run) []byte {
	return appendHead(make([]byte, 0, headRoom(runs)), sequence, runs)
}

func headRoom(runs []Run) int {
	size := 32
	for _, run := range runs {
		size += 64 + 16*len(run.Samples)
	}
	return size
}

func dataSize(runs []Run) (size int) {
	for _, run := range runs {
		for _, s := range run.Samples {
			size += len(s.Data)
		}
	}
	return size
}

// appendHead writes into an empty buffer.
func appendHead(buf []byte, sequence uint32, runs []Run) []byte {
	w := writer{buf: buf}
	dataOffsets := make([]int, len(runs)) // where each is to be written, once known
	w.box("moof", func() {
		w.words("mfhd", 0, sequence)
		for i, run := range runs {
			w.box("traf", func() {
				w.words("tfhd", baseIsMoof, uint32(run.Track))
				w.words("tfdt", version1, uint32(run.Start>>32), uint32(run.Start))
				w.full("trun", trunFields, func() {
					w.u32(uint32(len(run.Samples)), 0)
					dataOffsets[i] = len(w.buf) - 4
					for _, s := range run.Samples {
						w.u32(s.Duration, uint32(len(s.Data)), s.flags(), s.Offset)
					}
				})
			})
		}
	})
	w.u32(uint32(8 + dataSize(runs)))
	w.text("mdat")
	for i := range runs {
		w.patch(dataOffsets[i], len(w.buf)+dataSize(runs[:i]))
	}
	return w.buf
}

func (s Sample) flags() uint32 {
	if s.Sync {
		return syncSample
	}
	return otherSample
}

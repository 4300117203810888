//go:build libav

package demux

// atmosObjects is how many objects a frame of E-AC-3 says that it carries, or 0 if it is not Atmos. The frame must be
// independent, with five full channels and six blocks. The count ends a header of many optional fields, whose names
// below are those of ETSI TS 102 366, E.1.2.2. TS 103 420 adds the count.
func atmosObjects(frame []byte, hasLFE bool) int {
	const fixedFields, blocks = 50, 6
	h := bitReader{data: frame, at: fixedFields}
	wasAC3 := frame[2]>>6 == 2
	h.skipOptional(8) // compr
	if h.flag() {     // mixmdate
		h.skip(2 + 6 + 6) // dmixmod, and the levels of the centre and the surrounds
		if hasLFE {
			h.skipOptional(5) // lfemixlevcod
		}
		if !wasAC3 {
			h.skipOptional(6)  // pgmscl
			h.skipOptional(6)  // extpgmscl
			switch h.read(2) { // mixdef
			case 1:
				h.skip(5)
			case 2:
				h.skip(12)
			case 3:
				h.skip(8 * (h.read(5) + 2))
			}
			if h.flag() { // frmmixcfginfoe
				for range blocks {
					h.skipOptional(5)
				}
			}
		}
	}
	if h.flag() { // infomdate
		h.skip(3 + 1 + 1 + 2) // bsmod, copyrightb, origbs and dsurexmod
		h.skipOptional(8)     // audprodie
		h.skip(1)             // sourcefscod
	}
	if wasAC3 {
		h.skip(6) // frmsizecod
	}
	hasTwoMoreBytes := h.flag() && h.read(6) >= 1 // addbsie and addbsil
	h.skip(7)
	if !hasTwoMoreBytes || !h.flag() { // flag_ec3_extension_type_a
		return 0
	}
	return h.read(8)
}

// bitReader gives zeros past the end of its data.
type bitReader struct {
	data []byte
	at   int
}

func (b *bitReader) read(bits int) (value int) {
	for range bits {
		value <<= 1
		if b.at/8 < len(b.data) {
			value |= int(b.data[b.at/8] >> (7 - b.at%8) & 1)
		}
		b.at++
	}
	return value
}

func (b *bitReader) flag() bool { return b.read(1) == 1 }

func (b *bitReader) skip(bits int) { b.at += bits }

// skipOptional passes over a flag, and over the field that follows if it is set.
func (b *bitReader) skipOptional(bits int) {
	if b.flag() {
		b.skip(bits)
	}
}

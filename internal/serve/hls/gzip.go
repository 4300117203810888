package hls

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A viewer's media playlist has its ticket on every line, so it is compressed anew for each viewer. Each entry repeats
// the one before but for a digit or two. A general compressor spends most of its time searching for that, so this one
// looks only two lines back, and uses the fixed codes of RFC 1951. See journal/uncached-requests.md.

const (
	shortestMatch, longestMatch = 3, 258
	endOfBlock                  = 256
)

// Gzip compresses any text, but only a media playlist gets much smaller.
func Gzip(text []byte) []byte {
	const usualRatio = 15
	out := make([]byte, 0, 256+len(text)/usualRatio)
	w := bitWriter{out: append(out, 0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 255)} // gzip's header, with no name or time
	w.write(code{0b011, 3})                                                // the last block, with fixed codes
	var last match
	for at := 0; at < len(text); {
		switch {
		case last.recursAt(text, at):
		case last.length > 0 && isDigit(text[at]) && text[at] != text[at-last.distance]: // a segment's number differs
			w.write(symbols[text[at]])
			at++
			continue
		default:
			next := findMatch(text, at, last.distance)
			if next.length == 0 {
				w.write(symbols[text[at]])
				at++
				continue
			}
			last = next
		}
		w.write(last.code)
		at += last.length
	}
	w.write(symbols[endOfBlock])
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.finish(), crc32.ChecksumIEEE(text)), uint32(len(text)))
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

// match says that so many bytes repeat those some distance before.
type match struct {
	length, distance int
	code             code
}

// recursAt reports whether the same match fits at a later place, and ends there too.
func (m match) recursAt(text []byte, at int) bool {
	end := at + m.length
	if m.length == 0 || end >= len(text) || text[at] != text[at-m.distance] {
		return false
	}
	return text[end] != text[end-m.distance] && bytes.Equal(text[at:end], text[at-m.distance:end-m.distance])
}

// findMatch tries the last match's distance, and then the same place two lines back. It may find none.
func findMatch(text []byte, at, distance int) match {
	length := matchLength(text, at, distance)
	if length < shortestMatch {
		distance = twoLinesBack(text[:at])
		length = matchLength(text, at, distance)
	}
	if length < shortestMatch {
		return match{}
	}
	return match{length, distance, lengthCode(length).then(distanceCode(distance))}
}

func matchLength(text []byte, at, distance int) (length int) {
	if distance == 0 {
		return 0
	}
	here, before := text[at:min(len(text), at+longestMatch)], text[at-distance:]
	for length+8 <= len(here) && binary.LittleEndian.Uint64(here[length:]) == binary.LittleEndian.Uint64(before[length:]) {
		length += 8
	}
	for length < len(here) && here[length] == before[length] {
		length++
	}
	return length
}

// twoLinesBack is the length of the last two whole lines, or 0 if they are not near the end.
func twoLinesBack(text []byte) int {
	const near = 1024
	text = text[max(0, len(text)-near):]
	end := bytes.LastIndexByte(text, '\n')
	start := end
	for range 2 {
		start = bytes.LastIndexByte(text[:max(0, start)], '\n')
	}
	if start < 0 {
		return 0
	}
	return end - start
}

// code is up to 32 bits, the first of them lowest.
type code struct{ bits, count int }

func (c code) then(next code) code { return code{c.bits | next.bits<<c.count, c.count + next.count} }

// huffman turns a code around, since those go from their highest bit.
func huffman(value, count int) code {
	return code{int(bits.Reverse16(uint16(value)) >> (16 - count)), count}
}

func lowest(value, count int) code { return code{value & (1<<count - 1), count} }

// symbols is the table of section 3.2.6.
var symbols = func() (table [286]code) {
	for symbol := range table {
		switch {
		case symbol < 144:
			table[symbol] = huffman(0b00110000+symbol, 8)
		case symbol < 256:
			table[symbol] = huffman(0b110010000+symbol-144, 9)
		case symbol < 280:
			table[symbol] = huffman(symbol-256, 7)
		default:
			table[symbol] = huffman(0b11000000+symbol-280, 8)
		}
	}
	return table
}()

// lengthCode follows section 3.2.5. Each doubling has four symbols, and the lower bits follow as they are.
func lengthCode(length int) code {
	if length == longestMatch {
		return symbols[len(symbols)-1]
	}
	length -= shortestMatch
	extra := max(0, bits.Len(uint(length))-3)
	return symbols[endOfBlock+1+4*extra+length>>extra].then(lowest(length, extra))
}

// distanceCode is the same with two symbols for each doubling.
func distanceCode(distance int) code {
	distance--
	extra := max(0, bits.Len(uint(distance))-2)
	return huffman(2*extra+distance>>extra, 5).then(lowest(distance, extra))
}

// bitWriter fills each byte from its lowest bit.
type bitWriter struct {
	out     []byte
	pending uint64
	count   int
}

func (w *bitWriter) write(c code) {
	w.pending |= uint64(c.bits) << w.count
	w.count += c.count
	if w.count >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))
		w.pending, w.count = w.pending>>32, w.count-32
	}
}

func (w *bitWriter) finish() []byte {
	for ; w.count > 0; w.count -= 8 {
		w.out, w.pending = append(w.out, byte(w.pending)), w.pending>>8
	}
	return w.out
}

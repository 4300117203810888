package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

func hashOf(b []byte) string {
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:])
}

// playlist is either kind of HLS playlist, with its URLs resolved to paths.
type playlist struct {
	Listing
	init, sound string // paths
	paths       []string
	begins      []float64 // seconds before each entry
}

var ticketed = regexp.MustCompile(`#EXT-X-CONTENT-STEERING.*\n|(?:viewer/(\w+/index\.m3u8))?\?v=[\w-]+`)

// withoutTicket takes out of a multivariant playlist what may differ between viewers.
// The witness's players thus carry no ticket, and must be served all the same.
func withoutTicket(body []byte) []byte { return ticketed.ReplaceAll(body, []byte("$1")) }

func parsePlaylist(at string, body []byte) playlist {
	p := playlist{Listing: Listing{InOrder: true}}
	var length float64
	var variants bool
	for line := range strings.Lines(string(body)) {
		line = strings.TrimSpace(line)
		tag, value, _ := strings.Cut(line, ":")
		switch {
		case tag == "#EXTINF":
			length, _ = strconv.ParseFloat(strings.Split(value, ",")[0], 64)
		case tag == "#EXT-X-MAP":
			p.init = path.Join(path.Dir(at), strings.Trim(strings.TrimPrefix(value, "URI="), `"`))
		case tag == "#EXT-X-MEDIA" && strings.Contains(value, "TYPE=AUDIO") && p.sound == "":
			_, uri, _ := strings.Cut(value, `URI="`)
			uri, _, _ = strings.Cut(uri, `"`)
			p.sound = path.Join(path.Dir(at), uri)
		case tag == "#EXT-X-STREAM-INF":
			variants = true
		case tag == "#EXT-X-ENDLIST":
			p.Ended = true
		case variants && slices.Contains(p.paths, path.Join(path.Dir(at), line)): // a rung comes once for each group of sound
		case line != "" && line[0] != '#':
			p.InOrder = p.InOrder && line == strconv.Itoa(p.Entries)+".m4s"
			p.paths, p.begins = append(p.paths, path.Join(path.Dir(at), line)), append(p.begins, p.Seconds)
			p.Entries++
			p.Seconds += length
		}
	}
	if variants {
		p.InOrder = p.Entries <= len(renditions) && !slices.ContainsFunc(renditions[:p.Entries], func(r string) bool {
			return !slices.ContainsFunc(p.paths, func(list string) bool { return strings.HasSuffix(list, "/"+r+"/index.m3u8") })
		})
	}
	return p
}

// renditionOf reads the path of a media playlist.
func renditionOf(list string) string { return path.Base(path.Dir(list)) }

// fullBox returns the version of the first MP4 box of this name, and n bytes after its flags.
func fullBox(b []byte, name string, n int) (version byte, payload []byte) {
	_, rest, _ := bytes.Cut(b, []byte(name))
	if len(rest) < 4+n {
		return 0, nil
	}
	return rest[0], rest[4:]
}

// timescale returns the ticks a second of an initialization segment's first track, or 0.
func timescale(init []byte) uint32 {
	version, payload := fullBox(init, "mdhd", 20)
	switch {
	case payload == nil:
		return 0
	case version == 1:
		return binary.BigEndian.Uint32(payload[16:])
	}
	return binary.BigEndian.Uint32(payload[8:])
}

// firstTime returns the decode time of a segment's first sample in seconds, or -1.
func firstTime(segment []byte, scale uint32) float64 {
	version, payload := fullBox(segment, "tfdt", 8)
	switch {
	case payload == nil || scale == 0:
		return -1
	case version == 1:
		return float64(binary.BigEndian.Uint64(payload)) / float64(scale)
	}
	return float64(binary.BigEndian.Uint32(payload)) / float64(scale)
}

// carve finds segments in any file without knowing how the store frames them. It returns the hash of
// each run of one or two moof and mdat pairs, since a segment is one or two fragments.
func carve(file []byte) []string {
	var hashes []string
	for from := 4; from < len(file); from += 4 {
		skip := bytes.Index(file[from:], []byte("moof"))
		if skip < 0 {
			break
		}
		from += skip
		begin := from - 4
		for end, pairs := begin, 0; pairs < 2; pairs++ {
			end = boxEnd(file, boxEnd(file, end, "moof"), "mdat")
			if end < 0 {
				break
			}
			hashes = append(hashes, hashOf(file[begin:end]))
		}
	}
	return hashes
}

// boxEnd returns the end of the box at this offset, or -1 if it has another name or is cut short.
func boxEnd(file []byte, at int, name string) int {
	if at < 0 || at+8 > len(file) || string(file[at+4:at+8]) != name {
		return -1
	}
	size := int(binary.BigEndian.Uint32(file[at:]))
	if size < 8 || at+size > len(file) {
		return -1
	}
	return at + size
}

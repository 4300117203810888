//go:build libav

package demux

import (
	"time"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

// DolbyFrameTime is how long a frame of AC-3 or E-AC-3 lasts, of the kind that can be passed through.
const DolbyFrameTime = 32 * time.Millisecond

// DolbyHeader describes a frame of AC-3 or E-AC-3 with five full channels at 48 kHz. See ETSI TS 102 366.
type DolbyHeader struct {
	Enhanced bool
	Bytes    int
	HasLFE   bool
	Objects  int    // of Atmos
	Config   string // the content of its dac3 or dec3 box
}

// Bitrate is in bits a second.
func (h DolbyHeader) Bitrate() int {
	return int(time.Duration(8*h.Bytes) * time.Second / DolbyFrameTime)
}

var ac3Kilobits = []int{32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640}

// ReadDolby reports whether a packet is exactly one such frame.
func ReadDolby(packet []byte) (h DolbyHeader, ok bool) {
	const lastAC3Version, fiveChannels, sixBlocks = 10, 7, 3
	if len(packet) < 8 || packet[0] != 0x0b || packet[1] != 0x77 {
		return h, false
	}
	is48kHz := packet[4]>>6 == 0
	version := packet[5] >> 3
	if version <= lastAC3Version {
		rateCode, service, lfe := packet[4]&0x3f>>1, packet[5]&7, packet[6]&1
		if int(rateCode) >= len(ac3Kilobits) {
			return h, false
		}
		h = DolbyHeader{Bytes: 4 * ac3Kilobits[rateCode], HasLFE: lfe == 1}
		h.Config = string([]byte{version<<1 | service>>2, service<<6 | fiveChannels<<3 | lfe<<2 | rateCode>>3, rateCode << 5})
		return h, is48kHz && packet[6]>>5 == fiveChannels && h.Bytes == len(packet)
	}
	lfe := packet[4] & 1
	h = DolbyHeader{Enhanced: true, Bytes: 2 * (int(packet[2]&7)<<8 + int(packet[3]) + 1), HasLFE: lfe == 1}
	kilobits := h.Bitrate() / 1000
	h.Config = string([]byte{byte(kilobits >> 5), byte(kilobits << 3), version << 1, fiveChannels<<1 | lfe, 0})
	h.Objects = atmosObjects(packet, h.HasLFE)
	if h.Objects > 0 {
		h.Config += string([]byte{1, byte(h.Objects)})
	}
	isFirstIndependent := packet[2]&0x78 == 0
	hasUsualShape := packet[4]>>4&3 == sixBlocks && packet[4]>>1&7 == fiveChannels
	return h, is48kHz && isFirstIndependent && hasUsualShape && h.Bytes == len(packet)
}

// Dolby is what a scan learns of a stream of AC-3 or E-AC-3.
type Dolby struct {
	DolbyHeader               // of its first frame that ReadDolby takes, if it has any
	First       time.Duration // that frame's time
	// Odd counts the packets that have another header, or that don't lie a whole number of frames from the first.
	Odd int
	// Crowded says that some packet has the time of the one before.
	Crowded bool
	last    time.Duration
}

// IsDolby reports whether the stream is AC-3 or E-AC-3.
func (t *Track) IsDolby() bool { return t.Codec == "ac3" || t.Codec == "eac3" }

func (t *Track) noteDolby(p *libav.Packet) {
	const tolerance = DolbyFrameTime / 4
	d := &t.Dolby
	header, ok := ReadDolby(p.Data())
	if ok && d.Bytes == 0 {
		d.DolbyHeader, d.First = header, p.Time()
	}
	since := p.Time() - d.First
	if !ok || header != d.DolbyHeader || (since-since.Round(DolbyFrameTime)).Abs() > tolerance {
		d.Odd++
	}
	if t.Packets > 1 && (p.Time()-d.last).Abs() <= tolerance {
		d.Crowded = true
	}
	d.last = p.Time()
}

// Package flv reads the H.264 and AAC packets that ffmpeg writes as FLV: of its containers,
// the simplest that streams through a pipe.
package flv

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
)

// Packet is a picture, an AAC frame, or the configuration that precedes them.
type Packet struct {
	Data   []byte
	Config bool // Data is an AVCDecoderConfigurationRecord or an AudioSpecificConfig
	Key    bool
}

const (
	audioTag = 8
	videoTag = 9

	endOfSequence = 2
)

var errMalformed = errors.New("malformed FLV")

// Packets yields the packets of a stream, and stops after the first error.
func Packets(r io.Reader) iter.Seq2[Packet, error] {
	return func(yield func(Packet, error) bool) {
		in := bufio.NewReader(r)
		var header [9 + 4]byte // with the size of the tag before the first
		if _, err := io.ReadFull(in, header[:]); errors.Is(err, io.EOF) {
			return
		} else if err != nil || string(header[:3]) != "FLV" {
			yield(Packet{}, errMalformed)
			return
		}
		for {
			if _, err := in.Peek(1); errors.Is(err, io.EOF) {
				return
			}
			packet, ok, err := readTag(in)
			if err != nil {
				yield(Packet{}, fmt.Errorf("%w: %w", errMalformed, err))
				return
			}
			if ok && !yield(packet, nil) {
				return
			}
		}
	}
}

func readTag(in io.Reader) (_ Packet, isPacket bool, _ error) {
	var header [11]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return Packet{}, false, err
	}
	size := binary.BigEndian.Uint32(header[:]) & 0xffffff // after the kind
	body := make([]byte, size+4)                          // the tag's size follows it
	if _, err := io.ReadFull(in, body); err != nil {
		return Packet{}, false, err
	}
	body = body[:size]
	switch {
	case header[0] == audioTag && size >= 2:
		return Packet{Data: body[2:], Config: body[1] == 0, Key: true}, true, nil
	case header[0] == videoTag && size >= 5 && body[1] != endOfSequence:
		return Packet{Data: body[5:], Config: body[1] == 0, Key: body[0]>>4 == 1}, true, nil
	}
	return Packet{}, false, nil
}

// ParameterSets takes the one SPS and the one PPS from an AVCDecoderConfigurationRecord.
func ParameterSets(config []byte) (sps, pps []byte, err error) {
	rest := config[min(5, len(config)):]
	var sets [2][]byte
	for i := range sets {
		if len(rest) < 3 || rest[0]&0x1f != 1 {
			return nil, nil, errMalformed
		}
		end := 3 + int(binary.BigEndian.Uint16(rest[1:]))
		if end > len(rest) || end < 3+2 {
			return nil, nil, errMalformed
		}
		sets[i], rest = rest[3:end], rest[end:]
	}
	return sets[0], sets[1], nil
}

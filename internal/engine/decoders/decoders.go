//go:build libav

// Package decoders puts the usual decoders through fixed samples, so that an update or a faulty machine that
// changes what they give is noticed before it makes a segment.
package decoders

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

var (
	//go:embed exact.mkv
	exact []byte
	//go:embed inexact.mkv
	inexact []byte
	//go:embed named.mkv
	named []byte
)

// answers begin the SHA-256 of each stream of exact, as raw video.
var answers = []string{"3df447f742a52652", "d0547bf19aaa03b1", "4ea4d399c224ded8", "12b33f464e3d1679", "1d51d170b51dc177", "4672c4fbab04ff1e"}

// Check tests the codecs whose standards fix every bit of a picture. A decoder that is missing gives no wrong ones.
func Check() error {
	for stream, answer := range answers {
		codec, pictures, err := decode(exact, stream, "")
		if err != nil {
			return err
		}
		if len(pictures) > 0 && fmt.Sprintf("%.8x", sha256.Sum256(pictures)) != answer {
			return fmt.Errorf("the decoder of %s gives wrong pictures: this machine or its FFmpeg is faulty", codec)
		}
	}
	return nil
}

// SelfTest writes what comes of the codecs whose decoders may rightly differ, in how they round.
func SelfTest(w io.Writer) error {
	for stream := 0; ; stream++ {
		_, decoded, err := decode(inexact, stream, "")
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = w.Write(decoded) // it is a hash
	}
}

// NamedTest writes what comes of the decoders that a recipe may ask for by name. One that is missing gives nothing.
func NamedTest(w io.Writer) error {
	for stream, name := range []string{"libopenjpeg", "libvpx", "libvpx-vp9"} {
		_, decoded, err := decode(named, stream, name)
		if err != nil {
			return err
		}
		_, _ = w.Write(decoded) // it is a hash
	}
	return nil
}

// decode gives all that comes of a stream, or io.EOF if the file has no such stream.
func decode(file []byte, stream int, decoderName string) (codec string, decoded []byte, _ error) {
	in, err := libav.Open(bytes.NewReader(file), int64(len(file)), "matroska", nil)
	if err != nil {
		return "", nil, err
	}
	defer in.Close()
	if stream >= in.Count() {
		return "", nil, io.EOF
	}
	s := in.Stream(stream)
	if s.Kind == libav.Audio {
		defer libav.Portable()()
	}
	decoder, err := in.NamedDecoder(decoderName, stream, 1, nil, nil)
	if err != nil {
		return s.Codec, nil, starved()
	}
	defer decoder.Close()
	take := func(f *libav.Frame) {
		defer f.Free()
		if s.Kind == libav.Video {
			decoded = append(decoded, f.Pixels()...)
			return
		}
		samples := make([]float32, f.Samples())
		f.Floats(0, samples)
		decoded, _ = binary.Append(decoded, binary.BigEndian, samples) // their size is fixed
	}
	for p, err := in.Read(); err == nil; p, err = in.Read() {
		if p.Stream == stream {
			_ = decoder.Decode(p, take) // what is lost shows in the result
		}
		p.Free()
	}
	_ = decoder.Decode(nil, take)
	return s.Codec, decoded, starved()
}

// starved keeps a shortage of memory from passing for another decoder.
func starved() error {
	if libav.Starved() {
		return libav.ErrMemory
	}
	return nil
}

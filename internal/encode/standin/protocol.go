package standin

import (
	"encoding/binary"
	"fmt"
	"io"
)

// A node and its child exchange frames of eight-byte words over pipes. The first word is the
// version: a child started after the binary was replaced may be newer than its node.
const protocolVersion = 1

// order starts a run, or with Width 0 stops it. A child keeps nothing between runs.
type order struct {
	Run     uint64
	Width   uint64 // slots, which set the price
	Threads uint64
	// Background is 1 when the child must first drop to the lowest OS priority, for good.
	Background uint64
	Work       work
	From       progress
}

func (o *order) words() []*uint64 {
	return []*uint64{&o.Run, &o.Width, &o.Threads, &o.Background, &o.Work.Seed, &o.Work.Iterations, &o.From.Chunks, &o.From.Fold}
}

// report tells how far a run has come.
type report struct {
	Run      uint64
	Last     uint64 // 1 when the run has finished or stopped
	Progress progress
}

func (r *report) words() []*uint64 {
	return []*uint64{&r.Run, &r.Last, &r.Progress.Chunks, &r.Progress.Fold}
}

func appendFrame(b []byte, words []*uint64) []byte {
	b = binary.BigEndian.AppendUint64(b, protocolVersion)
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, *w)
	}
	return b
}

func readFrame(r io.Reader, words []*uint64) error {
	frame := make([]byte, 8+8*len(words))
	if _, err := io.ReadFull(r, frame); err != nil {
		return err
	}
	if version := binary.BigEndian.Uint64(frame); version != protocolVersion {
		return fmt.Errorf("encoder protocol version %d, want %d: restart the node", version, protocolVersion)
	}
	for i, w := range words {
		*w = binary.BigEndian.Uint64(frame[8+8*i:])
	}
	return nil
}

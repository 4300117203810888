// Package wire is what a node and a wick-encoder say to each other, over the encoder's standard
// input and output.
//
// The encoder greets the node, and then does one job at a time. Until it is done, it asks the node
// for the source's bytes: it is never told where they lie. An operator may keep an encoder for
// years, so fields are only ever added.
package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
)

// Version changes only if an older encoder could no longer be used.
const Version = 1

// Limits on what an encoder may ask for or send at once.
const (
	MaxRead    = 4 << 20
	maxMessage = 256 << 20
)

// Job is what the node asks for. If it has no plan, it is a probe.
type Job struct {
	// Source is the same for two jobs only if they read the same content by the same recipe.
	Source string `cbor:"1,keyasint"`
	Size   int64  `cbor:"2,keyasint"` // of the source
	Width  int    `cbor:"3,keyasint"` // the slots that the job starts with

	Plan  *media.Plan `cbor:"4,keyasint,omitempty"` // of its source, it has only the recipe
	Index uint32      `cbor:"5,keyasint,omitempty"`
	// Goals are the parts to make: one of audio or subtitles, or any of video, from one decode.
	Goals []Goal `cbor:"7,keyasint,omitempty"`

	// Sidecars are all the subtitle files beside the source for a probe, and else the track's own.
	Sidecars []recipe.Sidecar `cbor:"8,keyasint,omitempty"`
	// Whole asks for all the cues of a sidecar's track, as well as the segment.
	Whole bool `cbor:"20,keyasint,omitempty"`

	// Reserve, if set, is all that is asked: to touch so many bytes of heap, for later jobs.
	Reserve int `cbor:"9,keyasint,omitempty"`

	// TestsForm, if set, is all that is asked: to fail unless the process makes that prepared form.
	TestsForm media.Form `cbor:"60,keyasint,omitempty"`

	// Reads is the newest version of recipe that the node can read. Only a probe needs it.
	Reads int `cbor:"10,keyasint,omitempty"`
	// Options are those of a probe.
	Options recipe.Options `cbor:"30,keyasint,omitzero"`
	// Thorough has an encoder of 0.4 or earlier read all of a file that it would only sample. Later ones always do.
	Thorough bool `cbor:"11,keyasint,omitempty"`

	// Addition, if set, has a probe plan the source as further tracks of a film.
	Addition *Addition `cbor:"40,keyasint,omitempty"`

	// Stills, if set, takes the place of Goals.
	Stills *Stills `cbor:"50,keyasint,omitempty"`
}

// Addition is a file of audio or subtitles, and the film that it is for.
type Addition struct {
	Film   *media.Plan    `cbor:"1,keyasint"` // of its source, it has only the recipe
	File   recipe.Sidecar `cbor:"2,keyasint"` // has its Text if IsText
	IsText bool           `cbor:"3,keyasint,omitempty"`
	// MustFit refuses audio that is not about as long as the film. Nobody has said that it belongs to it.
	MustFit bool `cbor:"4,keyasint,omitempty"`
}

// Goal is a part of the job's segment. All of a job's are in one form.
type Goal struct {
	Rendition media.Rendition `cbor:"1,keyasint"`
	Part      int             `cbor:"2,keyasint"`
}

// Span gives a goal's frames.
func (j *Job) Span(g Goal) media.Span {
	return j.Plan.Part(media.Key{Rendition: g.Rendition, Index: j.Index}, g.Part)
}

// EndsSegment reports whether the goals include the last part of their segment.
func (j *Job) EndsSegment() bool {
	return slices.ContainsFunc(j.Goals, func(g Goal) bool {
		return g.Part == j.Plan.Parts(media.Key{Rendition: g.Rendition, Index: j.Index})-1
	})
}

// Message is what an encoder sends. One field is set.
type Message struct {
	Hello *Hello `cbor:"1,keyasint,omitempty"`
	// Read is answered with a byte that is 1 if the read worked, and then with the bytes.
	Read     *Range  `cbor:"2,keyasint,omitempty"`
	Prefetch *Range  `cbor:"3,keyasint,omitempty"`
	Done     *Result `cbor:"4,keyasint,omitempty"`
}

// Hello names the builds of the very process that sends it, which has just tested itself.
type Hello struct {
	Version int      `cbor:"1,keyasint"`
	Build   string   `cbor:"2,keyasint"`           // for the oldest version of recipe, which any node reads
	Newer   []string `cbor:"3,keyasint,omitempty"` // for each later one, in order
	// Confined says that the encoder has entered the sandbox. Those before release 0.5 must be started in one.
	Confined bool `cbor:"4,keyasint,omitempty"`
	// KnowsForms says that it heeds a job's TestsForm.
	KnowsForms bool `cbor:"60,keyasint,omitempty"`
}

// Range is some bytes of the source.
type Range struct {
	_              struct{} `cbor:",toarray"`
	Offset, Length int64
}

// Result ends a job.
type Result struct {
	Error string `cbor:"1,keyasint,omitempty"`
	Fault bool   `cbor:"2,keyasint,omitempty"`  // the error lies in the source
	Unmet bool   `cbor:"80,keyasint,omitempty"` // it is an encode.Unmet too

	Outputs []Output `cbor:"3,keyasint,omitempty"` // one for each goal
	// KeepsDecoder says that the next segment would need no lead-in in this process. Older encoders don't say.
	KeepsDecoder bool `cbor:"6,keyasint,omitempty"`

	Plan  *media.Plan `cbor:"4,keyasint,omitempty"` // of a probe
	Notes []string    `cbor:"5,keyasint,omitempty"` // of a probe, or of flaws in a part that the probe missed

	Whole bool       `cbor:"20,keyasint,omitempty"` // the job's was heeded
	Cues  cue.Packed `cbor:"21,keyasint,omitempty"`
}

// Output is a part of a segment. It also goes between nodes, on its way to be joined.
type Output struct {
	Rendition media.Rendition `cbor:"1,keyasint"`
	First     uint32          `cbor:"2,keyasint"` // the part's first frame
	Samples   []fmp4.Sample   `cbor:"3,keyasint,omitempty"`
	Text      []byte          `cbor:"4,keyasint,omitempty"`
}

// Conn is one end of the conversation.
type Conn struct {
	in  *bufio.Reader
	out io.Writer
}

// NewConn returns a Conn on two pipes.
func NewConn(in io.Reader, out io.Writer) *Conn { return &Conn{bufio.NewReader(in), out} }

// Send sends a Job or a Message.
func (c *Conn) Send(value any) error {
	body, err := cbor.Marshal(value)
	if err == nil {
		_, err = c.out.Write(append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(body)), uint32(len(body))), body...))
	}
	return err
}

// Receive reads a Job or a Message.
func (c *Conn) Receive(value any) error {
	var size uint32
	if err := binary.Read(c.in, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.in, body); err != nil {
		return err
	}
	return codec.Unmarshal(body, value)
}

// ErrRead says that the node could not read the source. It knows why.
var ErrRead = errors.New("the source could not be read")

// ReadAt is an encoder's way to read the source.
func (c *Conn) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		piece := p[n:min(len(p), n+MaxRead)]
		if err := c.Send(Message{Read: &Range{Offset: offset + int64(n), Length: int64(len(piece))}}); err != nil {
			return n, err
		}
		if worked, err := c.in.ReadByte(); err != nil || worked != 1 {
			return n, errors.Join(ErrRead, err)
		}
		if _, err := io.ReadFull(c.in, piece); err != nil {
			return n, err
		}
		n += len(piece)
	}
	return n, nil
}

// Answer is the node's reply to a Read. It returns the buffer, which it may have grown, for the next.
func (c *Conn) Answer(source io.ReaderAt, r Range, buffer []byte) ([]byte, error) {
	if r.Offset < 0 || r.Length < 0 || r.Length > MaxRead {
		return buffer, fmt.Errorf("a read of %d bytes at %d is out of bounds", r.Length, r.Offset)
	}
	if int64(len(buffer)) <= r.Length {
		buffer = make([]byte, 1+r.Length)
	}
	reply := buffer[:1+r.Length]
	reply[0] = 1
	if n, _ := source.ReadAt(reply[1:], r.Offset); int64(n) < r.Length {
		reply = append(reply[:0], 0)
	}
	_, err := c.out.Write(reply)
	return buffer, err
}

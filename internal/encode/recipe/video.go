package recipe

import "time"

// Video says how the source's pictures become the title's frames.
type Video struct {
	First time.Duration `cbor:"1,keyasint,omitempty"` // the first picture that decodes
	Last  time.Duration `cbor:"2,keyasint"`
	GOP   time.Duration `cbor:"3,keyasint,omitempty"` // the longest time between keyframes, as far as is known
	Clock Clock         `cbor:"4,keyasint,omitempty"`
	// Lag is by how much a decoder makes pictures late, where the container does not allow for it.
	Lag        time.Duration `cbor:"5,keyasint,omitempty"`
	Reordering int           `cbor:"6,keyasint,omitempty"` // the same in pictures, in any container
	// Every is how many of the source's pictures fall in one frame, if more than one.
	Every int `cbor:"7,keyasint,omitempty"`

	Scan Scan `cbor:"8,keyasint,omitempty"`
	// FilmBefore is how many frames before the title's first the cycles of a Telecine are counted from.
	FilmBefore int `cbor:"70,keyasint,omitempty"`
	// Order overrules the pictures' own marks of interlacing, where those were found to be wrong.
	Order FieldOrder `cbor:"9,keyasint,omitempty"`

	Crop Crop `cbor:"10,keyasint,omitzero"`
	// PixelShape, if set, overrules the codec's. It is a width and a height.
	PixelShape  [2]int      `cbor:"11,keyasint,omitzero"`
	Orientation Orientation `cbor:"12,keyasint,omitempty"`
	// Shape is that of the title's frame. A picture of another gets bars.
	Shape [2]int `cbor:"13,keyasint"`

	Assumed Colour `cbor:"14,keyasint"` // the container's labels, for a picture that has none
	Output  Colour `cbor:"15,keyasint"`

	// NeedsFreshDecoder says that a decoder may give other pictures if it has come a long way, so none is kept.
	NeedsFreshDecoder bool `cbor:"16,keyasint,omitempty"`

	// Step is the usual time between pictures.
	Step time.Duration `cbor:"19,keyasint"`

	Tuning Tuning `cbor:"20,keyasint,omitempty"`
	// Steered says that some parts were never measured, so that each must watch its own size.
	Steered bool `cbor:"21,keyasint,omitempty"`

	// Regular says that nearly all pictures come a Step apart, so that a longer pause may be a lost one.
	Regular bool `cbor:"22,keyasint,omitempty"`

	// Decoder names the one to use, where libavcodec's usual one would give wrong pictures.
	Decoder string `cbor:"30,keyasint,omitempty"`
	// OldX264 is the build of x264 whose mistakes the decoder must allow for. Only the stream's first picture names it.
	OldX264 int `cbor:"80,keyasint,omitempty"`
	// Format is FFmpeg's name for the samples, where the stream does not tell its decoder what they are.
	Format string `cbor:"34,keyasint,omitempty"`
	// Fields says whether the decoder gives single fields, which must be woven into pictures.
	Fields Fields `cbor:"31,keyasint,omitempty"`
	// Matched says that an interlaced picture may hold film, whose frames are shown whole, or be marked in the wrong order.
	Matched bool `cbor:"35,keyasint,omitempty"`
	// Eye is the half of each picture that is shown, if the video is stereoscopic.
	Eye Eye `cbor:"32,keyasint,omitempty"`
	// Levels overrules what the decoder or the scaler would take the range of the samples to be.
	Levels Levels `cbor:"36,keyasint,omitempty"`
	// Alpha says that pictures are laid over black, as far as they are transparent.
	Alpha bool `cbor:"33,keyasint,omitempty"`
	// Unfiltered says that the decoder leaves out the loop filter of each picture that no other refers to.
	Unfiltered bool `cbor:"60,keyasint,omitempty"`

	// The rest only says what an encode will take.
	Bytes  int           `cbor:"17,keyasint"` // of the largest picture, decoded
	Decode time.Duration `cbor:"18,keyasint"` // the CPU time to decode a second
}

// Tuning names the settings of the encoder.
type Tuning uint8

// The tunings.
const (
	Tapered   Tuning = iota // that of version 2, whose pictures get coarser towards a part's end
	Even                    // all pictures are about as fine
	Flat                    // for drawings and text
	Scrolling               // Flat, for text that would leave traces as it moves
)

// Clock says where a picture's time comes from.
type Clock uint8

// The clocks.
const (
	Stamped     Clock = iota // each packet says when it is shown
	PartStamped              // some do, and the rest are shown as the decoder gives them out
	Unstamped                // what they say is wrong, so all are shown as the decoder gives them out
)

// Scan says what becomes of interlaced pictures.
type Scan uint8

// The ways to treat them.
const (
	FramePerPicture Scan = iota // each gives one frame
	FramePerField               // each gives two
	Telecine                    // every five give back the four frames of film that they were made of
)

// FieldOrder says which field of an interlaced picture comes first.
type FieldOrder uint8

// The orders.
const (
	AsMarked FieldOrder = iota
	TopFirst
	BottomFirst
)

// Fields says how a stream codes the two fields of an interlaced picture.
type Fields uint8

// The ways to code them.
const (
	Together     Fields = iota // the decoder gives both in one picture
	MarkedTop                  // a picture that is marked as interlaced is one field, as in HEVC; each pair begins with a top one
	MarkedBottom               // the same, and each pair begins with a bottom one
	PairedTop                  // each packet holds two codestreams of JPEG 2000, the top field's first
	PairedBottom               // the same, the bottom field's first
)

// Marked reports whether each field has a packet and a time of its own.
func (f Fields) Marked() bool { return f == MarkedTop || f == MarkedBottom }

// Paired reports whether two fields share a packet.
func (f Fields) Paired() bool { return f == PairedTop || f == PairedBottom }

// TopFirst reports whether the first field of each pair is the top one.
func (f Fields) TopFirst() bool { return f == MarkedTop || f == PairedTop }

// Levels says which values stand for black and white.
type Levels uint8

// The ranges.
const (
	AsLabelled  Levels = iota // and full in pictures without colour, whatever their label
	FullRange                 // only the container says so
	LimitedGrey               // a picture without colour has the limited range that its label says
	LimitedRGB                // and so has one in RGB, which is otherwise full
)

// Eye is the part of a picture that holds the left eye's view.
type Eye uint8

// The parts.
const (
	WholePicture Eye = iota
	LeftHalf
	RightHalf
	UpperHalf
	LowerHalf
)

// Crop is how much of each edge the container hides, in pixels.
type Crop struct {
	_                        struct{} `cbor:",toarray"`
	Left, Top, Right, Bottom int
}

// Orientation is the steps that set a picture upright, in the order below.
type Orientation uint8

// The steps of a Turn.
const (
	Transpose Orientation = 1 << iota
	MirrorAcross
	MirrorDown
)

// Colour is a colour system, as the numbers of ITU-T H.273.
type Colour struct {
	_                           struct{} `cbor:",toarray"`
	Matrix, Primaries, Transfer int
}

// Scene is some frames that are too hard for a rung's bitrate at its own quantizer.
type Scene struct {
	_            struct{} `cbor:",toarray"`
	First, Count uint32
	Steps        []uint8 // by which each rung is coarser there
}

// MaxScenes bounds a title's scenes to about 1.5 KB.
const MaxScenes = 128

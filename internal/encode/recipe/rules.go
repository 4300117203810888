package recipe

// Rules are the ways in which the engine reads the same fields differently for each version. No other
// code asks what version a recipe has.
type Rules struct {
	Decoding Decoding
	Scaler   Scaler
	Cues     Cues
	Ending   Ending
	// Declared says that a sidecar may give its own language. Otherwise only its name does.
	Declared bool
	// KeepsMatrices says that a picture of MPEG-2 which loads a quantizer matrix always goes to the decoder.
	KeepsMatrices bool
	// Stitchable says that subtitles and stills stay in step when an advertisement is stitched in: a cue is split at an
	// ad break, and the playlists of stills begin an entry there.
	Stitchable bool
	// ExactPlaylists says that its playlists are as offer.Offer.Exact describes.
	ExactPlaylists bool
}

// rules has a row for each version. None may change once it is released.
var rules = [Version + 1]Rules{
	2:  {Decoding: Trusting, Cues: NearbyCues, Ending: Overhanging},
	3:  {Decoding: Trusting, Cues: ListedCues, Ending: Overhanging, Declared: true},
	4:  {Decoding: Wary, Cues: TimedCues, Ending: Flush, Declared: true},
	5:  {Decoding: Wary, Scaler: OwnScaler, Cues: ComposedCues, Ending: Flush, Declared: true},
	6:  {Decoding: Wary, Scaler: OwnScaler, Cues: ComposedCues, Ending: Flush, Declared: true},
	7:  {Decoding: Wary, Scaler: OwnScaler, Cues: WholeCues, Ending: Flush, Declared: true, KeepsMatrices: true},
	8:  {Decoding: Wary, Scaler: OwnScaler, Cues: PaintedCues, Ending: Flush, Declared: true, KeepsMatrices: true},
	9:  {Decoding: Wary, Scaler: OwnScaler, Cues: CorrectedCues, Ending: Flush, Declared: true, KeepsMatrices: true},
	10: {Decoding: Wary, Scaler: OwnScaler, Cues: CorrectedCues, Ending: Flush, Declared: true, KeepsMatrices: true, Stitchable: true, ExactPlaylists: true},
}

// Rules gives those of the recipe's version.
func (r *Recipe) Rules() Rules { return rules[r.Version] }

// Decoding says when pictures are taken to be the same by any way in.
type Decoding uint8

// The ways to decode.
const (
	// Trusting believes every keyframe, and knows damage only by a few words of a decoder's.
	Trusting Decoding = iota
	// Wary checks each way in, heeds every sign of damage, and lets no picture show what its memory held.
	Wary
)

// Scaler says what resizes pictures.
type Scaler uint8

// The scalers.
const (
	Swscale   Scaler = iota
	OwnScaler        // package scale for planes of YCbCr, and swscale for any other layout
)

// Cues says how subtitles are found and timed.
type Cues uint8

// The ways to read them.
const (
	NearbyCues Cues = iota // a stream's are looked for near their pictures
	ListedCues             // the recipe leads to them
	TimedCues              // as ListedCues, and each pair of bytes in SCC takes a frame
	// ComposedCues is as TimedCues, but follows the specification of TTML, finds the rate of SCC, keeps a repeated
	// sign in captions, reads EBU STL, and gives forced cues a track.
	ComposedCues
	// WholeCues is as ComposedCues, but loses no text to brackets in SubViewer, a stray tag in TTML, or a shared row or
	// a long-set mode in captions. It names each line with a bad time, and shifts a forced file as it does any other.
	WholeCues
	// PaintedCues is as WholeCues, but draws captions itself, with their backspaces and all of a painted row. It
	// reads SAMI's <SYNC Start=5000/>.
	PaintedCues
	// CorrectedCues is as PaintedCues, but captions may correct letters and move a roll-up, and every segment has the
	// rows that a flip brings back.
	CorrectedCues
)

// Ending says how long the last frame of audio lasts.
type Ending uint8

// The endings.
const (
	Overhanging Ending = iota // as long as any other
	Flush                     // until the picture ends, or dash.js may stop before the media does, and never end
)

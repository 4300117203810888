package media

// Origin says what a track of audio or subtitles is made of, so that it can be known in a later delivery.
type Origin struct {
	Kind Kind `cbor:"1,keyasint"`
	// Path is that of its file, seen from the master. It is empty for the master's own tracks.
	Path string `cbor:"2,keyasint,omitempty"`
	// Content is a hash of the file, or of the cues of a file of subtitles.
	Content string `cbor:"3,keyasint,omitempty"`
	// Streams tells it from the file's other mixes or texts. All formats of one mix have the same.
	Streams string      `cbor:"4,keyasint,omitempty"`
	Format  AudioFormat `cbor:"5,keyasint,omitempty"`
	// Alone says that it is its file's only mix or text, so that the file's name stands for it.
	Alone bool `cbor:"6,keyasint,omitempty"`
	Tag   Tag  `cbor:"7,keyasint,omitzero"`
	// Language is the one that viewers were told, which may be an operator's.
	Language string `cbor:"8,keyasint,omitempty"`
}

// AudioFormat tells the tracks of one mix apart. A mix lists them in this order, and a removal takes the later ones too.
type AudioFormat uint8

// The formats. Subtitles count as Plain.
const (
	Plain    AudioFormat = iota // mono or stereo
	Surround                    // 5.1
	Passed                      // AC-3 that is passed through
)

// Tag is what a file, or its name, says of a track.
type Tag struct {
	Language string `cbor:"1,keyasint,omitempty"`
	Role     Role   `cbor:"2,keyasint,omitempty"`
}

// Removals are the tracks that an operator has taken out of a title. They never expire.
type Removals struct {
	Tracks []Origin `cbor:"1,keyasint,omitempty"`
	// Unrecorded has the kinds of which a release up to cluster version 6 may have removed a track with no record.
	Unrecorded []Kind `cbor:"2,keyasint,omitempty"`
}

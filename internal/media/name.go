package media

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"
)

// Caches keep a segment for a year, and a cluster can lose its ledger and then give a title's id, or a revision's
// number, to other media. So nothing that is cached or stored goes by those. A track is named by a hash of all
// that makes its bytes, as in "film~k3v7q2m4x6b5n7rt", and a revision by a hash of its list of tracks.
//
// A name leaves out whatever is measured or may move: prices, and the source's place, time and ETag. Importing the
// same file again therefore finds the copies that it had. A salt gives the same inputs a new name, where the old
// one was deleted or its bytes are not wanted.
//
// Tracks that share a name are stored and deleted together. A stand-in's rungs do, and so do all tracks of a
// revision from release 0.4 or older, whose name is that revision's id.
//
// No hash here may ever change.

const hashLength = 16 // characters

var hashEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Hashed reports whether the id is the hashed name of a track or of a revision.
func (id TitleID) Hashed() bool {
	_, hash, _ := strings.Cut(string(id), revisionMark)
	return len(hash) == hashLength
}

// nameInputs gathers what a name stands for. Each text goes in with its length, so no two lists read alike.
type nameInputs []byte

func (in nameInputs) texts(texts ...string) nameInputs {
	for _, text := range texts {
		in = append(in.numbers(uint64(len(text))), text...)
	}
	return in
}

func (in nameInputs) numbers(numbers ...uint64) nameInputs {
	for _, n := range numbers {
		in = binary.AppendUvarint(in, n)
	}
	return in
}

func (in nameInputs) flag(set bool) nameInputs {
	if set {
		return in.numbers(1)
	}
	return in.numbers(0)
}

func (in nameInputs) name(title TitleID) TitleID {
	sum := sha256.Sum256(in)
	return title.Base() + revisionMark + TitleID(hashEncoding.EncodeToString(sum[:hashLength*5/8]))
}

// commonInputs begins each name with what all tracks of a revision share.
func (t *Title) commonInputs(purpose string) nameInputs {
	p := &t.Plan
	in := make(nameInputs, 0, 160).texts(purpose, string(t.ID.Base()))
	for _, cue := range p.Cues {
		in = in.numbers(0, uint64(cue)) // no timescale is 0
	}
	return in.numbers(uint64(p.Timescale), uint64(p.FrameTicks), uint64(p.Frames), uint64(p.SegmentFrames), uint64(p.PartFrames))
}

// NewName is the name that one of the revision's tracks earns by its Inputs.
func (t *Title) NewName(track *Track, salt string) TitleID {
	in := t.commonInputs("track").texts(t.Plan.BuildOf(track), track.Rendition.String(), track.Inputs, salt)
	return in.name(t.ID)
}

// NameOf is the name under which one of the revision's tracks is stored and served.
func (t *Title) NameOf(track *Track) TitleID {
	switch {
	case track.ID != "":
		return track.ID
	case t.Plan.Named && t.Plan.StandIn != nil:
		in := t.commonInputs("stand-in").texts(t.Plan.Build, t.Plan.Salt)
		return in.numbers(math.Float64bits(t.Plan.StandIn.BytesScale)).name(t.ID)
	}
	return t.ID
}

// Key names a segment of one of the revision's tracks.
func (t *Title) Key(r Rendition, index uint32) Key {
	return Key{Title: t.NameOf(t.Plan.Whole().Track(r)), Rendition: r, Index: index}
}

// Names lists the names of the revision's tracks, each once.
func (t *Title) Names() (names []TitleID) {
	if len(t.Plan.Listed) == 0 {
		return []TitleID{t.NameOf(&ladderTracks[0])}
	}
	for i := range t.Plan.Listed {
		if name := t.NameOf(&t.Plan.Listed[i]); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Content is the revision's own hashed name, which stands for its playlists. It does not depend on the number of
// a Named revision. The tracks of an older one are not named by their bytes, so its source and recipe count too.
func (t *Title) Content() TitleID {
	p := &t.Plan
	in := t.commonInputs("revision").texts(p.Salt)
	tracks := p.Tracks()
	for i := range tracks {
		track := &tracks[i]
		in = in.texts(string(t.NameOf(track)), track.Rendition.String(), track.Language, track.Name)
		in = in.numbers(uint64(track.Role)).flag(track.Default).flag(track.Forced)
	}
	switch {
	case p.Named:
	case p.Source != nil:
		in = in.texts(p.Build, withoutStamp(p.Source.Fingerprint), string(p.Source.Recipe))
	case p.StandIn != nil:
		in = in.texts(p.Build).numbers(math.Float64bits(p.StandIn.BytesScale))
	}
	return in.name(t.ID)
}

// BuildOf names the encoder version that makes one of the plan's tracks.
func (p *Plan) BuildOf(track *Track) string {
	if track.File == 0 {
		return p.BuildFor(track.Rendition)
	}
	return track.Rendition.Form().Build(p.Files[track.File-1].Build)
}

// OfFile is the plan that an encoder needs for the tracks of one file: it has that file as its only source, and
// lists only those tracks. A ladder may be spread over several files, so all that asks for rungs goes by Whole.
func (p *Plan) OfFile(file uint8) *Plan {
	if len(p.Files) == 0 {
		return p
	}
	own := *p
	own.Files, own.Listed, own.whole = nil, nil, p
	if file > 0 {
		own.Build, own.Source, own.StandIn = p.Files[file-1].Build, &p.Files[file-1].Source, nil
	}
	for _, track := range p.Listed {
		if track.File == file {
			track.File = 0
			own.Listed = append(own.Listed, track)
		}
	}
	return &own
}

// Whole is the revision's plan, even if this one is that of a single file.
func (p *Plan) Whole() *Plan { return cmp.Or(p.whole, p) }

// OfTrack is what a key with the name of one of the revision's tracks leads to: the plan of that track's file.
func (t *Title) OfTrack(r Rendition) *Title {
	own, whole := *t, t.Plan.Whole()
	track := whole.Track(r)
	own.ID, own.Plan = t.NameOf(track), *whole.OfFile(track.File)
	return &own
}

// InEachRung yields a segment of video in every rung of the revision that has its form. A segment of another track has only itself.
func (p *Plan) InEachRung(key Key) iter.Seq[Key] { return p.Whole().InEachListedRung(key) }

// InEachListedRung is InEachRung within the plan of one file, whose rungs can share a decode.
func (p *Plan) InEachListedRung(key Key) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		if key.Rendition.Kind() != Video {
			yield(key)
			return
		}
		for _, rung := range p.listedRungs() {
			if key.Rendition.IsPrepared() && !rung.isPreparable() {
				continue
			}
			other := Key{Title: rung.ID, Rendition: rung.Rendition.In(key.Rendition.Form()), Index: key.Index}
			if rung.ID == "" { // the rungs share a name
				other.Title = key.Title
			}
			if !yield(other) {
				return
			}
		}
	}
}

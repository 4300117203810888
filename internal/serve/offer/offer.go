// Package offer lists what a player can choose from in a title, for the writers of HLS and DASH.
//
// Playlists never change, so neither may what this package makes of a plan.
package offer

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// Track is one choice. Its Name is one line that no other track of its kind has, and its Language
// is a well-formed tag or empty.
type Track struct {
	media.Track
	media.Variant
	// Folder is the URL of the folder that holds its rendition's, relative to the playlist. It is empty, or ends in a slash.
	Folder string
	// Key is nil unless the track is encrypted.
	Key *drm.Key
}

// Offer is a title's tracks by kind. Exactly one track of sound is the default, if there is any
// sound, and at most one of subtitles. The video may be several Ladders, each from its lowest rung up.
type Offer struct {
	Plan                    *media.Plan
	Video, Sound, Subtitles []Track
	Edition                 media.Edition
	Scheme                  cenc.Scheme // empty unless the title is protected
	Stills                  *Track      // the rung whose thumbnails and I-frames are listed, if any are
	// Exact has a manifest give each track's own times, Dolby's channels by their layout, and the sizes of video sets. It
	// also has a protected title's playlist claim nothing of HDCP. A title of an earlier recipe keeps its text.
	Exact bool
	// ForBrowser says that the player may be hls.js.
	ForBrowser bool
	// Ticket, if set, makes the playlists one viewer's own.
	Ticket string
	// Steered has that viewer's player poll for its cap. DASH leaves that out, since dash.js fails on a relative URL for it.
	Steered bool
	// Caps, if set, are listed in its playlist as pathways. Otherwise the player clones one for each cap that it gets.
	Caps []media.Rendition
	// LowestFirst asks that viewer's player to begin with the lowest rung.
	LowestFirst bool

	// replaced is the StillsRung of the quick ladder, if a prepared one has taken its place.
	replaced *Track
}

// TicketParameter has a viewer's ticket in the query of a URL. Caches ignore queries, so viewers still share segments.
const TicketParameter = "v"

// SteeringName is the file, beside a multivariant playlist, that a player polls for its cap.
const SteeringName = "steering.json"

// Query is the end of a URL that carries a ticket, or nothing if there is none.
func Query(ticket string) string {
	if ticket == "" {
		return ""
	}
	return "?" + TicketParameter + "=" + ticket
}

// Encoder describes the tracks of video and audio.
type Encoder interface {
	Variant(*media.Plan, media.Rendition) (media.Variant, error)
}

var languageTag = regexp.MustCompile(`^[A-Za-z]{1,8}(-[A-Za-z0-9]{1,8})*$`)

// FolderOf is the URL of the folder of a revision or of a track's name, relative to any other of the same title.
func FolderOf(id media.TitleID) string { return "../" + url.PathEscape(string(id)) + "/" }

// Of lists a revision's tracks with the video that media.Plan.Offered gives for some tiers.
func Of(title *media.Title, encoder Encoder, tiers int) (o Offer, _ error) {
	plan := title.Plan.Whole()
	o.Plan = plan
	lists := [...]*[]Track{media.Video: &o.Video, media.Audio: &o.Sound, media.Subtitles: &o.Subtitles}
	for _, listed := range slices.Concat(plan.Offered(tiers), plan.Tracks()[len(plan.Rungs()):]) {
		t, err := describe(title, encoder, listed)
		if err != nil {
			return o, err
		}
		kind := listed.Rendition.Kind()
		*lists[kind] = append(*lists[kind], t)
	}
	name(o.Sound, "Sound")
	name(o.Subtitles, "Subtitles")
	o.Edition, o.Exact = o.Video[0].Edition, o.Video[0].ExactPlaylists
	if o.Edition != media.OneGroup {
		for _, tracks := range [][]Track{o.Sound, o.Subtitles} {
			for i := range tracks {
				tracks[i].Language = cmp.Or(tracks[i].Language, "und")
			}
		}
	}
	if chooseDefault(o.Sound) < 0 && len(o.Sound) > 0 {
		o.Sound[max(0, slices.IndexFunc(o.Sound, func(t Track) bool { return t.Role == media.Main && t.Channels <= 2 }))].Default = true
	}
	chooseDefault(o.Subtitles)
	return o, nil
}

func describe(title *media.Title, encoder Encoder, listed media.Track) (t Track, err error) {
	plan := title.Plan.Whole()
	t.Track = listed
	if listed.Rendition.Kind() != media.Subtitles {
		t.Variant, err = encoder.Variant(plan.OfFile(t.File), t.Rendition)
		if err != nil {
			return t, fmt.Errorf("describe %s: %w", t.Rendition, err)
		}
	}
	if plan.Named {
		t.Folder = FolderOf(title.NameOf(&listed))
	}
	t.Timescale, t.FrameRate = cmp.Or(t.Timescale, plan.Timescale), cmp.Or(t.FrameRate, plan.FrameRate())
	if !languageTag.MatchString(t.Language) {
		t.Language = ""
	}
	return t, nil
}

// all lists every track, for a change to each.
func (o *Offer) all() (all []*Track) {
	for _, tracks := range [][]Track{o.Video, o.Sound, o.Subtitles} {
		for i := range tracks {
			all = append(all, &tracks[i])
		}
	}
	if o.replaced != nil {
		all = append(all, o.replaced)
	}
	return all
}

// MoveTo has every track's URL name a folder. ffmpeg resolves a manifest's URLs against the one that it was
// given, and not the one to which that redirects, so only these lead it to another revision.
func (o *Offer) MoveTo(folder string) {
	for _, t := range o.all() {
		t.Folder = cmp.Or(t.Folder, folder)
	}
}

// chooseDefault keeps one of the tracks that are marked as the default, and gives its place or -1.
// It prefers stereo, which every device plays.
func chooseDefault(tracks []Track) (chosen int) {
	chosen = slices.IndexFunc(tracks, func(t Track) bool { return t.Default && t.Channels <= 2 })
	if chosen < 0 {
		chosen = slices.IndexFunc(tracks, func(t Track) bool { return t.Default })
	}
	for i := range tracks {
		tracks[i].Default = i == chosen
	}
	return chosen
}

// name gives each track a name of its own, adding to the user's only what tells it from another.
func name(tracks []Track, kind string) {
	for i := range tracks {
		tracks[i].Name = cmp.Or(oneLine(tracks[i].Name), tracks[i].Language, kind)
	}
	for _, detail := range []func(Track) string{language, role, layout, codec} {
		before := slices.Clone(tracks)
		for i, t := range before {
			if detail(t) != "" && slices.ContainsFunc(before, func(other Track) bool { return other.Name == t.Name && detail(other) != detail(t) }) {
				tracks[i].Name += " (" + detail(t) + ")"
			}
		}
	}
	taken := map[string]bool{}
	for i, t := range tracks {
		for n := 2; taken[tracks[i].Name]; n++ {
			tracks[i].Name = fmt.Sprintf("%s %d", t.Name, n)
		}
		taken[tracks[i].Name] = true
	}
}

func language(t Track) string { return t.Language }

func role(t Track) string {
	if t.Forced {
		return "forced"
	}
	return map[media.Role]string{media.Commentary: "commentary", media.Description: "described", media.Captions: "captions", media.Dub: "dubbed"}[t.Role]
}

func layout(t Track) string {
	if t.Channels <= 2 {
		return ""
	}
	return cmp.Or(map[int]string{6: "5.1", 8: "7.1"}[t.Channels], fmt.Sprint(t.Channels, " channels"))
}

func codec(t Track) string { return map[string]string{"ac-3": "AC-3", "ec-3": "E-AC-3"}[t.Codecs] }

// oneLine makes a user's text fit for any playlist: valid, composed, and without controls.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(norm.NFC.String(strings.ToValidUTF8(text, "\uFFFD")), func(r rune) bool {
		return unicode.IsSpace(r) || unicode.IsControl(r) || r == 0xFFFE || r == 0xFFFF
	}), " ")
}

package origin

import (
	"cmp"
	"context"
	"errors"
	"image"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/stills"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// A still lies in the folder of the rung that it is made from. So whatever closes that rung to a viewer closes its
// stills too: a takedown, new keys, a hold or a cap of the height.

const (
	// stillWait is how long a request waits for its still.
	stillWait = 10 * time.Second
	// stillsPerAddress is how many stills one address can have in line, so that it can't keep others waiting for long.
	stillsPerAddress = 8
)

var (
	jpegType = []string{"image/jpeg"}
	// posterLimit bounds the poster that poster.jpg leads to.
	posterLimit = signing.Terms{MaxHeight: 1080}

	errBadPoster   = newRefusal("bad_request", `t must be a number of seconds within the title, and size must be "small" if it is given`, "")
	errNoStill     = newRefusal("not_found", "the title has no such still", "")
	errStillsBusy  = newRefusal("stills_busy", "the still was not ready in time, since playback goes first", "2")
	errStillFailed = newRefusal("encode_failed", "the still can't be made from the title's source; the log has the cause", "")
)

func (x *exchange) serveStills() error {
	if !x.cfg.Stills.Makes(&x.title.Plan) {
		return errNoStill
	}
	if !x.file.Kind.IsOfTitle() {
		return x.serveRungsStills()
	}
	tracks, err := x.offer(0)
	if err != nil {
		return err
	}
	// ffmpeg and several web players resolve a list's URLs against the one that they asked for, and not the one
	// to which that redirects. So each URL names its folder.
	tracks.MoveTo(offer.FolderOf(x.title.ID))
	switch x.file.Kind {
	case hls.PosterEntrance:
		return x.redirectToPoster(tracks)
	case hls.ThumbnailsEntrance:
		x.redirect(x.lastingFolder() + hls.File{Kind: hls.Thumbnails}.Name())
	default:
		rung := tracks.StillsRung()
		text := func() []byte {
			return stills.TilesOf(tracks.Plan, rung.Variant).WebVTT(func(sheet uint32) string { return hls.StillURL(rung, hls.Sheet, sheet) })
		}
		x.sendPlaylist(textType, media.Sum(text()), writerOf(text))
	}
	return nil
}

// redirectToPoster shows the title a tenth of the way in, unless the query gives a time.
func (x *exchange) redirectToPoster(tracks offer.Offer) error {
	query, length := x.r.URL.Query(), tracks.Plan.Length()
	at := length / 10
	if query.Has("t") {
		seconds, err := strconv.ParseFloat(query.Get("t"), 64)
		isWithin := seconds >= 0 && seconds <= length.Seconds()
		if err != nil || !isWithin {
			return errBadPoster
		}
		at = time.Duration(seconds * float64(time.Second))
	}
	if query.Has("size") && query.Get("size") != "small" {
		return errBadPoster
	}
	frame := stills.FrameAt(tracks.Plan, at)
	if query.Has("size") || x.keys != nil {
		x.redirect(hls.StillURL(tracks.StillsRung(), hls.SmallPoster, frame))
		return nil
	}
	largest := &tracks.Video[0]
	for i, rung := range tracks.Video {
		if posterLimit.Allows(rung.Width, rung.Height) {
			largest = &tracks.Video[i]
		}
	}
	x.redirect(hls.StillURL(largest, hls.Poster, frame))
	return nil
}

func (x *exchange) serveRungsStills() (err error) {
	rung := stills.Rung{Track: x.title, Rendition: x.file.Key.Rendition}
	rung.Variant, err = x.cfg.Encoder.Variant(&x.title.Plan, rung.Rendition)
	if err != nil {
		return err
	}
	if !x.hasStill(rung) {
		return errNoStill
	}
	var text func() []byte
	switch x.file.Kind {
	case hls.SheetPlaylist:
		text = func() []byte { return hls.Sheets(rung.Tiles()) }
	case hls.IFramePlaylist:
		text = func() []byte {
			return hls.IFrames(stills.IFramePlan(&x.title.Plan, rung.Variant), x.keys.KeyOf(rung.Rendition, rung.Variant))
		}
	default:
		return x.sendStill(rung)
	}
	x.sendPlaylist(playlistType, media.Sum(text()), writerOf(text))
	return nil
}

// hasStill reports whether a rung has the requested file. A JPEG can't be encrypted, so a protected title has only
// small ones.
func (x *exchange) hasStill(rung stills.Rung) bool {
	plan, index := &x.title.Plan, x.file.Key.Index
	switch x.file.Kind {
	case hls.IFramePlaylist, hls.IFrame:
		isEncoded := plan.Source != nil && !plan.Track(rung.Rendition).Copied
		return isEncoded && index < stills.IFramePlan(plan, rung.Variant).Segments()
	case hls.Poster:
		return x.keys == nil && index < plan.Frames
	case hls.SmallPoster:
		return index < plan.Frames
	}
	return rung.Tiles().Has(index)
}

func (x *exchange) sendStill(rung stills.Rung) error {
	still, err := x.makeStill(rung, x.arrived)
	if err := cmp.Or(x.permitAgain(false), refusalOfStill(err)); err != nil {
		return err
	}
	contentType := jpegType
	if x.file.Kind == hls.IFrame {
		contentType = mp4Types[media.Video]
	}
	x.sendRemade(contentType, immutable, still, func() (*buffer.Buffer, error) { return x.makeStill(rung, time.Now()) })
	return nil
}

// makeStill gives the bytes that are sent, within stillWait of the time at which they were asked for.
func (x *exchange) makeStill(rung stills.Rung, asked time.Time) (*buffer.Buffer, error) {
	ctx, cancel := context.WithDeadline(x.r.Context(), asked.Add(stillWait))
	defer cancel()
	leave, err := x.stillsInLine.take(ctx, x.cfg.Limits.viewer(x.r), x.file, 1)
	if err != nil {
		return nil, err
	}
	defer leave()
	var still []byte
	switch index := x.file.Key.Index; x.file.Kind {
	case hls.Sheet:
		still, err = x.cfg.Stills.Sheet(ctx, rung, index)
	case hls.IFrame:
		still, err = x.cfg.Stills.IFrame(ctx, rung, index)
		if err == nil {
			return x.encrypt(buffer.Of(still))
		}
	case hls.Poster:
		still, err = x.cfg.Stills.Poster(ctx, rung, index, image.Pt(rung.Variant.Width, rung.Variant.Height))
	default:
		still, err = x.cfg.Stills.Poster(ctx, rung, index, rung.Tiles().Size)
	}
	return buffer.Of(still), err
}

func refusalOfStill(err error) error {
	switch {
	case errors.Is(err, encode.ErrNoStills):
		return errNoStill
	case errors.Is(err, encode.ErrSource):
		return errors.Join(errStillFailed, err)
	case errors.Is(err, encode.ErrSourceUnavailable):
		return errors.Join(errNoSource, err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return errStillsBusy
	}
	return err
}

package origin

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

// serveMultivariant serves a multivariant playlist or a DASH manifest.
//
// A path that asks for the whole ladder (Rungs is 0) is where new viewers are admitted. One who is admitted to only
// the lower rungs is redirected to a path that names their number. That path asks admission nothing, so caches may
// keep its reply unless it carries a ticket.
func (x *exchange) serveMultivariant() error {
	if err := x.readFilter(); err != nil {
		return err
	}
	if !x.title.Plan.Named && x.title.ID != x.file.Key.Title { // its playlists work only in its own folder
		x.redirect(x.multivariantOf(x.title.ID) + x.filter.Query(x.ticket.text))
		return nil
	}
	tiers := x.file.Rungs
	var prepared []offer.Prepared
	if tiers == 0 {
		x.w.Header().Set(hls.RevisionHeader, strconv.Itoa(x.title.ID.Revision()))
		prepared = x.filter.Ladders(x.cfg.Ladders.InReach(x.title))
		admitted, err := x.admit(replacesQuick(prepared))
		if err := cmp.Or(x.permitAgain(true), err); err != nil {
			return err
		}
		if x.title.Plan.Shortens(admitted) && !replacesQuick(prepared) { // a short ladder would take encodes, and that takes none
			x.redirect(x.shortLadder(admitted))
			return nil
		}
		for _, ladder := range prepared {
			x.metrics.prepared.WithLabelValues(ladder.Form.String()).Inc()
		}
	}
	tracks, err := x.offer(tiers, prepared...)
	if err != nil {
		return err
	}
	contentType, write := playlistType, hls.Master
	if x.file.Kind == hls.Manifest {
		contentType, write = manifestType, dash.Manifest
	}
	if x.file.Based {
		tracks.MoveTo(offer.FolderOf(x.title.ID))
	}
	if tiers == 0 {
		tracks.LowestFirst = x.startsSlowly(tracks)
		x.guessFirstSegments(tracks)
	}
	text := func() []byte { return write(tracks) }
	if tiers == 0 || x.file.Ticketed {
		if !x.filter.HidesStills() {
			tracks.ListStills() // their names may change, so no lasting playlist has them
		}
		tracks.ForBrowser = fromBrowser(x.r)
		tracks.Ticket, tracks.Steered = x.ticket.text, x.maySteer(tracks)
		tracks.Caps = capsToList(tracks)
		if x.ticket.text != "" { // an app that has followed the redirect to a short ladder sees only this reply
			x.w.Header().Set(ticket.Header, x.ticket.text)
		}
		x.sendViewersPlaylist(contentType, writerOf(text), x.playlists.zip)
		return nil
	}
	x.sendPlaylist(contentType, media.Sum(text()), writerOf(text))
	return nil
}

// offer lists the revision's tracks as the request may have them.
func (x *exchange) offer(tiers int, prepared ...offer.Prepared) (offer.Offer, error) {
	tracks, err := offer.Of(x.title, x.cfg.Encoder, tiers)
	if err == nil {
		err = tracks.Prepare(x.title, x.cfg.Encoder, prepared)
	}
	if err == nil {
		err = x.capLadder(&tracks)
	}
	if err == nil {
		err = x.applyFilter(&tracks)
	}
	if err == nil && x.keys != nil {
		tracks.Protect(x.title.ID, x.keys)
	}
	return tracks, err
}

// lastingFolder is the relative URL of the revision's folder whose files never change.
func (x *exchange) lastingFolder() string {
	name := x.title.ID
	if x.title.Plan.Named {
		name = x.title.Content()
	}
	return offer.Tagged(offer.FolderOf(name), x.keys)
}

// shortLadder is the relative URL of the requested playlist or manifest, with only so many tiers of video.
func (x *exchange) shortLadder(tiers int) string {
	file := hls.File{Kind: x.file.Kind, Rungs: tiers, Ticketed: x.ticket.text != "" || x.filter.IsSet()}
	query := x.filter.Query(x.ticket.text)
	if x.title.Plan.Named || x.keys != nil {
		return x.lastingFolder() + file.Name() + query
	}
	file.Based = x.file.Based
	return file.Name() + query
}

// redirect leads to a relative path, which keeps the signature of a signed URL and the prefix of a proxy.
func (x *exchange) redirect(to string) { x.redirectWith(http.StatusFound, to) }

func (x *exchange) redirectWith(status int, to string) {
	x.w.Header().Set("Location", to)
	x.w.Header()["Cache-Control"] = neverStore
	limitSendTime(x.w, 0)
	x.logReply(status)
	x.w.WriteHeader(status)
}

func (x *exchange) serveInit() (err error) {
	if x.isEncrypted() {
		return x.serveEncryptedInit()
	}
	var init []byte
	rendition := x.file.Key.Rendition
	if rendition.Kind() == media.Subtitles {
		init = dash.SubtitlesInit()
	} else {
		init, err = x.cfg.Encoder.Init(&x.title.Plan, rendition)
	}
	if err != nil {
		return fmt.Errorf("write the init segment: %w", err)
	}
	x.send(newFile(mp4Types[rendition.Kind()], immutable, init))
	return nil
}

// segmentFile gives a saved segment in the form that the request's path names.
func (x *exchange) segmentFile(digest media.Digest, saved body) (file, error) {
	kind := x.file.Key.Rendition.Kind()
	switch {
	case kind != media.Subtitles:
		return file{mp4Types[kind], immutable, x.sentDigest(digest), saved}, nil
	case x.file.Kind == hls.Segment:
		return file{textType, immutable, digest, saved}, nil
	}
	text, err := io.ReadAll(saved.reader())
	if err != nil {
		return file{}, err
	}
	boxed, err := dash.BoxSubtitles(&x.title.Plan, x.file.Key.Index, text)
	if err != nil {
		return file{}, err
	}
	content, hash := body{boxed: boxed}, sha256.New()
	_, err = io.Copy(hash, content.reader())
	return file{mp4Types[kind], immutable, media.Digest(hash.Sum(nil)), content}, err
}

// multivariantOf is the relative URL of the requested playlist or manifest in another revision. A manifest that is reached
// from another folder must name its own.
func (x *exchange) multivariantOf(id media.TitleID) string {
	file := x.file
	file.Based = file.Kind == hls.Manifest
	return offer.FolderOf(id) + file.Name()
}

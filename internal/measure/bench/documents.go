package bench

import (
	"cmp"
	"context"
	"net/url"
	"path"
	"strings"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	entryFile    = "master.m3u8"
	maxRedirects = 4
)

// A document is a playlist and where it came from.
type document struct {
	*playlist.Playlist
	base *url.URL
}

// resolve turns a playlist's URI into a path, which is good on any node.
func (d document) resolve(uri string) string {
	if !strings.ContainsAny(uri, "/:%?#") && !strings.HasPrefix(uri, ".") {
		path := d.base.EscapedPath()
		return path[:strings.LastIndexByte(path, '/')+1] + uri
	}
	if u, err := d.base.Parse(uri); err == nil {
		return u.RequestURI()
	}
	return "/" + uri
}

// parsed keys the cache of playlists.
type parsed struct {
	body media.Digest
	kind record.DocumentKind
}

// enter loads the title's multivariant playlist, wherever the redirects lead: to a newer revision, a shorter ladder or both.
// It reports whether a refusal came from admission.
func (l *lane) enter(ctx context.Context) (turnedAway bool, err error) {
	at := &url.URL{Path: "/titles/" + string(l.title.id) + "/" + entryFile}
	revision := 0
	for redirects := 0; redirects <= maxRedirects; redirects++ {
		admission := path.Base(at.Path) == entryFile
		got, err := l.get(ctx, request{path: at.RequestURI(), admission: admission})
		if err != nil {
			return admission, err
		}
		revision = cmp.Or(got.revision, revision)
		if got.location != nil {
			at = at.ResolveReference(got.location)
			continue
		}
		l.revision = media.TitleID(path.Base(path.Dir(at.Path)))
		if revision != 0 {
			l.revision = l.revision.At(revision)
		}
		master, err := l.read(got, at, "", record.Multivariant, 0)
		if err == nil && redirects == 0 && l.lacksRungs(ctx, master) {
			err = l.fault(record.BadPlaylist, at.Path, "it has a short ladder, and no redirect led to it")
		}
		if err != nil {
			return false, err
		}
		l.master = master
		if master.Steering != "" && !l.script.ticketless(l.number) && !l.kind().Unsteered {
			poller := &lane{viewer: l.viewer, node: l.node}
			l.steering.Go(func() { poller.followSteering(ctx, master) })
		}
		return false, nil
	}
	return false, l.fault(record.BadRedirect, at.Path, "the redirects do not end")
}

// lacksRungs reports whether a multivariant playlist leaves out part of its title's ladder.
// Only one with fewer rungs than the standard ladder is held against the catalogue, and only once.
func (l *lane) lacksRungs(ctx context.Context, master document) bool {
	if len(master.Variants) >= len(media.Ladder) {
		return false
	}
	_, checked := l.ladders.LoadOrStore(l.revision, true)
	if checked {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	listed, _ := l.balancer.other(nil).api.StaleTitle(ctx, l.revision.Exact()) // a failure proves nothing
	rungs := 0
	for name := range listed.Saved {
		r, err := media.ParseRendition(name)
		if err == nil && r.Kind() == media.Video && r != media.RLite && r != media.RSource {
			rungs++
		}
	}
	return len(master.Variants) < rungs
}

// tiers counts the tiers that a multivariant playlist offers. A short ladder is named for its top, as in
// master-480p.m3u8, and may list the source's own pictures above that.
func (d document) tiers() int {
	file := path.Base(d.base.Path)
	if file == entryFile {
		return media.Tiers
	}
	name := strings.TrimSuffix(file[strings.LastIndexByte(file, '-')+1:], ".m3u8")
	top, err := media.ParseRendition(name)
	if err != nil || top.Kind() != media.Video {
		top = d.Variants[len(d.Variants)-1].Video.Rendition
	}
	return top.Tier() + 1
}

// open loads what a player needs before a track's segments, unless it has it.
func (l *lane) open(ctx context.Context, t playlist.Track) (document, error) {
	at, steered, err := l.locate(t)
	if err != nil {
		return document{}, l.fault(record.BadPlaylist, l.master.base.Path, err.Error())
	}
	if list, ok := l.tracks[at.RequestURI()]; ok {
		return list, nil
	}
	got, err := l.get(ctx, request{path: at.RequestURI()})
	if err != nil {
		return document{}, err
	}
	list, err := l.read(got, at, steered, record.MediaPlaylist, t.Rendition)
	if err != nil {
		return document{}, err
	}
	if listed := list.RenditionOr(t.Rendition); steered != "" && listed.Tier() > t.Rendition.Tier() {
		return document{}, l.fault(record.BadSteering, at.Path, "it lists "+listed.String())
	}
	initAt := list.resolve(list.Init)
	got, err = l.get(ctx, request{path: initAt})
	if err != nil {
		return document{}, err
	}
	initAt, _, _ = strings.Cut(initAt, "?")
	l.log.document(record.Document{
		Kind: record.Init, Title: l.revision, Rendition: list.RenditionOr(t.Rendition),
		Path: initAt, Content: record.FingerprintOf(got.digest), Node: l.node.number,
	})
	l.tracks[at.RequestURI()] = list
	return list, nil
}

// read parses a playlist and logs it. Each query that steering adds makes another document of it, and so does each
// choice of prepared ladders.
func (l *lane) read(got reply, at *url.URL, steered string, kind record.DocumentKind, r media.Rendition) (document, error) {
	list, known := l.playlists.Get(parsed{got.digest, kind})
	if !known {
		var err error
		list, err = playlist.Parse(got.body, kind)
		if err != nil {
			return document{}, l.fault(record.BadPlaylist, at.Path, err.Error())
		}
		l.playlists.Add(parsed{got.digest, kind}, list)
	}
	if list.Prepared != 0 {
		steered = "prepared=" + list.Prepared.String()
	}
	l.log.document(record.Document{
		Kind: kind, Title: l.revision, Rendition: r, Path: strings.TrimSuffix(at.Path+"?"+steered, "?"),
		Content: list.Listing, Entries: uint32(list.Len()), Node: l.node.number,
	})
	return document{list, at}, nil
}

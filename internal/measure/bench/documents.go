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
		master, err := l.read(got, at, record.Multivariant, 0)
		if err == nil && redirects == 0 && len(master.Variants) < len(media.Ladder) {
			err = l.fault(record.BadPlaylist, at.Path, "it has a short ladder, and no redirect led to it")
		}
		if err == nil {
			l.master = master
		}
		return false, err
	}
	return false, l.fault(record.BadRedirect, at.Path, "the redirects do not end")
}

// open loads what a player needs before a track's segments, unless it has it.
func (l *lane) open(ctx context.Context, t playlist.Track) (document, error) {
	if list, ok := l.tracks[t.Rendition]; ok {
		return list, nil
	}
	at, err := url.Parse(l.master.resolve(t.URI))
	if err != nil {
		return document{}, l.fault(record.BadPlaylist, l.master.base.Path, err.Error())
	}
	got, err := l.get(ctx, request{path: at.RequestURI()})
	if err != nil {
		return document{}, err
	}
	list, err := l.read(got, at, record.MediaPlaylist, t.Rendition)
	if err != nil {
		return document{}, err
	}
	initAt := list.resolve(list.Init)
	if got, err = l.get(ctx, request{path: initAt}); err != nil {
		return document{}, err
	}
	initAt, _, _ = strings.Cut(initAt, "?")
	l.log.document(record.Document{
		Kind: record.Init, Title: l.revision, Rendition: t.Rendition, Path: initAt, Content: record.FingerprintOf(got.digest), Node: l.node.number,
	})
	l.tracks[t.Rendition] = list
	return list, nil
}

// read parses a playlist and logs it.
func (l *lane) read(got reply, at *url.URL, kind record.DocumentKind, r media.Rendition) (document, error) {
	list, known := l.playlists.Get(parsed{got.digest, kind})
	if !known {
		var err error
		if list, err = playlist.Parse(got.body, kind); err != nil {
			return document{}, l.fault(record.BadPlaylist, at.Path, err.Error())
		}
		l.playlists.Add(parsed{got.digest, kind}, list)
	}
	l.log.document(record.Document{
		Kind: kind, Title: l.revision, Rendition: r, Path: at.Path, Content: list.Listing, Entries: uint32(list.Len()), Node: l.node.number,
	})
	return document{list, at}, nil
}

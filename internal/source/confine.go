package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/wick-cluster/wick/internal/bucket"
)

// Prefixes are folders, each a path or a URL, to which an import can be confined. A prefix always
// ends at a slash, so a source's sidecars lie wherever it does.
type Prefixes []string

// ErrOutside refuses a location that is not below any of the prefixes.
var ErrOutside = errors.New("a token for titles may import only from below the nodes' --source-prefix, with no \"..\" and no link or redirect that leads out")

// Check says what is wrong with any of the prefixes.
func (p Prefixes) Check() error {
	for _, prefix := range p {
		holdsSecret := Redact(prefix) != prefix && strings.ContainsAny(prefix, "@?")
		if _, ok := placeOf(prefix); !ok || holdsSecret {
			return fmt.Errorf(`%q is not a folder: give an absolute path, or an http, https or s3 URL, with no "..", password or query`, Redact(prefix))
		}
	}
	return nil
}

// Allow judges a location by its name alone, which tells nothing of what exists. A prefix itself passes only with its slash.
func (p Prefixes) Allow(location string) error {
	at, ok := placeOf(location)
	if !ok || !slices.ContainsFunc(p, func(prefix string) bool {
		folder, ok := placeOf(prefix)
		isFolderItself := len(at) == len(folder) && strings.HasSuffix(location, "/")
		below := len(at) > len(folder) || isFolderItself
		return ok && below && slices.Equal(folder, at[:len(folder)])
	}) {
		return ErrOutside
	}
	return nil
}

// placeOf cuts a location into its store and the names below that. It fails if a store could take any of them for a way up.
func placeOf(location string) (place []string, ok bool) {
	store, path := "", location
	switch name, key, notBucket := bucket.Parse(location); {
	case filepath.IsAbs(location):
		names := strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
		return append([]string{store}, names...), !slices.Contains(names, "..")
	case notBucket == nil:
		store, path = bucket.Scheme+name, key
	default:
		u, err := url.Parse(location)
		if err != nil || !isHTTP(u) || u.Host == "" {
			return nil, false
		}
		store, path = u.Scheme+"://"+strings.ToLower(u.Host), strings.TrimPrefix(u.Path, "/")
	}
	place = []string{store}
	if path != "" {
		place = append(place, strings.Split(strings.TrimSuffix(path, "/"), "/")...)
	}
	return place, !climbs(path)
}

// climbs knows that servers differ: some decode a path twice, take a backslash for a slash, or drop what follows a semicolon.
func climbs(path string) bool {
	for escapes := strings.NewReplacer("%2e", ".", "%2f", "/", "%5c", `\`, "%3b", ";", "%25", "%"); ; {
		decoded := escapes.Replace(strings.ToLower(path))
		if decoded == path {
			return slices.Contains(strings.FieldsFunc(path, func(c rune) bool { return strings.ContainsRune(`/\;`, c) }), "..")
		}
		path = decoded
	}
}

type confinedKey struct{}

// Confine keeps the reads that are made with the context within the prefixes, through links and redirects. Nil confines nothing.
func Confine(ctx context.Context, to *Prefixes) context.Context {
	return context.WithValue(ctx, confinedKey{}, to)
}

// Confinement gives what Confine was given.
func Confinement(ctx context.Context) *Prefixes {
	to, _ := ctx.Value(confinedKey{}).(*Prefixes)
	return to
}

// confinedTo gives the prefixes that a record is to keep of a context's confinement.
func confinedTo(ctx context.Context) []string {
	if to := Confinement(ctx); to != nil {
		return *to
	}
	return nil
}

// keep confines a read to the prefixes of a source's record, if it has any. An import's own come first.
func (p Prefixes) keep(ctx context.Context) context.Context {
	if p == nil || Confinement(ctx) != nil {
		return ctx
	}
	return Confine(ctx, &p)
}

// mayFollow reports whether a read may follow a redirect.
func mayFollow(ctx context.Context, to *url.URL) bool {
	p := Confinement(ctx)
	return p == nil || p.Allow(to.String()) == nil
}

// open leaves it to os.Root to stay below a prefix, so that no link can be swapped in after a check.
// That follows no absolute link, so the path is first tried with its links resolved. It may be a prefix itself.
func (p Prefixes) open(path string) (File, error) {
	return p.openResolving(path, filepath.EvalSymlinks)
}

func (p Prefixes) openResolving(path string, resolve func(string) (string, error)) (File, error) {
	if resolved, err := resolve(path); err == nil {
		for _, prefix := range slices.Concat(p.above(resolved), p.above(path), p) { // another's mount may hang
			if folder, err := resolve(prefix); err == nil && (Prefixes{folder}).Allow(resolved+"/") == nil {
				return openBelow(folder, resolved)
			}
		}
	}
	if named := p.above(path); len(named) > 0 {
		return openBelow(named[0], path)
	}
	return nil, ErrOutside
}

// above gives the prefixes that a path lies below by its name alone.
func (p Prefixes) above(path string) Prefixes {
	return slices.DeleteFunc(slices.Clone(p), func(prefix string) bool { return Prefixes{prefix}.Allow(path+"/") != nil })
}

func openBelow(folder, path string) (File, error) {
	name, err := filepath.Rel(folder, path)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	opened, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if _, fromKernel := errors.AsType[syscall.Errno](err); err != nil && !fromKernel {
		return nil, ErrOutside
	}
	return opened, err
}

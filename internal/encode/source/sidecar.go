package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// subtitleExtensions include those of formats that wick can't read, so that an import can name such files.
var subtitleExtensions = strings.Fields(".ass .cap .dfxp .idx .itt .mcc .mks .mpl .pac .sami .sbv .scc .smi .srt .ssa .stl .sub .sup .ttml .usf .vtt .webvtt")

// vagueExtensions are of subtitles only in a name that adds something to the film's, as Film.en.xml does.
var vagueExtensions = []string{".txt", ".xml"}

// subtitleFolders may be in any case, but in a folder too vast to list only these are tried.
var subtitleFolders = []string{"Subs", "subs", "Subtitles", "subtitles", "Sub", "sub", "SUBS"}

// maxLanguageFolders bounds the listings for one of the subtitleFolders. More are named for films, not for languages.
const maxLanguageFolders = 64

func isVague(name string) bool {
	return slices.Contains(vagueExtensions, strings.ToLower(path.Ext(name)))
}

func isSubtitles(name string) bool {
	return slices.Contains(subtitleExtensions, strings.ToLower(path.Ext(name))) || isVague(name)
}

// passedOver is true of a name that is not of subtitles, or is of what macOS keeps about a file.
func passedOver(name string) bool { return !isSubtitles(name) || strings.HasPrefix(name, "._") }

// folder lists a folder, given by its path from the source's. Of a vast one it may list only the names that
// start with a prefix, and then says so.
type folder func(ctx context.Context, path, prefix string) (names []string, whole bool, _ error)

// Sidecars lists the files of subtitles that are, or may be, the source's. They lie beside it, or in a
// folder such as Subs, or in one within that which is named for the source or for a language.
// An HTTP server lists none.
func (s *Source) Sidecars() (sidecars []recipe.Sidecar, _ error) {
	var list folder
	switch at := s.known.store.(type) {
	case file:
		list = at.neighbours
	case object:
		list = at.neighbours
	default:
		return nil, nil
	}
	stem := withoutExtension(path.Base(s.known.record.Location))
	names, whole, err := list(s.ctx, ".", stem)
	if err != nil {
		return nil, err
	}
	f := film{stem: stem, extension: path.Ext(s.known.record.Location), alone: whole}
	for _, name := range names {
		if other := withoutExtension(name); IsVideo(name) && other != stem && !strings.HasPrefix(name, ".") {
			if f.alone = false; len(other) > len(stem) && strings.EqualFold(other[:len(stem)], stem) {
				f.longer = append(f.longer, other)
			}
		}
	}
	sidecars = f.among(".", names)
	subs := subtitleFolders
	if whole {
		subs = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(subtitleFolders, strings.ToLower(name)) })
	}
	for _, sub := range subs {
		inner, _, err := list(s.ctx, sub, stem)
		sidecars = append(sidecars, f.among(sub, inner)...)
		if own := path.Join(sub, stem); slices.Contains(inner, stem) {
			inner, _, err = list(s.ctx, own, "")
			for _, name := range slices.DeleteFunc(inner, passedOver) {
				if remark, named := remarkAfter(name, stem); named || !isVague(name) {
					sidecars = append(sidecars, recipe.Sidecar{Name: path.Join(own, name), Remark: remark})
				}
			}
		} else if inner = slices.DeleteFunc(inner, func(name string) bool { return !languageFolder.MatchString(name) }); len(inner) <= maxLanguageFolders {
			for _, language := range inner {
				files, _, _ := list(s.ctx, path.Join(sub, language), stem) // it may be no folder
				for _, found := range (film{stem: stem, longer: f.longer}).among(path.Join(sub, language), files) {
					found.Remark += "." + language
					sidecars = append(sidecars, found)
				}
			}
		}
		if err != nil {
			return sidecars, fmt.Errorf("%s: %w", sub, err)
		}
	}
	return sidecars, nil
}

// film is what decides whether a file is a source's.
type film struct {
	stem      string // its name, less the extension
	extension string
	alone     bool     // its folder has no other video
	longer    []string // the stems of other videos that start with its own
}

var (
	numbering      = regexp.MustCompile(`^\d+_`)
	languageFolder = regexp.MustCompile(`^\pL[\pL _()-]+$`)
)

// among picks the film's files from those of a folder.
func (f film) among(folder string, names []string) []recipe.Sidecar {
	var own, stray []recipe.Sidecar
	slices.Sort(names)
	for _, name := range names {
		// Film.Extras.en.srt is not Film.mp4's if there is a Film.Extras.mp4.
		if passedOver(name) || slices.ContainsFunc(f.longer, func(other string) bool { _, its := remarkAfter(name, other); return its }) {
			continue
		}
		if _, paired := slices.BinarySearch(names, withoutExtension(name)+".idx"); paired && path.Ext(name) == ".sub" {
			continue // it holds the pictures that the other lists
		}
		remark, named := remarkAfter(name, f.stem)
		if f.extension != "" && strings.HasPrefix(remark+".", f.extension+".") { // as in Film.mkv.srt
			remark = remark[len(f.extension):]
		}
		if isVague(name) && (!named || !strings.HasPrefix(remark, ".")) {
			continue
		}
		s := recipe.Sidecar{Name: folder + "/" + name, Remark: remark, Doubtful: !named || strings.IndexAny(remark+".", "._") != 0}
		if suffix, ok := strings.CutPrefix(name, f.stem); ok && named && folder == "." {
			s.Name = suffix
		}
		if named {
			own = append(own, s)
		} else if f.alone {
			s.Remark = numbering.ReplaceAllString(remark, "")
			stray = append(stray, s)
		}
	}
	if len(own) > 0 { // then files are named after their films here
		return own
	}
	return stray
}

func withoutExtension(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// remarkAfter gives a name less its extension, and less a stem if it starts with that as a whole word.
func remarkAfter(name, stem string) (remark string, named bool) {
	if len(name) > len(stem) && strings.EqualFold(name[:len(stem)], stem) && strings.ContainsAny(name[len(stem):][:1], "._- ([") {
		return withoutExtension(name[len(stem):]), true
	}
	return withoutExtension(name), false
}

func (f file) neighbours(ctx context.Context, folder, _ string) ([]string, bool, error) {
	names, err := onMount(ctx, f.mounts, f.path, patience, func() ([]string, error) {
		open := openFile
		if within := Confinement(ctx); within != nil { // the folder may be a link that leads out
			open = within.open
		}
		opened, err := open(path.Join(path.Dir(f.path), folder))
		if err != nil {
			return nil, f.blame(err)
		}
		defer opened.Close()
		names, err := opened.(*os.File).Readdirnames(0)
		if errors.Is(err, syscall.ENOTDIR) {
			return nil, nil
		}
		return names, f.blame(err)
	})
	return names, true, err
}

func (o object) neighbours(ctx context.Context, folder, prefix string) (names []string, whole bool, _ error) {
	const page = 1000 // what one request lists
	parent, _ := path.Split(o.key)
	if folder != "." {
		parent += folder + "/"
	}
	for _, start := range []string{"", prefix} {
		names = nil
		err := o.each(ctx, minio.ListObjectsOptions{Prefix: parent + start}, func(key string) bool {
			names = append(names, path.Base(key))
			return start != "" || len(names) < page
		})
		if err != nil {
			return nil, false, err
		}
		if whole = start == ""; len(names) < page {
			break
		}
	}
	return names, whole, nil
}

// Text is the start of a sidecar.
type Text struct {
	Data []byte
	Size int64 // of the whole file
	// Version changes with the file's content. It is empty if the store can't say yet.
	Version string
}

// Sidecar reads so many bytes of one of the source's sidecars at most. Whether it is still the one that was
// imported is for the caller to check.
func (s *Source) Sidecar(name string, most int64) (Text, error) {
	defer s.waits.begin()()
	if !isSubtitles(name) || strings.Contains(name, "/") && !filepath.IsLocal(name) { // an encoder wrote the name into the recipe
		return Text{}, lasting("%.100q is no name of a file of subtitles", name)
	}
	at, err := s.library.storeAt(siblingOf(s.known.record.Location, name))
	if err != nil {
		return Text{}, err
	}
	p, err := fetch(s.ctx, at, 0, most)
	t := Text{Data: p.data, Size: p.size}
	if p.young == 0 {
		t.Version = p.mark
	}
	return t, err
}

// Await counts some work on the source as a wait for it, during which the task's slots go to other work.
func (s *Source) Await(work func() error) error {
	defer s.waits.begin()()
	return work()
}

func siblingOf(location, name string) string {
	sibling := func(of string) string {
		if folder, _ := path.Split(of); strings.Contains(name, "/") {
			return folder + strings.TrimPrefix(name, "./")
		}
		return withoutExtension(of) + name
	}
	u, err := url.Parse(location)
	if !IsURL(location) || strings.HasPrefix(location, bucket.Scheme) || err != nil {
		return sibling(location)
	}
	u.Path, u.RawPath = sibling(u.Path), ""
	return u.String()
}

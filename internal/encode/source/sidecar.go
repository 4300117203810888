package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/label"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// subtitleExtensions include those of formats that wick can't read, so that an import can name such files.
var subtitleExtensions = strings.Fields(".ass .cap .dfxp .idx .itt .mcc .mks .mpl .pac .sami .sbv .scc .smi .srt .ssa .stl .sub .sup .ttml .usf .vtt .webvtt")

// vagueExtensions are of subtitles only in a name that adds something to the film's, as Film.en.xml does.
var vagueExtensions = []string{".txt", ".xml"}

// subtitleFolders may be in any case, but in a folder too vast to list only these are tried.
var subtitleFolders = []string{"Subs", "subs", "Subtitles", "subtitles", "Sub", "sub", "SUBS"}

// maxLanguageFolders is how many folders in one of the subtitleFolders are all listed. Among more, most are
// named for films, and only those that name a language are listed.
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

// Unread is in every note on subtitles that the store would not give.
const Unread = "it can't be read"

// Sidecars lists the files of subtitles that are, or may be, the source's. They lie beside it, or in a
// folder such as Subs, or in one within that which is named for the source or for a language.
// An HTTP server lists none. An error that matches encode.ErrSource names the folders that will
// never be listed, and comes with the files of all others. With any other error, the list is not whole.
func (s *Source) Sidecars() ([]recipe.Sidecar, error) {
	sidecars, _, err := s.SidecarsAndStrays()
	return sidecars, err
}

// SidecarsAndStrays also lists the files that only other videos in the folder keep from being the source's.
func (s *Source) SidecarsAndStrays() (sidecars, strays []recipe.Sidecar, _ error) {
	look := search{ctx: s.ctx}
	switch at := s.known.store.(type) {
	case file:
		look.folder = at.neighbours
	case object:
		look.folder = at.neighbours
	default:
		return nil, nil, nil
	}
	sidecars = look.around(path.Base(s.known.record.Location))
	return sidecars, look.strays, cmp.Or(look.failed, look.refused)
}

// search keeps every fault of its listings, so that a folder with one never passes for empty.
type search struct {
	ctx     context.Context
	folder  folder
	refused error // for good
	failed  error // for now
	strays  []recipe.Sidecar
}

func (s *search) list(folder, prefix string) (names []string, whole bool) {
	if s.failed != nil {
		return nil, true
	}
	names, whole, err := s.folder(s.ctx, folder, prefix)
	switch {
	case err == nil:
		return names, whole
	case !errors.Is(err, encode.ErrSource):
		s.failed = fmt.Errorf("list the folder %q for subtitles: %w", folder, err)
	case s.refused == nil:
		s.refused = fmt.Errorf("%q: %w", folder, err)
	default:
		s.refused = fmt.Errorf("%w; %q: %w", s.refused, folder, err)
	}
	return nil, true
}

func (s *search) around(video string) []recipe.Sidecar {
	stem := withoutExtension(video)
	names, whole := s.list(".", stem)
	f := film{stem: stem, extension: path.Ext(video), alone: whole}
	for _, name := range names {
		if other := withoutExtension(name); IsVideo(name) && other != stem && !Hidden(name) {
			f.alone, f.others = false, append(f.others, other)
			if len(other) > len(stem) && strings.EqualFold(other[:len(stem)], stem) {
				f.longer = append(f.longer, other)
			}
		}
	}
	sidecars, subs := s.pick(f, ".", names), subtitleFolders
	if whole {
		subs = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(subtitleFolders, strings.ToLower(name)) })
	}
	for _, sub := range subs {
		sidecars = append(sidecars, s.below(sub, f)...)
	}
	return sidecars
}

// fewVideos is the most that a folder of one film and its extras is taken to have beside the film.
const fewVideos = 32

// pick gives the film's files among those of a folder. If it has none, it keeps those that name only a language as strays.
func (s *search) pick(f film, folder string, names []string) []recipe.Sidecar {
	sidecars := f.among(folder, names)
	if len(sidecars) > 0 || len(f.others) == 0 || len(f.others) > fewVideos {
		return sidecars
	}
	f.alone, f.longer = true, f.others
	for _, stray := range f.among(folder, names) {
		if named := label.Named(stray.Remark); named.Language != "" && named.Name == "" {
			s.strays = append(s.strays, stray)
		}
	}
	return nil
}

// below looks in one of the subtitleFolders.
func (s *search) below(sub string, f film) []recipe.Sidecar {
	inner, _ := s.list(sub, f.stem)
	sidecars := s.pick(f, sub, inner)
	var languages []string
	for _, name := range inner {
		if strings.EqualFold(name, f.stem) {
			files, _ := s.list(path.Join(sub, name), "")
			for _, file := range slices.DeleteFunc(files, passedOver) {
				if remark, named := remarkAfter(file, f.stem); named || !isVague(file) {
					sidecars = append(sidecars, recipe.Sidecar{Name: path.Join(sub, name, file), Remark: remark})
				}
			}
		} else if languageFolder.MatchString(name) {
			languages = append(languages, name)
		}
	}
	if len(languages) > maxLanguageFolders {
		languages = slices.DeleteFunc(languages, func(name string) bool { return label.Named(name).Language == "" })
	}
	for _, language := range languages {
		files, _ := s.list(path.Join(sub, language), f.stem)
		for _, found := range (film{stem: f.stem, longer: f.longer}).among(path.Join(sub, language), files) {
			found.Remark += "." + language
			sidecars = append(sidecars, found)
		}
	}
	return sidecars
}

// Hidden reports whether a file or folder is hidden by its name. An ellipsis only starts a title.
func Hidden(name string) bool { return strings.HasPrefix(name, ".") && !strings.HasPrefix(name, "...") }

// film is what decides whether a file is a source's.
type film struct {
	stem      string // its name, less the extension
	extension string
	alone     bool     // its folder has no other video
	others    []string // the stems of the other videos
	longer    []string // those that start with its own
}

var (
	numbering      = regexp.MustCompile(`^\d+_`)
	languageFolder = regexp.MustCompile(`^\pL([\pL _()-]|[-_]\d{3}\b)+$`)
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

// NamedFor reports whether a sidecar's name starts with that of its source.
func NamedFor(location, sidecar string) bool {
	_, named := remarkAfter(path.Base(sidecar), withoutExtension(path.Base(location)))
	return named || !strings.Contains(sidecar, "/")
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
		if within := Confinement(f.within.keep(ctx)); within != nil { // the folder may be a link that leads out
			open = within.open
		}
		opened, err := open(path.Join(path.Dir(f.path), folder))
		if err != nil {
			return nil, f.blame(err)
		}
		defer opened.Close()
		names, err := opened.(*os.File).Readdirnames(0)
		slices.Sort(names) // the order of tracks must not depend on the file system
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
	err := o.each(ctx, minio.ListObjectsOptions{Prefix: parent}, func(key string) bool {
		names = append(names, path.Base(key))
		return len(names) < page || prefix == ""
	})
	if err != nil || len(names) < page || prefix == "" {
		return names, true, err
	}
	names = nil
	for _, start := range []string{prefix, strings.ToLower(prefix), strings.ToUpper(prefix), capitalized(prefix)} {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, start) }) {
			continue
		}
		err := o.each(ctx, minio.ListObjectsOptions{Prefix: parent + start}, func(key string) bool {
			names = append(names, path.Base(key))
			return true
		})
		if err != nil {
			return nil, false, err
		}
	}
	return names, false, nil
}

func capitalized(text string) string { return cases.Title(language.Und).String(text) }

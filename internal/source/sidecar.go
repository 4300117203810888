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
	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/label"
)

// kind is a sort of file that accompanies a film.
type kind struct {
	// extensions include those of formats that wick can't read, so that an import can name such files.
	extensions []string
	// vague extensions count only in a name that adds something to the film's, as Film.en.xml does,
	// or if the file is TTML. Most files such as Film.xml only describe the film.
	vague []string
	// folders may be in any case, but in a folder too vast to list only these are tried.
	folders []string
}

var (
	subtitleFiles = kind{
		extensions: strings.Fields(`.890 .ass .cap .dfxp .idx .imsc .imscr .itt .mcc .mks .mpl .pac .sami .sbv .scc .smi .srt .ssa
			.stl .sub .sup .ttml .usf .vtt .webvtt`),
		vague:   []string{".txt", ".xml"},
		folders: []string{"Subs", "subs", "Subtitles", "subtitles", "subtitle", "Sub", "sub", "SUBS", "Captions", "captions"},
	}
	audioFiles = kind{
		extensions: strings.Fields(`.aac .ac3 .aif .aiff .bwf .caf .dts .dtshd .eac3 .ec3 .flac .m4a .mka .mp2 .mp3 .oga .ogg .opus
			.thd .w64 .wav .wma`),
		folders: []string{"Audio", "audio", "Dubs", "dubs", "Dub", "dub", "Sound", "sound"},
	}
)

// maxLanguageFolders is how many folders in one of a kind's folders are all listed. Among more, most are
// named for films, and only those that name a language are listed.
const maxLanguageFolders = 64

func (k kind) isVague(name string) bool {
	return slices.Contains(k.vague, strings.ToLower(path.Ext(name)))
}

func (k kind) has(name string) bool {
	return slices.Contains(k.extensions, strings.ToLower(path.Ext(name))) || k.isVague(name)
}

// passesOver is true of a name that is of another kind, or is of what macOS keeps about a file.
func (k kind) passesOver(name string) bool { return !k.has(name) || strings.HasPrefix(name, "._") }

// describedFolder knows a name such as "Eng Subs" or "Rus Sound", and gives what it says beside the kind.
func (k kind) describedFolder(name string) (remark string, is bool) {
	words := strings.FieldsFunc(name, func(r rune) bool { return r == ' ' || r == '_' })
	others := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(k.folders, strings.ToLower(word)) })
	if len(others) == len(words) || !languageFolder.MatchString(name) {
		return "", false
	}
	remark = norm.NFC.String(strings.Join(others, " "))
	return remark, label.Named(remark).Language != ""
}

// folder lists a folder, given by its path from the source's. Of a vast one it may list only the names that
// start with a prefix, and then says so.
type folder func(ctx context.Context, path, prefix string) (names []string, whole bool, _ error)

// Unread is in every note on subtitles that the store would not give.
const Unread = "it can't be read"

// Companions are the files near a source that are, or may be, its own. Their Text has not been read.
type Companions struct{ Subtitles, Audio Matches }

// Matches are the companions of one kind.
type Matches struct {
	Own []recipe.Sidecar
	// Strays name only a language, in a folder where they could be another video's, or nearly have the source's name.
	Strays []recipe.Sidecar
}

// Companions lists a source's files of subtitles and audio. They lie beside it, or in a folder such as Subs or
// Audio, or in one that is named for the source or for a language, within that or beside the source.
// An HTTP server lists none. An error that matches encode.ErrSource names the folders that will
// never be listed, and comes with the files of all others. With any other error, the list is not whole.
func (s *Source) Companions() (Companions, error) { return s.companions(s.library.allNeighbours) }

func (s *Source) companions(inBucket func(object) folder) (Companions, error) {
	look := search{ctx: s.ctx, source: s}
	switch at := s.known.store.(type) {
	case file:
		look.folder = at.neighbours
	case object:
		look.folder = inBucket(at)
	default:
		return Companions{}, nil
	}
	found := look.around(path.Base(s.known.record.Location))
	return found, cmp.Or(look.failed, look.refused)
}

// Sidecars lists only the source's own files of subtitles. A viewer may wait for it, so it never lists the whole of a
// bucket's large folder, and may then miss those in other folders.
func (s *Source) Sidecars() ([]recipe.Sidecar, error) {
	found, err := s.companions(func(o object) folder { return o.neighbours })
	return found.Subtitles.Own, err
}

// search keeps every fault of its listings, so that a folder with one never passes for empty.
type search struct {
	ctx     context.Context
	source  *Source
	folder  folder
	refused error // for good
	failed  error // for now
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
		s.failed = fmt.Errorf("list the folder %q for subtitles and audio: %w", folder, err)
	default:
		s.refuse(folder, err)
		if !whole {
			return names, false
		}
	}
	return nil, true
}

// refuse notes a folder or a file that the store will not give.
func (s *search) refuse(name string, err error) {
	err = fmt.Errorf("%q: %w", name, err)
	if s.refused != nil {
		err = fmt.Errorf("%w; %w", s.refused, err)
	}
	s.refused = err
}

// holdsTTML looks at how a file of XML begins.
func (s *search) holdsTTML(name string) bool {
	const opening = 8 << 10
	if s.failed != nil || !strings.EqualFold(path.Ext(name), ".xml") {
		return false
	}
	head, err := s.source.Sidecar(SidecarLocation{Name: name}, opening)
	if err != nil && !errors.Is(err, encode.ErrSource) {
		s.failed = fmt.Errorf("read %q: %w", name, err)
	} else if Forbidden(err) {
		s.refuse(name, err)
	}
	// Its tags are ASCII in any encoding, but for the zeros of UTF-16.
	text := strings.ReplaceAll(string(head.Data), "\x00", "")
	return cue.IsTTML(text[max(0, strings.Index(text, "<")):])
}

func (s *search) around(video string) Companions {
	stem := withoutExtension(video)
	names, whole := s.list(".", stem)
	f := film{stem: stem, extension: path.Ext(video), alone: whole, holdsTTML: s.holdsTTML}
	for _, name := range names {
		other := withoutExtension(name)
		if !IsVideo(name) || Hidden(name) || other == stem {
			continue
		}
		f.alone = false
		f.others = append(f.others, other)
		if remark, named := remarkAfter(name, stem); named && remark != "" {
			f.longer = append(f.longer, other)
		}
	}
	find := func(k kind) (found Matches) {
		f.kind = k
		f.pick(&found, ".", names)
		folders := k.folders
		if whole {
			folders = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(k.folders, strings.ToLower(name)) })
		}
		for _, sub := range folders {
			s.below(&found, sub, f)
		}
		for _, name := range names {
			if remark, is := k.describedFolder(name); is {
				s.inLanguageFolder(&found, name, remark, f)
			} else if !slices.Contains(folders, name) {
				s.inPlainFolder(&found, name, f)
			}
		}
		return found
	}
	return Companions{Subtitles: find(subtitleFiles), Audio: find(audioFiles)}
}

// fewVideos is the most that a folder of one film and its extras is taken to have beside the film.
const fewVideos = 32

// pick adds the film's files among those of a folder, and the strays.
func (f film) pick(found *Matches, folder string, names []string) {
	own := f.among(folder, names)
	found.Own = append(found.Own, own...)
	for _, name := range names {
		if f.passesOver(name) || f.isVague(name) {
			continue
		}
		remark, named := remarkAfter(name, f.stem)
		stray := recipe.Sidecar{Name: folder + "/" + name, Remark: remark}
		isTaken := named || slices.ContainsFunc(own, func(s recipe.Sidecar) bool { return s.Name == stray.Name })
		isNear := resembles(name, f.stem)
		if !isNear && len(f.others) <= fewVideos {
			isNear = namesOnlyALanguage(remark) || shortens(name, f.stem)
		}
		if isNear && !isTaken && !namedForAny(name, f.others) {
			found.Strays = append(found.Strays, stray)
		}
	}
}

func namesOnlyALanguage(remark string) bool {
	named := label.Named(remark)
	return named.Language != "" && named.Name == ""
}

func namedForAny(name string, stems []string) bool {
	return slices.ContainsFunc(stems, func(stem string) bool {
		_, named := remarkAfter(name, stem)
		return named
	})
}

// below looks in one of a kind's folders.
func (s *search) below(found *Matches, sub string, f film) {
	inner, _ := s.list(sub, f.stem)
	f.pick(found, sub, inner)
	var languages []string
	for _, name := range inner {
		if folded(name) == folded(f.stem) {
			files, _ := s.list(path.Join(sub, name), "")
			for _, file := range slices.DeleteFunc(files, f.passesOver) {
				if remark, named := remarkAfter(file, f.stem); named || !f.isVague(file) {
					found.Own = append(found.Own, recipe.Sidecar{Name: path.Join(sub, name, file), Remark: remark})
				}
			}
		} else if languageFolder.MatchString(name) || namesOnlyALanguage(norm.NFC.String(name)) {
			languages = append(languages, name)
		}
	}
	if len(languages) > maxLanguageFolders {
		languages = slices.DeleteFunc(languages, func(name string) bool { return label.Named(norm.NFC.String(name)).Language == "" })
	}
	for _, language := range languages {
		s.inLanguageFolder(found, path.Join(sub, language), language, f)
	}
}

// inLanguageFolder adds the film's files from a folder whose name says something of all of them.
func (s *search) inLanguageFolder(found *Matches, folder, remark string, f film) {
	f.alone = false // here a file needs the film's name
	files, _ := s.list(folder, f.stem)
	for _, file := range f.among(folder, files) {
		file.Remark += "." + norm.NFC.String(remark)
		found.Own = append(found.Own, file)
	}
	// A folder further down may be a studio's, but it may also hold drafts.
	deeper := slices.DeleteFunc(files, func(name string) bool {
		return subtitleFiles.has(name) || audioFiles.has(name) || IsVideo(name) || Hidden(name)
	})
	for _, name := range deeper[:min(len(deeper), maxLanguageFolders)] {
		inner, _ := s.list(path.Join(folder, name), f.stem)
		found.Strays = append(found.Strays, f.among(path.Join(folder, name), inner)...)
	}
}

// ambiguousCode is a remark that may be no language at all: bak, new, src and sd are all codes of languages.
var ambiguousCode = regexp.MustCompile(`(?i)^\.([a-z]{3}|sd)$`)

// inPlainFolder adds the film's files from a folder beside it that is named only for the film or for a language.
// Such a folder may hold another version of the film, which keeps its own files.
func (s *search) inPlainFolder(found *Matches, folder string, f film) {
	var remark string
	if folded(folder) != folded(f.stem) {
		name := norm.NFC.String(folder)
		if !languageFolder.MatchString(name) || !namesOnlyALanguage(name) {
			return
		}
		remark = "." + name
	}
	files, _ := s.list(folder, f.stem)
	f.alone = false // here a file needs the film's name
	f.longer = slices.Clone(f.longer)
	for _, name := range files {
		if _, named := remarkAfter(name, f.stem); named && IsVideo(name) {
			f.longer = append(f.longer, withoutExtension(name))
		}
	}
	for _, file := range f.among(folder, files) {
		file.Remark += remark
		if ambiguousCode.MatchString(remark) {
			found.Strays = append(found.Strays, file)
		} else {
			found.Own = append(found.Own, file)
		}
	}
}

// Hidden reports whether a file or folder is hidden by its name. An ellipsis only starts a title.
func Hidden(name string) bool { return strings.HasPrefix(name, ".") && !strings.HasPrefix(name, "...") }

// film is what decides whether a file is a source's.
type film struct {
	kind             // of the files that are looked for
	stem      string // its name, less the extension
	extension string
	alone     bool     // its folder has no other video
	others    []string // the stems of the other videos
	longer    []string // those that start with its own
	holdsTTML func(name string) bool
}

var (
	numbering      = regexp.MustCompile(`^\d+_`)
	languageFolder = regexp.MustCompile(`^\pL([\pL\pM _()\[\]-]|[-_]\d{3}\b)+$`)
)

// among picks the film's files from those of a folder.
func (f film) among(folder string, names []string) []recipe.Sidecar {
	var own, stray []recipe.Sidecar
	slices.Sort(names)
	for _, name := range names {
		// Film.Extras.en.srt is not Film.mp4's if there is a Film.Extras.mp4.
		if f.passesOver(name) || namedForAny(name, f.longer) {
			continue
		}
		remark, named := remarkAfter(name, f.stem)
		if !named && !f.alone {
			continue
		}
		isIndex := func(other string) bool { return folded(other) == folded(withoutExtension(name)+".idx") }
		if strings.EqualFold(path.Ext(name), ".sub") && slices.ContainsFunc(names, isIndex) {
			continue // it holds the pictures that the other lists
		}
		if f.extension != "" && strings.EqualFold(firstExtension(remark), f.extension) { // as in Film.mkv.srt
			remark = remark[len(f.extension):]
		}
		isAnnounced := named && strings.HasPrefix(remark, ".")
		if f.isVague(name) && !isAnnounced {
			if !named || !f.holdsTTML(folder+"/"+name) {
				continue
			}
		}
		s := recipe.Sidecar{Name: folder + "/" + name, Remark: remark, Doubtful: !named || strings.IndexAny(remark+".", "._") != 0}
		if continuesNumber(f.stem, remark) {
			s.Doubtful = true
		}
		if suffix, ok := strings.CutPrefix(name, f.stem); ok && named && folder == "." {
			s.Name = suffix
		}
		if named {
			own = append(own, s)
		} else {
			s.Remark = numbering.ReplaceAllString(remark, "")
			stray = append(stray, s)
		}
	}
	if len(own) > 0 { // then files are named after their films here
		return own
	}
	return stray
}

// firstExtension is ".mkv" for ".mkv.en".
func firstExtension(remark string) string {
	if end := strings.Index(remark[min(1, len(remark)):], "."); end >= 0 {
		return remark[:end+1]
	}
	return remark
}

func (f file) neighbours(ctx context.Context, folder, _ string) ([]string, bool, error) {
	names, err := onMount(ctx, f.mounts, f.path, patience, func() ([]string, error) {
		open := openFile
		if within := Confinement(f.within.keep(ctx)); within != nil { // the folder may be a link that leads out
			open = within.open
		}
		opened, err := open(path.Join(path.Dir(f.path), folder))
		if err != nil {
			return nil, blame(err)
		}
		defer opened.Close()
		names, err := opened.(*os.File).Readdirnames(0)
		slices.Sort(names) // the order of tracks must not depend on the file system
		if errors.Is(err, syscall.ENOTDIR) {
			return nil, nil
		}
		return names, blame(err)
	})
	return names, true, f.beside(ctx, err)
}

func (o object) neighbours(ctx context.Context, folder, prefix string) (names []string, whole bool, _ error) {
	const page = 1000 // what one request lists
	parent := o.folderKey(folder)
	err := o.each(ctx, minio.ListObjectsOptions{Prefix: parent}, func(key string) bool {
		names = append(names, path.Base(key))
		return len(names) < page || prefix == ""
	})
	if err != nil || len(names) < page || prefix == "" {
		return names, true, err
	}
	names = nil
	for _, start := range spellings(prefix) {
		err := o.each(ctx, minio.ListObjectsOptions{Prefix: parent + start}, func(key string) bool {
			names = append(names, path.Base(key))
			return true
		})
		if err != nil {
			return nil, false, err
		}
	}
	slices.Sort(names)
	return slices.Compact(names), false, nil
}

package catalog

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/source"
)

// maxWays is how many paths to one folder are followed. Links can make any number.
const maxWays = 16

// video is a file of a listing.
type video struct {
	paths []string // from the root. The first has the fewest links.
}

// walker follows links only once it has seen all that lies in the folders themselves.
type walker struct {
	root     string
	ways     map[string]int // into each folder, by its real path
	links    []link         // still to follow
	chains   []chain        // to follow last, since one may lead through a link that is yet to be listed
	byPlace  map[string]int // indexes of videos, by their folders' real paths and their names
	videos   []video
	problems []Problem // of folders below the root
	passed   passed

	// These are from the root. The others are media that gets no title.
	assetMaps, others []string
}

type link struct {
	path  string
	above []string // the real paths of the folders that led to it
}

// chain is a link with a video's name, and each place to which it leads, its own first.
type chain struct {
	path   string
	places []string
}

func walk(root string) (*walker, error) {
	w := &walker{root: root, ways: map[string]int{}, byPlace: map[string]int{}}
	if err := w.enter("", nil); err != nil {
		return nil, err
	}
	for i := 0; i < len(w.links); i++ {
		w.follow(w.links[i])
	}
	slices.SortStableFunc(w.chains, func(a, b chain) int { return len(a.places) - len(b.places) })
	for _, c := range w.chains {
		w.addLink(c)
	}
	return w, nil
}

func (w *walker) enter(folder string, above []string) error {
	place, err := filepath.EvalSymlinks(filepath.Join(w.root, folder))
	if err != nil || slices.Contains(above, place) || w.ways[place] == maxWays {
		return err
	}
	w.ways[place]++
	entries, err := os.ReadDir(place)
	if err != nil {
		return err
	}
	above = append(slices.Clip(above), place)
	for _, entry := range entries {
		switch name := filepath.Join(folder, entry.Name()); {
		case len(w.videos) > MaxTitles:
		case isAssetMap(name):
			w.assetMaps = append(w.assetMaps, name)
		case entry.Type()&fs.ModeSymlink != 0:
			w.links = append(w.links, link{name, above})
		case entry.IsDir():
			w.descend(name, above)
		case source.IsVideo(name) && !w.passed.over(name):
			w.add(name, filepath.Join(place, entry.Name()))
		case isOtherMedia(name) && entry.Type().IsRegular() && !w.passed.over(name):
			w.others = append(w.others, name)
		}
	}
	return nil
}

func (w *walker) descend(folder string, above []string) {
	if w.passed.over(folder) {
		return
	}
	if err := w.enter(folder, above); err != nil {
		w.problems = append(w.problems, Problem{Cause: err.Error()})
	}
}

// follow lists even a broken link with a video's name, so that the import reports it.
func (w *walker) follow(l link) {
	target, _ := filepath.EvalSymlinks(filepath.Join(w.root, l.path))
	if info, err := os.Stat(target); err == nil && info.IsDir() {
		w.descend(l.path, l.above)
	} else if source.IsVideo(l.path) && !w.passed.over(l.path) {
		c := chain{l.path, placesFrom(filepath.Join(l.above[len(l.above)-1], filepath.Base(l.path)))}
		if len(c.places) > 2 {
			w.chains = append(w.chains, c)
		} else {
			w.addLink(c)
		}
	}
}

// placesFrom follows links one at a time.
func placesFrom(place string) (places []string) {
	for !slices.Contains(places, place) {
		places = append(places, place)
		next, err := os.Readlink(place)
		if err != nil {
			break
		} else if !filepath.IsAbs(next) {
			next = filepath.Dir(place) + "/" + next // a ".." after a link must not be cleaned away
		}
		folder, name := filepath.Split(next)
		folder, err = filepath.EvalSymlinks(folder)
		if err != nil {
			break
		}
		place = filepath.Join(folder, name)
	}
	return places
}

// addLink adds a link as a further path to the last listed video on its way, or else as a video of its own.
func (w *walker) addLink(c chain) {
	place := c.places[0]
	for _, later := range c.places[1:] {
		if _, listed := w.byPlace[later]; listed {
			place = later
		}
	}
	w.add(c.path, place)
}

func (w *walker) add(path, place string) {
	if i, listed := w.byPlace[place]; listed {
		w.videos[i].paths = append(w.videos[i].paths, path)
		return
	}
	w.byPlace[place], w.videos = len(w.videos), append(w.videos, video{paths: []string{path}})
}

// keptBySystems are the folders in which file systems and storage boxes keep deleted files, snapshots and previews.
var keptBySystems = []string{
	"lost+found", "@eaDir", "#recycle", "#snapshot", "@Recycle", "@Recently-Snapshot", "@Transcode", "@sharesnap", "@tmp",
	"~snapshot", "$RECYCLE.BIN", "RECYCLER", "System Volume Information", "Network Trash Folder", "__MACOSX",
}

// passed names the videos and folders that a listing leaves out on purpose.
type passed struct {
	notes []string
	named map[string]bool
}

// over reports whether the last name in a path is one to leave out, and notes it once.
func (p *passed) over(path string) bool {
	name, cause := filepath.Base(path), ""
	switch {
	case strings.HasPrefix(name, "._"), name == "@eaDir": // beside every file, and only about it
		return true
	case source.Hidden(name):
		cause = "its name starts with a dot, which hides it"
	case slices.ContainsFunc(keptBySystems, func(kept string) bool { return strings.EqualFold(kept, name) }):
		cause = "a storage system keeps it for itself"
	default:
		return false
	}
	if p.named == nil {
		p.named = map[string]bool{}
	}
	if !p.named[path] {
		p.named[path], p.notes = true, append(p.notes, passedOver(path, cause))
	}
	return true
}

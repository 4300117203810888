package source

import (
	"path"
	"strings"
)

// masterName stands for the master's name, less its extension, in what FromMaster gives.
const masterName = "*"

// FromMaster describes where a file lies from a master, in a way that stays the same when both are moved or renamed
// together. For /films/Harbour.mp4, /films/Audio/French/Harbour.wav is "Audio/French/*.wav". A file outside the
// master's folder is described by its whole location.
func FromMaster(master, file string) string {
	folder, rest, isNamed, isBelow := splitFromMaster(master, file)
	switch {
	case !isBelow:
		return Redact(file)
	case isNamed:
		return folder + masterName + rest
	}
	return folder + rest
}

// MovedWith lists where a file would lie if it had followed its master to another location: first under the master's
// new name, and then under its own. It lists nothing for a file outside the master's folder.
func MovedWith(file, master, to string) (locations []string) {
	folder, rest, isNamed, isBelow := splitFromMaster(master, file)
	if !isBelow {
		return nil
	}
	if isNamed && stemOf(to) != stemOf(master) {
		locations = append(locations, folderOf(to)+folder+stemOf(to)+rest+strings.TrimPrefix(file, withoutQuery(file)))
	}
	return append(locations, folderOf(to)+strings.TrimPrefix(file, folderOf(master)))
}

// splitFromMaster gives a file's folder from the master's, and its name less the master's if it begins with that.
func splitFromMaster(master, file string) (folder, rest string, isNamed, isBelow bool) {
	relative, isBelow := strings.CutPrefix(withoutQuery(file), folderOf(master))
	folder, name := path.Split(relative)
	rest, isNamed = strings.CutPrefix(name, stemOf(master))
	return folder, rest, isNamed, isBelow && master != ""
}

func withoutQuery(location string) string {
	if Redact(location) != location { // a path or a bucket's key may hold a question mark
		location, _, _ = strings.Cut(location, "?")
	}
	return location
}

// folderOf ends in a slash.
func folderOf(location string) string {
	folder, _ := path.Split(withoutQuery(location))
	return folder
}

func stemOf(location string) string { return withoutExtension(path.Base(withoutQuery(location))) }

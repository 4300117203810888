package catalog

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// An IMF package or a DCP is a folder with an asset map. Its picture, its sound and each of its reels are MXF
// files of their own, which a composition playlist cuts together. None of them is the film, so none is listed.

func isAssetMap(name string) bool {
	base := strings.ToUpper(path.Base(name))
	return base == "ASSETMAP.XML" || base == "ASSETMAP"
}

// withoutPackages drops the MXF files in and below each folder that has an asset map, and counts that folder as bad.
func (l *Listing) withoutPackages(videos []video, assetMaps []string) []video {
	isPackage, files := map[string]bool{}, map[string]int{}
	for _, assetMap := range assetMaps {
		isPackage[path.Dir(assetMap)] = true
	}
	var found []string
	videos = slices.DeleteFunc(videos, func(v video) bool {
		if !strings.EqualFold(path.Ext(v.paths[0]), ".mxf") {
			return false
		}
		folder := path.Dir(v.paths[0])
		for !isPackage[folder] {
			if folder == path.Dir(folder) {
				return false
			}
			folder = path.Dir(folder)
		}
		if files[folder] == 0 {
			found = append(found, folder)
		}
		files[folder]++
		return true
	})
	for _, folder := range found {
		l.Bad = append(l.Bad, Problem{Cause: fmt.Sprintf("the folder %q is an IMF package or a DCP, whose %d MXF files are only pieces of a film: "+
			"make one file of it, for IMF with ffmpeg -f imf -i CPL.xml -map 0 -c copy NEW.mov", folder, files[folder])})
	}
	return videos
}

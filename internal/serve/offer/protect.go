package offer

import (
	"cmp"
	"math"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// Protect leads players to the tracks as a set of keys encrypts them. The offer is that of the given revision.
func (o *Offer) Protect(revision media.TitleID, keys *drm.Set) {
	o.Scheme = keys.Scheme
	for _, t := range o.all() {
		t.Folder = Tagged(cmp.Or(t.Folder, FolderOf(revision)), keys)
		t.Key = keys.KeyOf(t.Rendition, t.Variant)
		if t.Key != nil {
			extra := t.overhead(keys.Scheme)
			t.Bandwidth += extra
			t.AverageBandwidth += extra
		}
	}
}

// Tagged turns the URL of a folder into that of the same files under a set of keys. A nil set leaves it as it is.
func Tagged(folder string, keys *drm.Set) string {
	if keys == nil {
		return folder
	}
	return strings.TrimSuffix(folder, "/") + drm.TagMark + keys.Tag + "/"
}

// overhead is the bits a second that encryption adds to a track of video or audio.
func (t *Track) overhead(scheme cenc.Scheme) int {
	if t.Rendition.Kind() == media.Video {
		return 8 * scheme.Overhead(int(math.Ceil(t.FrameRate)), 1)
	}
	return 8 * scheme.Overhead(recipe.AudioRate/recipe.AudioFrame+1, 0)
}

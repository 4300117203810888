package owners

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Owner is a title that has or had some file.
type Owner struct{ ledger.TitleFiles }

func (o Owner) files() []media.FileID {
	files := slices.Clone(o.Restricted)
	for _, revision := range o.Revisions {
		files = append(files, revision.Plan.FileIDs()...)
	}
	return files
}

// Had reports whether any revision, living or deleted, has such a file.
func (o Owner) Had(is func(media.FileID) bool) bool { return slices.ContainsFunc(o.files(), is) }

// IsDown reports whether the title is withdrawn or deleted.
func (o Owner) IsDown() bool { return len(o.Revisions) == 0 || o.Revisions[0].Withdrawn }

// Bars reports whether the owner keeps its file from viewers in some way that a title with another availability would not.
func (o Owner) Bars(file media.FileID, other media.Availability, now time.Time) bool {
	if !other.Warmable(now) {
		return false
	}
	if o.IsDown() || o.Live == nil || !slices.ContainsFunc(o.Live.Plan.FileIDs(), file.Matches) {
		return true
	}
	own := o.Live.Availability
	startsLater := own.From > max(other.From, media.DateOf(now))
	endsSooner := own.Until != 0 && own.Until < cmp.Or(other.Until, math.MaxInt64)
	needsKeys := own.Protection != "" && other.Protection == ""
	return startsLater || endsSooner || needsKeys
}

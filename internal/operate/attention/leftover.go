package attention

import (
	"cmp"
	"fmt"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Leftover says what a folder of the archive still has of deleted titles, and why.
func Leftover(r api.Leftover, all bool) string {
	has := "may still have objects"
	if r.Objects > 0 {
		has = "still has " + Count(r.Objects, "object")
	}
	return fmt.Sprintf("%s %s of %s: %s", r.Folder, has, cmp.Or(Names(r.Revisions, all), "deleted titles"), r.Reason)
}

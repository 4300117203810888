package schedule

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"
)

const (
	idLength   = 8
	timeLayout = "20060102T150405Z"
	noBackup   = "none"
)

// Name is what a backup's object is called. It names the backup before it, so that a listing alone shows which
// backups a later one has taken in.
type Name struct {
	Mark      string // of the cluster
	Made      time.Time
	ID, After string
}

func (n Name) String() string {
	return fmt.Sprintf("wick-%s-%s-%s-after-%s.backup", n.Mark, n.Made.Format(timeLayout), n.ID, cmp.Or(n.After, noBackup))
}

var nameForm = regexp.MustCompile(`^wick-(\w+)-(\d{8}T\d{6}Z)-(\w+)-after-(\w+)\.backup$`)

// ParseName is false for any other object.
func ParseName(object string) (n Name, ok bool) {
	parts := nameForm.FindStringSubmatch(object)
	if parts == nil {
		return n, false
	}
	made, err := time.Parse(timeLayout, parts[2])
	return Name{Mark: parts[1], Made: made, ID: parts[3], After: parts[4]}, err == nil
}

// ToRestore picks, newest first, those of a cluster's backups that no other has taken in. That is the newest alone,
// unless a ledger was lost or went back: the last backup of that one may then have the only record of a takedown.
func ToRestore(objects []string, mark string) (chosen []string) {
	var names []Name
	followed := map[string]bool{}
	for _, object := range objects {
		if name, ok := ParseName(object); ok && name.Mark == mark {
			names, followed[name.After] = append(names, name), true
		}
	}
	slices.SortStableFunc(names, func(a, b Name) int { return b.Made.Compare(a.Made) })
	for _, name := range names {
		if !followed[name.ID] {
			chosen = append(chosen, name.String())
		}
	}
	return chosen
}

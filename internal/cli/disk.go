package cli

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// diskFlags tune how a node looks after its copies.
type diskFlags struct {
	grace                         positiveDuration
	rate, scrubRate, prewarmFloor mebibytes
	archive                       archiveLocation
}

func (f *diskFlags) add(to *pflag.FlagSet) {
	*f = diskFlags{grace: positiveDuration(repair.DefaultGrace), scrubRate: repair.DefaultScrubRate}
	to.Var(&f.grace, "repair-grace", "how long a node may be down before its copies are replaced")
	to.Var(&f.rate, "repair-rate", "most that a node copies for repair in a second, in `MiB` (default: as fast as the disks allow)")
	to.Var(&f.scrubRate, "scrub-rate", "`MiB` a second that a node reads back to find rot")
	to.Var(&f.archive, "archive", "`URL` of a bucket that gets every segment, and keeps those that the disks have no room for, as s3://BUCKET/PREFIX (default none)")
	to.Var(&f.prewarmFloor, "prewarm-floor", "free disk space in `MiB` below which prewarm stops (default: it takes half of the room at most, and leaves enough to repair the largest host)")
}

func (f *diskFlags) apply(cfg *node.Config) {
	cfg.Repair = repair.Limits{Grace: time.Duration(f.grace), Rate: int(f.rate), ScrubRate: int(f.scrubRate)}
	cfg.PrewarmFloor = uint64(f.prewarmFloor)
}

// archiveLocation is empty, or a place in a bucket for which this process has keys.
type archiveLocation string

func (l *archiveLocation) Type() string   { return "URL" }
func (l *archiveLocation) String() string { return string(*l) }

func (l *archiveLocation) Set(text string) error {
	*l = archiveLocation(text)
	if text == "" {
		return nil
	}
	return archive.Check(text)
}

// mebibytes is a number of bytes that is written in whole MiB.
type mebibytes int64

func (m *mebibytes) Type() string   { return "MiB" }
func (m *mebibytes) String() string { return strconv.FormatInt(int64(*m)>>20, 10) }

func (m *mebibytes) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 32)
	if err != nil || n < 1 {
		return errors.New("give a whole number of MiB, at least 1")
	}
	*m = mebibytes(n << 20)
	return nil
}

type positiveDuration time.Duration

func (d *positiveDuration) Type() string   { return "duration" }
func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (d *positiveDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed <= 0 {
		return errors.New("give a time above zero, such as 30s")
	}
	*d = positiveDuration(parsed)
	return nil
}

// Package tool runs one installation of ffmpeg on one source.
package tool

import (
	"errors"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
)

// Formats are the containers that ffmpeg may read. None refers to other files, as playlists and
// concatenation scripts do.
const Formats = "mov,matroska,mpegts,mpeg,avi,flv,asf,ogg,mxf"

// MaxPixels bounds a decoder's memory. It admits 8K.
const MaxPixels = 8192 * 4352

// Tool is ffmpeg, the source that it reads, and the group that it runs in.
type Tool struct {
	Path  string
	URL   string // where the source is lent
	Group *child.Group
}

// FFmpeg runs ffmpeg with the command's arguments. It blames the source when the program gives up or
// passes a limit, and the node when it is killed, starved or can't be started.
func (t Tool) FFmpeg(c child.Command) error {
	c.Path, c.Args = t.Path, slices.Concat([]string{"-nostdin", "-nostats", "-v", "error"}, c.Args)
	c.Port = t.port()
	err := t.Group.Run(c)
	if errors.As(err, new(*child.ExitError)) || errors.Is(err, child.ErrOverworked) || errors.Is(err, child.ErrOutputLimit) {
		return encode.Fault("%w", err)
	}
	return err
}

// port is that of the lent source, or 0 if there is none.
func (t Tool) port() uint16 {
	lent, err := url.Parse(t.URL)
	if err != nil {
		return 0
	}
	port, _ := strconv.ParseUint(lent.Port(), 10, 16) // 0 if it has none
	return uint16(port)
}

// Input is the arguments that make ffmpeg read the source, on the source's own clock, from its
// start or from a point near from.
func (t Tool) Input(format string, from *time.Duration) []string {
	args := []string{"-copyts", "-max_error_rate", "1", "-flags", "+bitexact", "-f", format}
	if from != nil {
		args = append(args, "-seek_timestamp", "1", "-noaccurate_seek", "-ss", Seconds(*from))
	}
	return append(args, t.open()...)
}

func (t Tool) open() []string {
	return []string{
		"-protocol_whitelist", "http,tcp", "-format_whitelist", Formats,
		"-max_pixels", strconv.Itoa(MaxPixels), "-i", t.URL,
	}
}

// Seconds writes a time as ffmpeg reads it.
func Seconds(d time.Duration) string { return strconv.FormatFloat(d.Seconds(), 'f', 6, 64) }

// ErrLate says that a seek landed after what it sought.
var ErrLate = errors.New("the seek landed too late")

// Seek calls decode with ever earlier points, from the given one on, until it stops failing
// with ErrLate. In place of a point at or before first, it passes nil: the source's start.
func Seek(point, first time.Duration, decode func(from *time.Duration) error) error {
	for step := time.Second; point > first; point, step = point-step, step*3 {
		if err := decode(&point); !errors.Is(err, ErrLate) {
			return err
		}
	}
	return decode(nil)
}

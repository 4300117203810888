//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Two hundred different films would not fit a test machine. So there are ten masters of 1080p H.264, each a short
// clip that repeats, and the titles are hard links to them in turn. No two titles share a segment.

const clipLength = 20 * time.Second

// The footage is camera clips from Debian's packages.
const (
	phone    = "usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4"
	bird     = "usr/lib/python3/dist-packages/imageio/resources/images/cockatoo.mp4"
	download = `apt-get download -qq forensics-samples-files python3-imageio && for p in *.deb; do dpkg -x "$p" footage; done && rm ./*.deb`
)

type master struct {
	footage   string
	frameRate int
	mbits     int
	gop       int // frames; none of these divides a segment
	grain     int // the strength of added noise
}

var masters = []master{
	{bird, 24, 8, 250, 0},
	{phone, 30, 8, 64, 0},
	{phone, 25, 6, 125, 3},
	{bird, 24, 12, 72, 7},
	{phone, 30, 10, 300, 3},
	{bird, 25, 4, 48, 0},
	{phone, 24, 5, 240, 0},
	{bird, 30, 8, 150, 3},
	{phone, 24, 15, 36, 7},
	{bird, 25, 6, 250, 3},
}

// floor is the CPU seconds that FFmpeg's libraries need for one segment of a master, on one thread that never stops.
type floor struct {
	Decode float64
	X264   [media.Tiers]float64
}

// library is the catalogue on disk.
type library struct {
	dir    string
	Floors []floor // of each master
}

func titleLength() time.Duration { return max(clipLength, length.Truncate(clipLength)) }

func popularity(title int) float64 { return 1 / float64(title+1) }

// listing is the catalogue as a cluster would give it.
func listing() (all []api.Title) {
	for title := range *titles {
		all = append(all, api.Title{ID: fmt.Sprint("t", title), Duration: titleLength().Seconds(), Segments: int(titleLength() / media.SegmentLength)})
	}
	return all
}

func (l *library) source(title int) string {
	return filepath.Join(l.dir, fmt.Sprintf("t%d.mp4", title))
}

// titleNumber reads an id such as t17 or t17~2.
func titleNumber(id string) (number int, _ error) {
	_, err := fmt.Sscanf(id, "t%d", &number)
	if err != nil || number < 0 || number >= *titles {
		return 0, fmt.Errorf("there is no title %q", id)
	}
	return number, nil
}

// makeLibrary makes the masters and their links, unless an earlier call has.
func makeLibrary(ctx context.Context, dir string) (*library, error) {
	l, summary := &library{dir: dir, Floors: make([]floor, len(masters))}, filepath.Join(dir, "library.json")
	if found, err := load(summary, l); found || err != nil {
		return l, err
	}
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	if _, err := l.run(ctx, "sh", "-c", download); err != nil {
		return nil, err
	}
	var all errgroup.Group
	for number := range masters {
		all.Go(func() error { return l.makeMaster(ctx, number) })
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	for title := range *titles {
		if err := os.Link(filepath.Join(dir, fmt.Sprintf("master%d.mp4", title%len(masters))), l.source(title)); err != nil {
			return nil, err
		}
	}
	return l, save(summary, l)
}

func (l *library) makeMaster(ctx context.Context, number int) error {
	m, clip := masters[number], fmt.Sprintf("clip%d.mp4", number)
	if *aligned {
		m.gop = 2 * m.frameRate
	}
	// The footage runs forwards and then backwards, so that it repeats without a cut.
	filters := fmt.Sprintf("split[a][b];[b]reverse[r];[a][r]concat,loop=-1:1000,settb=1/%d,setpts=N,scale=1920:1080,format=yuv420p,noise=c0s=%d:c0f=t", m.frameRate, m.grain)
	_, err := l.ffmpeg(ctx, "-i footage/%s -filter_complex %s -r %d -t %.0f -an -c:v libx264 -preset faster -b:v %dM -g %d -sc_threshold 0 "+
		"-colorspace bt709 -color_primaries bt709 -color_trc bt709 %s", m.footage, filters, m.frameRate, clipLength.Seconds(), m.mbits, m.gop, clip)
	if err != nil {
		return err
	}
	list := strings.Repeat(fmt.Sprintf("file %s\nduration %.0f\n", clip, clipLength.Seconds()), int(max(1, *length/clipLength)))
	if err := os.WriteFile(filepath.Join(l.dir, clip+".txt"), []byte(list), 0o600); err != nil {
		return err
	}
	_, err = l.ffmpeg(ctx, "-f concat -i %s.txt -stream_loop -1 -i footage/%s -map 0:v -map 1:a -c:v copy -af asetpts=N/SR/TB -ar 48000 -ac 2 -b:a 192k "+
		"-t %.0f -movflags +faststart master%d.mp4", clip, phone, titleLength().Seconds(), number)
	if err != nil {
		return err
	}
	return l.measureFloor(ctx, clip, &l.Floors[number])
}

// measureFloor takes x264's time as the difference between a run with it and one without.
func (l *library) measureFloor(ctx context.Context, clip string, f *floor) error {
	const segments = 2
	var failure error
	cost := func(output string) float64 {
		seconds, err := l.ffmpeg(ctx, "-threads 1 -filter_threads 1 -t %d -i %s %s -threads 1 -f null -", 4*segments, clip, output)
		failure = errors.Join(failure, err)
		return seconds / segments
	}
	f.Decode = cost("")
	for tier, r := range media.Ladder {
		f.X264[tier] = cost(scaleOptions(r)+" "+x264Options(r)) - cost(scaleOptions(r))
	}
	return failure
}

func scaleOptions(r media.Rendition) string { return fmt.Sprint("-vf scale=-2:", r.Height()) }

// x264Options are as quick as wick's.
func x264Options(r media.Rendition) string {
	return fmt.Sprintf("-c:v libx264 -preset veryfast -x264-params me=dia:partitions=i8x8,i4x4:weightp=0:bframes=0:rc-lookahead=0 -crf 23 -maxrate %d -bufsize %d",
		r.Bitrate(), 2*r.Bitrate())
}

func (l *library) ffmpeg(ctx context.Context, format string, args ...any) (cpuSeconds float64, _ error) {
	return l.run(ctx, "ffmpeg", strings.Fields("-nostdin -v error -y "+fmt.Sprintf(format, args...))...)
}

func (l *library) run(ctx context.Context, program string, args ...string) (cpuSeconds float64, _ error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = l.dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%s: %w\n%s", cmd, err, output)
	}
	return (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), nil
}

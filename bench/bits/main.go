// Command bits measures what each form of a ladder costs: its bytes, its quality and its CPU time.
//
// It cuts the opening of each clip to each size, losslessly, and has wick-encoder import that as a ladder of one rung.
// So every score is against the very pictures that were encoded. x264's medium preset then encodes them at several
// qualities, which gives the bits that it needs for each form's scores.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/media"
)

var (
	encoder  = pflag.String("encoder", "wick-encoder", "the `PROGRAM` to measure")
	vmaf     = pflag.String("vmaf", "", "libvmaf's `PROGRAM`, to score by VMAF as well as SSIM")
	rungs    = pflag.StringSlice("rungs", []string{"240p", "360p", "480p", "720p", "1080p"}, "sizes to measure; none above a clip's own is")
	prepare  = pflag.String("forms", "h264,av1", "prepared forms to measure")
	anchored = pflag.Bool("anchors", true, "compare with x264's medium preset, which takes most of the time")
	seconds  = pflag.Int("seconds", 8, "how much of each clip to use")
	jobs     = pflag.Int("jobs", runtime.NumCPU(), "how many cases to run at once")
)

func main() {
	pflag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: bits [flags] CLIP...\nClips must be progressive, SDR and wider than tall. It needs ffmpeg with libx264.")
		pflag.PrintDefaults()
	}
	pflag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if !*anchored {
		anchors = nil
	}
	prepared, err := media.ParseForms(*prepare)
	if err != nil {
		return err
	}
	forms := append([]media.Form{media.Quick}, prepared.List()...)
	cases, err := listCases(ctx)
	if err != nil {
		return err
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(*jobs)
	for _, c := range cases {
		work.Go(func() error {
			if err := c.measure(ctx, forms); err != nil {
				return fmt.Errorf("%s at %s: %w", c.clip, c.rung, err)
			}
			return nil
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return report(cases, forms)
}

// testCase is one clip at one size.
type testCase struct {
	clip    string
	rung    media.Rendition
	made    map[media.Form]result
	anchors map[string][]result // by name, coarsest first
}

func (c *testCase) name() string {
	return strings.TrimSuffix(filepath.Base(c.clip), filepath.Ext(c.clip))
}

func listCases(ctx context.Context) (cases []*testCase, _ error) {
	for _, clip := range pflag.Args() {
		size, err := output(ctx, "ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "stream=width,height", "-of", "csv=p=0", clip)
		if err != nil {
			return nil, err
		}
		var width, height int
		if _, err := fmt.Sscanf(size, "%d,%d", &width, &height); err != nil {
			return nil, fmt.Errorf("%s has no video", clip)
		}
		for _, name := range *rungs {
			rung, err := media.ParseRendition(name)
			if err != nil {
				return nil, err
			}
			if rung.Height() <= media.Lines(width, height) {
				cases = append(cases, &testCase{clip: clip, rung: rung, made: map[media.Form]result{}, anchors: map[string][]result{}})
			}
		}
	}
	if len(cases) == 0 {
		return nil, errors.New("name some clips that are as large as a rung")
	}
	return cases, nil
}

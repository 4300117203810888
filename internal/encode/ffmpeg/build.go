package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/audio"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/flv"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/video"
)

// install is one ffmpeg on this node.
//
// Nothing that can be seen of a program's file tells what it will do: it may be a script, and its
// libraries may be replaced. So it is tested after each part, and a part is dropped unless the
// program is still the build that it was before.
type install struct {
	name string // as configured
	log  *slog.Logger

	mu    sync.Mutex
	build string // as last tested
}

func (in *install) tool(group *child.Group) tool.Tool { return tool.Tool{Path: in.name, Group: group} }

// test names the program's build. No lock is held meanwhile, since the group may be suspended.
func (in *install) test(group *child.Group) (build string, err error) {
	_, err = exec.LookPath(in.name)
	if err != nil {
		err = fmt.Errorf("titles from wick's first release need the ffmpeg that they were imported with: %w", err)
	} else {
		build, err = selfTest(in.tool(group))
		if group.Context().Err() != nil {
			return "", context.Cause(group.Context())
		}
		if err != nil {
			// Not wrapped, since no source is to blame.
			err = fmt.Errorf("%s failed its test encode: %s", in.name, err.Error())
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.build != build {
		in.log.Debug("tested ffmpeg", "path", in.name, "build", build)
	}
	in.build = build
	return build, err
}

func (in *install) known() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.build
}

// is says why the program, tested now, is not of a build.
func (in *install) is(group *child.Group, want string) error {
	build, err := in.test(group)
	if err == nil && build != want {
		err = fmt.Errorf("%s is %s", in.name, build)
	}
	return err
}

// release finds the version of libavformat, which changes with each feature release of ffmpeg
// but not with a fix.
var release = regexp.MustCompile(`Lavf(\d+\.\d+)`)

// selfTest names a build by its release and by what it makes of a fixed video and audio.
func selfTest(t tool.Tool) (string, error) {
	var written, packets [2]bytes.Buffer
	var testing errgroup.Group
	for i, args := range [][]string{video.SelfTest(), audio.SelfTest()} {
		testing.Go(func() error {
			return t.FFmpeg(child.Command{Args: args, Stdout: func(r io.Reader) error {
				for packet, err := range flv.Packets(io.TeeReader(io.LimitReader(r, 1<<20), &written[i])) {
					if err != nil {
						return err
					}
					packets[i].Write(packet.Data)
				}
				return nil
			}})
		})
	}
	if err := testing.Wait(); err != nil {
		return "", err
	}
	version := release.FindSubmatch(written[0].Bytes())
	if version == nil {
		return "", errors.New("it wrote nothing")
	}
	digest := sha256.Sum256(append(packets[0].Bytes(), packets[1].Bytes()...))
	return fmt.Sprintf("%s%d/%s/%.6x", encode.FFmpegPrefix, recipe.Version, version[1], digest), nil
}

// Builds implements encode.Encoder.
func (e *Encoder) Builds(ctx context.Context) ([]string, error) {
	return e.runner.Test(ctx, func(group *child.Group) (builds []string, faults error) {
		for _, in := range e.installs {
			build, err := in.test(group)
			if err == nil {
				builds = append(builds, build)
			} else if !e.optional || !errors.Is(err, exec.ErrNotFound) {
				faults = errors.Join(faults, err)
			}
		}
		return builds, faults
	})
}

// with does some work with the installation that reproduces a build.
func (e *Encoder) with(group *child.Group, build string, work func(tool.Tool) error) error {
	var found []string
	for _, in := range e.installs {
		if in.known() != build {
			if err := in.is(group, build); err != nil {
				found = append(found, err.Error())
				continue
			}
		}
		err := work(in.tool(group))
		changed := in.is(group, build)
		if changed == nil || group.Context().Err() != nil {
			return cmp.Or(err, changed)
		}
		found = append(found, changed.Error())
	}
	return fmt.Errorf("the title needs the build %s, but %s", build, strings.Join(found, ", and "))
}

package ffmpeg

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/flv"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/picture"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/sound"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
)

// install is one ffmpeg on this node.
type install struct {
	name string // as configured

	mu    sync.Mutex
	file  os.FileInfo // the program as it was tested
	build string
}

// open finds the program and names its build. It tests the program once, and again whenever it
// has been replaced, so an upgrade under a running node never makes a title's bytes unnoticed.
func (in *install) open(group *child.Group, log *slog.Logger) (t tool.Tool, build string, err error) {
	path, err := exec.LookPath(in.name)
	if err != nil {
		return t, "", fmt.Errorf("titles with a source need ffmpeg 5.1 or later with libx264: %w", err)
	}
	file, err := os.Stat(path)
	if err != nil {
		return t, "", err
	}
	folder, name := filepath.Split(path)
	probeName := strings.Replace(name, "ffmpeg", "ffprobe", 1)
	if probeName == name {
		probeName = "ffprobe"
	}
	t = tool.Tool{FFmpegPath: path, FFprobePath: folder + probeName, Group: group}
	if build = in.known(file); build != "" {
		return t, build, nil
	}
	// No lock is held here: the group may be suspended.
	if build, err = selfTest(t); err != nil {
		// Not wrapped, since no source is to blame.
		return t, "", fmt.Errorf("%s failed its test encode (wick needs ffmpeg 5.1 or later with libx264): %s", path, err.Error())
	}
	log.Debug("tested ffmpeg", "path", path, "build", build)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.file, in.build = file, build
	return t, build, nil
}

func (in *install) known(file os.FileInfo) string {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.file == nil || !os.SameFile(in.file, file) || !in.file.ModTime().Equal(file.ModTime()) {
		return ""
	}
	return in.build
}

// release finds the version of libavformat, which changes with each feature release of ffmpeg
// but not with a fix.
var release = regexp.MustCompile(`Lavf(\d+\.\d+)`)

// selfTest names a build by its release and by what it makes of a fixed picture and sound.
func selfTest(t tool.Tool) (string, error) {
	hash := sha256.New()
	var written bytes.Buffer
	read := func(r io.Reader) error {
		for packet, err := range flv.Packets(io.TeeReader(io.LimitReader(r, 1<<20), &written)) {
			if err != nil {
				return err
			}
			hash.Write(packet.Data)
		}
		return nil
	}
	for _, args := range [][]string{picture.SelfTest(), sound.SelfTest()} {
		if err := t.FFmpeg(child.Command{Args: args, Stdout: read}); err != nil {
			return "", err
		}
	}
	version := release.FindSubmatch(written.Bytes())
	if version == nil {
		return "", errors.New("it wrote nothing")
	}
	return fmt.Sprintf("ffmpeg/%d/%s/%.6x", recipe.Version, version[1], hash.Sum(nil)), nil
}

// Builds implements encode.Encoder.
func (e *Encoder) Builds(ctx context.Context) (builds []string, err error) {
	err = e.within(ctx, encode.Pace{Width: 1}, time.Minute, func(group *child.Group) error {
		var faults []error
		for _, in := range e.installs {
			_, build, err := in.open(group, e.log)
			if err == nil {
				builds = append(builds, build)
			} else if !e.optional || !errors.Is(err, exec.ErrNotFound) {
				faults = append(faults, err)
			}
		}
		return errors.Join(faults...)
	})
	return builds, err
}

// toolFor finds the installation that reproduces a build.
func (e *Encoder) toolFor(group *child.Group, want string) (tool.Tool, error) {
	var have []string
	for _, in := range e.installs {
		t, build, err := in.open(group, e.log)
		if err != nil {
			have = append(have, err.Error())
			continue
		}
		if build == want {
			return t, nil
		}
		have = append(have, t.FFmpegPath+" is "+build)
	}
	return tool.Tool{}, fmt.Errorf("the title needs the build %s, but %s", want, strings.Join(have, ", and "))
}

//go:build linux

package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
)

// Tone is a filter graph that plays a tone in mono, without end. It has a faint hiss, as recorded sound has. A segment of
// a pure tone takes the AAC encoder 0.5 to 0.7 s in place of 0.1 s, and every cold start would wait for that.
func Tone(hertz int) string {
	return fmt.Sprintf("aevalsrc=0.124*sin(2*PI*%d*t)+0.02*(random(0)-0.5):s=48000", hertz)
}

// Clip makes an ordinary MP4 of a moving test pattern and a tone, and gives its path.
func Clip(t testing.TB, size string, seconds int) string {
	t.Helper()
	return ClipAtRate(t, size, seconds, 24)
}

// TinyClip is Clip for a test whose subject is not the picture. A segment of it takes about 30 ms to encode.
func TinyClip(t testing.TB, seconds int) string {
	t.Helper()
	return ClipAtRate(t, "160x90", seconds, 6)
}

// ClipAtRate is Clip with so many frames a second.
func ClipAtRate(t testing.TB, size string, seconds, rate int) string {
	t.Helper()
	Encoder(t)
	return videotest.Clip(t, "clip.mp4",
		"-f", "lavfi", "-i", fmt.Sprintf("testsrc2=rate=%d:size=%s", rate, size), "-f", "lavfi", "-i", Tone(440),
		"-t", fmt.Sprint(seconds), "-c:v", "libx264", "-preset", "ultrafast", "-g", "48", "-pix_fmt", "yuv420p", "-c:a", "aac")
}

// Browser runs a Node.js script that drives Chromium and must succeed, and gives its output.
func Browser(t testing.TB, script string, args ...string) string {
	t.Helper()
	out, _ := Run(t, NodeJS(t), append([]string{script}, args...)...)
	return out
}

// NodeJS finds Node.js, and all else that a script needs to drive Chromium.
func NodeJS(t testing.TB) string {
	t.Helper()
	need.Program(t, "chromium")
	if _, err := os.Stat(filepath.Join(Root(), "node_modules", "playwright-core")); err != nil {
		need.Missing(t, "the npm packages: run npm ci")
	}
	return need.Program(t, "node")
}

// Film makes a Matroska file of 40 s in two languages. Its English is a tone of 400 Hz and its French
// one of 1,000 Hz. In second 7 its subtitles read "Second 7" and "Déjà & à 7", and so on.
func Film(t testing.TB) string {
	t.Helper()
	return film(t, "testsrc2=rate=24:size=640x360")
}

// TinyFilm is Film with the picture of TinyClip.
func TinyFilm(t testing.TB) string {
	t.Helper()
	return film(t, "testsrc2=rate=6:size=160x90")
}

func film(t testing.TB, picture string) string {
	t.Helper()
	const seconds = 40
	folder := t.TempDir()
	args := []string{"-v", "error", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", Tone(400), "-f", "lavfi", "-i", Tone(1000)}
	for i, words := range []string{"Second", "Déjà & à"} {
		var cues strings.Builder
		for s := range seconds {
			fmt.Fprintf(&cues, "%d\n00:00:%02d,000 --> 00:00:%02d,900\n%s %d\n\n", s+1, s, s, words, s)
		}
		path := filepath.Join(folder, fmt.Sprint(i, ".srt"))
		require.NoError(t, os.WriteFile(path, []byte(cues.String()), 0o600))
		args = append(args, "-i", path)
	}
	path := filepath.Join(t.TempDir(), "film.mkv")
	Run(t, need.Program(t, "ffmpeg"), slices.Concat(args, strings.Fields(`-map 0 -map 1 -map 2 -map 3 -map 4
		-metadata:s:1 language=eng -metadata:s:2 language=fra -metadata:s:3 language=eng -metadata:s:4 language=fra
		-disposition:s:0 0 -default_mode passthrough -disposition:a:0 default
		-c:v libx264 -preset ultrafast -g 48 -pix_fmt yuv420p -c:a aac -c:s srt -t`), []string{fmt.Sprint(seconds), path})...)
	return path
}

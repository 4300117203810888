//go:build linux

package play_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestPlayersShowSubtitlesOfEveryKind(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	folder, ffmpeg := t.TempDir(), need.Program(t, "ffmpeg")
	require.NoError(t, os.Mkdir(filepath.Join(folder, "Subs"), 0o700))
	for name, text := range map[string]string{
		"inner.srt":        "1\n00:00:01,000 --> 00:01:00,000\nIt&#39;s long\n\n2\n00:01:50,000 --> 00:01:58,000\nAfter a pause\n",
		"Subs/Film.ja.vtt": "WEBVTT\n\n00:10.000 --> 00:20.000\n<ruby>漢<rt>かん</rt></ruby>\n \n字\n",
		"Film-ko.smi":      "<SAMI><SYNC Start=70000><P>안녕 &amp;<SYNC Start=80000><P>&nbsp;",
		"Film.fr.scc":      "Scenarist_SCC V1.0\n\n00:00:30;00\t9420 94e0 c8e9 942f\n\n00:00:40;00\t942c\n",
		"Film - German.ass": "[Events]\n" + `Dialogue: 0,0:01:25.00,0:01:35.00,,,0,0,0,,{\pos(90,20)}la` + "\n" +
			`Dialogue: 0,0:01:25.00,0:01:35.00,,,0,0,0,,{\pos(50,20)}Tra`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	source := filepath.Join(folder, "Film.mkv")
	rig.Run(t, ffmpeg, "-v", "error", "-f", "lavfi", "-i", "testsrc2=rate=10:size=160x90:duration=120", "-i", filepath.Join(folder, "inner.srt"),
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "20", "-c:s", "copy", "-metadata:s:s", "language=eng", source)
	title := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + source + "\n"}).Nodes[0].URL + "/titles/film/"

	looks := []struct {
		Language string
		At       float64
		Text     string
	}{
		{"en", 50, "It's long"}, {"en", 111, "After a pause"}, {"ja", 12, "漢(かん)\n字"}, {"fr", 33, "Hi"}, {"ko", 73, "안녕 &"}, {"de", 89, "Tra la"},
	}
	var want []string
	for _, look := range looks {
		want = append(want, look.Text)
	}
	for _, way := range [][2]string{{"hls.js", "master.m3u8"}, {"shaka", "master.m3u8"}, {"shaka", "manifest.mpd"}, {"dash.js", "manifest.mpd"}} {
		assert.Equal(t, want, inBrowser[[]string](t, 0, "subtitles.js", "read", way[0], title+way[1], looks), way)
	}
	// Its reader of HLS takes subtitles only as an experiment.
	text, _ := rig.Run(t, ffmpeg, "-v", "error", "-strict", "experimental", "-i", title+"master.m3u8", "-map", "0:s:0", "-f", "srt", "-")
	assert.Contains(t, strings.ReplaceAll(text, "\r", ""), "00:00:01,000 --> 00:01:00,000\nIt's long\n")
	assert.Contains(t, strings.ReplaceAll(text, "\r", ""), "00:01:50,000 --> 00:01:58,000\nAfter a pause\n")
}

func TestShakaShowsALessThanSign(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	const text = "I <3 you"
	source := videotest.Make(t, "Film.mkv", "-t 60 -c:v libx264 -preset ultrafast -g 20", "testsrc2=rate=10:size=160x90")
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(source), "Film.en.srt"), []byte("1\n00:00:01,000 --> 00:00:59,000\n"+text+"\n"), 0o600))
	title := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + source + "\n"}).Nodes[0].URL + "/titles/film/"
	shown := func(player string) string {
		return inBrowser[string](t, 0, "subtitles.js", "firstCue", player, title+"master.m3u8", "en")
	}
	require.Equal(t, text, shown("hls.js"))
	byShaka := shown("shaka")
	known.Bug(t, `actual *: "I ?"`, func(t require.TestingT) { require.Equal(t, text, byShaka) })
}

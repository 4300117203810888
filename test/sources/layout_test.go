//go:build linux

package sources_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestALayoutSaysWhatAMastersChannelsAre(t *testing.T) {
	rig.Parallel(t)
	var tones []string
	for c := range 8 {
		tones = append(tones, fmt.Sprintf("0.1*sin(2*PI*%d*t)", 400+130*c))
	}
	path := videotest.Make(t, "master.mxf", "-c:v mpeg2video -c:a pcm_s24le",
		videotest.Video("96:54", "25", 50), "aevalsrc='"+strings.Join(tones, "|")+"':s=48000:d=2")
	c := rig.Up(t, rig.Options{Slots: 1})
	n := c.Nodes[0]
	rows := func(layout string) string {
		return c.WriteFile("titles.csv", "id,source,layout\nfilm,"+path+","+layout+"\n")
	}
	audioTracks := func(id string) int {
		return strings.Count(string(rig.Download(t.Context(), n.URL+"/titles/"+id+"/master.m3u8").Body), "TYPE=AUDIO")
	}

	assert.Contains(t, c.Refuses("catalog", "import", rows("")), `would lose the dialogue: give them in the column "layout"`)
	assert.Contains(t, c.Refuses("catalog", "import", rows("5.2")), `its layout has the unknown word "5.2"`)
	assert.Contains(t, c.Wick("catalog", "import", rows("5.1 stereo")), "1 added")
	title, err := n.API.Title(t.Context(), "film")
	require.NoError(t, err)
	assert.Equal(t, "5.1 stereo", title.Layout)
	assert.Regexp(t, `audio1 .*stereo.*\naudio2 .*5\.1`, c.Wick("catalog", "track", "list", title.ID))

	c.Note("an empty cell, or the same in other words, changes nothing")
	assert.Contains(t, c.Wick("catalog", "import", rows("L R C LFE Ls Rs Lt Rt")), "1 unchanged")
	assert.Contains(t, c.Wick("catalog", "import", rows(""), "--replace"), "1 unchanged")

	c.Note("another layout is other media")
	assert.Contains(t, c.Refuses("catalog", "import", rows("stereo - - - - - -")), "would change its layout")
	assert.Contains(t, c.Wick("catalog", "import", rows("stereo - - - - - -"), "--replace"), "1 replaced")
	assert.Equal(t, 1, audioTracks("film"))

	c.Note("the API takes one too")
	_, err = n.API.PutTitle(t.Context(), "other", api.TitleChange{Source: &path})
	assert.True(t, api.HasStatus(err, http.StatusBadRequest), "%v", err)
	_, err = n.API.PutTitle(t.Context(), "other", api.TitleChange{Source: &path, Layout: "2.0 2.0 2.0 2.0"})
	require.NoError(t, err)
	assert.Equal(t, 4, audioTracks("other"))
}

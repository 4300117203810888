package drm_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

func setOf(classes ...drm.Class) *drm.Set {
	keys := map[drm.Class]*drm.Key{}
	for i, class := range classes {
		content := cenc.Key{ID: cenc.KeyID{byte(i)}, Secret: cenc.Secret{1, byte(i)}}
		keys[class] = &drm.Key{Content: content, Signals: []drm.Signal{drm.Widevine.Signal(cenc.CBCS, content)}}
	}
	return drm.NewSet(cenc.CBCS, keys).ClassedBySize()
}

func TestASetWithoutUHDHasTheTagOfTheLastRelease(t *testing.T) {
	three := setOf(drm.Audio, drm.SD, drm.HD)
	assert.Equal(t, "cbcs-aco5pjwkhpupe4zh", three.Tag)
	assert.NotEqual(t, three.Tag, setOf(drm.Classes...).Tag)
}

func TestOnlyAPictureAbove1080pHasTheKeyOfUHD(t *testing.T) {
	three, four := setOf(drm.Audio, drm.SD, drm.HD), setOf(drm.Classes...)
	for _, c := range []struct {
		rung          media.Rendition
		width, height int
		want          drm.Class
	}{
		{media.R1080, 1920, 1080, drm.HD},
		{media.R1440, 2560, 1440, drm.UHD},
		{media.R1440, 2560, 1070, drm.UHD},
		{media.R1440, 2048, 858, drm.HD}, // the master was no larger
		{media.R2160, 3840, 2160, drm.UHD},
		{media.R2160.In(media.SlowH264), 3840, 2160, drm.UHD},
		{media.R2160.In(media.AV1), 3840, 2160, drm.UHD},
		{media.RSource, 3840, 1600, drm.UHD},
		{media.RSource, 1080, 1920, drm.HD},
		{media.RSource, 720, 576, drm.HD},
	} {
		picture := media.Variant{Width: c.width, Height: c.height}
		assert.Same(t, four.Keys[c.want], four.KeyOf(c.rung, picture), c)
		assert.Same(t, three.Keys[drm.HD], three.KeyOf(c.rung, picture), c)
	}
}

package drm_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

func TestGivenKeysAreSignalledAsShakaPackagerDoes(t *testing.T) {
	key := cenc.Key{ID: cenc.KeyID([]byte("an id of the key")), Secret: cenc.Secret([]byte("the secret value"))}
	run := fmp4.Run{Track: fmp4.SoleTrack, Samples: slices.Repeat([]fmp4.Sample{{Data: make([]byte, 64), Duration: 1024, Sync: true}}, 4)}
	audio := slices.Concat(fmp4.Audio{Rate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}.CMAF(), fmp4.Fragment(1, run))
	for _, scheme := range []cenc.Scheme{cenc.CBCS, cenc.CENC} {
		theirs := videotest.Repackage(t, audio, "audio", "--enable_raw_key_encryption", "--protection_systems", "Widevine,PlayReady,CommonSystem",
			"--protection_scheme", string(scheme), "--keys", fmt.Sprintf("key_id=%x:key=%x", key.ID[:], key.Secret[:]))
		assert.True(t, bytes.Contains(theirs, (&drm.Key{Content: key}).PSSH()), "the common box")
		for _, system := range []drm.System{drm.Widevine, drm.PlayReady} {
			ours := system.Signal(scheme, key).PSSH
			assert.True(t, bytes.Contains(theirs, ours), "%s under %s:\n%q\nis not in\n%q", system, scheme, ours, theirs)
		}
	}
}

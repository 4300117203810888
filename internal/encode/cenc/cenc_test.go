package cenc

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/av1"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/videotest"
)

var (
	testKey = Key{ID: KeyID([]byte("an id of the key")), Secret: Secret([]byte("the secret value")), IV: [16]byte([]byte("one constant IV."))}
	schemes = []Scheme{CBCS, CENC}
	stereo  = fmp4.Audio{Rate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}
	// tinyVideo has the parameter sets that tinyHeader, the start of an IDR slice, follows.
	tinyVideo  = fmp4.Video{Width: 64, Height: 64, Timescale: 25, SPS: []byte{0x67, 77, 0, 30, 0xda, 0x10, 0x99}, PPS: []byte{0x68, 0xce, 0x38, 0x80}}
	tinyHeader = []byte{0x65, 0xb8, 0x4f}
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func withLength(unit ...[]byte) []byte {
	whole := slices.Concat(unit...)
	return append(words(uint32(len(whole))), whole...)
}

func audioRun(id fmp4.Track) fmp4.Run {
	run := fmp4.Run{Track: id}
	for _, size := range []int{6, 16, 17, 160, 371, 400} {
		run.Samples = append(run.Samples, fmp4.Sample{Data: noise(size), Duration: 1024, Sync: true})
	}
	return run
}

func tinyRun(frames, size int) fmp4.Run {
	sample := fmp4.Sample{Data: withLength(tinyHeader, noise(size)), Duration: 1, Sync: true}
	return fmp4.Run{Track: fmp4.VideoTrack, Samples: slices.Repeat([]fmp4.Sample{sample}, frames)}
}

// encodeVideo gives a second of x264's output, as an init segment and a segment of two fragments.
func encodeVideo(t *testing.T, params string) (init, segment []byte) {
	const delimiter, sps, pps, idr = 9, 7, 8, 5
	stream := videotest.FFmpeg(t, strings.Fields("-f lavfi -i testsrc2=size=320x240:duration=1,noise=alls=9:allf=t,fade=in:0:12 "+
		"-c:v libx264 -crf 14 -x264-params aud=1:"+params+" -f h264 -")...)
	video := fmp4.Video{Width: 320, Height: 240, Timescale: 25}
	var samples []fmp4.Sample
	for _, unit := range bytes.Split(stream, []byte{0, 0, 1})[1:] {
		unit = bytes.TrimRight(unit, "\x00")
		switch kind := unit[0] & 0x1f; kind {
		case delimiter:
			samples = append(samples, fmp4.Sample{Duration: 1})
		case sps:
			video.SPS = unit
		case pps:
			video.PPS = unit
		default:
			last := &samples[len(samples)-1]
			last.Data, last.Sync = append(last.Data, withLength(unit)...), kind == idr
		}
	}
	return video.CMAF(), slices.Concat(
		fmp4.Fragment(1, fmp4.Run{Track: fmp4.SoleTrack, Samples: samples[:10]}),
		fmp4.Fragment(2, fmp4.Run{Track: fmp4.SoleTrack, Start: 10, Samples: samples[10:]}))
}

// encodeAV1 is encodeVideo for libaom.
func encodeAV1(t *testing.T, options string) (init, segment []byte) {
	const fileHeader, frameHeader = 32, 12 // of IVF
	stream := videotest.FFmpeg(t, strings.Fields("-f lavfi -i mandelbrot=size=192x160,rotate=t/3,crop=136:112,trim=end_frame=10 "+
		"-c:v libaom-av1 -pix_fmt yuv420p -crf 45 "+options+" -f ivf -")...)
	run := fmp4.Run{Track: fmp4.SoleTrack}
	for rest := stream[fileHeader:]; len(rest) > 0; {
		end := frameHeader + int(binary.LittleEndian.Uint32(rest))
		run.Samples = append(run.Samples, fmp4.Sample{Data: av1.Sample(rest[frameHeader:end]), Duration: 1, Sync: run.Samples == nil})
		rest = rest[end:]
	}
	format := av1.Sequence{Width: 136, Height: 112, Primaries: 1, Transfer: 1, Matrix: 1}
	return fmp4.AV1{Sequence: format, Timescale: 25}.CMAF(), fmp4.Fragment(1, run)
}

func encrypter(t testing.TB, scheme Scheme, name string, init []byte) *Encrypter {
	e, err := New(scheme, testKey, name, init, PSSH([16]byte{1}, []KeyID{testKey.ID}, nil))
	require.NoError(t, err)
	return e
}

func encrypt(t testing.TB, e *Encrypter, segment []byte, index uint32) []byte {
	s, err := e.Read(segment, index)
	require.NoError(t, err)
	out := make([]byte, s.Size())
	s.Encrypt(out)
	return out
}

// mediaOf joins the content of a file's mdat boxes.
func mediaOf(t *testing.T, file []byte) (data []byte) {
	boxes, err := splitBoxes(file)
	require.NoError(t, err)
	for _, b := range boxes {
		if b.kind() == "mdat" {
			data = append(data, b.body()...)
		}
	}
	require.NotEmpty(t, data)
	return data
}

func TestShakaPackagerAgrees(t *testing.T) {
	keyPair := fmt.Sprintf("%x:%x", testKey.ID[:], testKey.Secret[:])
	check := func(t *testing.T, stream string, init, segment []byte) {
		for _, scheme := range schemes {
			e := encrypter(t, scheme, "film/720p", init)
			encrypted := encrypt(t, e, segment, 3)
			require.False(t, bytes.Equal(mediaOf(t, segment), mediaOf(t, encrypted)), scheme)
			decrypted := videotest.Decrypt(t, slices.Concat(e.Init(), encrypted), stream, keyPair)
			require.True(t, bytes.Equal(mediaOf(t, segment), mediaOf(t, decrypted)), "%s decrypts to other bytes", scheme)

			// Equal ciphertext shows that the same bytes stay clear, which is what a device relies on.
			iv := map[Scheme]string{CBCS: fmt.Sprintf("%x", testKey.IV), CENC: fmt.Sprintf("%016x", e.firstIV+3*maxSamples)}[scheme]
			theirs := videotest.Repackage(t, slices.Concat(init, segment), stream, "--enable_raw_key_encryption", "--clear_lead", "0",
				"--protection_scheme", string(scheme), "--iv", iv, "--keys", "key_id="+strings.Replace(keyPair, ":", ":key=", 1))
			require.True(t, bytes.Equal(mediaOf(t, theirs), mediaOf(t, encrypted)), "%s encrypts other bytes", scheme)
		}
	}
	t.Run("audio", func(t *testing.T) { check(t, "audio", stereo.CMAF(), fmp4.Fragment(1, audioRun(fmp4.SoleTrack))) })
	for name, params := range map[string]string{"B-frames": "ref=5:weightp=2", "CAVLC": "cabac=0:slices=3", "100 slices": "slice-max-mbs=3"} {
		t.Run(name, func(t *testing.T) {
			init, segment := encodeVideo(t, params)
			check(t, "video", init, segment)
		})
	}
	// Another encoder than wick's reaches more of the syntax.
	for name, options := range map[string]string{"AV1 that turns": "-cpu-used 3", "AV1 in tiles": "-cpu-used 8 -tiles 2x2"} {
		t.Run(name, func(t *testing.T) {
			init, segment := encodeAV1(t, options)
			check(t, "video", init, segment)
		})
	}
}

// Caches keep encrypted files for a year, and players ask several nodes for ranges of one.
func TestEncryptedBytesNeverChange(t *testing.T) {
	segment := fmp4.Fragment(1, tinyRun(3, 500), audioRun(fmp4.AudioTrack))
	for scheme, want := range map[Scheme]string{CBCS: "21154234c7ae4786", CENC: "ceb88f61be6a8293"} {
		e := encrypter(t, scheme, "film/720p", fmp4.Init(tinyVideo, &stereo))
		assert.Equal(t, want, fmt.Sprintf("%.8x", Secret{}.Derive(string(e.Init())+string(encrypt(t, e, segment, 7)))))
	}
}

func TestCENCUsesNoKeystreamTwice(t *testing.T) {
	silence := fmp4.Sample{Data: make([]byte, 64), Duration: 1024}
	fragment := fmp4.Fragment(1, fmp4.Run{Track: fmp4.SoleTrack, Samples: slices.Repeat([]fmp4.Sample{silence}, 200)})
	seen := map[string]bool{}
	for _, name := range []string{"film/audio1", "film/audio2"} {
		for index := range uint32(3) {
			keystream := mediaOf(t, encrypt(t, encrypter(t, CENC, name, stereo.CMAF()), slices.Concat(fragment, fragment), index))
			for block := range slices.Chunk(keystream, 16) {
				require.False(t, seen[string(block)])
				seen[string(block)] = true
			}
		}
	}
}

func TestSubsamples(t *testing.T) {
	longSEI := withLength([]byte{6}, noise(70_000))
	otherPPS := withLength([]byte{0x68, 0x53, 0x8e, 0x20})
	namesOtherPPS := withLength([]byte{0x65, 0xb4, 0x13}, noise(100))
	for name, c := range map[string]struct {
		sample []byte
		want   []subsample
	}{
		"a long clear run is split":        {slices.Concat(longSEI, withLength(tinyHeader, noise(40))), []subsample{{65535, 0}, {70_012 - 65535, 40}}},
		"under a block stays clear":        {withLength(tinyHeader, noise(15)), []subsample{{22, 0}}},
		"a sample may bring its own PPS":   {slices.Concat(otherPPS, namesOtherPPS), []subsample{{15, 100}}},
		"an unreadable slice is protected": {namesOtherPPS, []subsample{{4 + assumedHeader, 103 - assumedHeader}}},
	} {
		video := encrypter(t, CBCS, "", tinyVideo.CMAF()).tracks[1]
		got, err := video.subsamples(c.sample, CBCS)
		require.NoError(t, err)
		assert.Equal(t, c.want, got, name)
	}
}

func TestSaioPointsAtTheFirstEntry(t *testing.T) {
	e := encrypter(t, CENC, "", tinyVideo.CMAF())
	segment := encrypt(t, e, fmp4.Fragment(1, tinyRun(3, 500)), 0)
	saio := box(segment[bytes.Index(segment, []byte("saio"))-4:])
	assert.Equal(t, words(uint32(e.firstIV>>32), uint32(e.firstIV)), segment[saio.word(2):][:8])
}

func TestAKeyIsNeverPrinted(t *testing.T) {
	asJSON, err := json.Marshal(testKey)
	require.NoError(t, err)
	for _, text := range []string{fmt.Sprint(testKey), fmt.Sprintf("%x", testKey), fmt.Sprintf("%#v", testKey), string(asJSON)} {
		assert.Contains(t, text, "(secret)")
	}
}

func FuzzEncrypt(f *testing.F) {
	f.Add(fmp4.Init(tinyVideo, &stereo), fmp4.Fragment(1, tinyRun(2, 50), audioRun(fmp4.AudioTrack)))
	f.Add(tinyVideo.CMAF(), fmp4.Fragment(1, tinyRun(1, 200)))
	f.Fuzz(func(t *testing.T, init, segment []byte) {
		for _, scheme := range schemes {
			e, err := New(scheme, testKey, "", init, nil)
			if err != nil {
				return
			}
			if _, err := e.Read(segment, 0); err != nil {
				return
			}
			_, err = splitBoxes(encrypt(t, e, segment, 0))
			require.NoError(t, err)
		}
	})
}

// BenchmarkEncrypt takes a segment of 4 s at 5 Mbit/s.
func BenchmarkEncrypt(b *testing.B) {
	segment := fmp4.Fragment(1, tinyRun(120, 20_800))
	out := make([]byte, 2*len(segment))
	for _, scheme := range schemes {
		b.Run(string(scheme), func(b *testing.B) {
			b.SetBytes(int64(len(segment)))
			for b.Loop() {
				s, _ := encrypter(b, scheme, "", tinyVideo.CMAF()).Read(segment, 0)
				s.Encrypt(out[:s.Size()])
			}
		})
	}
}

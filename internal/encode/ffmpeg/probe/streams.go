package probe

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
)

// header is what ffprobe says of a file before it is read through.
type header struct {
	Format struct {
		Name     string `json:"format_name"`
		Duration number
	}
	Streams []stream
}

type stream struct {
	Index         int
	Type          string `json:"codec_type"`
	Codec         string `json:"codec_name"`
	Tag           string `json:"codec_tag_string"`
	Width, Height int
	PixelShape    number `json:"sample_aspect_ratio"`
	PixelFormat   string `json:"pix_fmt"`
	Matrix        string `json:"color_space"`
	Transfer      string `json:"color_transfer"`
	FieldOrder    string `json:"field_order"`
	Reordering    int    `json:"has_b_frames"`
	FrameRate     string `json:"r_frame_rate"`
	Frames        number `json:"nb_frames"`
	TimeBase      number `json:"time_base"`
	SampleRate    number `json:"sample_rate"`
	Channels      int
	Disposition   map[string]int
	SideData      []struct {
		Matrix        string `json:"displaymatrix"`
		DolbyProfile  int    `json:"dv_profile"`
		DolbyFallback int    `json:"dv_bl_signal_compatibility_id"`
	} `json:"side_data_list"`
}

// number is a decimal or a ratio in a JSON string. It is 0 where ffprobe knows none.
type number float64

func (n *number) UnmarshalText(text []byte) error {
	above, below, isRatio := strings.Cut(strings.Replace(string(text), ":", "/", 1), "/")
	value, _ := strconv.ParseFloat(above, 64)
	if isRatio {
		divisor, _ := strconv.ParseFloat(below, 64)
		value /= divisor
	}
	if *n = 0; !math.IsNaN(value) && !math.IsInf(value, 0) {
		*n = number(value)
	}
	return nil
}

// seconds converts a time, held within a range whose sums can't overflow.
func seconds(s float64) time.Duration {
	const limit = 2.2e9 // some captures count from 1970
	return time.Duration(math.Round(max(-limit, min(s, limit))*1e6)) * time.Microsecond
}

func readHeader(t tool.Tool) (*header, error) {
	var text []byte
	var otherFormat, noIndex bool
	err := t.FFprobe(child.Command{
		Args:   []string{"-of", "json", "-show_format", "-show_streams"},
		Stdout: child.Collect(&text, 4<<20),
		Complaint: func(line string) {
			otherFormat = otherFormat || strings.Contains(line, "not on whitelist")
			noIndex = noIndex || strings.Contains(line, "moov atom not found")
		},
	})
	switch exit := (*child.ExitError)(nil); {
	case err == nil:
	case noIndex:
		return nil, tool.Fault("truncated: the MP4's index (its moov box) is missing")
	case otherFormat:
		return nil, tool.Fault("not a video file: wick reads MP4, QuickTime, Matroska, WebM, MPEG-TS, MPEG-PS, AVI, FLV, ASF, Ogg and MXF")
	case errors.As(err, &exit):
		return nil, tool.Fault("not a video file (%s)", exit.Said)
	default:
		return nil, err
	}
	var h header
	if err := json.Unmarshal(text, &h); err != nil {
		return nil, fmt.Errorf("read ffprobe's report: %w", err)
	}
	h.Format.Name, _, _ = strings.Cut(h.Format.Name, ",")
	return &h, nil
}

// indexed reports whether a seek in the container lands on a keyframe.
func (h *header) indexed() bool { return h.Format.Name != "mpegts" && h.Format.Name != "mpeg" }

// length is how long the header says that the file plays, or 0.
func (h *header) length(video *stream) time.Duration {
	if h.Format.Name == "avi" { // ffprobe shortens the duration of a truncated AVI to match
		return seconds(float64(video.Frames * video.TimeBase))
	}
	return seconds(float64(h.Format.Duration))
}

// video is the main picture: never cover art or thumbnails, and else the default or the largest.
func (h *header) video() *stream {
	return h.best(
		func(s stream) bool {
			return s.Type == "video" && s.Disposition["attached_pic"]+s.Disposition["timed_thumbnails"] == 0
		},
		func(a, b stream) int {
			return cmp.Or(compareMark(a, b, "default"), cmp.Compare(a.Width*a.Height, b.Width*b.Height))
		})
}

// audio is the main sound: the default or the first, and a commentary only if there is no other.
func (h *header) audio() *stream {
	return h.best(
		func(s stream) bool { return s.Type == "audio" && s.Codec != "" && s.Channels > 0 && s.SampleRate > 0 },
		func(a, b stream) int {
			return cmp.Or(compareMark(b, a, "comment"), compareMark(b, a, "visual_impaired"), compareMark(a, b, "default"))
		})
}

func compareMark(a, b stream, mark string) int { return a.Disposition[mark] - b.Disposition[mark] }

func (h *header) best(fits func(stream) bool, compare func(a, b stream) int) *stream {
	fitting := slices.DeleteFunc(slices.Clone(h.Streams), func(s stream) bool { return !fits(s) })
	if len(fitting) == 0 {
		return nil
	}
	best := slices.MaxFunc(fitting, compare)
	return &best
}

// playable says why a video stream is not.
func (s *stream) playable() error {
	for _, side := range s.SideData {
		if side.DolbyProfile == 5 && side.DolbyFallback == 0 {
			return tool.Fault("it is Dolby Vision profile 5, whose colours ffmpeg can't decode")
		}
	}
	switch {
	case s.Codec == "":
		return tool.Fault("ffmpeg does not know its video codec, %q", s.Tag)
	case s.Width*s.Height > tool.MaxPixels:
		return tool.Fault("its picture is %d×%d, and the limit is 8K", s.Width, s.Height)
	case s.Width <= 0 || s.Height <= 0 || s.PixelFormat == "":
		return tool.Fault("its picture does not decode: it is damaged, encrypted or larger than 8K")
	}
	return nil
}

// shape is the picture's width over its height, as it is meant to be seen.
func (s *stream) shape() float64 {
	shape := float64(s.Width) / float64(s.Height)
	if s.PixelShape > 0 {
		shape *= float64(s.PixelShape)
	}
	if s.turn()&recipe.Transpose != 0 {
		return 1 / shape
	}
	return shape
}

// turn reads the display matrix, which puts the pixel at (x, y) at (ax + cy, bx + dy).
func (s *stream) turn() (turn recipe.Turn) {
	for _, side := range s.SideData {
		var a, b, c, d, unused float64
		if _, err := fmt.Sscanf(side.Matrix, "\n00000000: %f %f %f\n00000001: %f %f", &a, &b, &unused, &c, &d); err != nil {
			continue
		}
		if math.Abs(b) > math.Abs(a) {
			turn, a, d = recipe.Transpose, c, b
		}
		if a < 0 {
			turn |= recipe.MirrorAcross
		}
		if d < 0 {
			turn |= recipe.MirrorDown
		}
	}
	return turn
}

// colour goes by the stream's labels, and for want of any by its size, as players do.
func (s *stream) colour() recipe.Colour {
	switch {
	case s.Transfer == "smpte2084":
		return recipe.PQ
	case s.Transfer == "arib-std-b67":
		return recipe.HLG
	case strings.HasPrefix(s.Matrix, "bt2020"):
		return recipe.BT2020
	case s.Matrix == "bt709", s.Matrix == "gbr":
		return recipe.BT709
	case s.Matrix != "bt470bg" && s.Matrix != "smpte170m" && (s.Width >= 1280 || s.Height > 576):
		return recipe.BT709
	case s.Height == 576:
		return recipe.BT601PAL
	}
	return recipe.BT601NTSC
}

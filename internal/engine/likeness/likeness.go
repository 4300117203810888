//go:build libav

// Package likeness measures what an encode has lost of a picture, by SSIM and by an estimate of VMAF.
//
// VMAF itself costs more than a quick encode, and ends in floating point. The estimate takes its two kinds of
// feature at the coarser scales alone, in a fraction of the time, and only in integers. Prepared tracks are steered by these
// numbers, so none may ever change. journal/prepared-search.md says how the weights were found.
package likeness

// #cgo CFLAGS: -O3
// #include "likeness.h"
import "C"

import (
	"math/bits"
	"sort"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Point is one of VMAF's hundred.
const Point = 1000

// Loss is how a copy differs from its original. Less is better.
type Loss struct {
	Detail    int // about the VMAF that it would lose if it stood still
	Structure int // one minus the SSIM of all planes, in millionths
}

// Meter compares pictures of 8-bit 4:2:0. Its zero value is ready, and it keeps its memory for the next picture.
type Meter struct {
	decoded, original [3]image // at a half, a quarter and an eighth of the size
	room              []C.int32_t
}

// Compare takes two pictures of one size.
func (m *Meter) Compare(decoded, original *libav.Frame) (loss Loss) {
	var sum, windows int
	for n := range 3 {
		found := C.likeness_dissimilarity(planeOf(decoded, n), planeOf(original, n))
		sum, windows = sum+int(found.sum), windows+int(found.count)
	}
	loss.Structure = sum / max(1, windows)

	const detailWeight, informationWeight = 192 * Point, 71 * Point // what a copy loses with all of either
	d, o := m.decoded[0].shrink(decoded), m.original[0].shrink(original)
	lost, whole := m.detail(d, o)
	for n := 1; n < len(m.original); n++ {
		d, o = m.decoded[n].halve(d), m.original[n].halve(o)
	}
	information := C.likeness_information(d.first(), o.first(), o.width, o.height)
	loss.Detail = detailWeight*lost/max(1, whole) + informationWeight*int(information.lost)/max(1, int(information.whole))
	return loss
}

// detail gives how much the original has over three scales, and how much of that is lost. The finest scale of all is left
// out, since it would take most of the time and tells least.
func (m *Meter) detail(decoded, original *image) (lost, whole int) {
	width, height := original.width, original.height
	size := int(width*height) + 2*int(width+2)
	if len(m.room) < 5*size {
		m.room = make([]C.int32_t, 5*size)
	}
	d, o, dSplit, oSplit, spare := &m.room[0], &m.room[size], &m.room[2*size], &m.room[3*size], &m.room[4*size]
	C.likeness_widen(d, decoded.first(), width*height)
	C.likeness_widen(o, original.first(), width*height)
	for _, sensitivity := range [...]struct{ upright, diagonal C.int }{{131, 59}, {178, 100}, {187, 128}} {
		C.likeness_split(dSplit, d, width, height, spare)
		C.likeness_split(oSplit, o, width, height, spare)
		width, height = width/2, height/2
		found := C.likeness_detail(dSplit, oSplit, width, height, sensitivity.upright, sensitivity.diagonal, spare)
		for band := range found.whole {
			all := cubeRoot(int(found.whole[band]))
			// A little is taken to be there always, or a blank picture's specks would count as all of it.
			lost, whole = lost+all-cubeRoot(int(found.kept[band])), whole+all+cubeRoot(int(found.count)*(64*64*64/32))
		}
		d, o, dSplit, oSplit = dSplit, oSplit, d, o
	}
	return lost, whole
}

// cubeRoot is in 1024ths.
func cubeRoot(n int) int {
	shift := min(10, max(0, bits.LeadingZeros(uint(n))-2)/3) // as many binary places as fit
	root := sort.Search(1<<21-1, func(r int) bool { return (r+1)*(r+1)*(r+1) > n<<(3*shift) })
	return root << (10 - shift)
}

// Masking gives, for each of some pictures in a row, about the VMAF that its motion hides of a loss. The first has none,
// since it stands still after a seek.
func Masking(pictures []*libav.Frame) []int {
	const most = 18 * Point
	var images [2]image
	masking := make([]int, len(pictures))
	for n, picture := range pictures {
		now, before := images[n%2].shrink(picture), &images[1-n%2]
		if n > 0 {
			count := now.width * now.height
			masking[n] = min(most, int(C.likeness_distance(now.first(), before.first(), count))*Point/4/max(1, int(count)))
			masking[n-1] = min(masking[n-1], masking[n]) // a cut is no motion
		}
	}
	return masking
}

func planeOf(f *libav.Frame, n int) C.LikenessPlane {
	g, shift := f.Geometry(), min(n, 1)
	first, stride := f.Plane(n)
	return C.LikenessPlane{data: (*C.uint8_t)(first), stride: C.ptrdiff_t(stride), width: C.int(g.Width >> shift), height: C.int(g.Height >> shift)}
}

// image is luma at a fraction of its size, in 10 bits.
type image struct {
	samples       []C.uint16_t
	width, height C.int
}

func (im *image) first() *C.uint16_t { return &im.samples[0] }

func (im *image) resize(width, height C.int) {
	if im.samples == nil || width != im.width || height != im.height {
		*im = image{make([]C.uint16_t, max(1, width*height)), width, height}
	}
}

func (im *image) shrink(f *libav.Frame) *image {
	luma := planeOf(f, 0)
	im.resize(luma.width/2, luma.height/2)
	C.likeness_shrink(im.first(), luma)
	return im
}

func (im *image) halve(from *image) *image {
	im.resize(from.width/2, from.height/2)
	C.likeness_halve(im.first(), from.first(), from.width, from.height)
	return im
}

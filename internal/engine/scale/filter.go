//go:build libav

package scale

// one is the weight that keeps a sample as it is.
const one = 1 << 14

// filter is a ScaleFilter of scale.h. It is padded to a multiple of 8 samples, whose weights are zero.
type filter struct {
	taps    int
	first   []int32
	weights []int16
}

// newFilter makes one length of line from another. The weights of each sample add up to gain exactly, so a flat
// picture stays flat. Beyond its edges, a line repeats its last sample.
func newFilter(from, to, gain int) filter {
	// On this axis, sample i of the source lies at (2i + 1) × to, and sample n of the result at (2n + 1) × from.
	unit := 2 * max(from, to)
	reach := 2*unit - 1
	if from == to {
		reach = 0
	}
	span := func(n int) (first, last int) {
		centre := (2*n+1)*from - to
		return -floorDivide(reach-centre, 2*to), floorDivide(centre+reach, 2*to)
	}
	var f filter
	for n := range to {
		first, last := span(n)
		f.taps = min(from, max(f.taps, last-first+1))
	}
	f.first = make([]int32, roundUp(to, 8))
	f.weights = make([]int16, 2*f.taps*len(f.first))
	shares := make([]int, f.taps)
	for n := range to {
		first, last := span(n)
		start := min(max(0, first), from-f.taps)
		f.first[n] = int32(start)
		clear(shares)
		total := 0
		for i := first; i <= last; i++ {
			share := cubic((2*i+1)*to-(2*n+1)*from, unit)
			shares[min(max(0, i), from-1)-start] += share
			total += share
		}
		sum, given := 0, 0
		for tap, share := range shares {
			sum += share
			weight := floorDivide(sum*gain+total/2, total) - given
			given += weight
			at := 2 * (n*f.taps + tap)
			f.weights[at], f.weights[at+1] = int16(weight), int16(weight)
		}
	}
	return f
}

// cubic is proportional to Keys's kernel with a = -0.6, as in swscale, at a distance of under two units.
func cubic(distance, unit int) int {
	const u = 1 << 12
	x := max(distance, -distance) * u / unit
	if x < u {
		return 7*x*x*x - 12*x*x*u + 5*u*u*u
	}
	return -3*x*x*x + 15*x*x*u - 24*x*u*u + 12*u*u*u
}

func floorDivide(a, positive int) int {
	if a < 0 {
		a -= positive - 1
	}
	return a / positive
}

func roundUp(n, multiple int) int { return (n + multiple - 1) / multiple * multiple }

//go:build libav

// The detail loss metric of Li, Zhang, Ma and Ngan, which is the weightiest of VMAF's features.

#include "likeness.h"
#include <stdlib.h>

// Daubechies' wavelet of four taps, in 1024ths.
static inline int32_t low(int32_t a, int32_t b, int32_t c, int32_t d) { return (495 * a + 857 * b + 229 * c - 133 * d + 512) >> 10; }
static inline int32_t high(int32_t a, int32_t b, int32_t c, int32_t d) { return (-133 * a - 229 * b + 857 * c - 495 * d + 512) >> 10; }

static inline int clamp(int n, int least, int most) { return n < least ? least : n > most ? most : n; }

// likeness_widen gives samples of 10 bits two more, for the transform to round off.
void likeness_widen(int32_t *restrict to, const uint16_t *from, int count) {
	for (int i = 0; i < count; i++) to[i] = 4 * from[i];
}

// likeness_split writes four planes of half the size, one after another: the smooth part, and the detail down, across
// and diagonally. It needs room for two rows of width + 2 samples.
void likeness_split(int32_t *restrict to, const int32_t *from, int width, int height, int32_t *restrict rows) {
	const int half = width / 2, size = half * (height / 2);
	int32_t *restrict lows = rows + 1, *restrict highs = lows + width + 2;
	for (int y = 0; y < height / 2 && half > 0; y++, to += half) {
		const int32_t *b = from + 2 * y * width, *c = b + width, *a = y > 0 ? b - width : b, *d = 2 * y + 2 < height ? c + width : c;
		for (int x = 0; x < width; x++) lows[x] = low(a[x], b[x], c[x], d[x]), highs[x] = high(a[x], b[x], c[x], d[x]);
		lows[-1] = lows[0], highs[-1] = highs[0], lows[width] = lows[width - 1], highs[width] = highs[width - 1];
		for (int band = 0; band < 2; band++) {
			const int32_t *row = band ? highs : lows;
			int32_t *restrict smooth = to + band * size, *restrict across = smooth + 2 * size;
			for (int x = 0; x < half; x++) {
				smooth[x] = low(row[2 * x - 1], row[2 * x], row[2 * x + 1], row[2 * x + 2]);
				across[x] = high(row[2 * x - 1], row[2 * x], row[2 * x + 1], row[2 * x + 2]);
			}
		}
	}
}

// runs_alike reports whether two edges lie within a degree of each other.
static inline int runs_alike(int64_t down, int64_t across, int64_t other_down, int64_t other_across) {
	return 57 * labs(down * other_across - across * other_down) <= down * other_down + across * other_across;
}

// likeness_detail compares two results of likeness_split, whose planes have this size. It spoils the copy's detail, and
// needs room for one plane. The eye's sensitivity to upright and to diagonal detail is in 4096ths.
//
// A copy's detail is what it keeps of the original's, and what it adds. What it adds hides what is kept nearby. The
// outer tenth on each side does not count.
LikenessDetail likeness_detail(int32_t *copy, const int32_t *original, int width, int height, int upright, int diagonal, int32_t *added) {
	const int size = width * height, left = clamp(width / 10, 1, width), top = clamp(height / 10, 1, height);
	const int sensitivity[3] = {upright, upright, diagonal};
	LikenessDetail sum = {0};
	if (width <= 2 * left || height <= 2 * top) return sum;
	copy += size, original += size;
	for (int y = top - 1; y <= height - top; y++) {
		for (int at = y * width + left - 1; at <= y * width + width - left; at++) {
			const int alike = runs_alike(original[at], original[size + at], copy[at], copy[size + at]);
			int all = 0;
			for (int band = 0; band < 3; band++) {
				const int whole = original[band * size + at], got = copy[band * size + at], along = whole < 0 ? -got : got;
				const int kept = clamp(along, 0, alike && whole ? INT32_MAX : abs(whole));
				all += abs(along - kept) * sensitivity[band];
				copy[band * size + at] = kept * sensitivity[band];
			}
			added[at] = all >> 4;
		}
	}
	for (int y = top; y < height - top; y++) {
		for (int at = y * width + left; at < y * width + width - left; at++) {
			int hidden = added[at];
			for (int row = at - width; row <= at + width; row += width) hidden += added[row - 1] + added[row] + added[row + 1];
			hidden = hidden / 15 * 8;
			for (int band = 0; band < 3; band++) {
				const int64_t whole = abs(original[band * size + at]) * sensitivity[band] >> 7;
				const int64_t kept = clamp(copy[band * size + at] - hidden, 0, INT32_MAX) >> 7;
				sum.whole[band] += whole * whole * whole >> 6;
				sum.kept[band] += kept * kept * kept >> 6;
			}
		}
	}
	sum.count = (width - 2 * left) * (height - 2 * top);
	return sum;
}

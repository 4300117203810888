//go:build libav

#include "likeness.h"
#include <stdlib.h>

// likeness_shrink writes a plane at half its size, in 10 bits.
void likeness_shrink(uint16_t *restrict to, LikenessPlane from) {
	const int width = from.width / 2;
	for (int y = 0; y < from.height / 2; y++, to += width) {
		const uint8_t *upper = from.data + 2 * y * from.stride, *lower = upper + from.stride;
		for (int x = 0; x < width; x++) to[x] = upper[2 * x] + upper[2 * x + 1] + lower[2 * x] + lower[2 * x + 1];
	}
}

// likeness_halve writes a plane of 10 bits at half its size.
void likeness_halve(uint16_t *restrict to, const uint16_t *from, int width, int height) {
	for (int y = 0; y < height / 2; y++, to += width / 2) {
		const uint16_t *upper = from + 2 * y * width, *lower = upper + width;
		for (int x = 0; x < width / 2; x++) to[x] = (upper[2 * x] + upper[2 * x + 1] + lower[2 * x] + lower[2 * x + 1] + 2) >> 2;
	}
}

// likeness_distance sums the absolute differences.
int64_t likeness_distance(const uint16_t *a, const uint16_t *b, int count) {
	int64_t sum = 0;
	for (int i = 0; i < count; i++) sum += abs(a[i] - b[i]);
	return sum;
}

// bits is the binary logarithm of a positive number, in 256ths. Between powers of two it is a parabola.
static inline int bits(uint64_t n) {
	const int zeros = __builtin_clzll(n), fraction = n << zeros >> 55 & 255;
	return (63 - zeros) * 256 + fraction + (fraction * (256 - fraction) * 89 >> 16);
}

// likeness_information compares two planes of 10 bits, in blocks of 4x4.
//
// A block's information is that of a channel with the eye's own noise, as in Sheikh and Bovik's visual information
// fidelity. What the copy adds to the original is further noise. A flat block counts as one bit, which no copy loses.
LikenessInformation likeness_information(const uint16_t *copy, const uint16_t *original, int width, int height) {
	const int64_t noise = 2 * 16 * 256; // a variance of 2 in 8 bits, in the units below
	LikenessInformation sum = {0};
	for (int y = 0; y + 4 <= height; y += 4) {
		for (int x = 0; x + 4 <= width; x += 4) {
			int sc = 0, so = 0, cc = 0, oo = 0, co = 0;
			for (int i = 0; i < 4; i++) {
				for (int j = 0; j < 4; j++) {
					const int c = copy[(y + i) * width + x + j], o = original[(y + i) * width + x + j];
					sc += c, so += o, cc += c * c, oo += o * o, co += c * o;
				}
			}
			const int64_t signal = 16 * oo - so * so, total = 16 * cc - sc * sc, shared = 16 * co - sc * so;
			if (signal < noise) {
				sum.whole += 256;
				continue;
			}
			const int64_t kept = shared > 0 ? shared * shared / signal : 0;
			const int whole = bits(signal + noise) - bits(noise);
			sum.whole += whole;
			sum.lost += whole - (bits(total + noise) - bits(total - kept + noise));
		}
	}
	return sum;
}

// likeness_dissimilarity sums one minus the SSIM of windows of 8x8, in units of 1/LIKENESS_ONE, and counts those.
// They lie 12 samples apart, so that they meet the edges of a codec's blocks in every way.
LikenessWindows likeness_dissimilarity(LikenessPlane copy, LikenessPlane original) {
	const int64_t c1 = 416, c2 = 235963; // SSIM's two constants, for sums of 64 samples, as FFmpeg has them
	LikenessWindows all = {0};
	for (int y = 0; y + 8 <= original.height; y += 12) {
		for (int x = 0; x + 8 <= original.width; x += 12) {
			uint8_t c[64], o[64];
			for (int i = 0; i < 8; i++) {
				__builtin_memcpy(c + 8 * i, copy.data + (y + i) * copy.stride + x, 8);
				__builtin_memcpy(o + 8 * i, original.data + (y + i) * original.stride + x, 8);
			}
			int sc = 0, so = 0, squares = 0, errors = 0;
			for (int i = 0; i < 64; i++) {
				const int16_t a = c[i], b = o[i], error = a - b;
				sc += a, so += b, squares += a * a, squares += b * b, errors += error * error;
			}
			const int64_t means = sc * sc + so * so, shift = (sc - so) * (sc - so);
			const int64_t light = shift * LIKENESS_ONE / (means + c1);
			const int64_t structure = (64 * errors - shift) * LIKENESS_ONE / (64 * squares - means + c2);
			all.sum += light + structure - light * structure / LIKENESS_ONE;
			all.count++;
		}
	}
	return all;
}

//go:build libav

// Each step of a conversion is a short loop over a run of pixels. A compiler vectorizes the arithmetic, once for each
// kind of processor. Only the look-ups go one at a time, since the instructions that gather are no quicker.

#include "convert.h"

#define INLINED static inline __attribute__((always_inline))

enum { RUN = 256, OUT_BITS = FACTOR_BITS + 4 };

typedef uint16_t Run[3][RUN];

INLINED int32_t dot(const int32_t factors[3], Run run, int x) {
	return factors[0] * run[0][x] + factors[1] * run[1][x] + factors[2] * run[2][x];
}

__attribute__((noinline, optimize("no-tree-vectorize"))) static void look_up(const uint16_t *restrict table, Run run, int count) {
	for (int primary = 0; primary < 3; primary++) {
#pragma GCC unroll 8
		for (int x = 0; x < count; x++) run[primary][x] = table[run[primary][x]];
	}
}

INLINED void convert_run(const ColourTables *restrict t, const Rows *to, const DeepRows *from, int left, int count) {
	const int32_t base = (HEADROOM << FACTOR_BITS) + (1 << (FACTOR_BITS - 1)) - 64 * t->from_y;
	const uint16_t *cb = from->cb + left / 2, *cr = from->cr + left / 2;
	int32_t tints[3][RUN];
	for (int primary = 0; primary < 3; primary++) {
		for (int x = 0; x < count / 2; x++) {
			int32_t tint = base + ((cb[x] & 1023) - 512) * t->from_cb[primary] + ((cr[x] & 1023) - 512) * t->from_cr[primary];
			tints[primary][2 * x] = tints[primary][2 * x + 1] = tint;
		}
	}

	Run source, signals[2];
	for (int row = 0; row < 2; row++) {
		const uint16_t *luma = from->y[row] + left;
		for (int primary = 0; primary < 3; primary++)
			for (int x = 0; x < count; x++)
				source[primary][x] = ((luma[x] & 1023) * t->from_y + tints[primary][x]) >> FACTOR_BITS & (4 * MAX_SIGNAL + 3);
		look_up(t->to_light, source, count);
		for (int x = 0; x < count; x++) {
			for (int primary = 0; primary < 3; primary++) {
				int32_t light = dot(t->gamut[primary], source, x) >> FACTOR_BITS;
				light = light < 0 ? 0 : light;
				signals[row][primary][x] = light > MAX_LIGHT ? MAX_LIGHT : light;
			}
		}
		look_up(t->to_signal, signals[row], count);
		uint8_t *restrict out = to->y[row] + left;
		for (int x = 0; x < count; x++) out[x] = (dot(t->to_y, signals[row], x) + (33 << (OUT_BITS - 1))) >> OUT_BITS;
	}

	Run sums; // of the four pixels that share their chroma
	for (int primary = 0; primary < 3; primary++) {
		const uint16_t *upper = signals[0][primary], *lower = signals[1][primary];
		for (int x = 0; x < count / 2; x++) sums[primary][x] = upper[2 * x] + upper[2 * x + 1] + lower[2 * x] + lower[2 * x + 1];
	}
	uint8_t *restrict out_cb = to->cb + left / 2, *restrict out_cr = to->cr + left / 2;
	for (int x = 0; x < count / 2; x++) {
		out_cb[x] = (dot(t->to_cb, sums, x) + (257 << (OUT_BITS + 1))) >> (OUT_BITS + 2);
		out_cr[x] = (dot(t->to_cr, sums, x) + (257 << (OUT_BITS + 1))) >> (OUT_BITS + 2);
	}
}

INLINED void convert(const ColourTables *t, const Rows *to, const DeepRows *from, int width) {
	for (int left = 0; left < width; left += RUN) convert_run(t, to, from, left, width - left < RUN ? width - left : RUN);
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static void convert_256(const ColourTables *t, const Rows *to, const DeepRows *from, int width) {
	convert(t, to, from, width);
}

__attribute__((target("avx512bw,avx512vl"))) static void convert_512(const ColourTables *t, const Rows *to, const DeepRows *from, int width) {
	convert(t, to, from, width);
}
#endif

int colour_widest_kernel(void) {
#ifdef __x86_64__
	if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) return 512;
	if (__builtin_cpu_supports("avx2")) return 256;
#endif
	return 128;
}

void colour_convert(const ColourTables *t, Rows to, DeepRows from, int width, int kernel) {
	switch (kernel) {
#ifdef __x86_64__
	case 512: convert_512(t, &to, &from, width); break;
	case 256: convert_256(t, &to, &from, width); break;
#endif
	default: convert(t, &to, &from, width);
	}
}

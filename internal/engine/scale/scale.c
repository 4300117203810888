//go:build libav

#include "scale.h"
#include <string.h>

#define JOINED(name, lanes) name##_##lanes
#define NAMED(name, lanes) JOINED(name, lanes)

typedef int16_t Eight __attribute__((vector_size(16), aligned(2), may_alias));

// widen and narrow are inlined, so that the compiler vectorizes them for each kernel's processor.

// widen gives a row's samples 15 bits. A damaged picture may have bits set above its depth.
static inline __attribute__((always_inline)) void widen(int16_t *restrict to, const ScalePlane *from, int y) {
	const uint8_t *row = from->data + y * from->stride;
	const int width = from->width;
	const int16_t factor = 1 << (15 - from->depth);
	if (from->depth == 8)
		for (int x = 0; x < width; x++) to[x] = row[x] << 7;
	else
		for (int x = 0; x < width; x++) to[x] = ((const uint16_t *)row)[x] * factor & INT16_MAX;
}

static inline __attribute__((always_inline)) int16_t clip(int16_t sample, int16_t highest) {
	sample = sample < 0 ? 0 : sample;
	return sample > highest ? highest : sample;
}

// narrow rounds samples of 13 bits to a row of 8 or 10.
static inline __attribute__((always_inline)) void narrow(const ScalePlane *to, int y, const int16_t *restrict from, int16_t offset) {
	uint8_t *row = to->data + y * to->stride;
	const int width = to->width;
	if (to->depth == 8)
		for (int x = 0; x < width; x++) row[x] = clip((int16_t)(from[x] + offset + 16) >> 5, 255);
	else
		for (int x = 0; x < width; x++) ((uint16_t *)row)[x] = clip((int16_t)(from[x] + offset + 4) >> 3, 1023);
}

// The narrowest kernel uses what every processor of its kind has.

#define LANES 8
#define TARGET
#if defined __x86_64__
#include <immintrin.h>

// SSE2 has no rounding multiplication, so this joins the two halves of the product.
static inline Eight multiply(Eight a, Eight b) {
	__m128i high = _mm_mulhi_epi16((__m128i)a, (__m128i)b), low = _mm_mullo_epi16((__m128i)a, (__m128i)b);
	return (Eight)_mm_add_epi16(_mm_add_epi16(high, high), _mm_avg_epu16(_mm_srli_epi16(low, 14), _mm_setzero_si128()));
}

#define MULTIPLY multiply
#define ZIP_LOW(a, b) (Eight) _mm_unpacklo_epi16((__m128i)a, (__m128i)b)
#define ZIP_HIGH(a, b) (Eight) _mm_unpackhi_epi16((__m128i)a, (__m128i)b)
#elif defined __aarch64__
#include <arm_neon.h>

#define MULTIPLY(a, b) (Eight) vqrdmulhq_s16((int16x8_t)a, (int16x8_t)b)
#define ZIP_LOW(a, b) (Eight) vzip1q_s16((int16x8_t)a, (int16x8_t)b)
#define ZIP_HIGH(a, b) (Eight) vzip2q_s16((int16x8_t)a, (int16x8_t)b)
#else
static inline Eight multiply(Eight a, Eight b) {
	Eight product;
	for (int i = 0; i < 8; i++) product[i] = ((a[i] * b[i] >> 14) + 1) >> 1;
	return product;
}

#define MULTIPLY multiply
#define ZIP_LOW(a, b) (Eight){a[0], b[0], a[1], b[1], a[2], b[2], a[3], b[3]}
#define ZIP_HIGH(a, b) (Eight){a[4], b[4], a[5], b[5], a[6], b[6], a[7], b[7]}
#endif
#include "kernel.h"

#ifdef __x86_64__
#define LANES 16
#define TARGET __attribute__((target("avx2")))
#define MULTIPLY(a, b) (Vector) _mm256_mulhrs_epi16((__m256i)a, (__m256i)b)
#define ZIP_LOW(a, b) (Vector) _mm256_unpacklo_epi16((__m256i)a, (__m256i)b)
#define ZIP_HIGH(a, b) (Vector) _mm256_unpackhi_epi16((__m256i)a, (__m256i)b)
#include "kernel.h"

#define LANES 32
#define TARGET __attribute__((target("avx512bw,avx512vl")))
#define MULTIPLY(a, b) (Vector) _mm512_mulhrs_epi16((__m512i)a, (__m512i)b)
#define ZIP_LOW(a, b) (Vector) _mm512_unpacklo_epi16((__m512i)a, (__m512i)b)
#define ZIP_HIGH(a, b) (Vector) _mm512_unpackhi_epi16((__m512i)a, (__m512i)b)
#include "kernel.h"
#endif

int scale_widest_kernel(void) {
#ifdef __x86_64__
	if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) return 32;
	if (__builtin_cpu_supports("avx2")) return 16;
#endif
	return 8;
}

void scale_plane(ScaleJob job, int kernel) {
	switch (kernel) {
#ifdef __x86_64__
	case 32: scale_32(&job); break;
	case 16: scale_16(&job); break;
#endif
	default: scale_8(&job);
	}
}

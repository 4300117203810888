//go:build libav

#pragma once

#include <stddef.h>
#include <stdint.h>

// SCALE_WIDEST is the samples in the widest vector. Every length of scratch memory is a multiple of it.
enum { SCALE_WIDEST = 32, SCALE_MOST_TAPS = 128 };

// ScalePlane has a byte for each sample if its depth is 8, and otherwise two.
typedef struct {
	uint8_t *data;
	ptrdiff_t stride;
	int width, height, depth;
} ScalePlane;

// ScaleFilter makes sample n from so many taps, beginning at first[n].
typedef struct {
	const int32_t *first;
	const int16_t *weights; // each is there twice, since a processor spreads 32 bits over a vector quicker than 16
	int taps;
} ScaleFilter;

typedef struct {
	ScalePlane from, to;
	ScaleFilter down, across;
	int offset; // is added to each result, which has 13 bits

	int length;       // of a line of scratch memory
	int16_t *scratch; // down.taps + 2 * SCALE_WIDEST lines
} ScaleJob;

// A kernel is named by the samples in its vectors. All give the same bytes.
int scale_widest_kernel(void);
void scale_plane(ScaleJob job, int kernel);

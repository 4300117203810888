//go:build libav

#pragma once

#include <stdint.h>

// A signal is R', G' or B' in 12 bits, light is linear in 16, and a factor has 14 after its point.
enum { MAX_SIGNAL = (1 << 12) - 1, MAX_LIGHT = (1 << 16) - 1, FACTOR_BITS = 14 };

// HEADROOM is where a signal of 0 lies in to_light.
enum { HEADROOM = 3 * (MAX_SIGNAL + 1) / 2 };

// ColourTables are the steps of a conversion, in order. Each [3] is red, green and blue.
typedef struct {
	int32_t from_y, from_cb[3], from_cr[3];
	uint16_t to_light[4 * (MAX_SIGNAL + 1)]; // from -1.5 to 2.5, so that nothing need be clipped first
	int32_t gamut[3][3];
	uint16_t to_signal[MAX_LIGHT + 1];
	int32_t to_y[3], to_cb[3], to_cr[3]; // with 4 more bits after the point, since they are small
} ColourTables;

// These are two lines of luma, and the line of chroma that they share.
typedef struct {
	const uint16_t *y[2], *cb, *cr;
} DeepRows;

typedef struct {
	uint8_t *y[2], *cb, *cr;
} Rows;

// A kernel is named by the bits in its vectors. All give the same bytes.
int colour_widest_kernel(void);
void colour_convert(const ColourTables *tables, Rows to, DeepRows from, int width, int kernel);

//go:build libav

#pragma once

#include <stddef.h>
#include <stdint.h>

// LikenessPlane is samples of 8 bits.
typedef struct {
	const uint8_t *data;
	ptrdiff_t stride;
	int width, height;
} LikenessPlane;

// LikenessDetail sums the cubes of the detail in each direction. The cube root of a sum is in 64ths.
typedef struct {
	int64_t whole[3]; // the original's
	int64_t kept[3];  // what shows of that in the copy
	int count;
} LikenessDetail;

// LikenessInformation is in 256ths of a bit.
typedef struct {
	int64_t whole, lost;
} LikenessInformation;

typedef struct {
	int64_t sum, count;
} LikenessWindows;

enum { LIKENESS_ONE = 1000000 };

void likeness_shrink(uint16_t *to, LikenessPlane from);
void likeness_halve(uint16_t *to, const uint16_t *from, int width, int height);
int64_t likeness_distance(const uint16_t *a, const uint16_t *b, int count);
LikenessInformation likeness_information(const uint16_t *copy, const uint16_t *original, int width, int height);
LikenessWindows likeness_dissimilarity(LikenessPlane copy, LikenessPlane original);

void likeness_widen(int32_t *to, const uint16_t *from, int count);
void likeness_split(int32_t *to, const int32_t *from, int width, int height, int32_t *rows);
LikenessDetail likeness_detail(int32_t *copy, const int32_t *original, int width, int height, int upright, int diagonal, int32_t *added);

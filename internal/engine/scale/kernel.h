//go:build libav

// The scaler for one width of vector. scale.c includes this once for each, having defined:
//
//   LANES           the 16-bit samples in a vector
//   TARGET          the attribute that enables its instructions
//   MULTIPLY(a, b)  (a * b + (1 << 14)) >> 15 in each lane
//   ZIP_LOW(a, b)   the first halves of a and b, interleaved, within each group of 8 lanes
//   ZIP_HIGH(a, b)  the same of their second halves
//
// A filter down a picture suits vectors, since neighbouring samples have the same weights. So a band of LANES rows
// is filtered down, transposed, filtered in the same way again, and transposed back. A sample has 15 bits at
// first, and loses one in each filter.

#define Vector NAMED(Vector, LANES)
#define Pairs NAMED(Pairs, LANES)
typedef int16_t Vector __attribute__((vector_size(2 * LANES), aligned(2), may_alias));
typedef int32_t Pairs __attribute__((vector_size(2 * LANES)));

// weighted multiplies samples by a weight of a ScaleFilter.
TARGET static inline Vector NAMED(weighted, LANES)(const int16_t *samples, const int16_t *weight) {
	int32_t twice;
	memcpy(&twice, weight, sizeof twice);
	return MULTIPLY(*(const Vector *)samples, (Vector)((Pairs){0} + twice));
}

// filter_down makes row y from rows of the source. Four sums at once keep a processor busy. Meanwhile it fetches the
// source's next rows, at the rate that they are used: each sample passes through four taps.
TARGET static void NAMED(filter_down, LANES)(const ScaleJob *job, int y, int16_t *to, int16_t *const *rows) {
	const int taps = job->down.taps, width = job->from.width, step = job->from.depth == 8 ? LANES : 2 * LANES;
	const int16_t *weights = job->down.weights + 2 * y * taps;
	uintptr_t ahead = (uintptr_t)job->from.data + (job->down.first[y] + taps + 2) * job->from.stride;
	for (int x = 0; x < width; x += 4 * LANES) {
		Vector sums[4] = {0};
		for (int tap = 0; tap < taps; tap++) {
			__builtin_prefetch((const void *)ahead, 0, 2);
			ahead += step;
			for (int i = 0; i < 4; i++) sums[i] += NAMED(weighted, LANES)(rows[tap] + x + i * LANES, weights + 2 * tap);
		}
		for (int i = 0; i < 4; i++) *(Vector *)(to + x + i * LANES) = sums[i];
	}
}

// transpose stores sample n of 8 vectors at to + n * stride.
TARGET static inline __attribute__((always_inline)) void NAMED(transpose, LANES)(int16_t *to, ptrdiff_t stride, Vector v[8]) {
	for (int round = 0; round < 3; round++) {
		Vector zipped[8];
		for (int i = 0; i < 4; i++) {
			zipped[2 * i] = ZIP_LOW(v[i], v[i + 4]);
			zipped[2 * i + 1] = ZIP_HIGH(v[i], v[i + 4]);
		}
		for (int i = 0; i < 8; i++) v[i] = zipped[i];
	}
	for (int i = 0; i < 8; i++) {
		union {
			Vector whole;
			Eight groups[LANES / 8];
		} split = {v[i]};
		for (int group = 0; group < LANES / 8; group++) *(Eight *)(to + (8 * group + i) * stride) = split.groups[group];
	}
}

// filter_across filters a band in place.
TARGET static void NAMED(filter_across, LANES)(const ScaleJob *job, int16_t *band, int16_t *columns) {
	const ScaleFilter f = job->across;
	const ptrdiff_t length = job->length;
	for (int x = 0, width = job->from.width; x < width; x += LANES) {
		for (int y = 0; y < LANES; y += 8) {
			Vector rows[8];
			for (int i = 0; i < 8; i++) rows[i] = *(Vector *)(band + (y + i) * length + x);
			NAMED(transpose, LANES)(columns + x * LANES + y, LANES, rows);
		}
	}
	for (int x = 0, width = job->to.width; x < width; x += 8) {
		Vector sums[8] = {0};
		const int16_t *weights = f.weights + 2 * x * f.taps;
		for (int tap = 0; tap < f.taps; tap++)
			for (int i = 0; i < 8; i++)
				sums[i] += NAMED(weighted, LANES)(columns + ((ptrdiff_t)f.first[x + i] + tap) * LANES, weights + 2 * (i * f.taps + tap));
		NAMED(transpose, LANES)(band + x, length, sums);
	}
}

TARGET static void NAMED(scale, LANES)(const ScaleJob *job) {
	const ScaleFilter *down = &job->down;
	const ptrdiff_t length = job->length;
	int16_t *band = job->scratch, *columns = band + LANES * length;
	int16_t *ring = columns + LANES * length; // the last rows that were widened
	int widened = 0;
	for (int top = 0; top < job->to.height; top += LANES) {
		int bottom = top + LANES < job->to.height ? top + LANES : job->to.height;
		for (int y = top; y < bottom; y++) {
			int16_t *rows[SCALE_MOST_TAPS];
			for (int tap = 0; tap < down->taps; tap++) {
				int row = down->first[y] + tap;
				rows[tap] = ring + row % down->taps * length;
				if (row < widened) continue;
				widen(rows[tap], &job->from, row);
				widened = row + 1;
			}
			NAMED(filter_down, LANES)(job, y, band + (y - top) * length, rows);
		}
		NAMED(filter_across, LANES)(job, band, columns);
		for (int y = top; y < bottom; y++) narrow(&job->to, y, band + (y - top) * length, job->offset);
	}
}

#undef LANES
#undef TARGET
#undef MULTIPLY
#undef ZIP_LOW
#undef ZIP_HIGH

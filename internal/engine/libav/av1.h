//go:build libav

// SVT-AV1's encoder. Each call that gives an int gives 0 if it failed.

#pragma once

#include <libavutil/frame.h>

typedef struct WickAV1 WickAV1;

// WickUnit is a temporal unit, which is valid until the next call. It has no data if none is ready.
typedef struct {
	const uint8_t *data;
	int size, failed;
} WickUnit;

WickAV1 *wick_av1_new(void);
int wick_av1_set(WickAV1 *e, const char *key, const char *value);
int wick_av1_start(WickAV1 *e);
// wick_av1_send ends the stream if it has no picture.
int wick_av1_send(WickAV1 *e, const AVFrame *f, int number, int quantizer);
WickUnit wick_av1_receive(WickAV1 *e, int wait);
void wick_av1_free(WickAV1 *e);

//go:build libav

// The decoder of HEVC hides no damage. Where a slice ends early it leaves the rest of it as it found the
// memory, and often says nothing. So a decoder usually gets pictures with a pattern in each
// block, which shows a gap by surviving. One that must be repeatable has one thread, and gets known memory.
// A slice that runs on into the next leaves no gap, and the next rewrites rows that other threads may be reading.
// That shows by where it ends, since encoders part their pictures alike. One that doesn't only costs time.
// Other decoders leave gaps too, and get known memory on any number of threads if they are to be blank.

#include "libav.h"
#include <pthread.h>
#include <wchar.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

enum { BLOCK = 16, INSET = 4 }; // the filters of a block's neighbours reach 3 samples in
enum { MOST_THREADS = 64, MOST_SLICES = 600 };

static const uint8_t pattern[8] = {0x13, 0xe7, 0x02, 0xfb, 0xd9, 0x2c, 0xf1, 0x08};

// Unchecked has the pictures that were begun, in order. One that is shown late, or never, may be
// referred to by one that is shown now.
typedef struct {
	uintptr_t listener; // of the decoder's messages
	int repeatable;
	pthread_mutex_t lock;
	AVFrame *pictures[MOST_THREADS + 1];
	int count;
	int gaps;              // that were found, and not yet told of
	int ends[MOST_SLICES]; // the block at which each slice of a picture last ended
} Unchecked;

static _Thread_local int slices_done; // of this thread's picture

// each_pattern writes the patterns, or counts those that are there.
static int each_pattern(const AVFrame *f, int write) {
	int found = 0, width = av_image_get_linesize(f->format, f->width, 0);
	for (int y = INSET; y < f->height; y += BLOCK) {
		uint8_t *row = f->data[0] + (size_t)y * f->linesize[0];
		for (int x = INSET; x + (int)sizeof pattern <= width; x += BLOCK) {
			if (write) memcpy(row + x, pattern, sizeof pattern);
			else found += !memcmp(row + x, pattern, sizeof pattern);
		}
	}
	return found;
}

// check looks at the first pictures, which must be finished, and lets them go.
static void check(Unchecked *u, int count) {
	for (int i = 0; i < count; i++) {
		u->gaps |= each_pattern(u->pictures[i], 0);
		av_frame_free(&u->pictures[i]);
	}
	u->count -= count;
	memmove(u->pictures, u->pictures + count, u->count * sizeof *u->pictures);
}

static int on_patterned(AVCodecContext *c, AVFrame *f, int flags) {
	int err = avcodec_default_get_buffer2(c, f, flags);
	if (err < 0) return err;
	each_pattern(f, 1);
	slices_done = 0;
	AVFrame *kept = av_frame_clone(f);
	if (!kept) return AVERROR(ENOMEM);
	Unchecked *u = c->opaque;
	pthread_mutex_lock(&u->lock);
	check(u, u->count > FFMIN(c->thread_count, MOST_THREADS)); // no thread can still be at the oldest
	u->pictures[u->count++] = kept;
	pthread_mutex_unlock(&u->lock);
	return 0;
}

// on_slice is given the decoding of each slice, whose result is the block at which it ended.
static int on_slice(AVCodecContext *c, int (*decode)(AVCodecContext *, void *), void *arg, int *results, int count, int size) {
	int err = avcodec_default_execute(c, decode, arg, results, count, size);
	if (!results) return err;
	Unchecked *u = c->opaque;
	pthread_mutex_lock(&u->lock);
	int *end = &u->ends[slices_done++ % MOST_SLICES];
	u->gaps |= *end && *end != results[0];
	*end = results[0];
	pthread_mutex_unlock(&u->lock);
	return err;
}

// fill repeats a pair of bytes, by the C library's own vector code.
static void fill(AVBufferRef *buffer, uint16_t pair) {
	if (pair >> 8 == (pair & 0xff)) memset(buffer->data, pair, buffer->size);
	else wmemset((wchar_t *)buffer->data, pair * 0x10001u, buffer->size / sizeof(wchar_t));
}

static int on_grey(AVCodecContext *c, AVFrame *f, int flags) {
	int err = avcodec_default_get_buffer2(c, f, flags);
	if (err < 0) return err;
	int depth = av_pix_fmt_desc_get(f->format)->comp[0].depth;
	uint16_t grey = depth > 8 ? 1 << (FFMIN(depth, 16) - 1) : 0x8080;
	for (int plane = 0; plane < AV_NUM_DATA_POINTERS && f->buf[plane]; plane++)
		fill(f->buf[plane], grey);
	return 0;
}

int wick_watch(AVCodecContext *c, uintptr_t listener, int blank, int repeatable) {
#if LIBAVCODEC_VERSION_MAJOR < 60
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
	c->thread_safe_callbacks = 1;
#endif
	int hevc = c->codec_id == AV_CODEC_ID_HEVC;
	if (hevc && !repeatable) {
		c->get_buffer2 = on_patterned;
		c->execute = on_slice;
	} else if (hevc || blank) {
		c->get_buffer2 = on_grey;
	}
	Unchecked *u = c->opaque = av_mallocz(sizeof *u);
	if (!u) return AVERROR(ENOMEM);
	u->listener = listener;
	u->repeatable = repeatable;
	return AVERROR(pthread_mutex_init(&u->lock, NULL));
}

uintptr_t wick_listener(void *context) {
	if (!context || *(const AVClass **)context != avcodec_get_class()) return 0;
	Unchecked *u = ((AVCodecContext *)context)->opaque;
	return u ? u->listener : 0;
}

// zero_new_memory is for the decoder's own tables, which it reads for the blocks beside a gap.
static void zero_new_memory(const AVCodecContext *c, int on) {
#ifdef __GLIBC__
	if (c->get_buffer2 == on_grey && ((Unchecked *)c->opaque)->repeatable) mallopt(M_PERTURB, on ? 0xff : 0);
#endif
}

int wick_open(AVCodecContext *c, const AVCodec *codec, AVDictionary **options) {
	zero_new_memory(c, 1);
	int err = avcodec_open2(c, codec, options);
	zero_new_memory(c, 0);
	return err;
}

int wick_send(AVCodecContext *c, const AVPacket *p) {
	zero_new_memory(c, 1);
	int err = avcodec_send_packet(c, p);
	zero_new_memory(c, 0);
	return err;
}

int wick_receive(AVCodecContext *c, AVFrame *f) {
	zero_new_memory(c, 1);
	int err = avcodec_receive_frame(c, f);
	zero_new_memory(c, 0);
	Unchecked *u = c->opaque;
	if (err < 0 || !u) return err;
	pthread_mutex_lock(&u->lock);
	int count = u->count;
	while (count > 0 && u->pictures[count - 1]->buf[0]->buffer != f->buf[0]->buffer) count--;
	check(u, count);
	if (u->gaps) av_log(c, AV_LOG_WARNING, "a picture may be damaged: a slice ended early or late\n");
	u->gaps = 0;
	pthread_mutex_unlock(&u->lock);
	return 0;
}

void wick_close(AVCodecContext *c) {
	Unchecked *u = c->opaque;
	avcodec_free_context(&c);
	while (u && u->count > 0) av_frame_free(&u->pictures[--u->count]);
	av_free(u);
}

//go:build libav

// What cgo can't say in Go: macros, callbacks, and the names that differ between releases.

#pragma once

#include <stdlib.h>
#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavformat/avformat.h>
#include <libavutil/cpu.h>
#include <libavutil/dovi_meta.h>
#include <libavutil/imgutils.h>
#include <libavutil/opt.h>
#include <libavutil/pixdesc.h>
#include <libavutil/stereo3d.h>
#include <libswscale/swscale.h>

#if LIBAVCODEC_VERSION_INT < AV_VERSION_INT(59, 37, 100)
#error "wick-encoder needs FFmpeg 5.1 or later"
#endif

enum { WICK_AGAIN = AVERROR(EAGAIN), WICK_EOF = AVERROR_EOF, WICK_IO = AVERROR(EIO), WICK_MEMORY = AVERROR(ENOMEM) };

enum { WICK_KEY = 1, WICK_INTERLACED = 2, WICK_TOP_FIRST = 4 };

void wick_init(void);
void wick_trim(void);
void wick_reserve(size_t size);
void wick_vectors(int on);
AVIOContext *wick_reader(uintptr_t handle, int buffer_size);
void wick_confine(AVFormatContext *format);
const uint8_t *wick_side_data(const AVStream *stream, enum AVPacketSideDataType type);
int wick_read(AVFormatContext *format, AVPacket *packet, int *complaints);
int wick_starved(void);
int wick_watch(AVCodecContext *decoder, uintptr_t listener, int blank, int repeatable);
uintptr_t wick_listener(void *context);
int wick_open(AVCodecContext *context, const AVCodec *codec, AVDictionary **options);
void wick_close(AVCodecContext *context);
int wick_send(AVCodecContext *decoder, const AVPacket *packet);
int wick_receive(AVCodecContext *decoder, AVFrame *frame);
int wick_flags(const AVFrame *frame);
void wick_set_fields(AVFrame *frame, int interlaced, int top_first);
void wick_weave(AVFrame *to, const AVFrame *from, int parity, int whole);

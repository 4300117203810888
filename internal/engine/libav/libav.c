//go:build libav

#include "libav.h"
#include "_cgo_export.h"
#ifdef __GLIBC__
#include <malloc.h>
#endif
#ifdef __linux__
#include <sys/mman.h>
#include <sys/prctl.h>
#endif

static _Thread_local int warnings; // that this thread has logged

static void on_log(void *context, int level, const char *format, va_list args) {
	char line[256];
	if (level > AV_LOG_INFO) return;
	vsnprintf(line, sizeof line, format, args);
	warnings += level <= AV_LOG_WARNING;
	goLog(wick_listener(context), line, level <= AV_LOG_ERROR);
}

int wick_read(AVFormatContext *format, AVPacket *packet, int *complaints) {
	int err, before = warnings;
	do err = av_read_frame(format, packet);
	while (err == AVERROR(EAGAIN));
	*complaints = warnings - before;
	return err;
}

void wick_vectors(int on) {
	av_force_cpu_flags(on ? -1 : 0);
#ifdef AV_CPU_FLAG_SLOW_GATHER
	// The scaler's code with gathers gives the same bytes, and takes up to twice as long on processors that FFmpeg does not list.
	if (on && av_get_cpu_flags() & AV_CPU_FLAG_AVX2) av_force_cpu_flags(av_get_cpu_flags() | AV_CPU_FLAG_SLOW_GATHER);
#endif
}

void wick_init(void) {
	wick_vectors(1);
	av_log_set_callback(on_log);
}

#ifdef __GLIBC__
// Pictures come from one heap that keeps its pages, since fresh ones cost more than decoding into them.
// This runs before Go starts its threads, each of which would otherwise begin a heap of its own.
__attribute__((constructor)) static void use_one_heap(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_MAX, 0);
	mallopt(M_TRIM_THRESHOLD, INT_MAX);
}
#endif

void wick_reserve(size_t size) {
	uint8_t *heap = av_malloc(size);
	if (!heap) return;
#ifdef __linux__
	// Huge pages are quicker to use, but can be far slower to get, so the process takes them only now.
	const size_t huge = 2 << 20;
	int disabled = prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0);
	prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
	if (size > huge) madvise(heap + -(uintptr_t)heap % huge, size - huge, MADV_HUGEPAGE);
#endif
	memset(heap, 0, size);
#ifdef __linux__
	prctl(PR_SET_THP_DISABLE, disabled > 0, 0, 0, 0);
#endif
	av_free(heap);
}

void wick_trim(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}

static int on_read(void *handle, uint8_t *buffer, int size) { return goRead((uintptr_t)handle, buffer, size); }
static int64_t on_seek(void *handle, int64_t offset, int whence) { return goSeek((uintptr_t)handle, offset, whence); }

AVIOContext *wick_reader(uintptr_t handle, int buffer_size) {
	return avio_alloc_context(av_malloc(buffer_size), buffer_size, 0, (void *)handle, on_read, NULL, on_seek);
}

static int on_open(AVFormatContext *format, AVIOContext **io, const char *url, int flags, AVDictionary **options) {
	return AVERROR(EPERM);
}

void wick_confine(AVFormatContext *format) { format->io_open = on_open; }

// wick_weave fills the lines of one parity, from a field or else from the same lines of a whole picture.
void wick_weave(AVFrame *to, const AVFrame *from, int parity, int whole) {
	const AVPixFmtDescriptor *format = av_pix_fmt_desc_get(to->format);
	for (int plane = 0; plane < av_pix_fmt_count_planes(to->format); plane++) {
		int shift = plane == 1 || plane == 2 ? format->log2_chroma_h : 0;
		int bytes = av_image_get_linesize(to->format, to->width, plane);
		for (int y = parity; y < AV_CEIL_RSHIFT(to->height, shift); y += 2)
			memcpy(to->data[plane] + (ptrdiff_t)y * to->linesize[plane], from->data[plane] + (ptrdiff_t)(whole ? y : y / 2) * from->linesize[plane], bytes);
	}
	if (format->flags & AV_PIX_FMT_FLAG_PAL) memcpy(to->data[1], from->data[1], AVPALETTE_SIZE);
}

#if LIBAVCODEC_VERSION_INT < AV_VERSION_INT(60, 31, 100)

const uint8_t *wick_side_data(const AVStream *stream, enum AVPacketSideDataType type) {
	return av_stream_get_side_data(stream, type, NULL);
}

int wick_flags(const AVFrame *f) {
	return (f->key_frame ? WICK_KEY : 0) | (f->interlaced_frame ? WICK_INTERLACED : 0) | (f->top_field_first ? WICK_TOP_FIRST : 0);
}

void wick_set_fields(AVFrame *f, int interlaced, int top_first) {
	f->interlaced_frame = interlaced;
	f->top_field_first = top_first;
}

#else

const uint8_t *wick_side_data(const AVStream *stream, enum AVPacketSideDataType type) {
	const AVCodecParameters *p = stream->codecpar;
	const AVPacketSideData *side = av_packet_side_data_get(p->coded_side_data, p->nb_coded_side_data, type);
	return side ? side->data : NULL;
}

int wick_flags(const AVFrame *f) {
	return (f->flags & AV_FRAME_FLAG_KEY ? WICK_KEY : 0) | (f->flags & AV_FRAME_FLAG_INTERLACED ? WICK_INTERLACED : 0) |
		(f->flags & AV_FRAME_FLAG_TOP_FIELD_FIRST ? WICK_TOP_FIRST : 0);
}

void wick_set_fields(AVFrame *f, int interlaced, int top_first) {
	f->flags &= ~(AV_FRAME_FLAG_INTERLACED | AV_FRAME_FLAG_TOP_FIELD_FIRST);
	f->flags |= (interlaced ? AV_FRAME_FLAG_INTERLACED : 0) | (top_first ? AV_FRAME_FLAG_TOP_FIELD_FIRST : 0);
#if LIBAVUTIL_VERSION_MAJOR < 60
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
	f->interlaced_frame = interlaced;
	f->top_field_first = top_first;
#endif
}

#endif

//go:build libav

#include "av1.h"
#include <stdlib.h>
#include <svt-av1/EbSvtAv1Enc.h>

// Only one version makes the bytes of prepared AV1, and later ones have other calls. With those, this file is a stub.
#if SVT_AV1_VERSION_MAJOR == 1 && SVT_AV1_VERSION_MINOR == 4

struct WickAV1 {
	EbComponentType *handle;
	EbSvtAv1EncConfiguration settings;
	EbBufferHeaderType *output;
	int running;
};

WickAV1 *wick_av1_new(void) {
	WickAV1 *e = calloc(1, sizeof *e);
	if (e && svt_av1_enc_init_handle(&e->handle, NULL, &e->settings) != EB_ErrorNone) {
		free(e);
		return NULL;
	}
	return e;
}

int wick_av1_set(WickAV1 *e, const char *key, const char *value) {
	return svt_av1_enc_parse_parameter(&e->settings, key, value) == EB_ErrorNone;
}

int wick_av1_start(WickAV1 *e) {
	e->running = svt_av1_enc_set_parameter(e->handle, &e->settings) == EB_ErrorNone && svt_av1_enc_init(e->handle) == EB_ErrorNone;
	return e->running;
}

int wick_av1_send(WickAV1 *e, const AVFrame *f, int number, int quantizer) {
	EbBufferHeaderType in = {.size = sizeof in, .pic_type = EB_AV1_INVALID_PICTURE, .flags = f ? 0 : EB_BUFFERFLAG_EOS};
	EbSvtIOFormat planes = {0};
	if (f) {
		planes.luma = f->data[0], planes.cb = f->data[1], planes.cr = f->data[2];
		planes.y_stride = f->linesize[0], planes.cb_stride = f->linesize[1], planes.cr_stride = f->linesize[2];
		in.p_buffer = (uint8_t *)&planes, in.n_filled_len = f->width * f->height * 3 / 2;
		in.pts = number, in.qp = quantizer;
	}
	return svt_av1_enc_send_picture(e->handle, &in) == EB_ErrorNone;
}

WickUnit wick_av1_receive(WickAV1 *e, int wait) {
	if (e->output) svt_av1_enc_release_out_buffer(&e->output);
	e->output = NULL;
	EbErrorType result = svt_av1_enc_get_packet(e->handle, &e->output, wait);
	if (result != EB_ErrorNone) return (WickUnit){.failed = result != EB_NoErrorEmptyQueue};
	return (WickUnit){.data = e->output->p_buffer, .size = e->output->n_filled_len};
}

void wick_av1_free(WickAV1 *e) {
	if (e->output) svt_av1_enc_release_out_buffer(&e->output);
	if (e->running) svt_av1_enc_deinit(e->handle);
	svt_av1_enc_deinit_handle(e->handle);
	free(e);
}

#else

WickAV1 *wick_av1_new(void) { return NULL; }
int wick_av1_set(WickAV1 *e, const char *key, const char *value) { return 0; }
int wick_av1_start(WickAV1 *e) { return 0; }
int wick_av1_send(WickAV1 *e, const AVFrame *f, int number, int quantizer) { return 0; }
WickUnit wick_av1_receive(WickAV1 *e, int wait) { return (WickUnit){.failed = 1}; }
void wick_av1_free(WickAV1 *e) {}

#endif

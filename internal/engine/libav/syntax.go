//go:build libav

package libav

// #include "libav.h"
// #include <libavcodec/bsf.h>
import "C"

import (
	"strconv"
	"strings"
)

// SyntaxElement gives the value that a stream's headers have for a syntax element, such as matrix_coefficients,
// once those of a packet have been read. A decoder does not pass on a value that it does not know.
// It reports false if no header has the element, or if libavcodec can't list the codec's headers.
func (in *Input) SyntaxElement(p *Packet, name string) (value int, found bool) {
	// The filter logs each element as "position name bits = value".
	defer ListenHere(func(line string, _ bool) {
		words := strings.Fields(line)
		if len(words) != 5 || words[1] != name {
			return
		}
		number, err := strconv.Atoi(words[4])
		if err == nil {
			value, found = number, true
		}
	})()
	var filter *C.AVBSFContext
	if C.av_bsf_list_parse_str(text("trace_headers"), &filter) < 0 {
		return 0, false
	}
	defer C.av_bsf_free(&filter)
	if C.avcodec_parameters_copy(filter.par_in, in.stream(p.Stream).codecpar) < 0 || C.av_bsf_init(filter) < 0 {
		return value, found
	}
	packet := C.av_packet_clone(p.c)
	defer C.av_packet_free(&packet)
	if packet != nil && C.av_bsf_send_packet(filter, packet) >= 0 {
		C.av_bsf_receive_packet(filter, packet) // it has logged what it could read, even if it fails
	}
	return value, found
}

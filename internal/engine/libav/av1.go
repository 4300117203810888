//go:build libav

package libav

// #cgo pkg-config: SvtAv1Enc
// #include <stdlib.h>
// #include "av1.h"
import "C"

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"unsafe"
)

// SVT-AV1 writes to the standard error, where a node looks for a process's last words. This leaves only its errors.
func init() { C.setenv(text("SVT_LOG"), text("1"), 1) }

// av1Turn is held while SVT-AV1 is open. Each of its encoders rewrites and frees tables that the whole process shares.
var av1Turn sync.Mutex

// EncodeAV1 encodes 8-bit 4:2:0 pictures of one size, which stay the caller's, and gives a temporal unit for each.
// Each has its own quantizer, from 1 to 63. The settings are SVT-AV1's, written as key=value:key=value.
//
// It calls the library itself, since libavcodec can't give each picture its own quantizer.
func EncodeAV1(pictures []*Frame, quantizers []int, settings string) (units [][]byte, _ error) {
	av1Turn.Lock()
	defer av1Turn.Unlock()
	e, g := C.wick_av1_new(), pictures[0].Geometry()
	if e == nil {
		return nil, errors.New("this program was built without SVT-AV1 1.4")
	}
	defer C.wick_av1_free(e)
	for setting := range strings.SplitSeq(fmt.Sprintf("width=%d:height=%d:use-q-file=1:%s", g.Width, g.Height, settings), ":") {
		key, value, _ := strings.Cut(setting, "=")
		if C.wick_av1_set(e, text(key), text(value)) == 0 {
			return nil, fmt.Errorf("SVT-AV1 does not know %s", setting)
		}
	}
	if C.wick_av1_start(e) == 0 {
		return nil, fmt.Errorf("SVT-AV1 does not open at %d×%d", g.Width, g.Height)
	}
	for sent := 0; len(units) < len(pictures); {
		var wait C.int
		if sent > len(pictures) {
			wait = 1
		}
		unit, ok := C.wick_av1_receive(e, wait), C.int(1)
		switch {
		case unit.data != nil:
			units = append(units, C.GoBytes(unsafe.Pointer(unit.data), unit.size))
		case sent < len(pictures):
			ok = C.wick_av1_send(e, pictures[sent].c, C.int(sent), C.int(quantizers[sent]))
			sent++
		default:
			ok = C.wick_av1_send(e, nil, 0, 0)
			sent++
		}
		if ok == 0 || unit.failed != 0 {
			return nil, errors.New("SVT-AV1 failed")
		}
	}
	return units, nil
}

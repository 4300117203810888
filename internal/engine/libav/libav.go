//go:build libav

// Package libav is the little of FFmpeg's libraries, x264 and SVT-AV1 that wick uses, and all of its cgo.
// It builds against FFmpeg 5.1 and later.
//
// All times are time.Duration on the source's own clock. Whatever has a Close or Free method holds
// memory that Go's collector does not see. Nothing here is safe for concurrent use.
package libav

// #cgo pkg-config: libavformat libavcodec libavfilter libavutil libswscale x264
// #include "libav.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"math"
	"runtime/cgo"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// Never is the time of a packet or a frame that has none.
const Never = time.Duration(math.MinInt64)

// MaxPixels bounds a decoder's memory. It admits 8K.
const MaxPixels = 8192 * 4352

// ErrAgain says that a codec or a graph needs more input before it has output, or the reverse.
var ErrAgain = errors.New("try again")

// ErrMemory says that the process has reached its limit.
var ErrMemory = errors.New("out of memory")

var nanoseconds = C.AVRational{1, 1e9}

func init() { C.wick_init() }

// Release is the version of libavcodec, which changes with each feature release of FFmpeg but not with a fix.
func Release() string {
	v := C.avcodec_version()
	return fmt.Sprintf("%d.%d", v>>16, v>>8&0xff)
}

// Reserve touches memory and frees it. The heap keeps the pages.
func Reserve(bytes int) { C.wick_reserve(C.size_t(bytes)) }

// Starved reports whether an allocation has ever failed in this process. Nothing that it has made since can be trusted.
func Starved() bool { return C.wick_starved() != 0 }

// Portable turns off vector code for whatever is opened until restore is called. Code that works
// in floating point, as that of audio does, rounds differently on each kind of processor otherwise.
func Portable() (restore func()) {
	C.wick_vectors(0)
	return func() { C.wick_vectors(1) }
}

func check(code C.int) error {
	switch {
	case code >= 0:
		return nil
	case code == C.WICK_AGAIN:
		return ErrAgain
	case code == C.WICK_EOF:
		return io.EOF
	case code == C.WICK_MEMORY:
		return ErrMemory
	}
	var text [128]C.char
	C.av_strerror(code, &text[0], C.size_t(len(text)))
	return errors.New(C.GoString(&text[0]))
}

// Options are the AVOptions of a demuxer or a codec. Those that it lacks are ignored.
type Options map[string]string

func (o Options) dictionary() (d *C.AVDictionary) {
	for key, value := range o {
		C.av_dict_set(&d, text(key), text(value), 0)
	}
	return d
}

// text is a C string in Go's memory, for a callee that does not keep it.
func text(s string) *C.char { return (*C.char)(unsafe.Pointer(unsafe.StringData(s + "\x00"))) }

func bit(b bool) C.int {
	if b {
		return 1
	}
	return 0
}

// Ratio is a fraction. The zero value is an unknown one.
type Ratio struct{ Num, Den int }

func ratio(r C.AVRational) Ratio {
	if r.num <= 0 || r.den <= 0 {
		return Ratio{}
	}
	return Ratio{int(r.num), int(r.den)}
}

// Value is the quotient, or 0 if it is unknown.
func (r Ratio) Value() float64 { return float64(r.Num) / float64(max(1, r.Den)) }

var listener struct {
	sync.Mutex
	hear func(line string, grave bool)
}

// Listen passes the libraries' messages to hear, one at a time, until stop gives them back to the
// listener before. Some faults, such as damage that a decoder hides, are told in no other way.
func Listen(hear func(line string, grave bool)) (stop func()) {
	swap := func() {
		listener.Lock()
		defer listener.Unlock()
		listener.hear, hear = hear, listener.hear
	}
	swap()
	return swap
}

//export goLog
func goLog(watcher C.uintptr_t, line *C.char, grave C.int) {
	listener.Lock()
	defer listener.Unlock()
	hear := listener.hear
	if watcher == 0 {
		watcher = threadListener()
	}
	if watcher != 0 {
		hear = cgo.Handle(watcher).Value().(Watch).Hear
	}
	if hear != nil {
		hear(strings.ToValidUTF8(strings.TrimSpace(C.GoString(line)), "?"), grave != 0)
	}
}

// TrimHeap gives the heap's free pages back to the system.
func TrimHeap() { C.wick_trim() }

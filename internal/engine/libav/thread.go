//go:build libav

package libav

// #include <stdint.h>
// static _Thread_local uintptr_t thread_listener;
// static uintptr_t get_thread_listener(void) { return thread_listener; }
// static void set_thread_listener(uintptr_t listener) { thread_listener = listener; }
import "C"

import (
	"runtime"
	"runtime/cgo"
)

// ListenHere is Listen for only the messages of calls that this goroutine makes, so that several can listen at once.
// The same goroutine must call stop.
func ListenHere(hear func(line string, grave bool)) (stop func()) {
	runtime.LockOSThread()
	before, handle := C.get_thread_listener(), cgo.NewHandle(Watch{Hear: hear})
	C.set_thread_listener(C.uintptr_t(handle))
	return func() {
		C.set_thread_listener(before)
		handle.Delete()
		runtime.UnlockOSThread()
	}
}

// threadListener is the handle of this thread's Watch, or 0.
func threadListener() C.uintptr_t { return C.get_thread_listener() }

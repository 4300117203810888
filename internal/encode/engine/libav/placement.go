//go:build libav

package libav

/*
#ifdef __linux__
#define _GNU_SOURCE
#include <sched.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

static _Thread_local cpu_set_t allowed;

static int pin_thread(void) {
	int core = sched_getcpu();
	if (core < 0 || sched_getaffinity(0, sizeof allowed, &allowed) != 0) return 0;
	cpu_set_t one;
	CPU_ZERO(&one);
	CPU_SET(core, &one);
	return sched_setaffinity(0, sizeof one, &one) == 0;
}

static void unpin_thread(void) { sched_setaffinity(0, sizeof allowed, &allowed); }
#else
static int pin_thread(void) { return 0; }
static void unpin_thread(void) {}
#endif
*/
import "C"

import (
	"runtime"
)

// OnThisCore calls start, and keeps every thread that it starts on the core where the caller runs now.
// The caller stays free to move, so the kernel can still even out the load.
func OnThisCore(start func()) {
	runtime.LockOSThread() // Go then starts none of its own threads from this one
	defer runtime.UnlockOSThread()
	if C.pin_thread() != 0 {
		defer C.unpin_thread()
	}
	start()
}

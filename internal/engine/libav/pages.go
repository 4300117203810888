//go:build libav

package libav

/*
#ifdef __linux__
#include <stdint.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { HUGE_PAGE = 2 << 20, SMALLEST_PAGE = 4096 };
enum { COLLAPSE = 25 }; // MADV_COLLAPSE of Linux 6.1, which older headers lack

static char *heap_start;

__attribute__((constructor)) static void find_heap(void) {
	heap_start = sbrk(0);
	heap_start += -(uintptr_t)heap_start % HUGE_PAGE;
}

// is_in_use reports whether most of a huge page's worth of the heap has memory. The rest may have been given back.
static int is_in_use(char *at) {
	unsigned char resident[HUGE_PAGE / SMALLEST_PAGE] = {0};
	int pages = 0;
	if (mincore(at, HUGE_PAGE, resident) != 0) return 0;
	for (size_t i = 0; i < sizeof resident; i++) pages += resident[i] & 1;
	return pages * getpagesize() > HUGE_PAGE / 2;
}

static void collapse_heap(void) {
	int disabled = prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0);
	prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
	char *end = sbrk(0);
	for (char *from = heap_start; from < end;) {
		char *to = from;
		while (to < end && is_in_use(to)) to += HUGE_PAGE;
		if (to > from) madvise(from, to - from, COLLAPSE);
		from = to + HUGE_PAGE;
	}
	prctl(PR_SET_THP_DISABLE, disabled > 0, 0, 0, 0);
}
#else
static void collapse_heap(void) {}
#endif
*/
import "C"

import (
	"os"
	"sync"
	"syscall"
)

var collapsed struct {
	sync.Mutex
	touched int // the bytes of fresh pages that the process had taken by then
}

// UseHugePages moves the heap into huge pages, if it has grown much since the last time. The codecs run up to 5% faster
// in those. They can be slow to get, so nobody should be waiting for the caller.
func UseHugePages() {
	const worthMoving = 32 << 20
	collapsed.Lock()
	defer collapsed.Unlock()
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // if it fails, nothing is moved
	touched := int(used.Minflt) * os.Getpagesize()
	if touched-collapsed.touched >= worthMoving {
		collapsed.touched = touched
		C.collapse_heap()
	}
}

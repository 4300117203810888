//go:build libav

// The libraries often take a failed allocation for damage, and go on without a packet or a picture.
// So this program stands between them and the C library's allocator, and notes any failure itself.

#include "libav.h"
#include <errno.h>
#include <stdatomic.h>

static atomic_int starved;

int wick_starved(void) { return starved; }

#ifdef __GLIBC__

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t), *__libc_memalign(size_t, size_t);

static void *noted(void *memory, size_t size) {
	if (!memory && size) starved = 1;
	return memory;
}

void *malloc(size_t size) { return noted(__libc_malloc(size), size); }
void *calloc(size_t count, size_t size) { return noted(__libc_calloc(count, size), count && size); }
void *realloc(void *old, size_t size) { return noted(__libc_realloc(old, size), size); }
void *memalign(size_t alignment, size_t size) { return noted(__libc_memalign(alignment, size), size); }

int posix_memalign(void **memory, size_t alignment, size_t size) {
	void *found = memalign(alignment, size);
	if (!found) return ENOMEM;
	*memory = found;
	return 0;
}

#endif

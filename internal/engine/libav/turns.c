//go:build libav

// x264 makes other bytes on one thread than on several, and a start needs several. So even a job of one slot must
// open it with two. As real threads they cost up to 7% of a segment's CPU, in wake-ups and in pictures that cross cores.
//
// Here such threads take turns on the thread that calls x264. This program stands between the libraries and three
// functions of pthreads. While a thread is within a Turns:
//
//   pthread_create     makes a coroutine
//   pthread_cond_wait  gives the others a turn, and returns as a spurious wake-up does
//   pthread_join       gives the others turns until that coroutine has ended
//
// POSIX allows each such order of real threads too, so the bytes are the same. The library must hold no second mutex
// while it waits, and must wait only for its own threads. All other threads get the C library's functions.
// Without glibc there are no Turns, and x264 has real threads. See journal/encoder-threads.md.

#define _GNU_SOURCE
#include "turns.h"
#include <stdlib.h>

#ifdef __GLIBC__

#include "monitor.h"
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <threads.h>
#include <ucontext.h>

enum { MOST_COROUTINES = 2, STACK_BYTES = 1 << 20 };

typedef struct {
	char stack[STACK_BYTES];
	ucontext_t context;
	void *(*function)(void *);
	void *argument, *result;
	int ended;
} Coroutine;

struct Turns {
	ucontext_t caller;
	Coroutine coroutines[MOST_COROUTINES];
	int count;
	Coroutine *running; // or NULL, while the caller is
};

static _Thread_local Turns *within;

Turns *wick_new_turns(void) {
	Turns *turns = malloc(sizeof *turns);
	if (turns) {
		turns->count = 0;
		turns->running = NULL;
	}
	return turns;
}

// run_each lets each coroutine run until it waits or ends.
static void run_each(Turns *turns) {
	for (int i = 0; i < turns->count; i++) {
		turns->running = &turns->coroutines[i];
		if (!turns->running->ended) swapcontext(&turns->caller, &turns->running->context);
	}
	turns->running = NULL;
}

void wick_enter_turns(Turns *turns) { within = turns; }

void wick_leave_turns(void) {
	if (within) run_each(within); // what they have been given is still in the cache
	within = NULL;
}

static void begin_coroutine(void) {
	Coroutine *self = within->running;
	self->result = self->function(self->argument);
	self->ended = 1;
}

// A static program has the C library's pthread_create under this name, once a use of thrd_create has linked it.
extern Create __pthread_create __attribute__((weak));
__attribute__((used)) static void *const links_pthread_create = thrd_create;

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *), void *argument) {
	Turns *turns = within;
	if (!turns) {
		Create *create = __pthread_create ? __pthread_create : (Create *)dlsym(RTLD_NEXT, "pthread_create");
		return wick_create_thread(create, thread, attributes, function, argument);
	}
	if (turns->count == MOST_COROUTINES) return EAGAIN;
	Coroutine *made = &turns->coroutines[turns->count++];
	made->function = function;
	made->argument = argument;
	made->ended = 0;
	getcontext(&made->context);
	made->context.uc_stack = (stack_t){.ss_sp = made->stack, .ss_size = sizeof made->stack};
	made->context.uc_link = &turns->caller;
	makecontext(&made->context, begin_coroutine, 0);
	*thread = (pthread_t)made;
	return 0;
}

int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) {
	Turns *turns = within;
	if (!turns) { // glibc's cnd_wait is its pthread_cond_wait by another name
		return cnd_wait((cnd_t *)condition, (mtx_t *)mutex) == thrd_success ? 0 : EINVAL;
	}
	pthread_mutex_unlock(mutex);
	if (turns->running) swapcontext(&turns->running->context, &turns->caller);
	else run_each(turns);
	return pthread_mutex_lock(mutex);
}

int pthread_join(pthread_t thread, void **result) {
	Turns *turns = within;
	if (!turns) return pthread_timedjoin_np(thread, result, NULL);
	Coroutine *awaited = (Coroutine *)thread;
	while (!awaited->ended) run_each(turns);
	if (result) *result = awaited->result;
	return 0;
}

#else

Turns *wick_new_turns(void) { return NULL; }
void wick_enter_turns(Turns *turns) {}
void wick_leave_turns(void) {}

#endif

//go:build libav && linux

// Go's monitor thread polls every 20 µs for a while after each call into C that has taken over 10 ms, as most calls of a
// codec do. That wakes a busy encoder over a thousand times a second, and costs about 5% of a segment's CPU.
//
// A thread inherits its creator's timer slack, and the monitor is the first thread that Go's runtime creates. So that
// one gets 10 ms, and then sleeps for as long. The others must not: Go's scheduler naps for microseconds on them, and a
// start would wait for each nap. See journal/viewers-a-core.md.

#include "monitor.h"
#include <stdatomic.h>
#include <sys/prctl.h>

enum { MONITOR_SLACK_NS = 10 * 1000 * 1000, DEFAULT_SLACK = 0 };

int wick_create_thread(Create *create, pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *), void *argument) {
	static atomic_flag has_monitor = ATOMIC_FLAG_INIT;
	if (atomic_flag_test_and_set(&has_monitor)) return create(thread, attributes, function, argument);
	prctl(PR_SET_TIMERSLACK, MONITOR_SLACK_NS, 0, 0, 0); // a failure only costs time
	int failure = create(thread, attributes, function, argument);
	prctl(PR_SET_TIMERSLACK, DEFAULT_SLACK, 0, 0, 0);
	return failure;
}

//go:build libav

#pragma once

// Turns are threads of a library that run only on the thread that calls it. turns.c explains them.
typedef struct Turns Turns;

// wick_new_turns may give NULL, with which the library's threads are real ones. Free it once they have been joined.
Turns *wick_new_turns(void);

// Every call into the library must lie between these two, on one thread.
void wick_enter_turns(Turns *turns);
void wick_leave_turns(void);

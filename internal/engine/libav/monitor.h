//go:build libav

#pragma once

#include <pthread.h>

typedef int Create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

// wick_create_thread makes a real thread with the C library's function. Every thread of the program must come from it.
int wick_create_thread(Create *create, pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *), void *argument);

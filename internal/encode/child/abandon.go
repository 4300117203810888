package child

import (
	"errors"
	"sync"
)

// A process that is killed needs the CPU to exit. With the lowest priority on a busy machine, that takes seconds. Work
// usually waits for it, so that its memory is free before more begins. But a node that restarts answers nobody meanwhile.

var errAbandoned = errors.New("killed, and left to the process that follows the restart")

var (
	abandoned = make(chan struct{})
	abandon   = sync.OnceFunc(func() { close(abandoned) })
)

// Abandon ends every wait for a child that has been killed, now and from now on. It is for a program that is about
// to execute another, which inherits those children and must collect them.
func Abandon() { abandon() }

// Await gives the result of wait, which waits for a child to end. Once killed is closed, Abandon cuts that short.
func Await(killed <-chan struct{}, wait func() error) error {
	result := make(chan error, 1)
	go func() { result <- wait() }()
	select {
	case err := <-result:
		return err
	case <-killed:
	}
	select {
	case err := <-result:
		return err
	case <-abandoned:
		return errAbandoned
	}
}

package standin

import (
	"bufio"
	"io"
	"sync"
)

// liveInProcess is live with goroutines in place of the child. They share the node's priority and its threads.
func (s *supervisor) liveInProcess(p *process, killed <-chan struct{}) (err error) {
	childsOrders, orders := io.Pipe()
	reports, childsReports := io.Pipe()
	var running sync.WaitGroup
	running.Go(func() {
		defer p.kill()
		err = newBurner(childsReports).obey(childsOrders)
	})
	running.Go(func() { s.write(p, orders, killed) })
	running.Go(func() { _ = s.read(p, bufio.NewReader(reports)) }) // it ends only with the pipe
	<-killed
	_, _ = orders.Close(), childsReports.Close() // neither fails
	running.Wait()
	return err
}

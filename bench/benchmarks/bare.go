//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wick-cluster/wick/internal/sleep"
)

// Beside its nodes, each machine runs a bare server on the port below --port. It sends a segment's worth of
// memory, so its times are what the network and the viewers' machines allow, whatever wick does.
const (
	bareBytes   = 2_500_000 // as at 1080p
	bareEvery   = 200 * time.Millisecond
	bareTimeout = 10 * time.Second
)

func (o *setup) bareAddress(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(o.port-1))
}

func serveBare(ctx context.Context, o setup) error {
	body, mux := make([]byte, bareBytes), http.NewServeMux()
	mux.HandleFunc("/segment", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body) // the asker notices a short reply
	})
	mux.HandleFunc("/sent", func(w http.ResponseWriter, _ *http.Request) {
		if fs, err := procfs.NewDefaultFS(); err == nil {
			if devices, err := fs.NetDev(); err == nil {
				delete(devices, "lo")
				fmt.Fprint(w, devices.Total().TxBytes)
			}
		}
	})
	server := &http.Server{Addr: o.bareAddress(o.host), Handler: mux, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (o *setup) askBare(ctx context.Context, host, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, bareTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+o.bareAddress(host)+path, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return read(resp.Body)
}

// timeBareTransfers prints what bare transfers took, before any episode.
func (c *cluster) timeBareTransfers(ctx context.Context, o setup, window time.Time) error {
	end := window.Add(o.Duration - o.episodesTake() - time.Second)
	var (
		transfers sync.WaitGroup
		mu        sync.Mutex
		times     []time.Duration
		failure   error
	)
	for sleepUntil(ctx, window) == nil && sleep.For(ctx, bareEvery) && time.Now().Before(end) {
		transfers.Go(func() {
			began := time.Now()
			err := o.askBare(ctx, c.members[rand.N(len(c.members))].Host, "/segment", func(body io.Reader) error {
				_, err := io.CopyN(io.Discard, body, bareBytes)
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			times, failure = append(times, time.Since(began).Round(time.Millisecond)), errors.Join(failure, err)
		})
	}
	transfers.Wait()
	if n := len(times); n > 0 {
		slices.Sort(times)
		o.printf("bare       %d transfers of 2.5 MB without wick: p50 %s, p90 %s, p99 %s, max %s", n, times[n/2], times[n*9/10], times[n*99/100], times[n-1])
	}
	return failure
}

// compareShares prints how evenly the machines sent bytes, to viewers and to each other.
func compareShares(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if o.Shard != 0 {
		return nil
	}
	var sent [2]map[string]float64
	for i, at := range []time.Time{window, window.Add(o.Duration)} {
		if err := sleepUntil(ctx, at); err != nil {
			return err
		}
		sent[i] = map[string]float64{}
		for _, m := range c.members {
			var bytes float64
			if err := o.askBare(ctx, m.Host, "/sent", func(body io.Reader) error {
				_, err := fmt.Fscan(body, &bytes)
				return err
			}); err != nil {
				return fmt.Errorf("ask what %s has sent: %w", m.Host, err)
			}
			sent[i][m.Host] = bytes
		}
	}
	var most, mean float64
	for host, after := range sent[1] {
		most, mean = max(most, after-sent[0][host]), mean+(after-sent[0][host])/float64(len(sent[1]))
	}
	o.printGoal("in the premiere, no machine sends twice its share", fmt.Sprintf("%.2f times the mean", most/mean), most < 2*mean)
	return nil
}

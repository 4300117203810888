//go:build linux

package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type wayNode struct {
	dir            string
	pack           *os.File
	zeroed, direct *os.File
}

func syncPath(path string) error {
	d, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func writeThen(path string, body []byte, then func(*os.File) error) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = f.Write(body)
	return errors.Join(err, then(f), f.Close())
}

func (n wayNode) path(i int) string { return filepath.Join(n.dir, strconv.Itoa(i%16), strconv.Itoa(i)) }

var ways = []struct {
	name string
	put  func(n wayNode, i int, body []byte) error
}{
	{"unsynced", func(n wayNode, i int, body []byte) error { return os.WriteFile(n.path(i), body, 0o600) }},
	{"folder-a-title", func(n wayNode, i int, body []byte) error {
		dir := n.path(i)
		return errors.Join(os.Mkdir(dir, 0o700), writeThen(dir+"/tmp", body, (*os.File).Sync),
			os.Rename(dir+"/tmp", dir+"/0"), syncPath(dir), syncPath(filepath.Dir(dir)))
	}},
	{"sync-rename-sync", func(n wayNode, i int, body []byte) error {
		p := n.path(i)
		return errors.Join(writeThen(p+".tmp", body, (*os.File).Sync), os.Rename(p+".tmp", p), syncPath(filepath.Dir(p)))
	}},
	{"rename-sync-sync", func(n wayNode, i int, body []byte) error {
		p := n.path(i)
		return writeThen(p+".tmp", body, func(f *os.File) error {
			return errors.Join(os.Rename(p+".tmp", p), f.Sync(), syncPath(filepath.Dir(p)))
		})
	}},
	{"rename-both-at-once", func(n wayNode, i int, body []byte) error {
		p := n.path(i)
		return writeThen(p+".tmp", body, func(f *os.File) error {
			err, dir := os.Rename(p+".tmp", p), make(chan error)
			go func() { dir <- syncPath(filepath.Dir(p)) }()
			return errors.Join(err, f.Sync(), <-dir)
		})
	}},
	{"one-sync", func(n wayNode, i int, body []byte) error { return writeThen(n.path(i), body, (*os.File).Sync) }},
	{"overwrite-zeros", func(n wayNode, i int, body []byte) error {
		_, err := n.zeroed.WriteAt(body, int64(i%128)*8192)
		return errors.Join(err, syscall.Fdatasync(int(n.zeroed.Fd())))
	}},
	{"overwrite-direct", func(n wayNode, i int, _ []byte) error {
		_, err := n.direct.WriteAt(aligned, int64(i%128)*8192)
		return errors.Join(err, syscall.Fdatasync(int(n.direct.Fd())))
	}},
	{"append-to-pack", func(n wayNode, _ int, body []byte) error {
		_, err := n.pack.Write(body)
		return errors.Join(err, syscall.Fdatasync(int(n.pack.Fd())))
	}},
}

var aligned, _ = syscall.Mmap(-1, 0, 8192, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)

// BenchmarkSyncCeiling has 200 stores save 6 kB as fast as they can for a second, taking turns.
func BenchmarkSyncCeiling(b *testing.B) {
	nodes, body := make([]wayNode, 200), make([]byte, 6000)
	for i := range nodes {
		n := wayNode{dir: b.TempDir()}
		for shard := range 16 {
			require.NoError(b, os.Mkdir(filepath.Join(n.dir, strconv.Itoa(shard)), 0o700))
		}
		open := func(name string, flags, zeros int) *os.File {
			require.NoError(b, writeThen(filepath.Join(n.dir, name), make([]byte, zeros), (*os.File).Sync))
			f, err := os.OpenFile(filepath.Join(n.dir, name), os.O_WRONLY|flags, 0)
			require.NoError(b, err)
			b.Cleanup(func() { f.Close() })
			return f
		}
		n.pack, n.zeroed, n.direct = open("pack", os.O_APPEND, 0), open("zeroed", 0, 1<<20), open("direct", syscall.O_DIRECT, 1<<20)
		nodes[i] = n
	}
	serial := make([]int, len(nodes))
	for range 3 {
		for _, way := range ways[2:] {
			if strings.HasPrefix(way.name, "rename") {
				continue
			}
			var saves atomic.Int64
			var stores sync.WaitGroup
			start := time.Now()
			for i, n := range nodes {
				stores.Go(func() {
					for ; time.Since(start) < time.Second; serial[i]++ {
						if err := way.put(n, serial[i], body); err != nil {
							b.Error(err)
						}
						saves.Add(1)
					}
				})
			}
			stores.Wait()
			fmt.Printf("%-18s %6.0f saves/s\n", way.name, float64(saves.Load())/time.Since(start).Seconds())
		}
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkSyncWays offers three seconds of saves at a fixed rate. Run it with -benchtime 1x.
func BenchmarkSyncWays(b *testing.B) {
	root := b.TempDir() // removed at the end: ext4 is slow to reuse inodes that were just freed
	for _, load := range []struct{ nodes, rate, size int }{{200, 2900, 6000}, {3, 40, 1_600_000}} {
		for _, way := range ways {
			b.Run(fmt.Sprintf("%dB/%s", load.size, way.name), func(b *testing.B) {
				nodes := make([]wayNode, load.nodes)
				for i := range nodes {
					dir, err := os.MkdirTemp(root, "")
					require.NoError(b, err)
					nodes[i].dir = dir
					for shard := range 16 {
						require.NoError(b, os.Mkdir(filepath.Join(nodes[i].dir, strconv.Itoa(shard)), 0o700))
					}
					pack, err := os.OpenFile(nodes[i].dir+"/pack", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
					require.NoError(b, err)
					defer pack.Close()
					nodes[i].pack = pack
				}
				body, took := make([]byte, load.size), make([]time.Duration, 3*load.rate)
				_, _ = rand.NewChaCha8([32]byte{}).Read(body)
				var puts sync.WaitGroup
				start, cpu := time.Now(), cpuTime()
				for i := range took {
					time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(load.rate))))
					puts.Go(func() {
						began := time.Now()
						if err := way.put(nodes[i%len(nodes)], i/len(nodes), body); err != nil {
							b.Error(err)
						}
						took[i] = time.Since(began)
					})
				}
				puts.Wait()
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
				b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
				b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(len(took)), "cpu-µs")
			})
		}
	}
}

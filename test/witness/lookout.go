package main

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// lookout tells which machines this one reaches both ways, so that the checker need not take wick's
// word for a partition. It trades UDP echoes with the other lookouts, and reports over HTTP.
func lookout(ctx context.Context, port int, hosts []string) error {
	service := strconv.Itoa(port)
	socket, err := net.ListenPacket("udp", ":"+service)
	if err != nil {
		return err
	}
	defer socket.Close()
	var heard sync.Map // host -> time of its last echo
	go func() {
		packet := make([]byte, 512)
		for {
			n, from, err := socket.ReadFrom(packet)
			switch {
			case err != nil:
				return
			case n > 0 && packet[0] == '?':
				packet[0] = '!'
				_, _ = socket.WriteTo(packet[:n], from) // a lost echo is what is measured
			case n > 0:
				heard.Store(string(packet[1:n]), time.Now())
			}
		}
	}()
	for _, host := range hosts {
		to, err := net.ResolveUDPAddr("udp4", net.JoinHostPort(host, service))
		if err != nil {
			return err
		}
		heard.Store(host, time.Now())
		go every(ctx, tick/2, func() { _, _ = socket.WriteTo([]byte("?"+host), to) })
	}
	server := http.Server{Addr: ":" + service, ReadHeaderTimeout: time.Second}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		silence := map[string]time.Duration{}
		for _, host := range hosts {
			last, _ := heard.Load(host)
			silence[host] = time.Since(last.(time.Time))
		}
		_ = json.NewEncoder(w).Encode(silence)
	})
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

// every calls do at this interval, one call at a time, until ctx ends.
func every(ctx context.Context, interval time.Duration, do func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		do()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

package outbound

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/tcp"
)

// twoAddresses is a stack on which every name has two addresses, and the first is silent. It opens no connection.
type twoAddresses struct {
	tcp.Stack
	tries *atomic.Int64
}

func (s twoAddresses) Dial(ctx context.Context, settings *net.Dialer, address string) (net.Conn, error) {
	dialer := *settings
	dialer.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerLookUp(far)
		return near, nil
	}}
	dialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if s.tries.Add(1) == 1 {
			<-ctx.Done()
		}
		return errors.ErrUnsupported
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// answerLookUp serves one query of DNS over a stream, where each message follows two bytes of length.
func answerLookUp(conn net.Conn) {
	defer conn.Close()
	query := make([]byte, 512)
	size, err := conn.Read(query)
	var m dnsmessage.Message
	if err != nil || m.Unpack(query[2:size]) != nil {
		return
	}
	m.Response, m.Authoritative, m.Additionals = true, true, nil
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		for _, last := range []byte{2, 3} {
			header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last}}})
		}
	}
	reply, _ := m.Pack() // it has just been parsed
	_, _ = conn.Write(append([]byte{0, byte(len(reply))}, reply...))
}

// The second is tried after 15 s, and a webhook's attempt ends after 10 s.
func TestASilentAddressSoonGivesWayToTheNext(t *testing.T) {
	var tries atomic.Int64
	kernel := tcp.Default
	tcp.Default = twoAddresses{kernel, &tries}
	defer func() { tcp.Default = kernel }()
	ctx, giveUp := context.WithCancel(t.Context())
	var dialling sync.WaitGroup
	dialling.Go(func() { _, _ = Dial(ctx, "tcp", "receiver.example.:443") })
	require.Eventually(t, func() bool { return tries.Load() > 0 }, time.Minute, time.Millisecond)
	time.Sleep(time.Second)
	giveUp()
	dialling.Wait()
	known.Bug(t, "actual *: 1", func(t require.TestingT) { require.Equal(t, 2, int(tries.Load())) })
}

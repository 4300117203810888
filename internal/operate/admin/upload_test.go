package admin

import (
	"io"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// onPipe is a reply whose deadline for reading is that of a pipe.
type onPipe struct {
	*httptest.ResponseRecorder
	pipe net.Conn
}

func (w onPipe) SetReadDeadline(at time.Time) error { return w.pipe.SetReadDeadline(at) }

func TestAnUploadMayTakeAnyTimeWhileItsBytesCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Minute)))
		go func() {
			for range 5 {
				time.Sleep(uploadPause / 2)
				_, _ = client.Write([]byte("x"))
			}
		}()
		got, err := io.ReadAll(newUpload(onPipe{httptest.NewRecorder(), server}, server))
		require.Equal(t, "xxxxx", string(got))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

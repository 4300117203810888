package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// uploadPause is how long an upload may send nothing.
const uploadPause = time.Minute

// upload is a request's body that may take any time, while its bytes keep coming.
type upload struct {
	body io.Reader
	conn *http.ResponseController
}

func newUpload(w http.ResponseWriter, body io.Reader) upload {
	return upload{body, http.NewResponseController(w)}
}

// Read leaves no deadline behind a whole body, since one that passed would end the request's context.
func (u upload) Read(p []byte) (int, error) {
	_ = u.conn.SetReadDeadline(time.Now().Add(uploadPause)) // fails only where there is no connection
	n, err := u.body.Read(p)
	if errors.Is(err, io.EOF) {
		_ = u.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}

// maxLargeBodies is how many requests with long lists of ids a node serves at once. Each may take some hundred megabytes.
const maxLargeBodies = 2

// bodyInTurn is a request's body that waits for its turn once it has proved to be larger than maxRequest.
type bodyInTurn struct {
	io.ReadCloser
	ctx   context.Context
	conn  *http.ResponseController
	turns chan struct{}

	read    int
	hasTurn bool
}

func (b *bodyInTurn) Read(p []byte) (int, error) {
	if b.read > maxRequest && !b.hasTurn {
		select {
		case b.turns <- struct{}{}:
			b.hasTurn = true
		case <-b.ctx.Done():
			return 0, b.ctx.Err()
		}
		_ = b.conn.SetReadDeadline(time.Now().Add(uploadPause)) // the wait may have used up the server's time for a body
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if b.hasTurn && errors.Is(err, io.EOF) {
		_ = b.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}

func (b *bodyInTurn) endTurn() {
	if b.hasTurn {
		<-b.turns
	}
}

package admin

import (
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

package peer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
)

const (
	// MaxCall is the size of the largest request or reply of a Call.
	MaxCall      = 256 << 20
	maxErrorText = 1 << 10
)

// RemoteError is a failure that the other node reported. Any other error from a call leaves
// it unknown whether the handler ran.
type RemoteError struct {
	Node    member.ID
	Status  int
	Message string
}

func (e *RemoteError) Error() string { return fmt.Sprintf("%s: %s", e.Node, e.Message) }

// ResponseError reads the failure that a node answered a request with.
func ResponseError(from member.ID, resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorText)) // a part of it will do
	return &RemoteError{Node: from, Status: resp.StatusCode, Message: strings.TrimSpace(string(text))}
}

// Call runs the handler that a node registered with HandleCall, and decodes its answer into
// reply unless that is nil.
func (n *Network) Call(ctx context.Context, to member.ID, path string, req, reply any) error {
	body, err := cbor.Marshal(req)
	if err != nil {
		return fmt.Errorf("encode call to %s: %w", path, err)
	}
	resp, err := n.Do(ctx, to, http.MethodPost, path, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return ResponseError(to, resp)
	}
	if reply == nil {
		reply = new(cbor.RawMessage)
	}
	if err := decodeCall(resp.Body, reply); err != nil {
		return fmt.Errorf("read %s's reply to %s: %w", to, path, err)
	}
	return nil
}

// HandleCall answers Calls to path. The handler's context ends when the caller gives up, and
// its error reaches the caller as the text of a RemoteError.
func HandleCall[Req, Reply any](n *Network, path string, handle func(ctx context.Context, from member.ID, req Req) (Reply, error)) {
	n.Mux().HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var req Req
		if err := decodeCall(r.Body, &req); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := handle(r.Context(), Caller(r), req)
		var body []byte
		if err == nil {
			body, err = cbor.Marshal(reply)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/cbor")
		_, _ = w.Write(body) // the caller notices a short reply
	})
}

func decodeCall(r io.Reader, into any) error {
	body, err := io.ReadAll(io.LimitReader(r, MaxCall+1))
	if err != nil {
		return err
	}
	if len(body) > MaxCall {
		return fmt.Errorf("over the limit of %d bytes", MaxCall)
	}
	return codec.Unmarshal(body, into)
}

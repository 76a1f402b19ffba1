package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/ethereum/go-ethereum/rpc"
	json "github.com/go-json-experiment/json/v1"
)

// SECURITY: only longAtOnce of a node's replies are read beyond longReplyBytes at a time, however many requests are open.
const (
	longReplyBytes = 4 << 20
	longAtOnce     = 2
)

// poster is a link over HTTP.
type poster struct {
	url    string
	client *http.Client
	long   chan struct{}
}

func (poster) isBroken() bool { return false }
func (p poster) Close()       { p.client.CloseIdleConnections() }

func (p poster) exchange(ctx context.Context, _ uint64, body []byte) (*message, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return nil, rpc.HTTPError{Status: response.Status, StatusCode: response.StatusCode, Body: text}
	}
	var text bytes.Buffer
	if _, err = text.ReadFrom(io.LimitReader(response.Body, longReplyBytes)); err == nil && text.Len() == longReplyBytes {
		select {
		case p.long <- struct{}{}:
			defer func() { <-p.long }()
			_, err = text.ReadFrom(http.MaxBytesReader(nil, response.Body, maxReplyBytes-longReplyBytes))
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return nil, err
	}
	reply := new(message)
	err = json.Unmarshal(text.Bytes(), reply)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok && syntax.Offset == int64(text.Len()) {
		err = io.ErrUnexpectedEOF
	}
	return reply, err
}

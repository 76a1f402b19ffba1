package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/rpc"
	json "github.com/go-json-experiment/json/v1"
)

// gate lets only as many replies as its channel holds be read beyond some bytes.
type gate struct {
	bytes  int
	passed chan struct{}
}

// rooms keeps the buffers of replies that have passed each gate. A node that floods would otherwise make gigabytes of garbage.
var rooms [2]sync.Pool

// poster is a link over HTTP.
type poster struct {
	url    string
	client *http.Client
	gates  [2]gate
}

// SECURITY: the gates bound the memory that a node's replies take, however many requests are open.
func newPoster(url string, client *http.Client) poster {
	return poster{url, client, [2]gate{{128 << 10, make(chan struct{}, MaxParallel/2)}, {4 << 20, make(chan struct{}, 2)}}}
}

func (poster) isBroken() bool { return false }
func (p poster) Close()       { p.client.CloseIdleConnections() }

func (p poster) exchange(ctx context.Context, _ uint64, body []byte, limit int) (*message, error) {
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
	text := new(bytes.Buffer)
	isWhole := func(within int) bool {
		_, err = text.ReadFrom(io.LimitReader(response.Body, int64(within-text.Len())))
		return err != nil || text.Len() < within
	}
	for i := 0; !isWhole(p.stageEnd(i, limit)); i++ {
		if text.Len() == limit {
			return nil, errTooLong
		}
		select {
		case p.gates[i].passed <- struct{}{}:
			defer func() { <-p.gates[i].passed }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		room, isKept := rooms[i].Get().(*bytes.Buffer)
		if !isKept {
			room = new(bytes.Buffer)
		}
		defer func() { room.Reset(); rooms[i].Put(room) }()
		room.Write(text.Bytes())
		text = room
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

// stageEnd returns how far a reply may be read once it has passed so many gates.
func (p poster) stageEnd(passed, limit int) int {
	if passed == len(p.gates) {
		return limit
	}
	return min(p.gates[passed].bytes, limit)
}

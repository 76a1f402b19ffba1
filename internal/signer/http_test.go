package signer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

func (w *world) boards() map[protocol.Direction]*Board {
	return map[protocol.Direction]*Board{protocol.Deposits: w.attester.Board(), protocol.Payouts: w.attester.Board()}
}

func (w *world) get(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	Handler(w.boards()).ServeHTTP(response, request)
	return response
}

func feedRequest(ctx context.Context, query string) *http.Request {
	return httptest.NewRequestWithContext(ctx, http.MethodGet, protocol.FeedPath(protocol.Deposits)+query, nil)
}

func TestTheFeedPagesAndWaits(t *testing.T) {
	w := newWorld(t)
	for range protocol.MaxPageSize + 1 {
		w.deposit()
	}
	step := func() {
		w.check(errors.Join(w.attester.Settle(t.Context()), w.attester.Step(t.Context(), w.source.Now())))
	}
	step()
	server := httptest.NewServer(Handler(w.boards()))
	defer server.Close()
	count := func(after uint64, wait time.Duration) int {
		page, err := new(feed.Reader).Fetch(t.Context(), server.URL, protocol.Deposits, after, wait)
		if err != nil {
			t.Error(err)
		}
		return len(page.Checkpoints)
	}
	if first, rest := count(0, 0), count(protocol.MaxPageSize, 0); first != protocol.MaxPageSize || rest != 1 {
		t.Fatalf("pages of %d and %d checkpoints", first, rest)
	}

	waited := make(chan int)
	go func() { waited <- count(protocol.MaxPageSize+1, 20*time.Second) }()
	w.deposit()
	step()
	if got := <-waited; got != 1 {
		t.Fatalf("a waiting reader got %d checkpoints", got)
	}
}

func TestTheFeedRefusesBadParameters(t *testing.T) {
	w := newWorld(t)
	for _, query := range []string{"?after=-1", "?after=x", "?wait=soon"} {
		if code := w.get(feedRequest(t.Context(), query)).Code; code != http.StatusBadRequest {
			t.Errorf("%s: status %d", query, code)
		}
	}
}

// An upload would be kept in memory and then on disk, for anybody who asked.
func TestTheFeedReadsNoBody(t *testing.T) {
	upload := strings.NewReader("--x\r\nContent-Disposition: form-data; name=\"f\"; filename=\"f\"\r\n\r\ndata\r\n--x--\r\n")
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, protocol.FeedPath(protocol.Deposits), upload)
	request.Header.Set("Content-Type", "multipart/form-data; boundary=x")
	newWorld(t).get(request)
	if int64(upload.Len()) != upload.Size() {
		t.Fatal("the body was read")
	}
}

func TestOnlyTheOperatorLearnsAddressesAndPaths(t *testing.T) {
	for name, breakIt := range map[string]func(*world) (secret string){
		"a node": func(w *world) string {
			w.source.Down = errors.New("dial tcp 10.1.2.3:8545: connection refused")
			return "10.1.2.3"
		},
		"the disk": func(w *world) string {
			w.disk.Dir = "/nowhere/at/all"
			return w.disk.Dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.deposit()
			w.expect(protocol.Signing, 1)
			w.check(readiness(w.boards()))

			w.deposit()
			secret := breakIt(w)
			if page := w.expect(protocol.Abstaining, 1); page.Reason == "" {
				t.Error("the feed gives no reason")
			}
			if body := w.get(feedRequest(t.Context(), "")).Body.String(); strings.Contains(body, secret) {
				t.Errorf("the feed says %s", body)
			}
			if err := readiness(w.boards()); err == nil || !strings.Contains(err.Error(), secret) {
				t.Errorf("/readyz says %v", err)
			}
		})
	}
}

package signer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
)

func (w *world) feeds() map[protocol.Direction]*Feed {
	return map[protocol.Direction]*Feed{protocol.Deposits: w.attester.Feed(), protocol.Payouts: w.attester.Feed()}
}

func (w *world) get(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	Handler(w.feeds()).ServeHTTP(response, request)
	return response
}

func feedRequest(ctx context.Context, query string) *http.Request {
	return httptest.NewRequestWithContext(ctx, http.MethodGet, protocol.FeedPath(protocol.Deposits)+query, nil)
}

func TestTheFeedPagesAndWaits(t *testing.T) {
	w := newWorld(t)
	for range protocol.MaxPageSize + 8 {
		w.source.Mine(10, 10, 10, 10)
		w.run()
	}
	server := httptest.NewServer(Handler(w.feeds()))
	defer server.Close()
	count := func(after uint64, lanes *[3]uint64, wait time.Duration) [2]int {
		page, err := new(feed.Reader).Fetch(t.Context(), server.URL, protocol.Deposits, protocol.FeedQuery{After: after, Lanes: lanes}, wait)
		if err != nil {
			t.Error(err)
		}
		return [2]int{len(page.Checkpoints), len(page.LaneCheckpoints)}
	}
	const final = 4 * (protocol.MaxPageSize + 6)
	got := [][2]int{count(0, nil, 0), count(final-4, &[3]uint64{}, 0), count(final, &[3]uint64{final - 8}, 20*time.Second)}
	if want := [][2]int{{protocol.MaxPageSize, 0}, {1, protocol.MaxLanePageSize}, {0, 2}}; !slices.Equal(got, want) {
		t.Fatalf("pages of %v height and lane checkpoints, want %v", got, want)
	}

	waited := make(chan [2]int)
	go func() { waited <- count(final, &[3]uint64{final}, 20*time.Second) }()
	w.source.Mine()
	w.run()
	if got := <-waited; got != [2]int{1, 1} {
		t.Fatalf("a waiting reader got %v checkpoints", got)
	}
}

func TestTheFeedRefusesBadParameters(t *testing.T) {
	w := newWorld(t)
	for _, query := range []string{"?after=-1", "?after=x", "?wait=soon", "?lanes=", "?lanes=1,2", "?lanes=1,2,3,4"} {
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
			w := worldWithOneSigned(t)
			w.check(readiness(w.feeds()))

			w.deposit()
			secret := breakIt(w)
			if page := w.expect(protocol.Abstaining, 1); page.Reason == "" {
				t.Error("the feed gives no reason")
			}
			if body := w.get(feedRequest(t.Context(), "")).Body.String(); strings.Contains(body, secret) {
				t.Errorf("the feed says %s", body)
			}
			if err := readiness(w.feeds()); err == nil || !strings.Contains(err.Error(), secret) {
				t.Errorf("/readyz says %v", err)
			}
		})
	}
}

// Ashgrove's deepest lane takes 384 s, in which Brindle makes more blocks than a page has checkpoints.
func TestADeliveredCheckpointIsServedUntilItsDeliveryIsFinal(t *testing.T) {
	const heights = 400
	w := newWorld(t)
	w.destination.Idle(heights) // It makes few blocks below, so nothing is settled.
	for range heights + 2 {
		height := w.source.Mine(10).Number
		if w.run(); height%100 == 0 {
			w.destination.Consume(w.source.Outbox(height - 2))
			w.destination.Mine()
		}
	}
	served := func() (totals []uint64) {
		for query := (protocol.FeedQuery{}); ; query.After = totals[len(totals)-1] {
			page := w.attester.Feed().Page(query).Checkpoints
			if totals = append(totals, totalsOf(page)...); len(page) != protocol.MaxPageSize {
				return totals
			}
		}
	}
	if totals := served(); len(totals) != heights || len(w.page().Checkpoints) != protocol.MaxPageSize {
		t.Fatalf("it serves %d checkpoints from %d on", len(totals), totals[0])
	}
	w.destination.Idle(8)
	w.expect(protocol.Signing, heights-1, heights)
}

func TestTheFeedLeavesOutHeightsThatNoLaneNeeds(t *testing.T) {
	w := newWorld(t)
	for _, amount := range []protocol.Amount{10, 10, 100_000, 10} {
		w.source.Mine(amount)
		w.source.Idle(8)
		w.run()
	}
	server := httptest.NewServer(Handler(w.feeds()))
	defer server.Close()
	for beyond, want := range map[[3]uint64][]uint64{{}: {1, 2, 3, 4}, {1, 0, 1}: {2, 3, 4}, {900, 0, 0}: {3, 4}, {3, 0, 1}: nil} {
		page, err := new(feed.Reader).Fetch(t.Context(), server.URL, protocol.Deposits, protocol.FeedQuery{Beyond: &beyond}, 0)
		if got := totalsOf(page.Checkpoints); err != nil || !slices.Equal(got, want) {
			t.Errorf("beyond %v it serves %v, want %v: %v", beyond, got, want, err)
		}
	}
}

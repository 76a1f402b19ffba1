package lookups

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
)

// Streams counts the streams of events that are open during a load.
type Streams struct {
	OfUsers    int // each of one user who has just made a transfer
	Unfiltered int
	CatchingUp int // unfiltered, and from the first of the past transfers
}

// timeStreamEvery is how often one stream's lag is sampled at most.
const timeStreamEvery = 100 * time.Millisecond

// openStreams keeps the streams open until ctx ends. It returns once all have begun, with a function that waits for their end.
func (l *load) openStreams(ctx context.Context) (wait func(), _ error) {
	accounts, err := l.recentUsers(ctx, l.Streams.OfUsers)
	if err != nil {
		return nil, err
	}
	queries := make([]string, l.Streams.Unfiltered, l.Streams.Unfiltered+len(accounts))
	for account := range accounts {
		queries = append(queries, "?address="+account.Hex())
	}
	var open sync.WaitGroup
	for i, query := range queries {
		begun := make(chan struct{})
		begin := sync.OnceFunc(func() { close(begun) })
		open.Go(func() {
			defer begin()
			var timed time.Time
			err := l.listen(ctx, l.clients[i%len(l.clients)], query, func(id []byte, isEvent bool) {
				if begin(); isEvent {
					l.events.Add(1)
				}
				if time.Since(timed) > timeStreamEvery {
					timed = time.Now()
					l.timeMessage(string(id))
				}
			})
			if ctx.Err() == nil {
				l.fail(errors.Join(errors.New("a stream ended"), err))
			}
		})
		<-begun
		service.Sleep(ctx, time.Second/time.Duration(l.Rate))
	}
	for i := range l.Streams.CatchingUp {
		open.Go(func() {
			for service.Sleep(ctx, timeStreamEvery) { // The replica ends a stream that keeps losing against the head.
				_ = l.listen(ctx, l.clients[i%len(l.clients)], "?after="+index.Beginning(genesis.Deployment).String(), func([]byte, bool) { l.oldEvents.Add(1) })
			}
		})
	}
	return open.Wait, nil
}

// recentUsers returns the recipients of the newest deposits, and the senders of the newest burns.
func (l *load) recentUsers(ctx context.Context, count int) (map[common.Address]bool, error) {
	accounts := map[common.Address]bool{}
	for cursor := ""; len(accounts) < count; {
		var page api.TransferPage
		if !l.getJSON(ctx, "/v1/transfers?limit=100"+cursor, &page) || page.Next == "" {
			return nil, fmt.Errorf("the replica lists only %d users", len(accounts))
		}
		for i := 0; i < len(page.Transfers) && len(accounts) < count; i++ {
			if t := page.Transfers[i]; t.Direction == protocol.Deposits {
				accounts[t.Recipient] = true
			} else {
				accounts[t.Sender] = true
			}
		}
		cursor = "&cursor=" + page.Next
		service.Sleep(ctx, time.Second/perAddress)
	}
	return accounts, nil
}

// listen passes on the id of each message of a stream, until that ends.
func (l *load) listen(ctx context.Context, client *http.Client, query string, take func(id []byte, isEvent bool)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url+"/v1/events"+query, nil)
	if err != nil {
		return err
	}
	response, err := client.Transport.RoundTrip(request) // The client's timeout would end the stream.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("its status is %d", response.StatusCode)
	}
	lines := bufio.NewScanner(response.Body)
	if query == "" {
		lines.Buffer(make([]byte, bufio.MaxScanTokenSize), 0)
	}
	for id := []byte(nil); lines.Scan(); {
		if text, isID := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); isID {
			id = append(id[:0], text...)
		} else if len(text) > 0 {
			take(id, bytes.HasPrefix(text, []byte("data: ")))
		}
	}
	return lines.Err()
}

// timeMessage notes how long ago the validators announced the oldest block of which a stream has yet to send something.
func (l *load) timeMessage(id string) {
	cursor, err := index.ParseCursor(id)
	if err != nil {
		l.fail(fmt.Errorf("a stream's id: %w", err))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var lag time.Duration
	for side, point := range cursor {
		if point.IsAtEnd() {
			point.Block++
		}
		if at, isAnnounced := l.announced[side][point.Block]; isAnnounced {
			lag = max(lag, time.Since(at))
		}
	}
	if len(l.took) > 0 {
		l.streamLags = append(l.streamLags, lag)
	}
}

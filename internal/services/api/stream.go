package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	eventStream = "text/event-stream"

	factsPerRead = 250
	// A stream that has lost maxSlip against the head, and maxSlipBlocks too, is ended, so that its client tries the other replica.
	maxSlip, maxSlipBlocks = 10 * time.Second, 3
	// watchEvery is the minimum time between two lookups of a watched transaction.
	watchEvery = 250 * time.Millisecond
	// resumeBlocks is how far back a stream may start: over a day of Brindle.
	resumeBlocks = 100_000
	// aheadBlocks is more than one current replica can be ahead of another.
	aheadBlocks = 64
	keepAlive   = 5 * time.Second
	// maxPending is how many bytes of shared events a stream gathers before it writes them.
	maxPending = 64 << 10
	// writeTimeout is how long a client may leave its messages unread.
	writeTimeout = 20 * time.Second
)

// message is an event, and the cursor after it.
type message struct {
	Event
	after index.Cursor
}

// readEvents returns the events after a cursor. If next equals from, there are no more for now.
func (s *server) readEvents(ctx context.Context, from index.Cursor, account *common.Address) (messages []message, next index.Cursor, err error) {
	err = s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		var changes []index.Change
		changes, next, err = snapshot.Changes(from, account, factsPerRead)
		presenter := s.newPresenter(snapshot.Tips)
		for _, c := range changes {
			messages = append(messages, message{presenter.event(c), c.After})
		}
		return err
	})
	return messages, next, err
}

func (s *server) events(ctx context.Context, request *streamRequest) (*huma.StreamResponse, error) {
	if err := s.limiter.admitStream(ctx); err != nil {
		return nil, err
	}
	if request.Address == "" {
		if err := s.limiter.admitUnfiltered(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.catchUpTo(ctx, request); err != nil {
		return nil, err
	}
	losses := s.store.Losses()
	cursor, err := s.resume(ctx, cmp.Or(request.LastEventID, request.After))
	if err != nil {
		return nil, err
	}
	var account *common.Address
	if request.Address != "" {
		account = new(common.HexToAddress(request.Address))
	}
	return stream(func(out *sender) { s.sendEvents(ctx, out, cursor, account, losses) }), nil
}

// sendEvents ends once the database has had a further loss. The index may then lack the stream's branch, which only resume checks.
func (s *server) sendEvents(ctx context.Context, out *sender, cursor index.Cursor, account *common.Address, losses uint64) {
	defer s.fanOut.join()()
	// A message with only an id advances the client's cursor, so that a quiet stream resumes from a recent block.
	out.send(cursor.String(), nil)
	leastLag := [2]uint64{math.MaxUint64, math.MaxUint64}
	for told := s.now(); out.flush() && ctx.Err() == nil; {
		changed := s.fanOut.grown()
		next, isShared := s.sendShared(out, cursor, account)
		if !isShared {
			var err error
			changed = s.changed.next()
			if next, err = s.sendOwn(ctx, out, cursor, account); errors.Is(err, errShared) {
				continue
			} else if err != nil {
				return
			}
		}
		if s.store.Losses() != losses {
			return
		}
		hasEvents := len(out.pending) > 0
		if s.now().Sub(told) >= keepAlive {
			out.send(next.String(), nil)
			told = s.now()
		}
		if s.slips(next, &leastLag) && hasEvents {
			out.flush()
			return
		}
		// A replica that is behind closes the stream. The client learns why when it reconnects.
		if next == cursor && (!out.flush() || s.behind() != nil || !await(ctx, changed)) {
			return
		}
		cursor = next
	}
}

var errShared = errors.New("the fan-out has got there while the stream waited for its turn")

// sendOwn queues the next events of a stream that has to read the index by itself.
func (s *server) sendOwn(ctx context.Context, out *sender, cursor index.Cursor, account *common.Address) (next index.Cursor, err error) {
	err = s.inTurn(ctx, s.streamReads, func() error {
		if s.isShared(cursor) {
			return errShared
		}
		messages, after, err := s.readEvents(ctx, cursor, account)
		for _, m := range messages { // This costs more than the read, so it must be in the turn too.
			out.send(m.after.String(), m.Event)
		}
		next = after
		return err
	})
	return next, err
}

// slips reports whether a stream is much further behind the index than it has been, and keeps track of that least lag.
func (s *server) slips(cursor index.Cursor, least *[2]uint64) bool {
	for side, point := range cursor {
		history := s.store.History(protocol.Side(side))
		if tip := history.Tip(); tip != nil {
			lag := tip.Number - min(tip.Number, point.Block)
			least[side] = min(least[side], lag)
			if lost := lag - least[side]; lost >= maxSlipBlocks && time.Duration(lost)*history.BlockTime() > maxSlip {
				return true
			}
		}
	}
	return false
}

func await(ctx context.Context, changed <-chan struct{}) bool {
	select {
	case <-changed:
	case <-time.After(keepAlive):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// resume returns the cursor at which a stream starts: after the given message, which any replica may have sent, or else now.
func (s *server) resume(ctx context.Context, after string) (cursor index.Cursor, err error) {
	if cursor, err = index.ParseCursor(after); err != nil && after != "" {
		return cursor, huma.Error422UnprocessableEntity("The stream cannot go on after that: " + err.Error() + ".")
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	// It may be from a replica that is a block ahead. If its blocks do not come, checkPoint refuses it.
	_ = s.reach(ctx, transfer.MinBlock{cursor[protocol.Ashgrove].Block, cursor[protocol.Brindle].Block}, s.tips)
	var tips index.Tips
	var known, holds [2]bool
	err = s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		if tips = snapshot.Tips; after == "" {
			cursor, err = snapshot.Now()
		} else if !snapshot.Horizon.Precedes(cursor) {
			return index.ErrPruned
		}
		for side := 0; side < len(known) && err == nil; side++ {
			if known[side], err = snapshot.Knows(protocol.Side(side), cursor[side]); err == nil {
				holds[side], err = snapshot.Holds(protocol.Side(side), cursor[side])
			}
		}
		return err
	})
	if err != nil {
		return cursor, err
	}
	if err := s.behindAt(tips); err != nil {
		return cursor, behindError(err)
	}
	if after == "" {
		return cursor, nil
	}
	for side, ledger := range s.ledgers {
		if err := checkPoint(ledger, cursor[side], tips[side].Number, known[side]); err != nil {
			return cursor, err
		}
		if tip := tips[side]; !holds[side] && cursor[side].FirstOpen() > tip.State.Finality().FinalBlock(protocol.Lanes-1, tip.Number)+1 {
			return cursor, behindError(fmt.Errorf("the stream is on another branch of %s, which is final further than its own", ledger.name))
		} else if !holds[side] {
			return cursor, huma.Error410Gone(fmt.Sprintf("A reorg has replaced blocks of %s that were final, and this replica never saw them. "+
				"Or the stream began on the bridge that this one took over.", ledger.name) + startAnew)
		}
		if !known[side] && !s.isOnLedger(ctx, ledger, cursor[side]) {
			cursor[side] = cursor[side].Astray()
		}
	}
	return cursor.Elsewhere(), nil
}

const startAnew = " Start a new stream, and then list the transfers that you are waiting for."

func checkPoint(ledger *indexedLedger, point index.Point, indexed uint64, known bool) error {
	switch {
	case point.Block > indexed+aheadBlocks && (!known || point.Hash == common.Hash{}):
		return huma.Error410Gone(fmt.Sprintf("There is no block %d of %s.", point.Block, ledger.name) + startAnew)
	case point.Block > indexed && (!known || point.Hash == common.Hash{}):
		return behindError(fmt.Errorf("the stream was at block %d of %s, which its nodes do not have", point.Block, ledger.name))
	case point.Block+resumeBlocks < indexed:
		return huma.Error410Gone(fmt.Sprintf("A stream can go back %d blocks, and that is further.", resumeBlocks) + startAnew)
	case slices.Min(point.Final[:])+resumeBlocks < point.Block: // The client chooses these heights, and each one costs a read.
		return huma.Error410Gone(fmt.Sprintf("A stream can wait %d blocks for finality, and this one has waited longer.", resumeBlocks) + startAnew)
	}
	return nil
}

// isOnLedger reports whether the nodes show that a point, whose block the index does not know, is on the ledger.
func (s *server) isOnLedger(ctx context.Context, ledger *indexedLedger, point index.Point) bool {
	if s.store.History(ledger.side).At(point.Block) != nil || !s.limiter.admitToNodes(ctx, 1, 0) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
	defer cancel()
	header, err := ledger.nodes.HeaderByNumber(ctx, point.Block)
	return err == nil && header.Hash == point.Hash
}

func (s *server) watch(ctx context.Context, request *transactionRequest) (*huma.StreamResponse, error) {
	if err := s.limiter.admitStream(ctx); err != nil {
		return nil, err
	}
	if err := s.catchUpTo(ctx, request); err != nil {
		return nil, err
	}
	look := func() (TransferPage, bool, error) {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		return s.findTransaction(ctx, request)
	}
	changed := s.changed.next()
	last, _, err := look()
	if err != nil {
		return nil, err
	}
	return stream(func(out *sender) {
		out.send("", last)
		// Each look counts as one of the client's requests, or its many streams would get round the rate limit.
		for told := s.now(); out.flush() && await(ctx, changed) && service.Sleep(ctx, watchEvery) && quotaOf(ctx).requests.Wait(ctx) == nil; {
			changed = s.changed.next()
			page, isUnasked, err := look()
			switch {
			case !isUnasked && (err != nil || len(page.Transfers) == 0):
				return // The client learns why when it reconnects.
			case !isUnasked && (page.AsOf.Behind != last.AsOf.Behind || !reflect.DeepEqual(page.Transfers, last.Transfers)):
				out.send("", page)
				last, told = page, s.now()
			case s.now().Sub(told) >= keepAlive:
				out.send("", nil)
				told = s.now()
			}
		}
	}), nil
}

// sender writes server-sent events.
type sender struct {
	w         http.ResponseWriter
	pending   []byte
	hasFailed bool
}

func stream(write func(*sender)) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		request, w := humago.Unwrap(ctx)
		w.Header().Set("Content-Type", eventStream)
		w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds events back.
		if request.Method != http.MethodHead {
			_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // This fails only if the connection has no deadlines.
			write(&sender{w: w})
		}
	}}
}

// send queues a message. Without data, it only keeps the connection alive.
func (s *sender) send(id string, data any) {
	if id != "" {
		s.pending = fmt.Appendf(s.pending, "id: %s\n", id)
	}
	if data == nil {
		s.pending = append(s.pending, ":\n\n"...)
		return
	}
	s.pending = fmt.Appendf(s.pending, "data: %s\n\n", marshal(data))
}

// sendEncoded is send for an event that has been encoded, with the two halves of its id.
func (s *sender) sendEncoded(id [2][]byte, data []byte) {
	if len(s.pending) >= maxPending {
		s.flush()
	}
	s.pending = index.AppendCursor(append(s.pending, "id: "...), id)
	s.pending = append(append(append(s.pending, "\ndata: "...), data...), "\n\n"...)
}

// flush writes the queued messages, and reports whether the client is still connected.
func (s *sender) flush() bool {
	if len(s.pending) > 0 && !s.hasFailed {
		control := http.NewResponseController(s.w)
		_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := s.w.Write(s.pending)
		s.hasFailed = err != nil || control.Flush() != nil
	}
	s.pending = s.pending[:0]
	return !s.hasFailed
}

package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A "not found" answer can make a caller pay again. The API therefore gives it only when the index has a block that was made after
// the request arrived, and the newest block of a view that was taken after that.

// viewQueryGap is the minimum time between two view queries, however many clients are waiting.
const viewQueryGap = 10 * time.Millisecond

const (
	// blockWait is how long a denial waits for a new block. That is a slot of 12 s, and the time for its block to arrive and be indexed.
	blockWait = 20 * time.Second
	// lookupTimeout is the deadline of a request that may have to wait for that.
	lookupTimeout = blockWait + 5*time.Second
	// checkCharge is how many lookups ask as much of an HTTP node as the check of one denial.
	checkCharge = 6
)

// viewQueries lets waiting requests share the next query. A request never joins a query that was sent before it arrived.
type viewQueries struct {
	mu      sync.Mutex
	waiting *viewQuery
	asking  sync.Mutex
}

type viewQuery struct {
	done  chan struct{}
	views [2]*ethrpc.View
	errs  [2]error
}

func (s *server) nextViewQuery() *viewQuery {
	r := &s.viewQueries
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting != nil {
		return r.waiting
	}
	next := &viewQuery{done: make(chan struct{})}
	r.waiting = next
	go func() {
		r.asking.Lock()
		defer r.asking.Unlock()
		r.mu.Lock()
		r.waiting = nil
		r.mu.Unlock()

		ctx, cancel := context.WithTimeout(context.Background(), maxLag)
		defer cancel()
		var sides sync.WaitGroup
		for side, ledger := range s.ledgers {
			sides.Go(func() {
				var err error
				if next.views[side], err = ethrpc.Current(ctx, ledger.nodes, ledger.freshness(ledger.maxHeadAge)); err != nil {
					next.errs[side] = ledger.explain(err)
				} else {
					next.views[side] = ledger.trusted(next.views[side])
				}
			})
		}
		sides.Wait()
		close(next.done)
		time.Sleep(viewQueryGap)
	}()
	return next
}

// catchUp waits until the index has the ledgers as they are now, and returns that view of them. Its error is an HTTP response.
func (s *server) catchUp(ctx context.Context) (views [2]*ethrpc.View, err error) {
	if err := s.behind(); err != nil {
		return views, behindError(err)
	}
	query := s.nextViewQuery()
	select {
	case <-query.done:
	case <-ctx.Done():
		return views, behindError(errors.New("its nodes are slow to answer"))
	}
	if err := errors.Join(query.errs[:]...); err != nil {
		return views, behindError(err)
	}
	timeout := time.After(maxLag)
	for side, ledger := range s.ledgers {
		head := query.views[side].Block
		for changed := s.changed.next(); !s.store.History(ledger.side).Has(head.Number, head.Hash); changed = s.changed.next() {
			select {
			case <-changed:
			case <-timeout:
				return views, behindError(fmt.Errorf("it has yet to index block %d of %s", head.Number, ledger.name))
			}
		}
	}
	return query.views, nil
}

// findPage runs a lookup. Unless the result is enough as it is, it catches up with the nodes and runs the lookup again.
func (s *server) findPage(ctx context.Context, enough func(TransferPage) bool, look func(*index.Snapshot) (index.Page, error)) (TransferPage, error) {
	page, err := s.readPage(ctx, look)
	if (enough(page) && page.doubt == nil) || (err != nil && !hasStatus(err, http.StatusGone)) { // The cursor may be from a replica that is a block ahead.
		return page, err
	}
	views, err := s.catchUp(ctx)
	if err == nil {
		page, err = s.readPage(ctx, look)
	}
	if err == nil && page.doubt != nil {
		return TransferPage{}, page.doubt
	}
	for side := 0; err == nil && !enough(page) && side < len(views); side++ {
		// Nothing but its age shows that a lone node has been cut off, so a denial allows it less.
		if ledger := s.ledgers[side]; len(ledger.nodes.Members()) == 1 {
			if err = ledger.freshness(ledger.maxHeadAge / 2).Check(views[side].Block); err != nil {
				err = behindError(ledger.explain(err))
			}
		}
	}
	page.views = views
	return page, err
}

// denyLate runs a lookup. If that denies a transfer, it waits until the index has a block of each of some ledgers that was made after
// the request, and runs it again. Nothing else shows that the nodes have not been cut off together, and do not lag.
func (s *server) denyLate(ctx context.Context, sides []protocol.Side, look func(context.Context) (TransferPage, error)) (TransferPage, error) {
	asked, arrived := s.now(), time.Now()
	denies := func(page TransferPage, err error) bool {
		return hasStatus(err, http.StatusNotFound) || (err == nil && !isFound(page))
	}
	first, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	page, err := look(first)
	if !denies(page, err) {
		return page, err
	}
	// A block's stamp is no proof alone, because this clock may be slow. Nor is its arrival, because nodes that lag get blocks too.
	// If both are so, only the signers can show it.
	seen, reached := page.tips, [2]uint64{}
	for _, side := range sides {
		reached[side] = s.tallies[side].reached(seen[side.Other()].State.Threshold, s.now())
	}
	lead, began := s.leadSince(arrived, asked), time.Now()
	isLater := func(side protocol.Side, block *index.Summary) bool {
		if !lead.IsWitnessed { // The signers may answer while the blocks are awaited.
			if lead = s.leadSince(arrived, asked); !lead.IsWitnessed && time.Since(began) < s.blockWait/4 {
				return false
			}
		}
		return block != nil && block.Time > max(uint64(asked.Add(lead.By).Unix()), seen[side].Time) && block.Number >= reached[side]
	}
	if err := s.awaitBlocks(ctx, sides, isLater); err != nil {
		return TransferPage{}, err
	}
	if page, err = look(context.WithValue(ctx, patientKey{}, true)); denies(page, err) {
		for _, side := range sides {
			if !isLater(side, page.tips[side]) { // A reorg has taken it back.
				return TransferPage{}, errNoNewBlock(s.ledgers[side].name)
			}
			if !lead.IsWitnessed {
				return TransferPage{}, errUnwitnessed()
			}
		}
	}
	return page, err
}

func (s *server) awaitBlocks(ctx context.Context, sides []protocol.Side, isLater func(protocol.Side, *index.Summary) bool) error {
	release, err := s.limiter.admitWait(ctx)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, s.blockWait)
	defer cancel()
	for _, side := range sides {
		ledger := s.ledgers[side]
		for {
			changed, retimed := s.changed.next(), s.retimed.next()
			if isLater(side, ledger.tip()) {
				break
			}
			select {
			case <-changed:
			case <-retimed:
			case <-ctx.Done():
				return errNoNewBlock(ledger.name)
			}
		}
	}
	return nil
}

// errNoNewBlock is all that an idle ledger ever allows. The SDK knows it by its first words.
func errNoNewBlock(name string) error {
	return tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf("Nothing was found so far, but this replica cannot be sure: "+
		"its nodes of %s have shown no new block since the request. Ask another, or ask again.", name)))
}

func (s *server) findOrDeny(ctx context.Context, sides []protocol.Side, look func(*index.Snapshot) (index.Page, error)) (TransferPage, error) {
	return s.denyLate(ctx, sides, func(ctx context.Context) (TransferPage, error) { return s.findPage(ctx, isFound, look) })
}

func isFound(page TransferPage) bool { return len(page.Transfers) > 0 }

// raceError is an HTTP response that a block may have caused by arriving during the lookup.
type raceError struct{ error }

func (e raceError) Unwrap() error { return e.error }

var errNotIndexedYet error = raceError{behindError(errors.New("the transaction is in a block that it has yet to index"))}

func errNodesDiffer(name string) error {
	return raceError{behindError(fmt.Errorf("no more than half of its nodes of %s give the same answer", name))}
}

// pastRaces repeats a lookup for as long as the nodes and the index may need to get a block that one node has.
func pastRaces(ctx context.Context, look func() (TransferPage, error)) (TransferPage, error) {
	for pause := maxLag / 32; ; pause *= 2 {
		page, err := look()
		if _, isRace := errors.AsType[raceError](err); !isRace || pause >= maxLag || !service.Sleep(ctx, pause) {
			return page, err
		}
	}
}

// receipt returns the receipt that most nodes give. Two that differ while its block arrives would leave the vote to a third, which
// may hang, so a vote that takes long is held again, with more time.
func (l *indexedLedger) receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	for patience := maxLag; ; patience *= 2 {
		asking, cancel := context.WithTimeout(ctx, patience)
		receipt, err := l.agreed.Receipt(asking, tx)
		isLate := asking.Err() != nil
		if cancel(); err == nil || errors.Is(err, ethrpc.ErrNotFound) || !isLate || ctx.Err() != nil {
			return receipt, err
		}
	}
}

// askNodes asks the nodes about a transaction that findPage did not find. It may be pending or reverted.
func (s *server) askNodes(ctx context.Context, tx common.Hash, page TransferPage) (*index.Transfer, error) {
	if err := s.limiter.admitToNodes(ctx); err != nil {
		return nil, err
	}
	for side, ledger := range s.ledgers {
		facts := transfer.Facts{ID: transfer.ID{Direction: ledger.side.Outbound()}, Source: transfer.Tx{Hash: tx}}
		known, err := page.views[side].HasTransaction(ctx, tx)
		if err == nil && !known {
			continue
		}
		var outcome ethrpc.Receipt
		if err == nil {
			outcome, err = ledger.receipt(ctx, tx)
		}
		indexed, summary := page.tips[side].Number, s.store.History(ledger.side).At(outcome.Block)
		switch {
		case errors.Is(err, ethrpc.ErrNotFound):
			if facts.Inclusion = transfer.InMempool; page.views[side].ConfirmWaiting(ctx, tx) != nil {
				return nil, errNodesDiffer(ledger.name)
			}
		case err != nil:
			return nil, errNodesDiffer(ledger.name)
		case outcome.Block > indexed || (summary != nil && summary.Hash != outcome.BlockHash) || s.indexedSince(ctx, tx):
			return nil, errNotIndexedYet
		case outcome.Succeeded:
			return nil, s.notFound(page.AsOf, "transfer under transaction "+tx.Hex())
		default:
			facts.Inclusion, facts.Source = transfer.Reverted, failedAt(tx, outcome.Block, page.tips[side])
		}
		return &index.Transfer{Transfer: transfer.Describe(facts)}, nil
	}
	if isQuiet, err := s.confirmAbsent(ctx, tx, page); err != nil {
		return nil, err
	} else if isQuiet {
		return nil, s.notFound(page.AsOf, "transfer under transaction "+tx.Hex())
	}
	return nil, s.notFound(page.AsOf, "transfer under transaction "+tx.Hex())
}

// confirmAbsent checks a denial that will be served, which is one that has waited for its block.
func (s *server) confirmAbsent(ctx context.Context, tx common.Hash, page TransferPage) (anyIsQuiet bool, _ error) {
	if ctx.Value(patientKey{}) == nil || !slices.ContainsFunc(page.views[:], (*ethrpc.View).MayBeBalanced) {
		return false, nil
	}
	if err := s.limiter.chargeToNodes(ctx, checkCharge); err != nil {
		return false, err
	}
	for side, ledger := range s.ledgers {
		view, state := page.views[side], page.tips[side].State
		isQuiet, err := view.ConfirmAbsent(ctx, tx, func(context.Context) (ethrpc.LastUse, error) { // The index has any later payment of a debt.
			return ethrpc.LastUse{Block: state.LastUsed(), Link: func(ctx context.Context, hash common.Hash) error {
				return bridge.Link(ctx, view, state.LastUsed(), hash, state.Finality())
			}}, nil
		})
		if err != nil {
			return false, errNodesDiffer(ledger.name)
		}
		anyIsQuiet = anyIsQuiet || isQuiet
	}
	return anyIsQuiet, nil
}

// failedAt describes a transaction that sent nothing. A reorg could still make it a transfer of any lane, so it needs the last
// lane's confirmations.
func failedAt(tx common.Hash, block uint64, tip *index.Summary) transfer.Tx {
	return transfer.NewTx(tx, block, tip.Number, tip.State.Finality().Required(protocol.Lanes-1, block))
}

// indexedSince reports whether the index may have gained a transaction since the lookup, as when a reorg adds it to an old
// block.
func (s *server) indexedSince(ctx context.Context, tx common.Hash) bool {
	page, err := s.readPage(ctx, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.ByTx(tx, index.Bookmark{}, 1) })
	return err != nil || isQueued(page) || page.doubt != nil
}

// isQueued reports whether a transaction's transfers are in an outbox now.
func isQueued(page TransferPage) bool {
	return len(page.Transfers) > 0 && page.Transfers[0].Stage != transfer.Reorged
}

func hasStatus(err error, status int) bool {
	problem, ok := errors.AsType[huma.StatusError](err)
	return ok && problem.GetStatus() == status
}

package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

const saveEvery = 5 * time.Second

// Replay is the full audit. Beyond what Read does, it folds every logged entry from
// the deployment on, and compares each block's mints and payouts with the token's own logs. It holds one page at a time.
type Replay struct {
	// File, if set, keeps the progress. A later replay of the same bridge goes on from there, also after this one has ended.
	File string
	// OnProgress, if set, is told how many of a ledger's blocks have been replayed.
	OnProgress func(side protocol.Side, done, total uint64)

	saved [2]Replayed
}

// Replayed is the state of one ledger's replay after some block.
type Replayed struct {
	Bridge common.Hash // its identity
	First  uint64      // the block at which the replay began
	Next   uint64      // the first block that has not been replayed
	After  common.Hash // the block before it, if this was saved

	Outbox, Inbox [protocol.Lanes]bridge.Run // the last run of each lane, without its entries
	Epochs        [protocol.Lanes]uint64     // of the inbox's runs
	Payments      uint64                     // the serial number of the last payment of a debt
	// Active is false while version 1 mints the token.
	Active bool

	// Unexplained is by how much, in each block, the token paid out or minted more than the bridge's own logs explain.
	Unexplained map[uint64]protocol.Amount
	// Unfilled are the repayments of fillers for which the Minter logged no fill.
	Unfilled []bridge.Repayment
	// Parcels are the Forwarder's. They are read apart from the rest, and may be further on.
	Parcels *bridge.ParcelBooks
	// Unread counts the blocks whose token logs the node refused. Anyone can fill a block with transfers of zero, and those
	// logs have no topic to page by.
	Unread uint64
	// Weighed counts the blocks since the deployment whose change in the Escrow's balance was read from the state.
	Weighed uint64
	// Change is by how much the logs say that the Escrow's balance, or the supply, has risen since the deployment.
	Change int64
}

// Read audits the bridge as the function Read does, and then replays it.
func (r *Replay) Read(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	return r.withFile(func() (*Snapshot, error) {
		return read(ctx, contracts, r, func() (*Snapshot, error) { return readNamed(ctx, contracts, upTo) })
	})
}

// ReadNewest audits the bridge as the function ReadNewest does, and then replays it.
func (r *Replay) ReadNewest(ctx context.Context, contracts Contracts, fresh Freshness) (*Snapshot, error) {
	return r.withFile(func() (*Snapshot, error) { return readNewest(ctx, contracts, fresh, r) })
}

func (r *Replay) withFile(audit func() (*Snapshot, error)) (*Snapshot, error) {
	if r.File != "" {
		content, err := os.ReadFile(r.File)
		if err == nil {
			err = json.Unmarshal(content, &r.saved)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read the progress in %s, which can be deleted to start again: %w", r.File, err)
		}
	}
	s, err := audit()
	return s, errors.Join(err, r.save())
}

func (r *Replay) save() error {
	content, err := json.Marshal(r.saved)
	if err != nil || r.File == "" {
		return err
	}
	return fsutil.Replace(r.File, content, 0o644)
}

func (r *Replay) run(l *lookups, s *Snapshot) {
	// This comes first, because a node that is not an archive node may prune the state while the logs are being read.
	payments, err := s.contracts[protocol.Ashgrove].DebtPayments(l.ctx, s.Ledgers[protocol.Ashgrove].Head.Hash)
	l.ok(protocol.Ashgrove, err)
	for _, side := range protocol.Sides {
		ledger := &ledgerReplay{lookups: l, snapshot: s, side: side, end: s.contracts[side]}
		if side == protocol.Ashgrove {
			ledger.allPayments, ledger.corrections = payments, s.Corrections
		}
		if r.resume(ledger); side == protocol.Ashgrove {
			ledger.Parcels = cmp.Or(ledger.Parcels, &bridge.ParcelBooks{Next: ledger.First})
			s.weighForwarder(l, ledger.Parcels, ledger.First)
		}
		r.replay(ledger)
		s.Ledgers[side].Replayed = &ledger.Replayed
	}
}

// resume goes on from the saved state, if that belongs to this bridge and to the chain being audited.
func (r *Replay) resume(l *ledgerReplay) {
	saved, ledger := r.saved[l.side], l.snapshot.Ledgers[l.side]
	l.Replayed = Replayed{
		Bridge: l.snapshot.contracts.Deployment().Identity(), First: l.end.DeployedAt, Next: l.end.DeployedAt,
		Active: l.side == protocol.Ashgrove || l.end.Version1 == common.Address{},
	}
	if saved.Bridge == l.Bridge && saved.First == l.First && saved.Next > 0 && saved.Next <= ledger.Head.Number {
		if header, err := l.end.RPC.HeaderByNumber(l.ctx, saved.Next-1); l.ok(l.side, err) && header.Hash == saved.After {
			l.Replayed = saved
		}
	}
	unexplained := map[uint64]protocol.Amount{}
	maps.Copy(unexplained, l.Unexplained)
	l.Unexplained = unexplained
}

func (r *Replay) replay(l *ledgerReplay) {
	ledger, savedAt := l.snapshot.Ledgers[l.side], time.Now()
	head := ledger.Head.Number
	// Only the progress through final blocks is kept, so that an ordinary reorg never costs a replay from the start.
	final := head - min(head, ledger.Finality.Deepest())
	defer l.open()()

	for _, last := range []uint64{final, head} {
		for l.err == nil && l.Next <= last {
			for page, err := range ethrpc.Pages(l.ctx, l.end.RPC, l.tokenFilter(), l.Next, last) {
				if l.apply(page, err); l.err != nil {
					return
				}
				if r.OnProgress != nil {
					r.OnProgress(l.side, l.Next-l.end.DeployedAt, head+1-l.end.DeployedAt)
				}
				if last != final {
					continue
				}
				header, err := l.end.RPC.HeaderByNumber(l.ctx, page.To)
				if !l.ok(l.side, err) {
					return
				}
				r.saved[l.side] = l.Replayed
				r.saved[l.side].After, r.saved[l.side].Unexplained = header.Hash, maps.Clone(l.Unexplained)
				if time.Since(savedAt) > saveEvery {
					l.err, savedAt = r.save(), time.Now()
				}
			}
		}
	}
}

// ledgerReplay merges one ledger's lanes, its payments of debts and its token's logs by block. Each lane is read by entry number,
// so a block of any size is read in pages.
type ledgerReplay struct {
	*lookups
	Replayed
	snapshot *Snapshot
	side     protocol.Side
	end      bridge.Bridge
	// These two are the Escrow's, and so blank on Brindle.
	allPayments uint64
	corrections []history.Correction

	queued, delivered [protocol.Lanes]*stream[epochRun]
	payments          *stream[payment]
	repayments        []bridge.Repayment // whose fills have yet to be looked for
}

type epochRun struct {
	bridge.Run
	epoch uint64
}

// open starts every stream where the replay stands, and returns the function that stops them.
func (l *ledgerReplay) open() (stop func()) {
	outbound, inbound := l.snapshot.Channel(l.side.Outbound()), l.snapshot.Channel(l.side.Inbound())
	for lane := range protocol.Lanes {
		sent, consumed := l.snapshot.lanes[l.side][lane], l.snapshot.lanes[l.side.Other()][lane]
		sent.outbox.Learn(l.Outbox[lane])
		consumed.inbox(l.Epochs[lane]).Learn(l.Inbox[lane])

		from, resumed, firstEpoch := l.Outbox[lane].End, l.Inbox[lane].End, l.Epochs[lane]
		l.queued[lane] = newStream(func(yield func(epochRun) bool) {
			start, _ := outbound.Epoch(lane, 0)
			l.chain(sent.queued, from, start, outbound.Lanes[lane].Outbox, func(run bridge.Run) bool { return yield(epochRun{Run: run}) })
		})
		l.delivered[lane] = newStream(func(yield func(epochRun) bool) {
			for epoch, more := firstEpoch, true; more && epoch <= uint64(len(inbound.Repairs)); epoch, resumed = epoch+1, (protocol.Position{}) {
				start, end := inbound.Epoch(lane, epoch)
				runs := func(after, last uint64) iter.Seq[bridge.Run] { return consumed.delivered(epoch, after, last) }
				more = l.chain(runs, resumed, start, end, func(run bridge.Run) bool { return yield(epochRun{run, epoch}) })
			}
		})
	}
	l.payments = newStream(l.paymentsSince(l.Next, l.Payments))

	return func() {
		for lane := range protocol.Lanes {
			l.queued[lane].stop()
			l.delivered[lane].stop()
		}
		l.payments.stop()
	}
}

type payment struct {
	bridge.Debt
	history.Place
}

// paymentsSince yields the payments of debts that follow a serial number, from a block on. It fails if one is missing.
func (l *ledgerReplay) paymentsSince(next, serial uint64) iter.Seq[payment] {
	query, head := filter(l.end.Custodian, []common.Hash{bridge.DebtPaidTopic}), l.snapshot.Ledgers[l.side].Head.Number
	missing := func() { l.ok(l.side, fmt.Errorf("%w: they lack payment %d of a debt", bridge.ErrBadLogs, serial+1)) }
	return func(yield func(payment) bool) {
		for serial < l.allPayments && next <= head {
			for page, err := range ethrpc.Pages(l.ctx, l.end.RPC, query, next, head) {
				// Anyone can have more debts paid in a block than one reply holds.
				if next = page.To + 1; err != nil && page.From == page.To {
					page.Logs, err = l.end.PaymentsUpTo(l.ctx, l.allPayments, page.From)
				}
				if !l.ok(l.side, err) {
					return
				}
				for _, log := range page.Logs {
					debt, err := bridge.ParseDebt(&log)
					if err != nil || debt.Serial != serial+1 {
						missing()
					}
					if serial++; l.err != nil || !yield(payment{debt, placeOf(log)}) || serial == l.allPayments {
						return
					}
				}
			}
		}
		if serial < l.allPayments {
			missing()
		}
	}
}

// chain yields the runs from a saved position, or else from start, and checks that they fold from there to end.
func (l *ledgerReplay) chain(
	runs func(after, last uint64) iter.Seq[bridge.Run], position protocol.Position, start, end bindings.Tally, yield func(bridge.Run) bool,
) (more bool) {
	if position.Count == 0 {
		position = bridge.TallyOf(start).Position
	}
	for run := range runs(position.Count, end.Count) {
		if run.Before.Position != position {
			break
		}
		if position = run.End; !yield(run) {
			return false
		}
	}
	if position != bridge.TallyOf(end).Position {
		l.ok(l.side, fmt.Errorf("%w: they do not fold to its hash after entry %d", bridge.ErrBadLogs, position.Count))
	}
	return l.err == nil
}

// stream is a sequence that can be taken a part at a time.
type stream[T any] struct {
	next    func() (T, bool)
	stop    func()
	head    T
	hasHead bool
}

func newStream[T any](items iter.Seq[T]) *stream[T] {
	next, stop := iter.Pull(items)
	return &stream[T]{next: next, stop: stop}
}

// while yields items until one is not wanted, and keeps that one for the next call.
func (s *stream[T]) while(wanted func(T) bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		for {
			if !s.hasHead {
				s.head, s.hasHead = s.next()
			}
			if !s.hasHead || !wanted(s.head) {
				return
			}
			if s.hasHead = false; !yield(s.head) {
				return
			}
		}
	}
}

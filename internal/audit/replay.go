package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"math/big"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/protocol"
)

const saveEvery = 5 * time.Second

var (
	handedOverTopic = bridge.Endpoint.GetABI().Events[bindings.VaultHandedOverEventName].ID
	minterSetTopic  = token.GetABI().Events[bindings.BackedTokenMinterSetEventName].ID
)

// Replay is the full audit. Beyond what Read does, it matches every past incident again, folds every logged entry from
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
	End   protocol.End
	Next  uint64      // the first block that has not been replayed
	After common.Hash // the block before it, if this was saved

	Outbox, Inbox [protocol.Lanes]bridge.Run // the last run of each lane, without its entries
	Epochs        [protocol.Lanes]uint64     // of the inbox's runs
	Owed          int64                      // the change in the Vault's debts
	// Active is false while a predecessor or a successor mints the token or holds the dollars.
	Active bool

	// Unexplained is by how much, in each block, the token paid out or minted more than the bridge's own logs explain.
	Unexplained map[uint64]protocol.Amount
	// Unread counts the blocks whose token logs the node refused. Anyone can fill a block with transfers of zero, and those
	// logs have no topic to page by.
	Unread uint64
	// Weighed counts the blocks since the deployment whose change in the Vault's balance was read from the state.
	Weighed uint64
	// Change is by how much the logs say that the Vault's balance, or the supply, has risen since the deployment.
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

// ownDebts is what the Vault owes, less what it took over from a predecessor.
func (s *Snapshot) ownDebts(l *lookups) int64 {
	ledger, input := s.Ledgers[protocol.Ashgrove], bridge.Endpoint.PackTotalOwed()
	owed := int64(s.amount(l, protocol.Ashgrove, s.contracts[protocol.Ashgrove].Bridge, input))
	if ledger.predecessor != (common.Address{}) && ledger.Status.InPhase() != bridge.Waiting {
		owed -= int64(s.amount(l, protocol.Ashgrove, ledger.predecessor, input))
	}
	return owed
}

func (r *Replay) run(l *lookups, s *Snapshot, ownDebts int64) error {
	for _, side := range protocol.Sides {
		ledger := &ledgerReplay{lookups: l, snapshot: s, side: side, end: s.contracts[side]}
		r.resume(ledger)
		r.replay(ledger)
		if side == protocol.Ashgrove && ledger.Owed != ownDebts {
			l.ok(side, fmt.Errorf("%w: they do not add up to the Vault's debts", bridge.ErrBadLogs))
			if errors.Is(l.err, bridge.ErrBadLogs) && ledger.Next > s.Ledgers[side].Head.Number {
				r.saved[side] = Replayed{} // The missing log may be in the part that was saved.
			}
		}
		s.Ledgers[side].Replayed = &ledger.Replayed
	}
	return l.err
}

// resume goes on from the saved state, if that belongs to this bridge and to the chain being audited.
func (r *Replay) resume(l *ledgerReplay) {
	saved, ledger := r.saved[l.side], l.snapshot.Ledgers[l.side]
	l.Replayed = Replayed{End: l.end.End, Next: l.end.DeployedAt, Active: l.side == protocol.Ashgrove || ledger.predecessor == common.Address{}}
	if saved.End == l.end.End && saved.Next > 0 && saved.Next <= ledger.Head.Number {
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

// ledgerReplay merges one ledger's lanes, its other logs and its token's logs by block. Each lane is read by entry number,
// so a block of any size is read in pages.
type ledgerReplay struct {
	*lookups
	Replayed
	snapshot *Snapshot
	side     protocol.Side
	end      bridge.Bridge

	queued, delivered [protocol.Lanes]*stream[epochRun]
	others            *stream[types.Log]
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
	query := filter(l.end, []common.Hash{bridge.DebtPaidTopic, bridge.DebtVoidedTopic, handedOverTopic})
	l.others = newStream(l.logs(l.side, pagesOr(l.ctx, l.end, query, l.Next, l.snapshot.Ledgers[l.side].Head.Number, l.debtLogsIn)))

	return func() {
		for lane := range protocol.Lanes {
			l.queued[lane].stop()
			l.delivered[lane].stop()
		}
		l.others.stop()
	}
}

// debtLogsIn reads a block in which more debts were paid than one reply holds. The sum of the debts shows if any was missed.
func (l *ledgerReplay) debtLogsIn(block uint64) ([]types.Log, error) {
	logs, err := logsOf(l.ctx, l.end, filter(l.end, []common.Hash{bridge.DebtVoidedTopic, handedOverTopic}), block, block)
	if err != nil {
		return nil, err
	}
	payments, err := l.end.PaymentsIn(l.ctx, l.snapshot.Ledgers[l.side].Head.Hash, block)
	return append(logs, payments...), err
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

// tokenFilter selects what leaves the Vault, or what is minted. Backing less supply can fall in no other way, and the
// contracts themselves check what comes in.
func (l *ledgerReplay) tokenFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{
		Addresses: []common.Address{l.end.Token},
		Topics:    [][]common.Hash{{transferTopic, minterSetTopic}, slices.Compact([]common.Hash{payer(l.side, l.end), topicOf(l.end.Bridge)})},
	}
}

// apply replays the blocks of a page of the token's logs, or the one block whose token logs the node refused.
func (l *ledgerReplay) apply(page ethrpc.Page, refused error) {
	excess := map[uint64]int64{} // what the token paid in each block, less what the bridge did
	deposits, paid := map[uint64]deposited{}, int64(0)
	for lane := range protocol.Lanes {
		inPage := func(run epochRun) bool { return run.Block <= page.To }
		for run := range l.queued[lane].while(inPage) {
			l.Outbox[lane] = bridge.Run{Before: run.Before, End: run.End, Block: run.Block}
			for _, entry := range run.Entries {
				switch entry.Kind {
				case protocol.Deposit:
					deposits[run.Block] = deposited{deposits[run.Block].count + 1, deposits[run.Block].value + int64(entry.Amount)}
				case protocol.Burn:
					l.Change -= int64(entry.Amount)
				default:
				}
			}
		}
		for run := range l.delivered[lane].while(inPage) {
			l.Inbox[lane], l.Epochs[lane] = bridge.Run{Before: run.Before, End: run.End, Block: run.Block}, run.epoch
			for i, entry := range run.Entries {
				if outcome := run.Results[i].Outcome; outcome == protocol.Parked {
					l.Owed += int64(entry.Amount)
				} else if outcome == protocol.Credited && entry.Recipient != l.end.Bridge {
					excess[run.Block], paid = excess[run.Block]-int64(entry.Amount), paid+int64(entry.Amount)
				}
			}
		}
	}

	payouts := maps.Clone(excess) // what the bridge itself paid in each block, as a negative sum
	movedAt := page.To + 1        // the first block in which the dollars are a successor's
	if !l.Active {
		movedAt = 0
	}
	logs := slices.AppendSeq(page.Logs, l.others.while(func(log types.Log) bool { return log.BlockNumber <= page.To }))
	slices.SortFunc(logs, func(a, b types.Log) int { return placeOf(a).Compare(placeOf(b)) })
	for _, log := range logs {
		amount := l.paidBy(log)
		excess[log.BlockNumber], paid = excess[log.BlockNumber]+amount, paid-min(amount, 0)
		if payouts[log.BlockNumber] += min(amount, 0); !l.Active {
			movedAt = min(movedAt, log.BlockNumber)
		}
	}

	if refused != nil {
		l.confirmRefused(page, refused)
		l.Unread, excess = l.Unread+1, nil
	}
	for block, amount := range excess {
		if amount > 0 {
			l.Unexplained[block], paid = protocol.Amount(amount), paid+amount
		} else if amount < 0 {
			l.ok(l.side, fmt.Errorf("%w: the token did not log all that block %d credits", bridge.ErrBadLogs, block))
		}
	}
	if l.side == protocol.Ashgrove {
		paid += l.weigh(page, movedAt, func(block uint64) int64 { return deposits[block].value + payouts[block] })
		l.Change += l.received(page, deposits) - paid
	} else {
		l.Change += paid
	}
	l.Next = page.To + 1
}

// weigh compares the Vault's balance after each block of a page with the one before, as far as the nodes have that state. It
// records each fall that the bridge's own entries do not explain, and returns how much of that the token's logs did not show.
//
// SECURITY: no hash covers the token's logs, and a loss and its refill that are both left out cancel in the present balance.
func (l *ledgerReplay) weigh(page ethrpc.Page, movedAt uint64, explained func(block uint64) int64) (unlogged int64) {
	const batch = 256
	first, end := max(page.From, l.end.DeployedAt+1), min(page.To+1, movedAt)
	l.Weighed += page.To + 1 - max(first, end)
	if first < end && l.end.DeployedAt == 0 && l.predatesVault(first-1) { // Addresses alone do not say where the bridge begins.
		before := uint64(sort.Search(int(end-first), func(i int) bool { return !l.predatesVault(first - 1 + uint64(i)) }))
		l.Weighed, first = l.Weighed+before, first+before
	}
	if first >= end || l.err != nil || l.balanceAt(l.ctx, end-1) == nil {
		l.ok(l.side, l.ctx.Err())
		return 0
	}
	if l.balanceAt(l.ctx, first-1) == nil { // A pruned node has only its newest states.
		first += 1 + uint64(sort.Search(int(end-first), func(i int) bool { return l.balanceAt(l.ctx, first+uint64(i)) != nil }))
	}
	for ; first < end && l.ok(l.side, l.ctx.Err()); first += batch {
		balances, err := ethrpc.Each(l.ctx, l.end.RPC, int(min(end-first, batch))+1, func(ctx context.Context, i int) (*big.Int, error) {
			return l.balanceAt(ctx, first-1+uint64(i)), nil
		})
		for i := 1; l.ok(l.side, err) && i < len(balances); i++ {
			if balances[i-1] == nil || balances[i] == nil {
				continue
			}
			block := first - 1 + uint64(i)
			fall := balances[i-1].Int64() + explained(block) - balances[i].Int64()
			if l.Weighed++; fall > int64(l.Unexplained[block]) {
				l.Unexplained[block], unlogged = protocol.Amount(fall), unlogged+fall-int64(l.Unexplained[block])
			}
		}
	}
	l.ok(l.side, l.ctx.Err())
	return unlogged
}

// predatesVault reports whether a block's state is known to have no Vault.
func (l *ledgerReplay) predatesVault(block uint64) bool {
	header, err := l.end.RPC.HeaderByNumber(l.ctx, block)
	if err != nil {
		return false
	}
	output, err := l.end.RPC.Call(l.ctx, ethereum.CallMsg{To: &l.end.Bridge, Data: bridge.Endpoint.PackEpoch()}, header.Hash)
	return err == nil && len(output) == 0
}

// balanceAt returns the Vault's balance after a block, or nil if the nodes do not give it.
func (l *ledgerReplay) balanceAt(ctx context.Context, block uint64) *big.Int {
	header, err := l.end.RPC.HeaderByNumber(ctx, block)
	if err != nil {
		return nil
	}
	balance, err := bridge.View(ctx, l.end.RPC, l.end.Token, header.Hash, token.PackBalanceOf(l.end.Bridge), token.UnpackBalanceOf)
	if err != nil || !balance.IsInt64() {
		return nil
	}
	return balance
}

// deposited is the deposits of one block.
type deposited struct{ count, value int64 }

// received returns what came into the Vault in a page's blocks. Where the token's logs are too many, refused or missing, it counts
// only the deposits. That can make the opening balance look higher, and never lower.
func (l *ledgerReplay) received(blocks ethrpc.Page, deposits map[uint64]deposited) (total int64) {
	query := ethereum.FilterQuery{Addresses: []common.Address{l.end.Token}, Topics: [][]common.Hash{{transferTopic}, nil, {topicOf(l.end.Bridge)}}}
	logged := map[uint64]int64{}
	for next := blocks.From; next <= blocks.To && l.err == nil; {
		end := next
		for end <= blocks.To && deposits[end].count <= bridge.MaxPageChunks*protocol.ChunkSize {
			end++
		}
		if end == next {
			next++
			continue
		}
		for page, err := range ethrpc.Pages(l.ctx, l.end.RPC, query, next, end-1) {
			if next = page.To + 1; err != nil {
				l.confirmRefused(page, err)
			}
			for _, log := range page.Logs {
				if log.Topics[1] != log.Topics[2] {
					logged[log.BlockNumber] += new(big.Int).SetBytes(log.Data).Int64()
				}
			}
		}
	}
	for block, queued := range deposits {
		logged[block] = max(logged[block], queued.value)
	}
	for _, amount := range logged {
		total += amount
	}
	return total
}

// confirmRefused fails unless only the size of a block's token logs kept them from being read. The same query, for an account
// that has no logs, tells that from a node that is failing.
func (l *ledgerReplay) confirmRefused(page ethrpc.Page, refused error) {
	query := l.tokenFilter()
	query.Topics[1] = []common.Hash{common.MaxHash}
	if _, err := logsOf(l.ctx, l.end, query, page.From, page.To); err != nil {
		l.ok(l.side, refused)
	}
}

// paidBy applies a log, and returns what it adds to the token's payments in excess of the bridge's.
func (l *ledgerReplay) paidBy(log types.Log) int64 {
	switch {
	case len(log.Topics) < 2:
	case log.Topics[0] == handedOverTopic, log.Topics[0] == minterSetTopic:
		l.Active = log.Topics[0] == minterSetTopic
	case log.Topics[0] != transferTopic:
		debt, err := bridge.ParseDebt(&log)
		l.Owed += debt.Change
		if l.ok(l.side, err) && debt.Paid && debt.Creditor != l.end.Bridge {
			return debt.Change
		}
	case l.Active && log.Topics[1] == payer(l.side, l.end) && log.Topics[len(log.Topics)-1] != log.Topics[1]:
		return new(big.Int).SetBytes(log.Data).Int64()
	}
	return 0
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

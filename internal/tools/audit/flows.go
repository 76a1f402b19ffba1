package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

// This file is the part of a replay that compares what the token moved with what the bridge did.

// token is the ERC-20 binding, which works for either token.
var (
	token         = bindings.NewBackedToken()
	transferTopic = token.GetABI().Events[bindings.BackedTokenTransferEventName].ID
)

func topicOf(account common.Address) common.Hash { return common.BytesToHash(account[:]) }

// payer is the topic of the account that a ledger's credits come from: the Escrow, or the zero address of a mint.
func (l *ledgerReplay) payer() common.Hash {
	if l.side == protocol.Brindle {
		return common.Hash{}
	}
	return topicOf(l.end.Custodian)
}

// tokenFilter selects what leaves the Escrow, or what is minted. Backing less supply can fall in no other way, and the
// contracts themselves check what comes in.
func (l *ledgerReplay) tokenFilter() ethereum.FilterQuery {
	return filter(l.end.Token, []common.Hash{transferTopic, version1.MinterSetTopic}, slices.Compact([]common.Hash{l.payer(), topicOf(l.end.Custodian)}))
}

// flow is what the bridge moved in one block.
type flow struct {
	deposits, deposited, burned int64
	// It paid or minted from least to most. They differ only in a wind-down, where each transfer of the token is rounded down and
	// the logs do not say which payouts were sent as one.
	least, most int64
}

// flowsUpTo takes the bridge's own logs up to a block, and sums them by block.
func (l *ledgerReplay) flowsUpTo(last uint64) map[uint64]flow {
	flows, isReached := map[uint64]flow{}, func(run epochRun) bool { return run.Block <= last }
	credit := func(block uint64, ratio bridge.Ratio, recipient common.Address, amount protocol.Amount) {
		if recipient == l.end.Custodian {
			return
		}
		f, share := flows[block], ratio.Of(big.NewInt(int64(amount))).Int64()
		f.least, f.most = f.least+share, f.most+min(share+1, int64(amount))
		flows[block] = f
	}
	for lane := range protocol.Lanes {
		for run := range l.queued[lane].while(isReached) {
			l.Outbox[lane] = bridge.Run{Before: run.Before, End: run.End, Block: run.Block}
			f := flows[run.Block]
			for _, entry := range run.Entries {
				if entry.Kind.IsDeposit() {
					f.deposits, f.deposited = f.deposits+1, f.deposited+int64(entry.Amount)
				} else if entry.Kind.IsBurn() {
					f.burned += int64(entry.Amount)
				}
			}
			flows[run.Block] = f
		}
		for run := range l.delivered[lane].while(isReached) {
			l.Inbox[lane], l.Epochs[lane] = bridge.Run{Before: run.Before, End: run.End, Block: run.Block}, run.epoch
			ratio := l.ratioAt(placeOfRun(run.Run))
			for i, entry := range run.Entries {
				if result := run.Results[i]; result.Parcel != nil {
					credit(run.Block, ratio, l.end.Forwarder, entry.Amount)
				} else if result.Outcome == protocol.Credited {
					credit(run.Block, ratio, cmp.Or(result.Filler, history.Payee(entry)), entry.Amount)
				}
			}
			if l.repayments = append(l.repayments, run.Repayments()...); len(l.repayments) >= repaymentsAtOnce {
				l.matchRepayments()
			}
		}
	}
	for paid := range l.payments.while(func(p payment) bool { return p.Block <= last }) {
		l.Payments = paid.Serial
		credit(paid.Block, l.ratioAt(paid.Place), paid.Creditor, paid.Amount)
	}
	l.matchRepayments()
	return flows
}

// repaymentsAtOnce bounds those that a replay holds.
const repaymentsAtOnce = 2_000

// matchRepayments looks for the fill of each repayment that has been replayed since the last call.
func (l *ledgerReplay) matchRepayments() {
	unfilled, err := l.end.Unfilled(l.ctx, l.repayments, l.end.DeployedAt)
	if l.repayments = nil; l.ok(l.side, err) {
		l.Unfilled = append(l.Unfilled, unfilled...)
	}
}

// ratioAt returns the ratio at which the Escrow paid at some place.
func (l *ledgerReplay) ratioAt(place history.Place) bridge.Ratio {
	for _, correction := range slices.Backward(l.corrections) {
		if correction.Ratio.IsShared() && correction.Compare(place) < 0 {
			return correction.Ratio
		}
	}
	return bridge.Ratio{}
}

// apply replays the blocks of a page of the token's logs, or the one block whose token logs the node refused.
func (l *ledgerReplay) apply(page ethrpc.Page, refused error) {
	flows, logged := l.flowsUpTo(page.To), map[uint64]int64{}
	for _, log := range page.Logs {
		switch {
		case len(log.Topics) == 2 && log.Topics[0] == version1.MinterSetTopic:
			l.Active = true
		case len(log.Topics) == 3 && l.Active && log.Topics[1] == l.payer() && log.Topics[2] != l.payer():
			logged[log.BlockNumber] += new(big.Int).SetBytes(log.Data).Int64()
		}
	}
	if refused != nil {
		l.confirmRefused(page, refused)
		l.Unread++
	}

	var paid, burned int64
	for block, f := range flows {
		if paid, burned = paid+f.most, burned+f.burned; logged[block] < f.least && refused == nil {
			l.ok(l.side, fmt.Errorf("%w: the token did not log all that block %d credits", bridge.ErrBadLogs, block))
		}
	}
	for block, amount := range logged {
		if excess := amount - flows[block].most; excess > 0 {
			l.Unexplained[block], paid = protocol.Amount(excess), paid+excess
		}
	}
	if l.side == protocol.Ashgrove {
		l.Change += l.received(page, flows) - paid - l.weigh(page, flows)
	} else {
		l.Change += paid - burned
	}
	l.Next = page.To + 1
}

// weigh compares the Escrow's balance after each block of a page with the one before, as far as the nodes have that state. It
// records each fall that the bridge's own entries do not explain, and returns how much of that the token's logs did not show.
//
// SECURITY: no hash covers the token's logs, and a loss and its refill that are both left out cancel in the present balance.
func (l *ledgerReplay) weigh(page ethrpc.Page, flows map[uint64]flow) (unlogged int64) {
	const batch = 256
	first, end := max(page.From, l.end.DeployedAt+1), page.To+1
	if first < end && l.end.DeployedAt == 0 && l.predatesEscrow(first-1) { // Addresses alone do not say where the bridge begins.
		before := uint64(sort.Search(int(end-first), func(i int) bool { return !l.predatesEscrow(first - 1 + uint64(i)) }))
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
			fall := balances[i-1].Int64() + flows[block].deposited - flows[block].most - balances[i].Int64()
			if l.Weighed++; fall > int64(l.Unexplained[block]) {
				l.Unexplained[block], unlogged = protocol.Amount(fall), unlogged+fall-int64(l.Unexplained[block])
			}
		}
	}
	l.ok(l.side, l.ctx.Err())
	return unlogged
}

// predatesEscrow reports whether a block's state is known to have no Escrow.
func (l *ledgerReplay) predatesEscrow(block uint64) bool {
	header, err := l.end.RPC.HeaderByNumber(l.ctx, block)
	if err != nil {
		return false
	}
	output, err := l.end.RPC.Call(l.ctx, ethereum.CallMsg{To: &l.end.Custodian, Data: bridge.Escrow.PackToken()}, header.Hash)
	return err == nil && len(output) == 0
}

// balanceAt returns the Escrow's balance after a block, or nil if the nodes do not give it.
func (l *ledgerReplay) balanceAt(ctx context.Context, block uint64) *big.Int {
	header, err := l.end.RPC.HeaderByNumber(ctx, block)
	if err != nil {
		return nil
	}
	balance, err := bridge.View(ctx, l.end.RPC, l.end.Token, header.Hash, token.PackBalanceOf(l.end.Custodian), token.UnpackBalanceOf)
	if err != nil || !balance.IsInt64() {
		return nil
	}
	return balance
}

// received returns what came into the Escrow in a page's blocks. Where the token's logs are too many, refused or missing, it counts
// only the deposits. That can make the opening balance look higher, and never lower.
func (l *ledgerReplay) received(blocks ethrpc.Page, flows map[uint64]flow) (total int64) {
	query := ethereum.FilterQuery{Addresses: []common.Address{l.end.Token}, Topics: [][]common.Hash{{transferTopic}, nil, {topicOf(l.end.Custodian)}}}
	logged := map[uint64]int64{}
	for next := blocks.From; next <= blocks.To && l.err == nil; {
		end := next
		for end <= blocks.To && flows[end].deposits <= bridge.MaxPageChunks*protocol.ChunkSize {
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
	for block, f := range flows {
		logged[block] = max(logged[block], f.deposited)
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

package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Balance is what one address holds on both ledgers, as of their newest blocks.
type Balance struct {
	Address  common.Address `json:"address"`
	Ashgrove Holding        `json:"ashgrove"`
	Brindle  Holding        `json:"brindle"`
	// Owed is what the Vault holds for the address, because the token refused a payout to it. See PayDebt.
	Owed protocol.Amount `json:"owed"`
	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// Holding is what an address has on one ledger.
type Holding struct {
	Tokens  protocol.Amount `json:"tokens"`   // dollars on Ashgrove, backed tokens on Brindle
	CoinWei *big.Int        `json:"coin_wei"` // the native token, which pays for gas
}

// Balance reads an address's balances, once each ledger has made a new block. A transfer that is still in flight appears in neither.
func (c *Client) Balance(ctx context.Context, address common.Address) (Balance, error) {
	var unmatched absence
	balance, err := readCurrent(ctx, c, nil, func(both views) (Balance, []protocol.Side, error) {
		if err := both.doubt(); err != nil {
			return Balance{}, nil, err
		}
		balance, behind, err := both.balance(ctx, address)
		if proved, _ := unmatched.provedBy(both, behind...); !proved && err == nil {
			err = errBehind
		}
		balance.AsOf = both.time()
		return balance, protocol.Sides[:], err
	})
	if err != nil {
		return Balance{}, fmt.Errorf("read the balances of %s: %w", address, err)
	}
	return balance, nil
}

// balance also lists the ledgers that lack entries which the other has consumed. Unless those were forged, that ledger's
// nodes are behind, and the money would be counted on both.
func (v views) balance(ctx context.Context, address common.Address) (balance Balance, behind []protocol.Side, _ error) {
	balance.Address = address
	holdings := [...]*Holding{&balance.Ashgrove, &balance.Brindle}
	ends, err := ethrpc.Each(ctx, v[0].RPC, len(v), func(ctx context.Context, side int) (status bridge.Status, err error) {
		l, head := v[side], v[side].view.Block
		if holdings[side].Tokens, err = l.amount(ctx, l.Token, head, token.PackBalanceOf(address)); err == nil {
			holdings[side].CoinWei, err = l.RPC.Balance(ctx, address, head.Hash)
		}
		if err == nil {
			status, err = l.Status(ctx, head.Hash)
		}
		if err == nil && protocol.Side(side) == protocol.Ashgrove {
			balance.Owed, err = l.owed(ctx, head, status, address)
		}
		return status, err
	})
	for _, side := range protocol.Sides {
		for lane, tip := range ends[side].Outbox {
			cursor := ends[side.Other()].Cursors[lane]
			if cursor.Count > tip.Count || cursor.Count == tip.Count && cursor.Hash != tip.Hash {
				behind = append(behind, side)
			}
		}
	}
	return balance, behind, err
}

// PayDebt makes the Vault pay a creditor all that it owes it, which works once the dollar's issuer has stopped
// blocking that address. Anyone may call it, and the payer spends only gas. A debt that is larger than the room under
// the caps takes several transactions. The call waits for the burst cap between them, and fails if the daily cap is spent.
func (c *Client) PayDebt(ctx context.Context, payer Key, creditor common.Address) (Sent, error) {
	var before, now bridge.Creditor
	var wokenAt time.Time
	var wasAlone bool
	l := c.ashgrove
	var checked *endpoint
	at, ours, err := c.transact(ctx, l, payer, []protocol.Side{protocol.Ashgrove}, idempotentCall{
		next: func(head ethrpc.Header) (step, error) {
			status, err := checked.Status(ctx, head.Hash)
			if err != nil {
				return step{}, err
			}
			err = checkRoomForDebt(status, now.Owed)
			if err != nil && min(time.Since(time.Unix(int64(head.Time), 0)), time.Since(wokenAt)) > idleAfter {
				wokenAt = time.Now() // Only a new block can show that the caps have refilled, so this call does nothing.
				return step{Call: Call{To: accountOf(payer).Key.Address()}}, nil
			}
			return step{Call: Call{To: l.contract, Data: vault.PackPayDebt(creditor)}}, err
		},
		done: func(at *endpoint) (_ bool, err error) {
			if now, err = at.Creditor(ctx, at.view.Block.Hash, creditor); err != nil {
				return false, err
			}
			// A record that one node gave alone is replaced, unless the debt has been paid since.
			if checked = at; before.Owed == 0 || wasAlone && now.Owed > 0 {
				wasAlone = at.isAlone
				if before = now; now.Owed == 0 {
					return false, refuse("the Vault owes %s nothing", creditor)
				}
			}
			return now.Owed == 0, nil
		},
	})
	if err != nil {
		return Sent{}, err
	}
	if at.isAlone {
		return Sent{}, fmt.Errorf("only one node says that the debt is gone: %w", at.doubt)
	}
	tx, err := at.paymentInFull(ctx, before, now)
	return Sent{Tx: tx, Repeat: err == nil && !slices.Contains(ours.hashes, tx)}, err
}

// checkRoomForDebt returns an error unless a payment is worth its gas. The burst cap refills a little in every block, so a part
// is paid only if it is as large as a transfer can be.
func checkRoomForDebt(status bridge.Status, owed protocol.Amount) error {
	limits := status.Limits()
	part := min(owed, limits.Max())
	lane := limits.LaneOf(part)
	switch daily := protocol.Amount(status.Allowance.DailyRoom[lane]); {
	case daily < part:
		return refuse("%s is still owed, and the daily cap has room for %s; try again once it has refilled", owed, daily)
	case status.Room(lane) < part:
		return fmt.Errorf("%s is still owed, and %w", owed, errBurstSpent)
	}
	return nil
}

// idleAfter is how long a ledger may go without a block before it is taken to make blocks only for transactions.
const idleAfter = 30 * time.Second

var errBurstSpent = errors.New("waits for the burst cap to refill")

// paymentInFull returns the transaction that paid off a debt between two readings of its record.
func (l *endpoint) paymentInFull(ctx context.Context, before, now bridge.Creditor) (common.Hash, error) {
	if now.Payments > before.Payments {
		paid, err := l.LastPayment(ctx, now)
		if err != nil {
			return common.Hash{}, fmt.Errorf("the debt is gone, but its payment was not found: %w", err)
		}
		if debt, _ := bridge.ParseDebt(&paid); debt.Remaining == 0 { // LastPayment has parsed it.
			return paid.TxHash, nil
		}
	}
	return common.Hash{}, fmt.Errorf("the debt to %s is gone, but was not paid in full: a repair or a reorg has undone it", now.Address)
}

// owed asks the Vault that holds the debts now. One that has handed over keeps them as they were then.
func (l *endpoint) owed(ctx context.Context, head ethrpc.Header, status bridge.Status, creditor common.Address) (protocol.Amount, error) {
	payers, err := (&snapshot{destination: l, head: head, inbox: status}).debtPayers(ctx)
	if err != nil {
		return 0, err
	}
	return l.amount(ctx, payers[0], head, vault.PackOwed(creditor))
}

// amount calls a view function that returns a number of tokens. An unlimited allowance becomes the largest Amount.
func (l *endpoint) amount(ctx context.Context, contract common.Address, head ethrpc.Header, input []byte) (protocol.Amount, error) {
	value, err := bridge.View(ctx, l.RPC, contract, head.Hash, input, token.UnpackBalanceOf)
	switch {
	case err != nil:
		return 0, err
	case !value.IsUint64():
		return math.MaxUint64, nil
	}
	return protocol.Amount(value.Uint64()), nil
}

// flag calls a view function that returns a boolean.
func (l *endpoint) flag(ctx context.Context, contract common.Address, head ethrpc.Header, input []byte) (bool, error) {
	return bridge.View(ctx, l.RPC, contract, head.Hash, input, token.UnpackPaused)
}

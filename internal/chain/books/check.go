package books

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var (
	transferTopic = erc20.GetABI().Events["Transfer"].ID
	paidTopic     = bridge.Minter.GetABI().Events["Paid"].ID
)

// Evidence is what one ledger's token shows of an account in a period.
type Evidence struct {
	Opening protocol.Amount `json:"opening"`
	Closing protocol.Amount `json:"closing"`
	// IsDerived means that the nodes lacked old state, so a balance was worked back from a later one by the events between.
	IsDerived bool `json:"derived"`
	// Bridge has the Transfer events with the custodian, and on Brindle the mints and burns. Other has the rest.
	Bridge Moved `json:"bridge"`
	Other  Moved `json:"other"`
	// Instant is the part of Other.Out that the account paid through the Minter.
	Instant protocol.Amount `json:"instant"`
	// Mismatches says where the statement and the token disagree.
	Mismatches []string `json:"mismatches,omitempty"`
}

// Moved sums the events to an account, and those from it.
type Moved struct {
	In  protocol.Amount `json:"in"`
	Out protocol.Amount `json:"out"`
}

// Check compares one ledger's part of a statement with the token's events. Of the state, it needs only that of the statement's
// as_of, to which the contract's nodes must be tied (ethrpc.Quorum.At). It holds one page of events at a time.
func Check(ctx context.Context, contract bridge.Bridge, side protocol.Side, statement *transfer.Statement) (Evidence, error) {
	r, tip := reader{contract, side, statement.Account}, statement.AsOf.Block(side)
	latest := r.balance(ctx, tip) // This comes first, before the nodes prune it.
	last, err := BlockBefore(ctx, contract.RPC, uint64(statement.To.Unix()), transfer.Block{}, tip)
	if err != nil {
		return Evidence{}, fmt.Errorf("find the period's last block: %w", err)
	}
	before, err := BlockBefore(ctx, contract.RPC, uint64(statement.From.Unix()), transfer.Block{}, last)
	if err != nil {
		return Evidence{}, fmt.Errorf("find the period's first block: %w", err)
	}
	opening, closing := r.balance(ctx, before).Amount, r.balance(ctx, last).Amount
	e, err := r.events(ctx, before, last)
	if err != nil {
		return Evidence{}, err
	}
	if e.IsDerived = opening == nil || closing == nil; closing == nil {
		if latest.Amount == nil {
			return Evidence{}, errors.New(latest.Missing)
		}
		since, err := r.events(ctx, last, tip)
		if err != nil {
			return Evidence{}, err
		}
		closing = new(*latest.Amount - since.change())
	}
	if opening == nil {
		opening = new(*closing - e.change())
	}
	if e.Opening, e.Closing = *opening, *closing; int64(e.Opening) < 0 || int64(e.Closing) < 0 {
		return Evidence{}, errors.New("the token's events lead to a negative balance, so the nodes lack some")
	}
	e.compare(statement.Book(side))
	return e, nil
}

// change wraps around if it is negative.
func (e *Evidence) change() protocol.Amount {
	return e.Bridge.In + e.Other.In - e.Bridge.Out - e.Other.Out
}

func (e *Evidence) compare(book *transfer.Book) {
	expect := func(what string, stated *protocol.Amount, shown protocol.Amount) {
		if stated != nil && *stated != shown {
			e.Mismatches = append(e.Mismatches, fmt.Sprintf("%s is %s, and the token shows %s", what, *stated, transfer.Difference(shown)))
		}
	}
	paid := book.PaidIn()
	// In a wind-down the Escrow rounds down once for several payouts, and the statement rounds each.
	if book.Loss > 0 && e.Bridge.In-paid < protocol.Amount(book.Received.Count+book.Refunded.Count+book.Rewound.Count) {
		paid = e.Bridge.In
	}
	expect("what the account sent", &book.Sent.Amount, e.Bridge.Out)
	expect("what the bridge paid to the account", &paid, e.Bridge.In)
	expect("the opening balance", book.Opening.Amount, e.Opening)
	expect("the closing balance", book.Closing.Amount, e.Closing)
	if sum := e.Opening + e.change(); sum != e.Closing {
		e.Mismatches = append(e.Mismatches, fmt.Sprintf("the token's events lead to a balance of %s, and its state shows %s", transfer.Difference(sum), e.Closing))
	}
}

type reader struct {
	bridge.Bridge
	side    protocol.Side
	account common.Address
}

func (r reader) balance(ctx context.Context, at transfer.Block) transfer.Balance {
	return BalanceAt(ctx, r.RPC, r.Token, r.account, at)
}

// events sums the account's events after one block, up to another.
func (r reader) events(ctx context.Context, after, last transfer.Block) (e Evidence, _ error) {
	each := func(contract common.Address, topics [][]common.Hash, add func(*types.Log) error) ethrpc.Task {
		return func(ctx context.Context) error {
			query := ethereum.FilterQuery{Addresses: []common.Address{contract}, Topics: topics}
			for page, err := range ethrpc.Pages(ctx, r.RPC, query, after.Number+1, last.Number) {
				for i := 0; err == nil && i < len(page.Logs); i++ {
					err = add(&page.Logs[i])
				}
				if err != nil {
					return fmt.Errorf("read the account's events: %w", err)
				}
			}
			return nil
		}
	}
	const fromTopic, toTopic = 1, 2
	sumTransfers := func(otherParty int, ofBridge, other *protocol.Amount) func(*types.Log) error {
		return func(log *types.Log) error {
			event, err := erc20.UnpackTransferEvent(log)
			if err != nil || event.Value == nil || !event.Value.IsInt64() {
				return errors.New("the node sent a Transfer event that no dollar token logs")
			}
			sum := other
			if party := common.BytesToAddress(log.Topics[otherParty][:]); party == r.Custodian || (r.side == protocol.Brindle && party == common.Address{}) {
				sum = ofBridge
			}
			*sum += protocol.Amount(event.Value.Uint64())
			return nil
		}
	}
	account := []common.Hash{common.BytesToHash(r.account[:])}
	tasks := []ethrpc.Task{
		each(r.Token, [][]common.Hash{{transferTopic}, account}, sumTransfers(toTopic, &e.Bridge.Out, &e.Other.Out)),
		each(r.Token, [][]common.Hash{{transferTopic}, nil, account}, sumTransfers(fromTopic, &e.Bridge.In, &e.Other.In)),
	}
	instant := make([]protocol.Amount, len(r.Ends()))
	for i := 0; r.side == protocol.Brindle && i < len(instant); i++ {
		tasks = append(tasks, each(r.Ends()[i], [][]common.Hash{{paidTopic}, account}, func(log *types.Log) error {
			event, err := bridge.Minter.UnpackPaidEvent(log)
			for at := 0; err == nil && at+protocol.PaymentSize <= len(event.Payments); at += protocol.PaymentSize {
				instant[i] += protocol.Amount(protocol.Uint40(event.Payments[at+common.AddressLength:]))
			}
			return err
		}))
	}
	err := r.RPC.Parallel(ctx, tasks...)
	for _, amount := range instant {
		e.Instant += amount
	}
	return e, err
}

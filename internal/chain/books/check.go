package books

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	// Bridge has the Transfer events with the bridge's contracts, and on Brindle the mints and burns. Fills and Fees have those
	// of fills and of orders' fees, and Other has the rest.
	Bridge Moved `json:"bridge"`
	Fills  Moved `json:"fills"`
	Fees   Moved `json:"fees"`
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
	known, err := r.asides(ctx, statement.Book(side), before, last)
	if err != nil {
		return Evidence{}, err
	}
	e, err := r.events(ctx, known, before, last)
	if err != nil {
		return Evidence{}, err
	}
	if e.IsDerived = opening == nil || closing == nil; closing == nil {
		if latest.Amount == nil {
			return Evidence{}, errors.New(latest.Missing)
		}
		since, err := r.events(ctx, asides{}, last, tip)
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
	return e.Bridge.In + e.Fills.In + e.Fees.In + e.Other.In - e.Bridge.Out - e.Fills.Out - e.Fees.Out - e.Other.Out
}

func (e *Evidence) compare(book *transfer.Book) {
	expect := func(what string, stated *protocol.Amount, shown protocol.Amount) {
		if stated != nil && *stated != shown {
			e.Mismatches = append(e.Mismatches, fmt.Sprintf("%s is %s, and the token shows %s", what, *stated, transfer.Difference(shown)))
		}
	}
	paid := book.PaidIn()
	// In a wind-down the Escrow rounds down once for several payouts, and the statement rounds each.
	if book.Loss > 0 && e.Bridge.In-paid < protocol.Amount(book.Received.Count+book.Refunded.Count+book.Returned.Count+book.Rewound.Count) {
		paid = e.Bridge.In
	}
	expect("what the account sent", &book.Sent.Amount, e.Bridge.Out)
	expect("what the bridge paid to the account", &paid, e.Bridge.In)
	expect("what fillers paid to the account", &book.Filled.Amount, min(e.Fills.In, book.Filled.Amount)) // The rest had no deposits.
	expect("what it paid for its orders", &book.OrderFees.Amount, e.Fees.Out)
	expect("what orders paid to it", &book.OrderFeesEarned.Amount, e.Fees.In)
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

// each visits the logs after one block, up to another.
func (r reader) each(ctx context.Context, contracts []common.Address, topics [][]common.Hash, after, last transfer.Block, visit func(*types.Log) error) error {
	for page, err := range ethrpc.Pages(ctx, r.RPC, ethereum.FilterQuery{Addresses: contracts, Topics: topics}, after.Number+1, last.Number) {
		for i := 0; err == nil && i < len(page.Logs); i++ {
			err = visit(&page.Logs[i])
		}
		if err != nil {
			return fmt.Errorf("read the account's events: %w", err)
		}
	}
	return nil
}

// events sums the account's events after one block, up to another.
func (r reader) events(ctx context.Context, known asides, after, last transfer.Block) (e Evidence, _ error) {
	isCustodian := func(party common.Address) bool {
		return party == r.Custodian || (r.side == protocol.Brindle && party == common.Address{})
	}
	sumOut := func(with dealing, amount protocol.Amount) *protocol.Amount {
		switch {
		case isCustodian(with.party) || slices.Contains(r.Ends(), with.party): // An order that the token authorizes goes through the Vault.
			return &e.Bridge.Out
		case take(known.feesPaid, with, amount):
			return &e.Fees.Out
		case known.fills[dealing{with.tx, r.account}]:
			return &e.Fills.Out
		}
		return &e.Other.Out
	}
	sumIn := func(with dealing, amount protocol.Amount) *protocol.Amount {
		switch {
		case isCustodian(with.party) || (with.party == r.Forwarder && with.party != common.Address{}):
			return &e.Bridge.In
		case take(known.feesEarned, with.tx, amount):
			return &e.Fees.In
		case known.fills[with]:
			return &e.Fills.In
		}
		return &e.Other.In
	}
	const fromTopic, toTopic = 1, 2
	account := []common.Hash{common.BytesToHash(r.account[:])}
	transfers := func(otherParty int, sum func(dealing, protocol.Amount) *protocol.Amount, topics ...[]common.Hash) ethrpc.Task {
		return func(ctx context.Context) error {
			return r.each(ctx, []common.Address{r.Token}, topics, after, last, func(log *types.Log) error {
				event, err := erc20.UnpackTransferEvent(log)
				if err != nil || event.Value == nil || !event.Value.IsInt64() {
					return errors.New("the node sent a Transfer event that no dollar token logs")
				}
				amount := protocol.Amount(event.Value.Uint64())
				*sum(dealing{log.TxHash, common.BytesToAddress(log.Topics[otherParty][:])}, amount) += amount
				return nil
			})
		}
	}
	tasks := []ethrpc.Task{transfers(toTopic, sumOut, []common.Hash{transferTopic}, account), transfers(fromTopic, sumIn, []common.Hash{transferTopic}, nil, account)}
	if r.side == protocol.Brindle {
		tasks = append(tasks, func(ctx context.Context) error {
			return r.each(ctx, r.Ends(), [][]common.Hash{{paidTopic}, account}, after, last, func(log *types.Log) error {
				event, err := bridge.Minter.UnpackPaidEvent(log)
				for at := 0; err == nil && at+protocol.PaymentSize <= len(event.Payments); at += protocol.PaymentSize {
					e.Instant += protocol.Amount(protocol.Uint40(event.Payments[at+common.AddressLength:]))
				}
				return err
			})
		})
	}
	err := r.RPC.Parallel(ctx, tasks...)
	for _, throughVault := range known.feesPaid {
		e.Bridge.Out, e.Fees.Out = e.Bridge.Out-throughVault, e.Fees.Out+throughVault
	}
	return e, err
}

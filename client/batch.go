package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// MaxBatch is the most orders in a Batch, which keeps it within any ledger's limits on a transaction.
const MaxBatch = 500

// Batch is many orders of one direction in one transaction: all of them, or none.
//
// The ledger does not check a batch's references. What keeps it from being paid twice is that it is tied to
// one nonce of the sender's account. So store the Batch (it is plain JSON) before sending it, retry with the
// stored one and never a new one, and send nothing else from that account in between.
type Batch struct {
	From   common.Address `json:"from"`
	Nonce  uint64         `json:"nonce"`
	Since  uint64         `json:"since"` // no block before this one can hold it
	Orders []Order        `json:"orders"`
}

// NewBatch checks the orders and ties them to the key's next nonce. It moves no money, but if deposits need
// the Vault approved for their total, it does that first.
func (c *Client) NewBatch(ctx context.Context, key Key, orders []Order) (Batch, error) {
	batch := Batch{From: key.Address(), Orders: orders}
	if err := batch.validate(c.deployment); err != nil {
		return Batch{}, err
	}
	if err := c.admit(ctx, batch.From, orders...); err != nil {
		return Batch{}, err
	}
	if err := c.approve(ctx, key, batch); err != nil {
		return Batch{}, err
	}
	v, err := c.look(ctx, orders[0].Direction)
	if err != nil {
		return Batch{}, err
	}
	batch.Since = v.sourceHead.Number - min(v.rules.Deepest(), v.sourceHead.Number)
	batch.Nonce, err = v.source.nextNonce(ctx, batch.From)
	return batch, err
}

// SendBatch returns once the batch is in a block. It is always safe to call again with the same Batch.
func (c *Client) SendBatch(ctx context.Context, key Key, batch Batch) (Sent, error) {
	if err := batch.validate(c.deployment); err != nil {
		return Sent{}, err
	}
	if batch.From != key.Address() {
		return Sent{}, refuse("the batch is from %s, and the key is that of %s", batch.From, key.Address())
	}
	source := c.source(batch.Orders[0].Direction)
	next, err := source.nextNonce(ctx, batch.From)
	if err == nil && next < batch.Nonce {
		err = c.approve(ctx, key, batch) // A reorg has freed an earlier nonce, perhaps the approval's.
	}
	if err != nil {
		return Sent{}, err
	}

	data := batch.calldata(c.deployment)
	head, ours, err := source.transact(ctx, key, errand{
		to: source.contract, data: data, transfers: len(batch.Orders), nonce: &batch.Nonce,
		done: func(head chain.Header) (bool, error) {
			included, err := source.nodes.Nonce(ctx, batch.From, head.Hash)
			return included > batch.Nonce, err
		},
	})
	if err != nil {
		return Sent{}, err
	}
	_, tx, err := source.findOrder(ctx, batch.From, batch.Orders[0].Ref(), batch.Since, head.Number)
	if err == nil {
		err = source.checkCarries(ctx, tx, batch.Nonce, data)
	}
	if errors.Is(err, errNoLog) {
		return Sent{}, fmt.Errorf("%w: look at transaction %d of %s on %s", ErrNonceTaken, batch.Nonce, batch.From, source.name)
	}
	return Sent{Tx: tx, Repeat: err == nil && !slices.Contains(ours, tx)}, err
}

// checkCarries makes sure that a transaction is the batch, and not another payment under its first reference.
func (l *ledger) checkCarries(ctx context.Context, tx common.Hash, nonce uint64, data []byte) error {
	found, err := chain.Request[struct {
		Nonce hexutil.Uint64 `json:"nonce"`
		Input hexutil.Bytes  `json:"input"`
	}](ctx, l.nodes, "eth_getTransactionByHash", tx)
	if err == nil && (uint64(found.Nonce) != nonce || !bytes.Equal(found.Input, data)) {
		return errNoLog
	}
	return err
}

// approve lets the Vault take a batch of deposits, and no more than that.
func (c *Client) approve(ctx context.Context, key Key, batch Batch) error {
	if batch.Orders[0].Direction != protocol.Deposits {
		return nil
	}
	var total protocol.Amount
	for _, order := range batch.Orders {
		total += order.Amount
	}
	dollar, spender := c.ashgrove.Token, c.ashgrove.contract
	_, _, err := c.ashgrove.transact(ctx, key, errand{
		to: dollar, data: token.PackApprove(spender, bigOf(uint64(total))),
		done: func(head chain.Header) (bool, error) {
			allowed, err := c.ashgrove.amount(ctx, dollar, head, token.PackAllowance(batch.From, spender))
			return allowed >= total, err
		},
	})
	if err != nil {
		return fmt.Errorf("approve the Vault: %w", err)
	}
	return nil
}

func (b Batch) validate(d protocol.Deployment) error {
	if len(b.Orders) == 0 || len(b.Orders) > MaxBatch {
		return refuse("a batch holds 1 to %d orders, not %d", MaxBatch, len(b.Orders))
	}
	seen := map[string]bool{}
	for i, order := range b.Orders {
		if err := order.validate(d); err != nil {
			return fmt.Errorf("order %d: %w", i+1, err)
		}
		if order.Direction != b.Orders[0].Direction {
			return refuse("a batch holds deposits or burns, not both")
		}
		if seen[order.Reference] {
			return refuse("the batch has the reference %q twice", order.Reference)
		}
		seen[order.Reference] = true
	}
	return nil
}

func (b Batch) calldata(d protocol.Deployment) []byte {
	var deposits []bindings.IVaultDeposit
	var burns []bindings.IMinterBurn
	for _, order := range b.Orders {
		deposits, burns = append(deposits, order.asDeposit()), append(burns, order.asBurn(d))
	}
	if b.Orders[0].Direction == protocol.Deposits {
		return vault.PackDepositMany(deposits)
	}
	return minter.PackBurnMany(burns)
}

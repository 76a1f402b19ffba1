package sending

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// MakeBlock sends the key's account an empty transaction, until the ledger has a new block. Some chains make none while they are idle.
func (c *Client) MakeBlock(ctx context.Context, key reading.Key, side protocol.Side) error {
	ledger := c.Ledgers[side]
	before, err := ledger.LookCurrent(ctx)
	if err != nil {
		return err
	}
	_, _, err = c.ensure(ctx, ledger, key, idempotentCall{
		done: func(at *reading.View) (bool, error) { return at.Head.Number > before.Head.Number, nil },
		next: func(*reading.View) (step, error) { return step{Call: Call{To: key.Address()}}, nil },
	})
	return err
}

// bareLink returns the call that runs a link without any payment. It works while the bridge is paused.
func bareLink(l reading.Link, state reading.LedgerState, sender common.Address, notes []byte) Call {
	return Call{To: state.Contracts.References, Data: bridge.References.PackLink(sender, bindings.Link{Previous: l.Previous, Id: l.ID, Tags: reading.PackNotes(notes)})}
}

// CutChain ends the key's chain with a link that no batch names, so that no batch which was made before can run any more,
// whoever holds it. It returns that link once it is final. It works while the bridge is paused, and logs any notes.
func (c *Client) CutChain(ctx context.Context, key reading.Key, side protocol.Side, notes ...byte) (end reading.ChainEnd, _ error) {
	id, isOurs := reading.NewLink(reading.LinkHash{}).ID, map[reading.LinkHash]bool{}
	_, _, err := c.ensure(ctx, c.Ledgers[side], key, idempotentCall{
		done: func(at *reading.View) (_ bool, err error) {
			end, err = at.LastLink(ctx, key.Address())
			return isOurs[end.Hash], err
		},
		next: func(at *reading.View) (step, error) {
			link := reading.Link{Previous: end.Hash, ID: id}
			isOurs[link.Hash()] = true
			state, err := at.State(ctx)
			return step{Call: bareLink(link, state, key.Address(), notes)}, err
		},
		final: func(at *reading.View) (bool, error) {
			final, err := at.DeepestFinal(ctx)
			return end.Block <= final, err
		},
	})
	return end, err
}

package audit

import (
	"context"
	"fmt"
	"math/big"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// LedgerState is what a Snapshot knows of one ledger.
type LedgerState struct {
	Side   protocol.Side
	Head   ethrpc.Header
	Status bridge.Status
	Books  bridge.Books
	// Finality says what is final at Head.
	Finality protocol.Confirmations
	// Replayed is nil unless the ledger's logs were replayed.
	Replayed *Replayed
}

// isWaiting reports whether version 1 has yet to hand over on this ledger.
func (l *LedgerState) isWaiting() bool { return l.Status.InPhase() == bridge.Waiting }

// readState reads one ledger's state at its Head.
func (s *Snapshot) readState(ctx context.Context, side protocol.Side) (err error) {
	ledger, end := &s.Ledgers[side], s.contracts[side]
	if ledger.Status, ledger.Books, err = end.StatusAndBooks(ctx, ledger.Head.Hash); err != nil {
		return err
	}
	for _, sum := range []*big.Int{ledger.Books.Held, ledger.Books.Booked, ledger.Books.Owed} {
		if !sum.IsInt64() {
			return fmt.Errorf("%s reports %s, which is more than any sum of dollars", end.Custodian, sum)
		}
	}
	if ledger.Finality, err = end.Finality(ctx, ledger.Status, ledger.Head.Number); err != nil {
		return err
	}
	// The two first ends seed the lanes, whatever has moved since.
	first, other := end.Ends()[0], s.nodes[side.Other()].Ends()[0]
	remote, err := bridge.View(ctx, end.RPC, first, ledger.Head.Hash, bridge.Endpoint.PackRemote(), bridge.Endpoint.UnpackRemote)
	if err == nil && remote != other {
		err = fmt.Errorf("the two addresses are not one bridge: the other end of %s is %s, not %s", first, remote, other)
	}
	return err
}

func amountOf(sum *big.Int) protocol.Amount { return protocol.Amount(sum.Uint64()) }

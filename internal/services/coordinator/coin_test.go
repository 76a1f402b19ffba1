package coordinator

import (
	"context"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// funded is a ledger on which every account has the same balance.
type funded struct {
	ethrpc.Client
	wei *big.Int
}

func (f funded) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return new(big.Int).Set(f.wei), nil
}

func (f funded) Send(ctx context.Context, tx *types.Transaction) error {
	if tx.Cost().Cmp(f.wei) > 0 {
		return bridgetest.Refusal("insufficient funds for gas * price + value")
	}
	return f.Client.Send(ctx, tx)
}

func TestAnEmptyKeyIsNamedUntilATopUpWhichWorksAtOnce(t *testing.T) {
	w, wei := newWorld(t, protocol.Payouts, false), big.NewInt(1)
	w.restart(func(o *Options) { o.Destination = funded{w.destination, wei} })
	expectNamed := func(when string) {
		t.Helper()
		if err := w.step(); err == nil || !strings.Contains(err.Error(), "too little coin") || strings.Contains(err.Error(), "too large") {
			t.Fatalf("%s, the step's error is %v", when, err)
		}
	}
	w.mineSigned(8, small)
	expectNamed("at the refusal")

	w.destination.Consume(w.source.Outbox(8))
	w.destination.Mine()
	expectNamed("once another coordinator has done the work")

	w.mineSigned(8, small)
	expectNamed("with new work")
	wei.SetUint64(params.Ether)
	w.destination.Mine()
	w.expect("0: [8 0 0]")
}

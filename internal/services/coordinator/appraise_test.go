package coordinator

import (
	"context"
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// blockingEscrow refuses one recipient, and counts the rows that it is asked about.
type blockingEscrow struct {
	ethrpc.Client
	blocked common.Address
	rows    atomic.Int64
}

func (e *blockingEscrow) Call(_ context.Context, call ethereum.CallMsg, _ common.Hash) ([]byte, error) {
	method := bridge.Escrow.GetABI().Methods["payRows"]
	rows, _ := must.Get(method.Inputs.Unpack(call.Data[4:]))[0].([]*big.Int)
	e.rows.Add(int64(len(rows)))
	for i, row := range rows {
		if common.Address(common.BigToHash(row).Bytes()) != e.blocked {
			rows[i] = common.Big0
		}
	}
	return method.Outputs.Pack(rows)
}

func TestAnAppraisalAsksAboutEachPartnerOnce(t *testing.T) {
	for _, c := range []struct{ entries, partners int64 }{{6_000, 200}, {3 * maxPieces * pieceSize, 3 * maxPieces * pieceSize}} {
		w := newWorld(t, protocol.Payouts, false)
		escrow := &blockingEscrow{Client: w.destination, blocked: common.BigToAddress(big.NewInt(150))}
		w.restart(func(o *Options) { o.Destination = escrow })
		held := &w.relayer.source.windows[0]
		for i := range c.entries {
			held.entries = append(held.entries, heldEntry{Entry: protocol.Entry{Recipient: common.BigToAddress(big.NewInt(i % c.partners)), Amount: 1}})
		}
		for range 3 {
			if ask := w.relayer.appraise(t.Context(), 0); ask != nil {
				must.NoError(t, ask()())
			}
		}
		for i, entry := range held.entries {
			if !entry.isAppraised || entry.isRefused != (entry.Recipient == escrow.blocked) {
				t.Fatalf("entry %d, to %s, has the price %+v", i, entry.Recipient, entry.price)
			}
		}
		if rows := escrow.rows.Load(); rows != c.partners {
			t.Errorf("%d payouts to %d partners were simulated in %d rows", c.entries, c.partners, rows)
		}
	}
}

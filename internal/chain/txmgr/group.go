package txmgr

import (
	"bytes"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
)

// GroupAfter is how many pending transactions call for groups. Fewer go one by one, so that each learns from the one before.
const GroupAfter = 16

// Group is transactions that go to the node together, where one round trip for each would take too long. It should
// follow a transaction that was accepted, which shows that the fees will do. Until Submit, the Sender must send nothing else.
type Group struct {
	sender *Sender
	next   uint64 // the sender's, before the first was added
	// txs has a nil for each of unsigned, until Submit signs those together.
	txs      []*types.Transaction
	unsigned []*types.DynamicFeeTx
}

// Group returns an empty group.
func (s *Sender) Group() *Group { return &Group{sender: s, next: s.next} }

// IsFull reports whether the group is as large as one round trip takes. That is half of what geth holds behind a gap in
// the nonces, which is left for a moment if they arrive out of order.
func (g *Group) IsFull() bool { return len(g.txs) >= ethrpc.MaxParallel }

// Send adds a call with the next nonce.
func (g *Group) Send(to common.Address, data []byte, gas uint64) {
	g.Replace(g.sender.next, to, data, gas)
}

// Replace adds a call in place of the pending transaction with that nonce. Nonces must be added in order.
func (g *Group) Replace(nonce uint64, to common.Address, data []byte, gas uint64) {
	s := g.sender
	s.next = max(s.next, nonce+1)
	if s.isStranded(nonce, to, data, gas) {
		g.txs = append(g.txs, s.stranded[nonce])
		return
	}
	tip, feeCap := s.feesFor(nonce, gas)
	g.txs = append(g.txs, nil)
	g.unsigned = append(g.unsigned, &types.DynamicFeeTx{
		ChainID: s.submitter.chainID, Nonce: nonce, GasTipCap: bigMin(tip, feeCap), GasFeeCap: feeCap, Gas: gas, To: &to, Data: data,
	})
}

func (g *Group) sign() error {
	signed, err := keys.SignTxs(g.sender.key, g.unsigned...)
	for _, tx := range signed {
		g.txs[slices.Index(g.txs, nil)] = tx
	}
	return err
}

// isStranded reports whether an earlier group left that very call behind a failure, at fees that will still do. It then
// goes again unchanged, or each failure would add an eighth to the fees of all those behind it.
func (s *Sender) isStranded(nonce uint64, to common.Address, data []byte, gas uint64) bool {
	tip, feeCap := s.feesOver(nil, gas)
	old := s.stranded[nonce]
	return old != nil && old == s.floors[nonce] && *old.To() == to && old.Gas() == gas && bytes.Equal(old.Data(), data) &&
		old.GasTipCapIntCmp(tip) >= 0 && old.GasFeeCapIntCmp(feeCap) >= 0
}

// Submit returns the transactions that were accepted, up to the first that was not. It repeats those that fail one by one,
// unless they are over the node's fee cap, which calls for smaller ones. New nonces behind a failure are abandoned.
func (g *Group) Submit(ctx context.Context) (sent []Sent, err error) {
	s := g.sender
	if err := g.sign(); err != nil {
		s.next = g.next
		return nil, err
	}
	failures, _ := ethrpc.Each(ctx, s.ledger, len(g.txs), func(ctx context.Context, i int) (error, error) {
		if err := s.ledger.Send(ctx, g.txs[i]); !ethrpc.IsAlreadyKnown(err) {
			return err, nil
		}
		return nil, nil
	})
	for i, tx := range g.txs {
		if failures[i] == nil {
			s.stranded[tx.Nonce()] = tx
			s.noteAccepted(tx)
		}
	}
	for i, tx := range g.txs {
		one := Sent{tx.Nonce(), tx.Hash()}
		isTooLarge := ethrpc.IsOverFeeCap(failures[i])
		if failures[i] != nil && !isTooLarge {
			one, err = s.send(ctx, tx.Nonce(), *tx.To(), tx.Data(), tx.Gas(), nil)
		}
		if err != nil || isTooLarge {
			s.next = max(g.next, tx.Nonce())
			break
		}
		sent = append(sent, one)
		delete(s.stranded, tx.Nonce())
	}
	return sent, err
}

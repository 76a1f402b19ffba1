package gatewaysim

import (
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// parcel is some onward transfers that a Forwarder was given in a block.
type parcel struct {
	protocol.Parcel
	forwarder common.Address
	block     uint64
}

// goesOnward draws whether a payout goes on to the other route's destination. It could not end while that is broken.
func (r *route) goesOnward() bool { return r.sharesHome && r.broken == nil && r.chance(0.4) }

// sendOnward moves a new purpose to the other route's destination.
func (r *route) sendOnward(p *purpose) (onward string) {
	r.reached("onward payment")
	p.ledger = r.other().ledgers[protocol.Brindle]
	return r.other().Name
}

func (l *ledger) noteParcels(b *block) {
	for i := range b.Logs {
		if held, err := bridge.ParseHeld(&b.Logs[i]); err == nil {
			l.parcels = append(l.parcels, parcel{held, b.Logs[i].Address, b.Number})
		}
	}
}

// forwarding stands for whoever carries parcels on.
func (l *ledger) forwarding() (calls []*transaction) {
	waitsIn := func(b *block, p parcel) bool {
		call := ethereum.CallMsg{To: &p.forwarder, Data: bridge.Forwarder.PackWaiting(p.ID())}
		return common.BytesToHash(must.Get(l.chain.Call(b.Header, b.State, call))) != common.Hash{}
	}
	final := l.final(0)
	l.parcels = slices.DeleteFunc(l.parcels, func(p parcel) bool { return p.block <= final.Number && !waitsIn(final, p) })
	for _, p := range l.parcels {
		if l.w.chance(0.6) && waitsIn(l.head(), p) {
			calls = append(calls, l.call(stranger, p.forwarder, bridge.PackForward(p.ChainID, []protocol.Parcel{p.Parcel})))
		}
	}
	return calls
}

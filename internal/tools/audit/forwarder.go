package audit

import (
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// recentParcelBlocks is how far back the default audit looks for parcels. It is 100 minutes on Ethereum, and a parcel is due to leave after 60.
const recentParcelBlocks = 512

// Forwarder is the onward transfers that have left the Escrow, and have neither gone on nor gone back. They are no claim on the backing.
type Forwarder struct {
	// Waiting counts those that were delivered from the block Since on.
	Waiting protocol.Amount `json:"waiting"`
	Since   uint64          `json:"since"`
	// Shortfall is by how much the Forwarder's balance is less.
	Shortfall protocol.Amount `json:"shortfall"`
}

// weighForwarder brings books that began at some block up to Ashgrove's, and compares them with the Forwarder's balance.
func (s *Snapshot) weighForwarder(l *lookups, books *bridge.ParcelBooks, since uint64) {
	vault, ledger := s.contracts[protocol.Ashgrove], &s.Ledgers[protocol.Ashgrove]
	if vault.Forwarder == (common.Address{}) {
		return
	}
	head := ledger.Head.Number
	final := head - min(head, ledger.Finality.Deepest())
	defer books.Rewind(max(since, final+1)) // A later audit reads again what a reorg may replace.
	for l.err == nil && books.Next <= head {
		l.ok(protocol.Ashgrove, books.Read(l.ctx, vault, final, head, ledger.Status))
	}
	if l.err != nil {
		return
	}
	waiting, short, err := books.Weigh(l.ctx, vault, ledger.Head)
	if l.ok(protocol.Ashgrove, err) {
		s.Forwarder = &Forwarder{waiting, since, short}
	}
}

package checker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
)

// onwardSize is the bytes of an onward transfer: its refund address (20), and a payment.
const onwardSize = common.AddressLength + paymentSize

// held is an onward burn whose dollars the Forwarder has. Its sender is its refund address, and its detail its last ledger's chain ID.
type held struct {
	entry
	parcel common.Hash
}

// parcelMove is the Forwarder's word that some of a parcel's transfers have gone on, or gone back.
type parcelMove struct {
	parcel     common.Hash
	transfers  []int
	isReturned bool
}

// departure is one onward transfer leaving the Forwarder.
type departure struct {
	*held
	isReturned bool
	tx         *common.Hash
}

func (e *events) addForwarderEvent(name string, log *types.Log) error {
	switch name {
	case "Held":
		return with(log, forwarderABI.UnpackHeldEvent, e.addHeld)
	case "Forwarded":
		return with(log, forwarderABI.UnpackForwardedEvent, func(f *bindings.ForwarderForwarded) {
			e.parcelMoves = append(e.parcelMoves, parcelMove{f.Id, bitsOf(f.Transfers), false})
		})
	case "Returned":
		return with(log, forwarderABI.UnpackReturnedEvent, func(r *bindings.ForwarderReturned) {
			e.parcelMoves = append(e.parcelMoves, parcelMove{r.Id, bitsOf(r.Transfers), true})
		})
	}
	return nil
}

func (e *events) addHeld(h *bindings.ForwarderHeld) {
	var parcel []*held
	for item := range slices.Chunk(h.Parcel.Transfers, onwardSize) {
		if len(item) == onwardSize {
			parcel = append(parcel, &held{parcel: h.Id, entry: entry{
				place:  place{int(h.Parcel.Lane), h.Parcel.First + uint64(len(parcel))},
				terms:  terms{burn, common.Address(item), common.Address(item[common.AddressLength:]), int64(bigEndian(item[onwardSize-5:]))},
				detail: h.Parcel.ChainId.Uint64(), isOnward: true, tx: e.tx,
			}})
		}
	}
	e.parcels = append(e.parcels, parcel)
}

// addNotForwarded notes onward burns that are to be paid to their refund addresses, because the token has refused the Forwarder.
func (e *events) addNotForwarded(n *bindings.VaultNotForwarded) {
	for i := range uint64(min(amountOf(n.Count), chunkSize)) {
		e.notForwarded[place{int(n.Lane), n.First + i}] = true
	}
}

// holdParcels checks that the Forwarder records exactly the onward burns that it was paid for.
func (in *inspection) holdParcels(e *events, delivered []delivery) {
	paidFor := map[place]*delivery{}
	for i, d := range delivered {
		if d.isOnward && d.outcome == credited && d.payee == in.contracts.Forwarder {
			paidFor[d.place] = &delivered[i]
		}
	}
	for _, parcel := range e.parcels {
		for _, h := range parcel {
			if d := paidFor[h.place]; d == nil || !d.sameAs(&h.entry) {
				in.report(UnexplainedTokens, fmt.Sprintf("the Forwarder holds an onward %s that no delivery paid it for", h.terms), e.tx)
				continue
			}
			delete(paidFor, h.place)
			in.waiting[in.routeOf(h.detail)]++
		}
		if len(parcel) > 0 {
			in.parcels[parcel[0].parcel] = parcel
		}
	}
	for _, d := range paidFor {
		in.report(OnwardLost, fmt.Sprintf("the Forwarder was paid for an onward %s, and has no record of it", d.terms), e.tx)
	}
}

// sendParcels checks that the token agrees with all that left the Forwarder, and that nothing else did. The second
// route's checker shows what each became there.
func (in *inspection) sendParcels(e *events, unclaimed multiset[move]) {
	var forwarded int64
	for _, m := range e.parcelMoves {
		for _, nth := range m.transfers {
			if nth >= len(in.parcels[m.parcel]) {
				in.report(UnexplainedTokens, "the Forwarder sent a transfer that it has never held", e.tx)
				continue
			}
			h := in.parcels[m.parcel][nth]
			if !m.isReturned {
				forwarded += h.amount
			} else if !unclaimed.take(move{in.contracts.Forwarder, h.sender, h.amount}) {
				in.report(OnwardLost, fmt.Sprintf("an onward %s was given back, but the token shows no credit", h.terms), e.tx)
			}
			in.departures = append(in.departures, departure{h, m.isReturned, e.tx})
			in.waiting[in.routeOf(h.detail)]--
		}
	}
	for m, count := range unclaimed {
		if m.from == in.contracts.Forwarder && m.from != (common.Address{}) {
			forwarded -= m.amount * int64(count)
		}
	}
	if forwarded < 0 {
		in.report(UnexplainedTokens, fmt.Sprintf("%s left the Forwarder, and no onward transfer says so", dollars(-forwarded)), e.tx)
	}
}

// routeOf returns the number of the route whose destination has a chain ID, or one more than the last if none has.
func (l *blockTree) routeOf(chainID uint64) int {
	if route := slices.Index(l.chainIDs, chainID); route >= 0 {
		return route
	}
	return len(l.chainIDs)
}

// applyDepartures finds an onward transfer that leaves the Forwarder twice on one branch.
func (r *replay) applyDepartures(s *side, b *block) {
	for _, d := range b.departures {
		at := heldAt{d.parcel, d.place}
		if earlier := s.departed[at]; len(earlier) > 0 {
			r.report(OnwardTwice, b.published, fmt.Sprintf("%s block %d sent an onward %s that had left the Forwarder already", s.name, b.number, d.terms), earlier[0], d.tx)
		}
		s.departed[at] = append(s.departed[at], d.tx)
	}
}

// heldAt tells an onward transfer from one that a repair has given the same place.
type heldAt struct {
	parcel common.Hash
	place
}

func (s *side) undoDepartures(b *block) {
	for _, d := range b.departures {
		at := heldAt{d.parcel, d.place}
		s.departed[at] = s.departed[at][:len(s.departed[at])-1]
	}
}

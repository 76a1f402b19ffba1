package checker

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
)

// lotHeader is what an entry of a fast deposit has in place of its sender and its deadline.
type lotHeader [25]byte

// lot is up to 96 payments of one fast deposit, which a filler pays together.
type lot struct {
	header lotHeader
	// The rest is zero for a void entry, whose delivery need not give its lot.
	id        common.Hash // No reorg changes it.
	depositor common.Address
	deadline  uint64
	first     uint64 // the number of its first entry
	feeBPS    int64  // known only on Ashgrove
}

// addLot takes a lot that the transaction's entries may name.
func (e *events) addLot(terms, id common.Hash, feeBPS uint16) {
	l := &lot{
		header: lotHeader(crypto.Keccak256(terms[:], id[:])), id: id, feeBPS: int64(feeBPS),
		depositor: common.Address(terms[1:21]), deadline: bigEndian(terms[21:26]), first: bigEndian(terms[26:]),
	}
	e.lots[l.header] = l
}

func (e *events) addLotsGiven(given *bindings.MinterLotsGiven) {
	for row := range slices.Chunk(given.Table, 2*common.HashLength) {
		if len(row) == 2*common.HashLength {
			e.addLot(common.Hash(row), common.Hash(row[common.HashLength:]), 0)
		}
	}
}

// openLot gives a fast deposit's entry the sender and the deadline that its header stands for.
func (e *events) openLot(fast *entry, header lotHeader) {
	if fast.lot = e.lots[header]; fast.lot == nil {
		fast.lot = &lot{header: header}
	}
	fast.sender, fast.detail = fast.lot.depositor, fast.lot.deadline
}

func (l *lot) isKnown() bool { return l.id != common.Hash{} }

// fill is a filler's payment of some of a lot's recipients.
type fill struct {
	lot    common.Hash
	filler common.Address
	paid   []int // places in the lot
}

// filling is a transaction that has fills.
type filling struct {
	tx    *common.Hash
	gas   uint64
	fills []fill
	moves []move
}

func (e *events) addFilled(f *bindings.MinterFilled) {
	e.fills = append(e.fills, fill{f.Lot, f.Filler, bitsOf(f.Paid)})
}

// addRepaid notes who is to be minted some entries of the next Delivered log, in their recipients' place.
func (e *events) addRepaid(r *bindings.MinterRepaid) {
	var places []place
	for _, i := range bitsOf(r.Entries) {
		places = append(places, place{int(r.Lane), r.First + uint64(i)})
		e.payees[places[len(places)-1]] = r.Filler
	}
	e.repayments = append(e.repayments, places)
}

// largestMint is the most that a payment can hold, so a larger repayment is minted in parts.
const largestMint = 1<<40 - 1

// splitRepayments replaces what a filler is minted for some entries by one mint for each.
func (in *inspection) splitRepayments(e *events, unclaimed multiset[move]) {
	if len(e.repayments) == 0 {
		return
	}
	amounts := map[place]int64{}
	for _, d := range e.delivered {
		amounts[d.place] = d.amount
	}
	for _, places := range e.repayments {
		var sum int64
		for _, at := range places {
			sum += amounts[at]
		}
		for sum > 0 && unclaimed.take(move{in.reserve(), e.payees[places[0]], min(sum, largestMint)}) {
			sum -= min(sum, largestMint)
		}
		for _, at := range places {
			if sum == 0 {
				unclaimed[move{in.reserve(), e.payees[at], amounts[at]}]++
			}
		}
	}
}

// bitsOf lists the bits that are set, lowest first.
func bitsOf(mask *big.Int) (set []int) {
	for i := range mask.BitLen() {
		if mask.Bit(i) == 1 {
			set = append(set, i)
		}
	}
	return set
}

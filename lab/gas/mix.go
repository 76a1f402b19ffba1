package main

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// This file prices the traffic of lab/scenarios/gateway.toml, with amounts in cents.

const (
	// second is a second's transfers each way.
	second = 1_500
	// tagSize is what the gateway logs beside each signed burn, to recover from.
	tagSize = 12
	// orderFee is a quarter.
	orderFee = protocol.Unit / 4
)

var collector = holder(-1_000_000)

// measureMix takes each figure once the bridge has carried the same before.
func (s setting) measureMix() (figures, error) {
	moved, bare := s, s
	moved.release, bare.lacksFills = bridge.Release47ddc915, true
	f, old, fresh, vault := figures{}, moved.usedEnd(protocol.Deposits), s.usedEnd(protocol.Deposits), moved.usedEnd(protocol.Payouts)
	plain := bare.usedEnd(protocol.Deposits)
	old.move()
	vault.move()
	cedar := vault.addRoute()

	customers := old.priceMints(f, "moved_mint")
	old.priceBurns(f, "moved_burn", customers)
	newCustomers := fresh.priceMints(f, "new_mint")
	plain.priceMints(f, "bare_mint")
	f["single_mint"], f["bare_single_mint"] = fresh.credit(fresh.entries(100)), plain.credit(plain.entries(100))
	fresh.priceBurns(f, "new_burn", newCustomers)
	f["added_to_mint"] = f["new_mint"] - min(f["new_mint"], f["bare_mint"])
	f["added_to_single_mint"] = f["single_mint"] - min(f["single_mint"], f["bare_single_mint"])
	old.priceOrders(f, customers)
	old.priceFills(f, customers)
	vault.priceDeposits(f)
	vault.priceReleases(f)
	vault.priceDepositOrders(f)
	vault.priceOnward(f, cedar)
	old.priceRows(f, "burn_row")
	vault.priceRows(f, "deposit_row")
	return f, cmp.Or(old.err, fresh.err, plain.err, vault.err)
}

// traffic draws the same transfers in every run.
type traffic struct{ *rand.Rand }

func newTraffic() traffic { return traffic{rand.New(rand.NewPCG(43, 0))} }

func (t traffic) amount() protocol.Amount {
	switch draw := t.Float64(); {
	case draw > 0.999:
		return t.between(25_000, 250_000)
	case draw > 0.95:
		return t.between(1_000, 25_000)
	}
	return t.small()
}

func (t traffic) small() protocol.Amount { return t.between(10, 1_000) }

func (t traffic) between(least, most float64) protocol.Amount {
	return protocol.Amount(100*least*math.Pow(most/least, t.Float64())) * 10_000
}

func (t traffic) bytes(size int) []byte {
	random := make([]byte, size)
	for i := range random {
		random[i] = byte(t.Uint32())
	}
	return random
}

func partner(i int) common.Address { return holder(-2_000_000 - i) }

// perCall is how many of a second's mints or burns go in one transaction. Under Amsterdam a balance costs twice as much.
func (e *end) perCall(underOsaka int) int {
	if e.Rules.AmsterdamTime != nil {
		return underOsaka / 2
	}
	return underOsaka
}

// mint returns the gas for each of some deposits from one batch, in as few deliveries as hold them.
func (e *end) mint(count, atOnce int, payment func(int) (common.Address, protocol.Amount)) uint64 {
	entries := make([]protocol.Entry, count)
	for i := range entries {
		entries[i] = protocol.Entry{Kind: protocol.Deposit, Sender: user, Detail: validBefore.Uint64()}
		entries[i].Recipient, entries[i].Amount = payment(i)
	}
	var gas uint64
	for part := range slices.Chunk(entries, atOnce) {
		e.Wait(60) // The burst cap fills again.
		gas += e.credit(part) * uint64(len(part))
	}
	return each(gas, count)
}

// priceMints gives 2% of a second's mints to new holders and 5% to twenty busy ones. It returns the customers that it has funded.
func (e *end) priceMints(f figures, name string) (customers []keys.Key) {
	for i := range second {
		customers = append(customers, evmtest.Key("customer ", i))
	}
	t := newTraffic()
	for range 2 {
		e.mint(second, deliverySize, func(i int) (common.Address, protocol.Amount) { return customers[i].Address(), 250_000 * protocol.Unit })
	}
	e.mint(second, deliverySize, func(i int) (common.Address, protocol.Amount) { return customers[i].Address(), t.amount() })
	f[name] = e.mint(second, e.perCall(second), func(i int) (common.Address, protocol.Amount) {
		if i%50 == 0 {
			return common.Address(t.bytes(common.AddressLength)), t.amount()
		} else if i%20 == 1 {
			i = 2 + 20*t.IntN(20)
		}
		return customers[i].Address(), t.amount()
	})
	return customers
}

// packedBurns describes calls of burnPacked, each with an order of every owner.
type packedBurns struct {
	chainID int64
	fee     protocol.Amount
	number  func(index int) uint32
	amount  func() protocol.Amount
}

// burn returns the gas for each order, and checks that every owner has paid.
func (e *end) burn(t traffic, owners []keys.Key, atOnce int, calls packedBurns) uint64 {
	var table []byte
	for i := range partners {
		table = append(table, partner(i).Bytes()...)
	}
	var gas uint64
	var feeRecipient common.Address
	if calls.fee != 0 {
		feeRecipient = collector
	}
	for part := range slices.Chunk(owners, atOnce) {
		var orders []byte
		left := map[common.Address]protocol.Amount{}
		for i, owner := range part {
			row, amount, number := t.IntN(partners), calls.amount(), calls.number(i)
			signature := e.sign(owner, minterABI.PackBurnOrderDigest(bindings.IBurnOrdersBurnOrder{
				ChainId: big.NewInt(calls.chainID), Recipient: partner(row), Amount: big.NewInt(int64(amount)),
				Fee: big.NewInt(int64(calls.fee)), FeeRecipient: feeRecipient, Submitter: user, Ref: protocol.Window.Ref(uint64(number)),
			}, bindings.Authorization{ValidBefore: validBefore}))
			signature[32] |= (signature[64] - 27) << 7 // EIP-2098
			orders = binary.BigEndian.AppendUint32(append(protocol.AppendUint40(orders, uint64(amount)), 0, 0, byte(row)), number)
			orders = append(protocol.AppendUint40(protocol.AppendUint40(orders, validBefore.Uint64()), uint64(calls.fee)), signature[:64]...)
			left[owner.Address()] = cmp.Or(left[owner.Address()], e.balance(owner.Address())) - amount - calls.fee
		}
		gas += e.call(e.Bridge, minterABI.PackBurnPacked(big.NewInt(calls.chainID), feeRecipient, user, table, orders, e.nextLink(t.bytes(tagSize*len(part)))))
		for owner, want := range left {
			e.expect(owner, want)
		}
	}
	return each(gas, len(owners))
}

func (e *end) nextLink(tags []byte) bindings.Link {
	link := bindings.Link{Previous: e.link, Id: crypto.Keccak256Hash(e.link[:]), Tags: tags}
	e.link = [24]byte(crypto.Keccak256(common.RightPadBytes(link.Previous[:], 32), link.Id[:]))
	return link
}

func always(number uint32) func(int) uint32 { return func(int) uint32 { return number } }

func (e *end) priceBurns(f figures, name string, customers []keys.Key) {
	t := newTraffic()
	for number := range uint32(2) {
		f[name] = e.burn(t, customers, e.perCall(second/2), packedBurns{chainID: ashgroveID, number: always(1 + number), amount: t.amount})
	}
}

// priceOrders follows priceBurns.
func (e *end) priceOrders(f figures, customers []keys.Key) {
	t, some := newTraffic(), customers[1:1+batchSize]
	e.as(user, tokenABI.PackTransfer(collector, big.NewInt(1)))
	f["burn_with_fee"] = e.burn(t, some, batchSize, packedBurns{chainID: ashgroveID, fee: orderFee, number: always(3), amount: t.small})
	f["burn_onward"] = e.burn(t, some, batchSize, packedBurns{chainID: cedarID, number: always(4), amount: t.small})
	inTurn := func(i int) uint32 { return 3 + uint32(i) }
	f["burn_busy"] = e.burn(t, slices.Repeat(customers[:1], 100), 100, packedBurns{chainID: ashgroveID, number: inTurn, amount: t.amount})
}

// batchOf groups payments by lane, with the next numbers of each lane's series.
func (e *end) batchOf(count int, amount func() protocol.Amount) (batch bindings.Batch) {
	var groups [protocol.Lanes]bindings.Group
	for i := range count {
		size := amount()
		group := &groups[protocol.DefaultLaneLimits.LaneOf(size)]
		group.Payments = protocol.AppendPayment(group.Payments, holder(i), size)
	}
	for lane, group := range groups {
		if len(group.Payments) != 0 {
			group.FirstRef = protocol.Series(text(lane).Bytes()).Ref(e.numbers[lane])
			batch.Groups, e.numbers[lane] = append(batch.Groups, group), e.numbers[lane]+uint64(len(group.Payments)/protocol.PaymentSize)
		}
	}
	batch.Link = e.nextLink(nil)
	return batch
}

func (e *end) priceDeposits(f figures) {
	t := newTraffic()
	e.as(issuer, tokenABI.PackMint(user, big.NewInt(int64(100_000_000*protocol.Unit))))
	for range 3 {
		f["deposit"] = each(e.call(e.Bridge, vaultABI.PackDepositMany(0, e.batchOf(second, t.amount))), second)
		f["deposit_fast"] = each(e.call(e.Bridge, vaultABI.PackDepositFast(0, bridge.PackOffer(offer), e.batchOf(second, t.amount))), second)
	}
}

func (e *end) priceReleases(f figures) {
	t, entries := newTraffic(), make([]protocol.Entry, fullReleases)
	for i := range entries {
		entries[i] = protocol.Entry{Kind: protocol.Burn, Recipient: partner(t.IntN(partners)), Amount: t.amount()}
	}
	e.credit(entries[:deliverySize])
	f["release"] = e.credit(entries)
}

// priceDepositOrders takes the dollars by allowance.
func (e *end) priceDepositOrders(f figures) {
	owners := e.customers(100)
	e.as(user, tokenABI.PackTransfer(collector, big.NewInt(1)))
	for number := range 2 {
		var orders []byte
		for _, owner := range owners {
			e.as(owner.Address(), tokenABI.PackApprove(e.Bridge, big.NewInt(math.MaxInt64)))
			signature := e.sign(owner, vaultABI.PackDepositOrderDigest(bindings.IDepositOrdersDepositOrder{
				Recipient: holder(0), Amount: sentAmount, Ref: numbered(number), Fee: big.NewInt(int64(orderFee)), FeeRecipient: collector,
				Offer: bindings.Offer{FillBy: new(big.Int)},
			}, bindings.Authorization{Owner: owner.Address(), ValidBefore: validBefore}))
			orders = protocol.AppendUint40(protocol.AppendPayment(orders, holder(0), remittance), uint64(orderFee))
			orders = protocol.AppendUint40(append(orders, owner.Address().Bytes()...), validBefore.Uint64())
			orders = slices.Concat(orders, make([]byte, 4+2+5), numbered(number).Bytes(), []byte{0, byte(len(signature)), 0, 0}, signature)
		}
		f["deposit_with_fee"] = each(e.call(e.Bridge, vaultABI.PackDepositPacked(collector, big.NewInt(470_000), orders, e.nextLink(nil))), len(owners))
	}
	e.expect(collector, 1+2*orderFee*protocol.Amount(len(owners)))
}

func (e *end) priceRows(f figures, name string) {
	const count = 200
	var group bindings.Group
	for i := range count {
		group.Payments, group.Texts = protocol.AppendPayment(group.Payments, holder(i), remittance), append(group.Texts, text(1_000+i).Bytes()...)
	}
	batch := bindings.Batch{Groups: []bindings.Group{group}}
	call := minterABI.PackBurnRows(big.NewInt(ashgroveID), batch)
	if e.route.Direction == protocol.Payouts {
		call = vaultABI.PackDepositRows(bindings.Offer{FillBy: new(big.Int)}, batch)
	}
	f[name] = each(e.call(e.Bridge, call), count)
}

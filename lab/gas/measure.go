package main

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	deliverySize = 300
	batchSize    = 500
	few          = 20
	partners     = 20
	// numbers is how many consecutive references the price of a numbered transfer is averaged over.
	numbers = 256

	remittance protocol.Amount = 123_456_789
)

// figures has the gas of each step for one transfer.
type figures map[string]uint64

// measure takes the figures that every setting can give. With everything, it also takes those that need Osaka's prices.
func (s setting) measure(everything bool) (figures, error) {
	f, vault, minter := figures{}, s.usedEnd(protocol.Payouts), s.usedEnd(protocol.Deposits)
	vault.priceSending(f, "deposit")
	minter.priceSending(f, "burn")
	vault.priceDeliveries(f, "release")
	minter.priceDeliveries(f, "mint")
	vault.pricePartners(f)
	if everything {
		minter.priceReturningHolders(f)
		minter.priceSignedBurns(f)
		minter.priceSkips(f)
		minter.priceCashingOut(f)
		vault.priceRefunds(f)
		vault.priceDebts(f)
	}
	return f, cmp.Or(vault.err, minter.err)
}

// usedEnd has filled the slots that are only ever empty once, and given the user tokens to send.
func (s setting) usedEnd(inbound protocol.Direction) *end {
	e := s.newEnd(inbound)
	warmUp := e.entries(20 * protocol.Lanes)
	for i := range warmUp {
		warmUp[i].Recipient = user
	}
	e.deliver(warmUp, threshold)
	e.call(e.Bridge, e.single(text(-1)))
	return e
}

func each(gas uint64, count int) uint64 { return (gas + uint64(count) - 1) / uint64(count) }

func (e *end) priceSending(f figures, name string) {
	f[name], f[name+"_plain"] = e.call(e.Bridge, e.single(text(0))), e.call(e.Bridge, e.single(common.Hash{}))
	var total uint64
	for number := range numbers {
		total += e.call(e.Bridge, e.single(numbered(number)))
	}
	f[name+"_numbered"] = each(total, numbers)

	next := numbers
	batch := func(ref func(int) common.Hash, count int) uint64 {
		next += count
		return each(e.call(e.Bridge, e.batch(ref, next-count, count)), count)
	}
	batch(numbered, few)
	f[name+"_few"], f[name+"_batched"], f[name+"_batched_text"] = batch(numbered, few), batch(numbered, batchSize), batch(text, batchSize)

	owner := e.customers(1)[0]
	e.as(owner.Address(), tokenABI.PackApprove(e.Bridge, math.MaxBig256))
	for number := range 2 {
		f[name+"_sponsored"] = e.call(e.Bridge, e.sponsored(owner, text(number)))
	}
}

// customers returns accounts to which the user has given tokens.
func (e *end) customers(count int) (owners []keys.Key) {
	for i := range count {
		owners = append(owners, evmtest.Key("customer ", i))
		e.as(user, tokenABI.PackTransfer(owners[i].Address(), big.NewInt(int64(3*remittance))))
	}
	return owners
}

func (e *end) priceSignedBurns(f figures) {
	owners := e.customers(batchSize)
	f["burn_signed"] = each(e.call(e.Bridge, e.signedBurns(owners, 1)), batchSize)
	for _, owner := range owners[1:] { // A bad order is passed over, at another price. The first customer has had tokens before.
		e.expect(owner.Address(), 2*remittance)
	}
}

func (e *end) expect(account common.Address, want protocol.Amount) {
	if got := e.balance(account); e.err == nil && got != want {
		e.err = fmt.Errorf("%s holds %s, not %s", account, got, want)
	}
}

// credit returns the gas for each entry of a delivery. A skip or a debt has another price, so everybody must be paid.
func (e *end) credit(entries []protocol.Entry) uint64 {
	due := map[common.Address]protocol.Amount{}
	for _, entry := range entries {
		due[entry.Recipient] += entry.Amount
	}
	for recipient := range due {
		due[recipient] += e.balance(recipient)
	}
	gas := e.deliver(entries, threshold)
	for recipient, want := range due {
		e.expect(recipient, want)
	}
	return each(gas, len(entries))
}

// refused is credit for entries whose recipients the ledger is made to refuse.
func (e *end) refused(entries []protocol.Entry) uint64 {
	for _, entry := range entries {
		e.refuse(entry.Recipient)
	}
	gas := e.deliver(entries, threshold)
	e.expect(entries[0].Recipient, 0)
	return each(gas, len(entries))
}

func (e *end) priceDeliveries(f figures, name string) {
	entries := e.entries(deliverySize)
	f[name+"_new"], f[name+"_existing"] = e.credit(entries), e.credit(entries)
	f[name+"_few"], f[name+"_alone"] = e.credit(entries[:few]), e.credit(entries[:1])
}

// remittances returns entries as an app's batches queue them: in the first lane, and with one header.
func (e *end) remittances(count int) []protocol.Entry {
	entries := e.entries(count)
	for i := range entries {
		entries[i].Sender, entries[i].Amount = entries[0].Sender, remittance
	}
	return entries
}

func (e *end) pricePartners(f figures) {
	entries := e.remittances(partners)
	e.credit(entries)
	f["release_partner"] = e.credit(slices.Repeat(entries, fullReleases/partners))
}

func (e *end) priceReturningHolders(f figures) {
	entries := e.remittances(fullMints)
	for part := range slices.Chunk(entries, deliverySize) {
		e.credit(part)
	}
	for _, entry := range entries {
		e.as(entry.Recipient, tokenABI.PackTransfer(user, sentAmount))
	}
	f["mint_returning"] = e.credit(entries)
}

func (e *end) priceSkips(f figures) {
	entries := e.entries(deliverySize)
	e.refused(entries[:protocol.Lanes])
	f["skip"] = e.refused(entries)
}

func (e *end) priceCashingOut(f figures) {
	e.as(user, tokenABI.PackTransfer(holder(0), big.NewInt(int64(e.balance(user)-remittance))))
	f["burn_all"] = e.call(e.Bridge, e.single(common.Hash{}))
}

func (e *end) priceRefunds(f figures) {
	entries := e.entries(deliverySize)
	e.credit(entries)
	for i := range entries {
		entries[i].Kind, entries[i].Sender, entries[i].Detail = protocol.Refund, holder(-1-i), uint64(1+i)
	}
	f["refund"] = e.credit(entries)
}

func (e *end) priceDebts(f figures) {
	entries := e.entries(deliverySize)
	f["debt_first"], f["debt_later"] = e.refused(entries), e.refused(entries)
	for _, entry := range entries[:2] {
		e.as(issuer, tokenABI.PackUnBlacklist(entry.Recipient))
		f["debt_payment"] = e.call(e.Bridge, vaultABI.PackPayDebt(entry.Recipient))
		e.expect(entry.Recipient, 2*entry.Amount)
	}
}

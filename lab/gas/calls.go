package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// These deliveries nearly fill a transaction: the first with gas, and the second with bytes.
const (
	fullMints    = 1_500
	fullReleases = 18_000
)

var (
	series      = protocol.Series(hashOf("a series").Bytes())
	validBefore = big.NewInt(1_900_000_000)
	sentAmount  = big.NewInt(int64(remittance))
)

func numbered(number int) common.Hash { return series.Ref(uint64(number)) }

func text(number int) common.Hash { return hashOf(fmt.Sprint("invoice ", number)) }

func depositOf(ref common.Hash) bindings.IVaultDeposit {
	return bindings.IVaultDeposit{Recipient: holder(0), Amount: sentAmount, Ref: ref}
}

func burnOf(ref common.Hash) bindings.IMinterBurn {
	return bindings.IMinterBurn{ChainId: big.NewInt(ashgroveID), Recipient: holder(0), Amount: sentAmount, Ref: ref}
}

// single returns the call by which the user sends one transfer out of this end.
func (e *end) single(ref common.Hash) []byte {
	if e.route.Direction == protocol.Payouts {
		return vaultABI.PackDeposit(depositOf(ref))
	}
	return minterABI.PackBurn(burnOf(ref))
}

// batch is single for count transfers, whose references are ref(first) and those after it.
func (e *end) batch(ref func(int) common.Hash, first, count int) []byte {
	var group bindings.Group
	for i := range count {
		group.Payments, group.Texts = protocol.AppendPayment(group.Payments, holder(i), remittance), append(group.Texts, ref(first+i).Bytes()...)
	}
	if _, _, isNumbered := protocol.SplitRef(ref(first)); isNumbered {
		group.FirstRef, group.Texts = ref(first), nil
	}
	if e.route.Direction == protocol.Payouts {
		return vaultABI.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})
	}
	return minterABI.PackBurnMany(big.NewInt(ashgroveID), bindings.Batch{Groups: []bindings.Group{group}})
}

// sponsored returns the call by which the user sends one transfer that its owner has signed.
func (e *end) sponsored(owner keys.Key, ref common.Hash) []byte {
	authorization := bindings.Authorization{Owner: owner.Address(), ValidBefore: validBefore}
	if e.route.Direction == protocol.Payouts {
		authorization.Signature = e.sign(owner, vaultABI.PackDepositDigest(depositOf(ref), authorization))
		return vaultABI.PackDepositFor(depositOf(ref), authorization, nil)
	}
	authorization.Signature = e.sign(owner, minterABI.PackBurnDigest(burnOf(ref), authorization))
	return minterABI.PackBurnFor(burnOf(ref), authorization)
}

// signedBurns returns the call by which the user sends a burn of each owner, with one number of their windows.
func (e *end) signedBurns(owners []keys.Key, number uint32) []byte {
	var orders []byte
	for _, owner := range owners {
		burn, authorization := burnOf(protocol.Window.Ref(uint64(number))), bindings.Authorization{Owner: owner.Address(), ValidBefore: validBefore}
		signature := e.sign(owner, minterABI.PackBurnDigest(burn, authorization))
		signature[32] |= (signature[64] - 27) << 7 // EIP-2098
		orders = protocol.AppendUint40(protocol.AppendPayment(orders, burn.Recipient, remittance), validBefore.Uint64())
		orders = slices.Concat(orders, authorization.Owner[:], binary.BigEndian.AppendUint32(nil, number), signature[:64])
	}
	return minterABI.PackBurnSigned([protocol.Lanes][]byte{orders})
}

// sign signs the digest that a view of the end returns.
func (e *end) sign(key keys.Key, view []byte) []byte {
	digest, err := e.Call(e.Tip().Header, e.Tip().State, ethereum.CallMsg{To: &e.Bridge, Data: view})
	e.err = cmp.Or(e.err, err)
	return evmtest.Sign(common.BytesToHash(digest), key)
}

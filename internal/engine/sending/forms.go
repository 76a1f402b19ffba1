package sending

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Form says which EIP-712 type a sender has signed.
type Form string

// The forms.
const (
	// Plain is Deposit or Burn. Every release of the contracts takes it, and it has no fee, offer, last ledger or submitter.
	Plain Form = ""
	// Full is DepositOrder or BurnOrder.
	Full Form = "full"
	// Packed is a BurnOrder whose owner is zero, which means the key that signed. It has a number of the window, and costs the least gas.
	Packed Form = "packed"
)

var (
	depositType = crypto.Keccak256([]byte(
		"Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"))
	burnType = crypto.Keccak256([]byte(
		"Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"))
	depositOrderType = crypto.Keccak256([]byte("DepositOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint32 lifetime," +
		"bytes32 ref,uint256 fee,address feeRecipient,uint16 fillFeeBps,uint40 fillBy,uint256 validBefore,bytes32 batches)"))
	burnOrderType = crypto.Keccak256([]byte("BurnOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint256 fee," +
		"address feeRecipient,address refundTo,address submitter,bytes32 ref,uint256 validBefore,bytes32 batches)"))
	receiveType = crypto.Keccak256([]byte(
		"ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"))
)

var errSignedRow = reading.Refuse("a payroll's row cannot be a signed order")

// validateIn refuses an authorization that says anything which its form does not sign.
func (a Authorization) validateIn(network protocol.Network, route protocol.Route) error {
	if err := a.Order.validateIn(network, route); err != nil {
		return err
	}
	isFor := func(r protocol.Route) bool { return slices.Contains(r.End(a.Direction.Source()).Ends(), a.Bridge) }
	switch last, _ := network.Route(a.Onward); {
	case !isFor(route) && slices.ContainsFunc(network, isFor):
		return reading.Refuse("the order is signed for the route %s, so submit it there", network[slices.IndexFunc(network, isFor)].Name)
	case a.IsRow:
		return errSignedRow
	case a.Form != Plain && a.Form != Full && a.Form != Packed:
		return reading.Refuse("the form is %.20q, and must be %s, %s or left out", a.Form, Full, Packed)
	case a.Form == Plain && a.feature() != "":
		return reading.Refuse("the order uses %s, so it must have the form %s", a.feature(), Full)
	case a.Form == Packed && !a.suitsPacking():
		return reading.Refuse("a packed order is a burn with a number of the series %s, and has no refund address", transfer.WindowSeries)
	case a.Onward != "" && a.LastChain != last.Brindle.ChainID || a.Onward == "" && a.LastChain != 0:
		return reading.Refuse("the last chain ID, %d, is not that of the ledger which the order names", a.LastChain)
	case a.Fast != (a.FillBy != 0) || a.FillBy >= 1<<40:
		return reading.Refuse("a fast deposit, and no other order, has a time by which to fill it")
	case a.Fast && (a.FillFeeBps == 0 || a.Lifetime == 0):
		return reading.Refuse("a signed fast deposit must state its filler's fee, and its lifetime of 26 hours")
	}
	return nil
}

// suitsPacking reports whether the order is a burn with a number of its window, whose values fit a compact form.
func (a Authorization) suitsPacking() bool {
	number, isInWindow := a.windowNumber()
	return isInWindow && number <= math.MaxUint32 && a.ValidBefore < 1<<40 && !a.namesOldBatches() && a.RefundTo == common.Address{}
}

func (c *Client) digest(a Authorization) common.Hash { return a.Digest(c.Deployment) }

// Digest is the EIP-712 hash of an authorization. It is computed locally, so that a malicious node cannot trick the
// key into signing a different order.
func (a Authorization) Digest(d protocol.Deployment) common.Hash {
	owner, amount, fee, ref := a.From[:], wordOf(uint64(a.Amount)), wordOf(uint64(a.Fee)), a.Ref().Bytes()
	lifetime := wordOf(uint64(a.Lifetime / time.Second))
	if a.Form == Packed {
		owner = nil
	}
	var fields [][]byte
	switch isDeposit := a.Direction == protocol.Deposits; {
	case isDeposit && a.Form == Plain:
		fields = [][]byte{depositType, owner, a.To[:], amount, lifetime, ref}
	case isDeposit:
		fields = [][]byte{depositOrderType, owner, wordOf(d.Brindle.ChainID), a.To[:], amount, lifetime, ref, fee, a.FeeTo[:], wordOf(uint64(a.FillFeeBps)), wordOf(a.FillBy)}
	case a.Form == Plain:
		fields = [][]byte{burnType, owner, wordOf(d.Ashgrove.ChainID), a.To[:], amount, ref}
	default:
		fields = [][]byte{burnOrderType, owner, a.paidOn(d).Bytes(), a.To[:], amount, fee, a.FeeTo[:], a.RefundTo[:], a.Submitter[:], ref}
	}
	return d.End(a.Direction.Source()).TypedDigest(a.Bridge, hashWords(append(fields, wordOf(a.ValidBefore), a.Batches[:])...))
}

// paidOn returns the chain ID of the ledger on which a burn's recipient is paid.
func (a Authorization) paidOn(d protocol.Deployment) *big.Int {
	return reading.BigOf(cmp.Or(a.LastChain, d.Ashgrove.ChainID))
}

// authorizedStep returns the call that makes one order. A packed one has none, and gets that of its full form.
func (c *Client) authorizedStep(a Authorization) (next step) {
	if ReferenceOf(a.Order).IsNumbered() {
		next.spare = tariff.RunOfNumbers
	}
	authorization := bindings.Authorization{Owner: a.From, ValidBefore: reading.BigOf(a.ValidBefore), Batches: a.Batches, Signature: a.Signature}
	deposit, fee := a.asDeposit(), reading.BigOf(uint64(a.Fee))
	switch isDeposit := a.Direction == protocol.Deposits; {
	case isDeposit && a.Form == Plain:
		next.Data = bridge.Endpoint.PackDepositFor(deposit, authorization, a.TokenSignature)
	case isDeposit:
		next.Data = bridge.Endpoint.PackDepositOrder(bindings.IDepositOrdersDepositOrder{
			Recipient: a.To, Amount: deposit.Amount, Lifetime: deposit.Lifetime, Ref: deposit.Ref, Fee: fee, FeeRecipient: a.FeeTo,
			Offer: bridge.PackOffer(protocol.Offer{FeeBps: a.FillFeeBps, FillBy: a.FillBy}),
		}, authorization, a.TokenSignature)
	case a.Form == Plain:
		next.Data = bridge.Minter.PackBurnFor(a.asBurn(c.Deployment), authorization)
	default:
		next.Data = bridge.Minter.PackBurnOrder(bindings.IBurnOrdersBurnOrder{
			ChainId: a.paidOn(c.Deployment), Recipient: a.To, Amount: deposit.Amount, Fee: fee, FeeRecipient: a.FeeTo,
			RefundTo: a.RefundTo, Submitter: a.Submitter, Ref: deposit.Ref,
		}, authorization)
	}
	return next
}

// signForToken signs the EIP-3009 transfer of a deposit: to the Escrow, or with its fee to the Vault. Its nonce ties it to that one authorization.
func (c *Client) signForToken(domain []byte, account SmartAccount, a Authorization) ([]byte, error) {
	to := a.Bridge
	if a.Form == Plain {
		to = c.Deployment.Ashgrove.Custodian
	}
	message := hashWords(receiveType, a.From[:], to[:], wordOf(uint64(a.taken())), nil, wordOf(a.ValidBefore), c.digest(a).Bytes())
	signature, err := account.sign(crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, message[:]))
	if err != nil {
		return nil, fmt.Errorf("sign the token's transfer: %w", err)
	}
	return signature, nil
}

func wordOf(n uint64) []byte { return reading.BigOf(n).Bytes() }

// hashWords is Solidity's keccak256(abi.encode(...)) for values of fixed size.
func hashWords(values ...[]byte) common.Hash {
	words := make([]byte, len(values)*common.HashLength)
	for i, value := range values {
		copy(words[(i+1)*common.HashLength-len(value):], value)
	}
	return crypto.Keccak256Hash(words)
}

package sending

import (
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Call is a call of a contract. Value is in wei.
type Call struct {
	To    common.Address
	Value *big.Int
	Data  []byte
}

// SmartAccount is a contract that holds money, such as a Safe. Pass it to this package wherever a Key is asked for.
// An EIP-7702 account does not need one, because its own key can still send transactions.
type SmartAccount struct {
	Account common.Address
	// Key sends the account's transactions, and pays for their gas.
	reading.Key
	// Execute returns the call by which Key makes the account perform a call. That must revert if the inner call does.
	// It is called again for each retry. Authorize does not need it.
	Execute func(context.Context, Call) (Call, error)
	// SignDigest returns a signature that the account's ERC-1271 isValidSignature accepts. Only Authorize needs it,
	// and only if the account does not accept Key's plain signature.
	SignDigest func(common.Hash) ([]byte, error)
}

// Address is that of the account, and not that of its Key.
func (a SmartAccount) Address() common.Address { return a.Account }

func (a SmartAccount) smartAccount() SmartAccount { return a }

// accountOf treats an ordinary key as an account that executes its own calls.
func accountOf(key reading.Key) SmartAccount {
	if smart, ok := key.(interface{ smartAccount() SmartAccount }); ok {
		return smart.smartAccount()
	}
	return SmartAccount{Account: key.Address(), Key: key, Execute: func(_ context.Context, call Call) (Call, error) { return call, nil }}
}

// isKey reports whether the account's address is that of its Key.
func (a SmartAccount) isKey() bool { return a.Key != nil && a.Key.Address() == a.Account }

// checkOwnAddress refuses a contract's payment to its own address, unless that has code on the destination. No key controls
// it, so nobody could spend the money. The caller is the sender or its sponsor. If the result is not settled, a later block can change it.
func (c *Client) checkOwnAddress(ctx context.Context, source *reading.View, caller SmartAccount, from common.Address, orders ...Order) (settled bool, _ error) {
	isSender := caller.Account == from
	if isSender && caller.isKey() || !slices.ContainsFunc(orders, func(o Order) bool { return o.To == from }) {
		return true, nil
	}
	code, err := source.Nodes.Code(ctx, from, source.Head.Hash)
	if err != nil {
		return false, err
	}
	// SECURITY: a node that lags shows no code, so a SmartAccount is taken at its word. A sponsor's simulation fails at such a block.
	if _, isDelegated := types.ParseDelegation(code); isDelegated && !(isSender && source.IsAlone) || len(code) == 0 && !isSender {
		return isDelegated, nil
	}
	paidOn := c.Destination(orders[0].Direction)
	if orders[0].Onward != "" {
		last, err := c.On(orders[0].Onward)
		if err != nil {
			return false, reading.Refuse("%s is a contract that pays its own address, and %w", from, err)
		}
		paidOn = last.Ledgers[protocol.Brindle]
	}
	destination, err := paidOn.LookAnyway(ctx)
	if err != nil {
		return false, err
	}
	if destination.IsAlone { // No contract checks this again.
		return false, destination.Behind
	}
	if code, err = destination.Nodes.Code(ctx, from, destination.Head.Hash); err != nil || len(code) > 0 {
		return err == nil, err
	}
	refusal := refuseAt(destination, "%s is a contract, and has no code on %s, so nobody may be able to spend what it got; name another recipient", from, destination.Title)
	return false, reading.Doubted(refusal, destination.Behind)
}

func (a SmartAccount) sign(digest common.Hash) ([]byte, error) {
	if a.SignDigest != nil {
		return a.SignDigest(digest)
	}
	raw, err := a.Sign(digest)
	signature := protocol.NewSignature(raw)
	return signature[:], err
}

package client

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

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
	Key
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
func accountOf(key Key) SmartAccount {
	if smart, ok := key.(interface{ smartAccount() SmartAccount }); ok {
		return smart.smartAccount()
	}
	return SmartAccount{Account: key.Address(), Key: key, Execute: func(_ context.Context, call Call) (Call, error) { return call, nil }}
}

func (a SmartAccount) sign(digest common.Hash) ([]byte, error) {
	if a.SignDigest != nil {
		return a.SignDigest(digest)
	}
	raw, err := a.Sign(digest)
	signature := protocol.NewSignature(raw)
	return signature[:], err
}

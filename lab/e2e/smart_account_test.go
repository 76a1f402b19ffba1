package e2e

import (
	"context"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// Every way of sending works for a contract account, and for an EIP-7702 account whose delegate rejects its key's signatures.
func TestSmartAccountsUseEveryWay(t *testing.T) {
	withoutCLI := ways[:len(ways)-1] // The command line holds only a key.
	w, payers := newPayers(t, slices.Concat(ways, withoutCLI))
	delegate := w.deployAccount(network.WalletKey(1))
	for _, p := range payers[:len(ways)] {
		p.delegateTo(delegate)
	}
	for _, p := range payers[len(ways):] {
		owner := p.key
		p.contract = w.deployAccount(p.wallet)
		p.key = client.SmartAccount{
			Account: p.contract, Key: owner,
			Execute: func(_ context.Context, call client.Call) (client.Call, error) {
				return client.Call{To: p.contract, Value: call.Value, Data: append(call.To.Bytes(), call.Data...)}, nil
			},
			SignDigest: func(digest common.Hash) ([]byte, error) {
				raw, err := owner.Sign(digest)
				signature := protocol.NewSignature(raw)
				return append(signature[:], 0), err
			},
		}
		w.issuerCalls(token.PackMint(p.contract, big.NewInt(int64(1_000*dollar))))
	}

	for _, direction := range protocol.Directions {
		each(payers, func(p *payer) {
			p.choose(direction)
			if p.first.path == "gasless" && p.contract == (common.Address{}) {
				p.approve() // The token will not take this account's signature, and a sponsor cannot approve for it.
			}
			p.pay()
			p.retry(way{"go", "single"}, way{"ts", "gasless"})
			p.expectPaidOnce()
		})
	}

	// The stand-in dollar accepts a key's signature whatever its account's code says, and USDC does not.
	for _, p := range payers[:len(ways)] {
		signed := slices.ContainsFunc(w.tokenLogs(protocol.Ashgrove), func(log types.Log) bool {
			used, err := token.UnpackAuthorizationUsedEvent(&log)
			return err == nil && used.Authorizer == p.key.Address()
		})
		if signed {
			t.Errorf("%v relied on the token accepting a delegated account's signature", p.first)
		}
	}
}

// accountCode is a smart account. A call by its owner is an address and the calldata to send there. Any other call is
// taken for ERC-1271's isValidSignature, which accepts the owner's signature if it is followed by one more byte.
func accountCode(owner common.Address) []byte {
	const digest, length, r, s, v = 4, 68, 100, 132, 164 // offsets in the calldata
	load := func(p *program.Program, offset int) *program.Program { return p.Push(offset).Op(vm.CALLDATALOAD) }
	p := program.New()
	jumpIf := func(body func()) { // It skips the body if the top of the stack is not zero.
		p.Op(vm.PUSH2, 0, 0, vm.JUMPI)
		target := p.Size() - 2
		body()
		_, end := p.Jumpdest()
		p.Bytes()[target] = byte(end)
	}

	p.Push(owner).Op(vm.CALLER, vm.EQ)
	jumpIf(func() {
		load(p, digest).Push(0).Op(vm.MSTORE)
		load(p, v).Push(248).Op(vm.SHR).Push(32).Op(vm.MSTORE)
		load(p, r).Push(64).Op(vm.MSTORE)
		load(p, s).Push(96).Op(vm.MSTORE)
		p.StaticCall(nil, 1, 0, 128, 0, 32).Op(vm.POP) // ecrecover
		p.Push(0).Op(vm.MLOAD).Push(owner).Op(vm.EQ)
		load(p, length).Push(66).Op(vm.EQ, vm.AND)
		p.Push(0x1626ba7e).Op(vm.MUL).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32)
	})
	p.Op(vm.CALLDATASIZE).Push(0).Push(0).Op(vm.CALLDATACOPY)
	p.Push(0).Push(0).Push(20).Op(vm.CALLDATASIZE, vm.SUB).Push(20).Op(vm.CALLVALUE)
	load(p, 0).Push(96).Op(vm.SHR, vm.GAS, vm.CALL)
	jumpIf(func() { p.Push(0).Push(0).Op(vm.REVERT) })
	return p.Bytes()
}

// deployAccount creates a wallet's smart account, at the same address on both ledgers.
func (w *world) deployAccount(wallet string) (account common.Address) {
	creation := program.New().ReturnViaCodeCopy(accountCode(w.key(wallet).Address())).Bytes()
	for _, side := range protocol.Sides {
		sender := bind.NewKeyedTransactor(w.privateKey(wallet), new(big.Int).SetUint64(deployed.End(side).ChainID))
		address, tx, err := bind.DeployContract(sender, creation, w.node(side), nil)
		w.must(err)
		w.awaitSuccess(side, tx)
		account = address
	}
	return account
}

// delegateTo gives the payer's account code on both ledgers, by EIP-7702.
func (p *payer) delegateTo(delegate common.Address) {
	key := p.privateKey(p.wallet)
	for _, side := range protocol.Sides {
		chainID := uint256.NewInt(deployed.End(side).ChainID)
		delegation, err := types.SignSetCode(key, types.SetCodeAuthorization{ChainID: *chainID, Address: delegate, Nonce: 1})
		p.must(err)
		tx := types.MustSignNewTx(key, types.LatestSignerForChainID(chainID.ToBig()), &types.SetCodeTx{
			ChainID: chainID, GasTipCap: uint256.NewInt(1e9), GasFeeCap: uint256.NewInt(1e10), Gas: 500_000,
			AuthList: []types.SetCodeAuthorization{delegation},
		})
		p.must(p.node(side).SendTransaction(p.ctx, tx))
		p.awaitSuccess(side, tx)
	}
}

func (w *world) awaitSuccess(side protocol.Side, tx *types.Transaction) {
	networktest.Eventually(w.t, func() error {
		receipt, err := w.node(side).TransactionReceipt(w.ctx, tx.Hash())
		if err == nil && receipt.Status != types.ReceiptStatusSuccessful {
			w.t.Fatalf("transaction %s failed", tx.Hash())
		}
		return err
	})
}

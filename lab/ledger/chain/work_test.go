package chain

import (
	"encoding/binary"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/statedir"
)

// times writes a slot and a log, and then repeats a body that finds a counter on the stack.
func times(n int, body func(*program.Program)) []byte {
	p, loop := program.New().Sstore(0, 1).Push0().Push0().Op(vm.LOG0).Push(n).Jumpdest()
	body(p)
	return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI).Bytes()
}

// On Ethereum, each of these transactions would have gas to spare.
func TestTransactionThatUsesUpItsWorkFailsAndPaysOnEveryNode(t *testing.T) {
	t.Parallel()
	const gas = 200_000_000
	key, target, blake := must.Get(crypto.GenerateKey()), common.Address{0xc0}, common.Address{19: 9}
	sender, funds := crypto.PubkeyToAddress(key.PublicKey), big.NewInt(9*params.Ether)
	rounds := func(n uint32) []byte { return append(binary.BigEndian.AppendUint32(nil, n), make([]byte, 209)...) }
	stores := func(n int) []byte { return times(n, func(p *program.Program) { p.Op(vm.DUP1, vm.DUP1, vm.TSTORE) }) }
	for name, c := range map[string]struct {
		to         *common.Address
		code, data []byte
		fits       bool
	}{
		"one call of a precompile": {to: &blake, data: rounds(190_000_000)},
		"a creation":               {data: stores(210_000)},
		"transient storage":        {to: &target, code: stores(210_000)},
		"less of it":               {to: &target, code: stores(150_000), fits: true},
		"cold slots":               {to: &target, code: times(41_000, func(p *program.Program) { p.Op(vm.DUP1, vm.SLOAD, vm.POP) })},
		"cold accounts":            {to: &target, code: times(41_000, func(p *program.Program) { p.Op(vm.DUP1, vm.BALANCE, vm.POP) })},
		"hashes":                   {to: &target, code: times(300, func(p *program.Program) { p.Push(1<<20).Push0().Op(vm.KECCAK256, vm.POP) })},
		"a static call that may fail": {to: &target, code: times(1, func(p *program.Program) {
			p.Mstore(rounds(11_000_000), 0).StaticCall(nil, blake, 0, 213, 0, 0).Op(vm.POP)
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genesis := filepath.Join(t.TempDir(), "genesis")
			must.Get(statedir.Write(genesis, maps.All(types.GenesisAlloc{sender: {Balance: funds}, target: {Code: c.code}})))
			open := func() *Chain {
				chain := must.Get(Open(Config{DataDir: t.TempDir(), GenesisDir: genesis, ChainID: 1, GasLimit: 10 * gas, CacheMiB: 16}))
				t.Cleanup(func() { must.NoError(t, chain.Close()) })
				return chain
			}
			leader, follower := open(), open()
			sign := func(nonce uint64, to *common.Address, data []byte) *types.Transaction {
				return types.MustSignNewTx(key, leader.signer, &types.LegacyTx{
					Nonce: nonce, To: to, Data: data, Gas: gas, GasPrice: big.NewInt(params.GWei), Value: common.Big1,
				})
			}
			// The last transaction writes a slot and calls a precompile, which shows that the EVM is left as it was.
			ordinary := program.New().Sstore(0, 1).Mstore(rounds(1), 0).StaticCall(nil, blake, 0, 213, 0, 0).Push0().Push(63).Push(1).Op(vm.SWAP1, vm.RETURNDATACOPY)
			draft := must.Get(leader.Draft(leader.Head(), 1, 1))
			draft.Fill([]*types.Transaction{sign(0, &sender, nil), sign(1, c.to, c.data), sign(2, nil, ordinary.Bytes())}, time.Time{})
			block := must.Get(draft.Seal())

			header := block.Header()
			header.Root = follower.Head().Root
			for _, forged := range []*types.Block{block.WithSeal(header), block.WithBody(types.Body{Transactions: block.Transactions()[:1]})} {
				if follower.Import(follower.Head(), []*types.Block{forged}) == nil {
					t.Fatal("the follower took a forged block")
				}
			}
			must.NoError(t, follower.Import(follower.Head(), []*types.Block{block}))
			must.NoError(t, follower.SetHead(block))
			receipts, world := follower.blocks.GetReceiptsByHash(block.Hash()), must.Get(follower.blocks.State())
			var (
				succeeded []bool
				spent     uint64
			)
			for _, receipt := range receipts {
				succeeded, spent = append(succeeded, receipt.Status == types.ReceiptStatusSuccessful), spent+receipt.GasUsed*params.GWei
			}
			if !slices.Equal(succeeded, []bool{true, c.fits, true}) {
				t.Fatalf("whether each succeeded: %v", succeeded)
			}
			if c.fits {
				return
			}
			if receipts[1].GasUsed != gas || world.GetBalance(sender).Uint64() != funds.Uint64()-spent-1 {
				t.Errorf("it used %d gas, and left its sender %s", receipts[1].GasUsed, world.GetBalance(sender))
			}
			if len(receipts[1].Logs) > 0 || world.GetState(target, common.Hash{}) != (common.Hash{}) {
				t.Error("some of what it did remains")
			}
		})
	}
}

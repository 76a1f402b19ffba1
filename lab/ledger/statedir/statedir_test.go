package statedir

import (
	"maps"
	"math/big"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

func gethRoot(alloc types.GenesisAlloc) common.Hash {
	alloc = maps.Clone(alloc)
	maps.Copy(alloc, SystemContracts)
	return (&core.Genesis{Config: params.AllDevChainProtocolChanges, Alloc: alloc}).ToBlock().Root()
}

func TestRootsAreGoEthereums(t *testing.T) {
	token := types.Account{Code: []byte{1}, Nonce: 1, Storage: map[common.Hash]common.Hash{{9}: {}}}
	alloc := types.GenesisAlloc{{0xff}: token}
	for i := range int64(300) {
		n := big.NewInt(i + 1)
		alloc[common.BigToAddress(n)], token.Storage[common.BigToHash(n)] = types.Account{Balance: n}, common.BigToHash(n)
	}
	base := filepath.Join(t.TempDir(), "base")
	if root, err := Write(base, maps.All(alloc)); err != nil || root != gethRoot(alloc) {
		t.Fatalf("wrote %s, want %s: %v", root, gethRoot(alloc), err)
	}

	token.Storage[common.Hash{7}] = common.Hash{8}
	_, err := Extend(base, base+"2", types.GenesisAlloc{{0xff}: {Storage: map[common.Hash]common.Hash{{7}: {8}}}})
	if root, _ := Root(base + "2"); err != nil || root != gethRoot(alloc) {
		t.Errorf("extended to %s, want %s: %v", root, gethRoot(alloc), err)
	}
}

func TestFailedWriteLeavesNothing(t *testing.T) {
	parent := t.TempDir()
	_, err := Write(filepath.Join(parent, "state"), func(yield func(common.Address, types.Account) bool) {
		_ = yield(common.Address{1}, types.Account{Nonce: 1}) && yield(common.Address{1}, types.Account{Nonce: 2})
	})
	if left, _ := filepath.Glob(filepath.Join(parent, "*")); err == nil || len(left) > 0 {
		t.Errorf("error %v, and left %v", err, left)
	}
}

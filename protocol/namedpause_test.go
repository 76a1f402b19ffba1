package protocol

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestANamedShortfallIsRoundedUpByLessThanOnePercent(t *testing.T) {
	for bits := range uint(257) {
		for _, offset := range []int64{-1, 0, 1, 255} {
			short := new(big.Int).Lsh(common.Big1, bits)
			short.Add(short, big.NewInt(offset))
			n := NamePause(1<<40-1, 7, common.Hash{9}).Accepting(Damage{Shortfall: short, Audited: true, Epoch: 3})
			over := new(big.Int).Sub(n.Shortfall(), short)
			if over.Sign() < 0 || over.Lsh(over, 7).Cmp(short) > 0 {
				t.Errorf("%s is named as %s", short, n.Shortfall())
			}
			if n.PausedAt() != 1<<40-1 || n.ResumedAt() != 7 || !n.BeganIn(common.Hash{9}) || !n.AuditedIn(3) || n.AuditedIn(2) {
				t.Fatalf("the word is %x", n)
			}
		}
	}
}

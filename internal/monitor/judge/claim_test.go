package judge

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestACursorWithTheLargestCountIsJudgedLikeAnyOther(t *testing.T) {
	claim := Claim{End: protocol.Position{Count: math.MaxUint64, Hash: common.Hash{1}}}
	if got, err := claim.judge(Source{}, nil, 0); got != undecided || err != nil {
		t.Fatalf("verdict %d, %v", got, err)
	}
}

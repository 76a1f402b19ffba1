package protocol_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"trestle.example/trestle/protocol"
)

func TestAmountsAreExact(t *testing.T) {
	for text, want := range map[string]protocol.Amount{
		"0": 0, "1": 1_000_000, "12.50": 12_500_000, "0.000001": 1, "0.1000000000": 100_000, "007": 7_000_000,
	} {
		if got, err := protocol.ParseAmount(text); err != nil || got != want {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "-1", "+1", "1.", ".5", "1e3", "1,000", " 1", "0.0000001", "18446744073710", "1\n"} {
		if got, err := protocol.ParseAmount(text); err == nil {
			t.Errorf("%q was taken for %s", text, got)
		}
	}
}

func FuzzAmountSurvivesItsText(f *testing.F) {
	f.Add("12.50")
	f.Add("100")
	f.Fuzz(func(t *testing.T, text string) {
		amount, err := protocol.ParseAmount(text)
		if err != nil {
			return
		}
		if again, err := protocol.ParseAmount(amount.String()); err != nil || again != amount {
			t.Fatalf("%q is %d, prints as %s, and reads back as %d, %v", text, amount, amount, again, err)
		}
	})
}

func FuzzSegmentsSurvivePacking(f *testing.F) {
	burn, refund := protocol.Entry{Kind: protocol.Burn, Recipient: common.Address{1}, Amount: 5}, protocol.Entry{Kind: protocol.Refund, Detail: 7}
	f.Add(protocol.AppendSegments(nil, []protocol.Entry{burn, burn, refund, burn}, nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, packed []byte) {
		entries, err := protocol.UnpackSegments(packed, nil)
		if err != nil || len(entries) == 0 {
			return
		}
		table := new(protocol.Table)
		releases := protocol.AppendSegments(nil, entries, table)
		if again, err := protocol.UnpackSegments(releases, table.Bytes()); err != nil || !slices.Equal(again, entries) {
			t.Fatalf("%v comes back as %v: %v", entries, again, err)
		}
		if count, err := protocol.CountItems(releases, protocol.ReleaseSize); err != nil || count != len(entries) {
			t.Fatalf("%d entries were counted as %d: %v", len(entries), count, err)
		}
	})
}

// The digest is written out by hand, so it is checked against go-ethereum's general EIP-712 encoder.
// That the contracts agree with it is shown by every delivery in the end-to-end tests.
func TestDigestIsEIP712(t *testing.T) {
	route := protocol.Leg{Destination: protocol.End{ChainID: 7_002, Inbox: common.Address{0xb}}}
	checkpoint := route.Origin()
	var lanes []any
	for lane := range checkpoint {
		checkpoint[lane].Count = uint64(100 + lane)
		lanes = append(lanes, map[string]any{"count": fmt.Sprint(100 + lane), "hash": checkpoint[lane].Hash.Hex()})
	}
	want, _, err := apitypes.TypedDataAndHash(apitypes.TypedData{
		Types: apitypes.Types{
			"EIP712Domain": {
				{Name: "name", Type: "string"}, {Name: "version", Type: "string"},
				{Name: "chainId", Type: "uint256"}, {Name: "verifyingContract", Type: "address"},
			},
			"Checkpoint": {{Name: "epoch", Type: "uint64"}, {Name: "lanes", Type: "Position[]"}},
			"Position":   {{Name: "count", Type: "uint64"}, {Name: "hash", Type: "bytes32"}},
		},
		PrimaryType: "Checkpoint",
		Domain: apitypes.TypedDataDomain{
			Name: "Trestle", Version: "1", ChainId: (*math.HexOrDecimal256)(big.NewInt(7_002)),
			VerifyingContract: route.Destination.Inbox.Hex(),
		},
		Message: apitypes.TypedDataMessage{"epoch": "3", "lanes": lanes},
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := route.Digest(3, checkpoint); got != common.Hash(want) {
		t.Fatalf("the digest is %s, want %x", got, want)
	}
}

func TestNewConfirmationsApplyOnlyToLaterBlocks(t *testing.T) {
	const changedAt = 20
	for _, change := range [][2]uint64{{8, 8}, {8, 3}, {3, 8}, {1, 9}, {9, 1}} {
		rule := protocol.Confirmations{Previous: [3]uint64{change[0]}, Current: [3]uint64{change[1]}, ChangedAt: changedAt}
		for height := uint64(1); height < 50; height++ {
			// The final blocks are the longest prefix in which each has its own confirmations.
			var want uint64
			for want < height && height-want >= change[min(want/changedAt, 1)] {
				want++
			}
			if got := rule.FinalBlock(0, height); got != want || rule.FinalAt(0, want+1) <= height || want > 0 && rule.FinalAt(0, want) > height {
				t.Errorf("from %d to %d confirmations, block %d is final at height %d; want %d", change[0], change[1], got, height, want)
			}
		}
	}
}

func TestSignersWhoseTagsDifferShareARecentBlock(t *testing.T) {
	for earlier := uint64(8_000); earlier < 8_300; earlier++ {
		for _, gap := range []uint64{1, 2, 3, 31, 32, 33, 500, 4_096} {
			later := protocol.SharedBlocks(earlier + gap)
			if !slices.ContainsFunc(protocol.SharedBlocks(earlier), func(block uint64) bool { return block+2*gap > earlier && slices.Contains(later, block) }) {
				t.Fatalf("%v and %v share no recent block", protocol.SharedBlocks(earlier), later)
			}
		}
	}
}

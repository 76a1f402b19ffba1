package phases

import (
	"io"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/protocol"
)

// Block 2 has 100 deposits, and block 3 makes them final in second 10. Those of block 3 are never delivered.
func TestAWaveIsTimedFromTheFirstNodeThatHasItsFinalBlock(t *testing.T) {
	at := func(seconds float64) time.Time { return time.Unix(1e9, int64(seconds*1e9)) }
	r := &Record{usage: map[string][]sample{"signer-1": {
		{at: at(9)}, {at: at(9.5), user: 7, isOnDisk: true}, {at: at(10.5), user: 8, isRunning: true}, {at: at(11.5), user: 8}, {at: at(13), user: 20, isOnDisk: true},
	}}}
	r.ledgers[protocol.Ashgrove] = ledger{
		finality: protocol.Confirmations{Current: [protocol.Lanes]uint64{2, 2, 2}},
		blocks:   map[uint64]block{1: {sent: 5}, 2: {sent: 105}, 3: {sent: 205}},
		heads:    map[string][]rise{"quick": {{1, at(0)}, {3, at(10)}, {4, at(22)}}, "slow": {{1, at(0)}, {4, at(10.5)}}},
		signed:   map[string][]rise{"signer-1": {{5, at(0)}, {105, at(10.75)}, {205, at(23)}}},
	}
	r.ledgers[protocol.Brindle] = ledger{
		blocks: map[uint64]block{7: {delivered: 5}, 8: {delivered: 65}, 9: {delivered: 100}, 10: {delivered: 110}},
		heads:  map[string][]rise{"only": {{7, at(10)}, {8, at(11)}, {9, at(12)}, {10, at(14)}}},
	}
	var out strings.Builder
	if err := r.Print(&out); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"| 1 waves of deposits: nodes have the block | 0.00 (0.00) | 0.00 (0.00) | 0.50 (0.50) | 0.50 (0.50) | slow, 100% |",
		"| signers have signed | 0.75 (0.75) |",
		"| transfers are delivered | 1.00 (1.00) | 1.00 (1.00) | 2.00 (2.00) | 4.00 (4.00) | |",
		"| signer | 50% | 0% | 50% | 0.50 | 0.00 | 0.00 |",
	} {
		if !strings.Contains(out.String(), row) {
			t.Errorf("the row %q is missing from:\n%s", row, &out)
		}
	}
	if new(Record).Print(io.Discard) == nil {
		t.Error("a record without traffic gives a table")
	}
}

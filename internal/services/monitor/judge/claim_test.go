package judge

import (
	"errors"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestACursorWithTheLargestCountIsJudgedLikeAnyOther(t *testing.T) {
	claim := Claim{End: protocol.Position{Count: math.MaxUint64, Hash: common.Hash{1}}}
	if got, err := claim.judge(Source{}, nil, 0); got != undecided || err != nil {
		t.Fatalf("verdict %d, %v", got, err)
	}
}

// A process can freeze between reading the clock and reading a claim. A source block from that time must not accuse
// the claim, so a claim has no date until Stamp is called, and keeps the first date that it gets.
func TestAClaimIsDatedOnlyByAClockReadAfterIt(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	verifier := NewDeliveryVerifier(protocol.Brindle, time.Second)
	accusedAt := func(after time.Duration) bool {
		result, _ := verifier.Verify(Source{Head: Block{Time: start.Add(after)}}, noLogs{})
		return len(result.Findings) > 0
	}
	verifier.Stamp(start)
	verifier.Observe(State{Cursors: [protocol.Lanes]Tally{{Position: protocol.Position{Count: 1}}}})
	if accusedAt(50 * time.Second) {
		t.Fatal("a claim without a date was accused")
	}
	if !verifier.Stamp(start.Add(time.Minute)) || accusedAt(61*time.Second) {
		t.Fatal("the claim was not dated by the first clock after it")
	}
	if verifier.Stamp(start.Add(time.Hour)) || !accusedAt(62*time.Second) {
		t.Fatal("the claim did not keep its date")
	}
}

type noLogs struct{}

func (noLogs) Locate(int, uint64) (Location, error)  { return Location{}, errors.New("pruned") }
func (noLogs) Hash(int, uint64) (common.Hash, error) { return common.Hash{}, errors.New("too large") }

// A thief first makes more deliveries inside an unreadable block than the queue holds. It then moves the cursor every
// second beyond the source's end, while the source's newest block is always 3 s old.
func TestClaimsThatCannotBeLookedUpDoNotCrowdOutLaterOnes(t *testing.T) {
	const queued = 4 * maxPending
	var source Source
	source.Tip[0] = Tally{protocol.Position{Count: queued, Hash: common.Hash{1}}, big.NewInt(queued), 1}
	source.Final = source.Tip
	verifier, now := NewDeliveryVerifier(protocol.Brindle, time.Second), time.Unix(1_800_000_000, 0)
	for count := uint64(1); count < queued+20; count += 2 {
		var state State
		state.Cursors[0] = Tally{protocol.Position{Count: count, Hash: common.Hash{2}}, new(big.Int).SetUint64(count), 1}
		verifier.Observe(state)
		verifier.Stamp(now)
		source.Head.Time, now = now.Add(-3*time.Second), now.Add(time.Second)
		if result, _ := verifier.Verify(source, noLogs{}); len(result.Findings) > 0 {
			return
		}
	}
	t.Fatal("the thief was never convicted")
}

// A repair counts entries that were already paid into the cursor's value, although they lie ahead of its count.
func TestValueIsComparedAfterARepairOnlyOnceTheSumsHaveMet(t *testing.T) {
	verifier := NewDeliveryVerifier(protocol.Brindle, time.Second)
	tally := func(count uint64, value int64) Tally {
		return Tally{protocol.Position{Count: count, Hash: common.Hash{byte(count)}}, big.NewInt(value), 1}
	}
	for _, step := range []struct {
		cursor, final Tally
		forged        bool
	}{{tally(1, 30), tally(2, 20), false}, {tally(3, 30), tally(3, 30), false}, {tally(4, 90), tally(5, 50), true}} {
		state, source := State{Epoch: 1}, Source{}
		state.Cursors[0], source.Final[0] = step.cursor, step.final
		verifier.Observe(state)
		if result, _ := verifier.Verify(source, noLogs{}); (len(result.Findings) > 0) != step.forged {
			t.Fatalf("at entry %d the findings are %+v", step.cursor.Count, result.Findings)
		}
	}
}

package index

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestEveryMissingLogIsCaught(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.everything()
		if tried, plain := f.hideEachLog(bridge.TransferTopics), 11; tried != plain {
			t.Errorf("%d of the %d kinds of event about plain transfers were tried", tried, plain)
		}
	})
}

func TestAMissingLogOfLotsOrParcelsIsCaught(t *testing.T) {
	f := withEveryone(t)
	f.UseEverything(func() {})
	topics := []common.Hash{bridge.OfferedTopic, bridge.LotsGivenTopic, bridge.HeldTopic, bridge.NotForwardedTopic}
	if tried := f.hideEachLog(topics); tried != len(topics) {
		t.Errorf("only %d of %d kinds of event were tried", tried, len(topics))
	}
}

// hideEachLog has the nodes omit each log of some kinds in turn, and returns how many kinds there were.
func (f *fixture) hideEachLog(topics []common.Hash) int {
	hidden := map[common.Hash]bool{}
	for _, side := range protocol.Sides {
		ledger := f.ledger(side)
		for _, block := range ledger.Blocks {
			for _, log := range block.Logs {
				if !slices.Contains(topics, log.Topics[0]) {
					continue
				}
				hidden[log.Topics[0]], ledger.Hide = true, func(other types.Log) bool {
					// Any log of the same table would serve, and a lot that lies in two chunks is offered in both.
					isSameLot := hasTopic(log, bridge.OfferedTopic) && hasTopic(other, bridge.OfferedTopic) && other.Topics[3] == log.Topics[3]
					return reflect.DeepEqual(other, log) || isSameLot || (slices.Contains(bridge.TableTopics, log.Topics[0]) && slices.Equal(other.Topics, log.Topics))
				}
				if err := f.follow(side); !errors.Is(err, ErrBadLogs) {
					f.t.Fatalf("without event %s of block %d of %s: %v", log.Topics[0], block.Number, side, err)
				}
			}
		}
		ledger.Hide = nil
	}
	f.now() // An honest node puts it right.
	return len(hidden)
}

// The node says that a parked payout was skipped, and hides its payment, so every total is right.
func TestAnOutcomeThatTheEntryCannotHaveIsCaught(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	burn := f.send(protocol.Payouts, alice, carol, 5)
	f.Brindle.Pass(1)
	f.Relay()
	logs := f.Ashgrove.Tip().Logs
	lie := &logs[slices.IndexFunc(logs, func(log types.Log) bool { return hasTopic(log, bridge.ParkedTopic) })]
	truth := *lie
	f.payDebt(carol)
	lie.Topics, lie.Data = []common.Hash{bridge.SkippedTopic, {}, {}}, slices.Repeat(common.Hash{31: 1}.Bytes(), 3)
	f.Ashgrove.Hide = func(log types.Log) bool { return hasTopic(log, bridge.DebtPaidTopic) }
	if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
		t.Errorf("the lie gives %v", err)
	}
	*lie, f.Ashgrove.Hide = truth, nil
	f.expect(burn, transfer.Released, "")
}

// Each log is cut short at every word and topic, and each word is replaced.
func TestNoDamageToALogChangesAnEntryUnnoticed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.everything()
	for _, side := range protocol.Sides {
		var logs []types.Log
		for _, block := range f.ledger(side).Blocks {
			logs = append(logs, block.Logs...)
		}
		logs = slices.DeleteFunc(logs, func(log types.Log) bool { return !hasTopic(log, bridge.TransferTopics...) })
		read := func() (entries []protocol.Entry, _ bridge.Totals, _ error) {
			c := collector{side: side, bridge: f.End(side), totals: f.indexers[side].opening}
			facts, err := c.add(logs)
			for _, sent := range facts.Sent {
				entries = append(entries, sent.Entry)
			}
			for _, consumed := range facts.Consumed {
				if consumed.Outcome == protocol.Credited {
					entries = append(entries, consumed.Entry)
				}
			}
			return entries, c.totals, err
		}
		want, wantTotals, err := read()
		f.Must(err)
		for i, log := range logs {
			try := func(topics []common.Hash, data []byte) {
				logs[i].Topics, logs[i].Data = topics, data
				if got, totals, err := read(); err == nil && totals == wantTotals && !slices.Equal(got, want) {
					t.Errorf("%s believes %x with %x", side, topics, data)
				}
				logs[i] = log
			}
			for _, word := range []common.Hash{{}, {31: 1}, {24: 0x3f}, common.MaxHash} {
				for at := range log.Topics {
					try(log.Topics[:at], log.Data)
					try(slices.Replace(slices.Clone(log.Topics), at, at+1, word), log.Data)
				}
				for at := 0; at < len(log.Data); at += len(word) {
					try(log.Topics, log.Data[:at:at])
					try(log.Topics, slices.Concat(log.Data[:at], word[:], log.Data[at+len(word):]))
				}
			}
		}
	}
}

func TestWhatCouldNotBeCheckedIsNotServedAndIsReadAgain(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		owed := f.send(protocol.Payouts, alice, carol, 5)
		f.Relay()
		f.Issue(audittest.Dollar.PackUnBlacklist(carol))
		f.Must(f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)))
		f.send(protocol.Deposits, alice, bob, 1)
		f.Ashgrove.Pass(5 * stateKept)
		f.Brindle.Pass(1)
		f.Must(f.follow(protocol.Brindle))

		indexer := f.indexers[protocol.Ashgrove]
		indexer.blocks, f.Ashgrove.KeepsStates = stateKept, stateKept
		f.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.DebtPaidTopic }
		if more, err := indexer.Step(t.Context(), f.Ashgrove.Tip().Header); !more || err != nil {
			t.Fatalf("the first batch: %v, %v", more, err)
		}
		if err := f.store.Read(t.Context(), nil, nil); !errors.Is(err, ErrUnchecked) {
			t.Fatalf("with a paid debt that it takes for owed, reading gives %v", err)
		}
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
			t.Fatalf("at the head: %v", err)
		}
		f.Ashgrove.Hide = nil
		f.expect(owed, transfer.Released, "")
		if listed := f.list(All(), 10); len(listed) != 2 {
			t.Errorf("two transfers are listed as %d", len(listed))
		}
	})
}

func TestANodeThatLagsUndoesNothing(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		old, tx := f.Ashgrove.Tip().Header, f.send(protocol.Deposits, alice, bob, 5)
		f.now()
		if _, err := f.indexers[protocol.Ashgrove].Step(t.Context(), old); err != nil || f.store.History(protocol.Ashgrove).Tip().Hash != tx {
			t.Errorf("an old head moved the index: %v", err)
		}
	})
}

func TestARebuiltAndAReopenedIndexSayTheSame(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		f.everything()
		before := f.list(All(), 100)
		f.store.Close()
		f.open(f.location)
		if again, rebuilt := f.list(All(), 100), f.replica().list(All(), 100); len(before) != 4 || !reflect.DeepEqual(before, again) || !reflect.DeepEqual(before, rebuilt) {
			t.Errorf("it listed %d, then %d, and rebuilt %d, or not the same", len(before), len(again), len(rebuilt))
		}
		other := audittest.Deployment
		other.Brindle.ChainID++
		if _, err := Open(t.Context(), f.location, protocol.OnlyRoute(other)); !errors.Is(err, ErrForeign) {
			t.Errorf("for another deployment: %v", err)
		}
	})
}

func TestACommitThatFailsLeavesNothing(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		f.now()
		// It would replace all of Ashgrove, and its second row clashes with its first.
		clash := Sent{Item: Item{Place: Place{Pos: 1}, Number: 1}}
		if err := f.store.Commit(t.Context(), Batch{Side: protocol.Ashgrove, Facts: Facts{Sent: []Sent{clash, clash}}}); err == nil {
			t.Fatal("it was committed")
		}
		f.expect(tx, transfer.Confirming, transfer.ForDepth)
	})
}

func TestADatabaseThatMovedIsNoticed(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		rival := *f
		rival.open(f.location)
		tx := f.send(protocol.Deposits, alice, bob, 5)
		rival.now()
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, errMoved) {
			t.Errorf("writing over another's blocks: %v", err)
		}
		f.expect(tx, transfer.Confirming, transfer.ForDepth)
	})
}

func TestWhatALyingNodeInventedIsTakenBack(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		// The liar shows a deposit, with state to match, under the hash of a block that has none.
		fork, invented := f.Ashgrove.Tip().Number, f.send(protocol.Deposits, alice, bob, 5)
		f.transfer(invented)
		f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(1)
		f.Ashgrove.Tip().Hash = invented

		tx := f.send(protocol.Deposits, alice, bob, 6)
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
			t.Fatal(err)
		}
		f.expect(tx, transfer.Confirming, transfer.ForDepth)
		f.expect(invented, transfer.Reorged, transfer.ForBlock)
	})
}

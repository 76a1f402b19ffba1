package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
)

func TestAccountsTakeTurnsInAQueue(t *testing.T) { onBoth(t, takeTurns) }

func takeTurns(t *fixture) {
	ctx, s, term, made := t.Context(), t.Store, t.term, 0
	accept := func(account string, count int) {
		submissions := make([]Submission, count)
		for i := range submissions {
			made++
			submissions[i].Account, submissions[i].Key = account, fmt.Sprint(made)
		}
		ok(s.Accept(ctx, submissions))
	}
	want := func(limit int, byAccount map[string][]int64) []Payment {
		t.Helper()
		head, got := ok(term.Queued(ctx, Deposits, limit)), map[string][]int64{}
		for _, p := range head {
			got[p.Account] = append(got[p.Account], p.Seq)
		}
		if fmt.Sprint(got) != fmt.Sprint(byAccount) {
			t.Fatalf("got %v, want %v", got, byAccount)
		}
		return head
	}
	accept("flood", 3_000)
	want(2, map[string][]int64{"flood": {1, 2}})
	accept("", 1)
	accept("acme", 2)
	want(3, map[string][]int64{"flood": {1}, "": {3_001}, "acme": {3_002}})
	head := want(7, map[string][]int64{"flood": {1, 2, 3, 4}, "": {3_001}, "acme": {3_002, 3_003}})

	batch := Batch{Members: mapped(head[:3], func(p Payment) Member {
		return Member{Seq: p.Seq, Progress: payments.Progress{Status: payments.Sending}}
	})}
	batch = ok(term.Seal(ctx, []Batch{batch}, nil))[0]
	ok(s.Cancel(ctx, IDIn("flood", "2")))
	want(3, map[string][]int64{"flood": {3, 4}, "acme": {3_003}})
	ok(0, term.Carried(ctx, batch.Number, []int64{1, 3_001}))
	want(4, map[string][]int64{"flood": {1, 3}, "": {3_001}, "acme": {3_003}})

	var firsts []string
	for range 12 {
		head = ok(term.Queued(ctx, Deposits, 1))
		firsts = append(firsts, head[0].Account)
		ok(term.Seal(ctx, []Batch{{Members: []Member{{Seq: head[0].Seq, Progress: payments.Progress{Status: payments.Sending}}}}}, nil))
	}
	if !slices.Contains(firsts, "") || !slices.Contains(firsts, "acme") {
		t.Errorf("batches of one have served %q", firsts)
	}
}

func TestAccountsTakeTurnsAmongDeferredPayments(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx, accounts := f.Context(), append(slices.Repeat([]string{"flood"}, 20), "", "acme", "acme", "later")
		submissions, verdicts := make([]Submission, len(accounts)), make([]Verdict, len(accounts))
		for i, account := range accounts {
			submissions[i].Account, submissions[i].Key = account, fmt.Sprint(i)
			verdicts[i] = Verdict{Seq: int64(i + 1), Reason: payments.Reason{Code: "screening_hold"}, Until: time.Now().Add(time.Duration(i-60) * time.Minute)}
		}
		verdicts[len(verdicts)-1].Until = time.Now().Add(time.Hour)
		ok(f.Accept(ctx, submissions))
		ok(f.term.Seal(ctx, nil, verdicts))
		due := seqsOf(ok(f.term.Due(ctx, Deposits, 6)))
		f.equal(slices.Sorted(slices.Values(due[:3])), []int64{1, 21, 22})
		f.equal(slices.Sorted(slices.Values(due[3:])), []int64{2, 3, 23})
	})
}

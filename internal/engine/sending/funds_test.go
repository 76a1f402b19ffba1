package sending

import (
	"errors"
	"testing"
)

// Calls look at a new block in any order. If the quickest took the allowance, a slow one could lose at every block.
func TestALaterPaymentLeavesAnApprovalToThoseThatWaitedForIt(t *testing.T) {
	shared := new(perAccount[*allowance])
	first, second, third := &draw{shared: shared, amount: 10}, &draw{shared: shared, amount: 10}, &draw{shared: shared, amount: 10}
	if approve, err := first.claim(0); approve != 10 || err != nil {
		t.Fatalf("the first approves %d: %v", approve, err)
	}
	for _, later := range []*draw{second, third} {
		if _, err := later.claim(0); !errors.Is(err, errAwaitsApproval) {
			t.Fatalf("a later one does not wait: %v", err)
		}
	}
	for _, later := range []*draw{third, second} {
		if _, _ = later.claim(10); later.isGranted {
			t.Error("a later one has taken what was approved for the first")
		}
	}
	if _, err := first.claim(10); !first.isGranted {
		t.Errorf("the first may not go: %v", err)
	}

	// One that has given up or fallen silent holds up nobody.
	first.end()
	if approve, err := third.claim(10); approve != 20 || err != nil {
		t.Errorf("the third approves %d: %v", approve, err)
	}
	if _, err := third.claim(20); !third.isGranted {
		t.Errorf("the third may not go: %v", err)
	}
}

func TestAPaymentDoesNotApproveAgainBecauseAnotherIsSlowToEnd(t *testing.T) {
	shared := new(perAccount[*allowance])
	paid, approver := &draw{shared: shared, amount: 10}, &draw{shared: shared, amount: 10}
	_, _ = paid.claim(10)
	_, _ = approver.claim(10)
	if approve, err := approver.claim(10); approve != 20 {
		t.Fatalf("it approves %d: %v", approve, err)
	}
	// A block has the approval and then the other payment, whose call is still reading its logs.
	if approve, _ := approver.claim(10); approve != 0 {
		t.Errorf("it loses a block by approving %d again", approve)
	}
	paid.end()
	if _, err := approver.claim(10); !approver.isGranted {
		t.Errorf("it may not go: %v", err)
	}
}

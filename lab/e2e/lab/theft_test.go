package lab

import "testing"

func TestMonitorStopsAThief(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/theft.toml", "--light")
	const mostOfDailyCap = 2_000_000_000 / 20
	if !r.OK || r.Stolen.Minted == 0 || max(r.Stolen.Minted, r.Stolen.PaidOut) > mostOfDailyCap {
		t.Fatalf("ok = %t, and the thief got %+v", r.OK, r.Stolen)
	}
}

// The control: were the thief feeble, stopping it would prove nothing.
func TestUnwatchedThiefTakesWhatTheCapsLeave(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/theft-unwatched.toml", "--light")
	const dailyCap = 8_500_000
	for inbox, amounts := range map[string][2]float64{"Minter": {r.Stolen.Minted - r.Stolen.Expired, r.CapSpent.Mint}, "Vault": {r.Stolen.PaidOut, r.CapSpent.Payout}} {
		stolen, spent := amounts[0], amounts[1]
		// Without lane 0 it could not pass 90%.
		if left := dailyCap - (spent - stolen); !r.OK || spent > dailyCap || stolen < 0.95*left {
			t.Errorf("ok = %t; the %s spent %.0f, and the thief got %.0f of the %.0f left to it", r.OK, inbox, spent, stolen, left)
		}
	}
	if r.Stolen.Minted <= dailyCap {
		t.Errorf("the thief got %+v, so it did not go on with expired deposits once the daily cap was spent", r.Stolen)
	}
}

func TestTwoStolenKeysGetNothing(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/theft-two-keys.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	for _, inbox := range []string{"minter", "vault"} {
		tally, _ := r.Faults[0].Evidence[0][inbox].(map[string]any)
		if tally["accepted"] != 0.0 || tally["reverted"] == 0.0 || r.Stolen.Minted+r.Stolen.PaidOut != 0 {
			t.Errorf("the thief got %+v, and at the %s: %v", r.Stolen, inbox, tally)
		}
	}
}

func TestMonitorLeavesAnHonestBridgeAlone(t *testing.T) {
	play(t, "testdata/false-alarms.toml").mustHaveCarriedTransfers(t)
}

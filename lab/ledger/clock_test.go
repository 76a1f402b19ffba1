package ledger

import (
	"testing"
	"time"
)

func TestOutvotedClockIsNeverAheadOfTheOthers(t *testing.T) {
	answered := time.Now()
	slow := clockReading{said: answered.Round(0), asked: answered.Add(-2 * time.Second), answered: answered}
	c := clock{own: func() time.Time { return time.Now().Add(30 * time.Second) }, readings: []clockReading{slow, slow}}
	if ahead := time.Until(c.now()); ahead > time.Second {
		t.Errorf("it is %s ahead", ahead)
	}
}

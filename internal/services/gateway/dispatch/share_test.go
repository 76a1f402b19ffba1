package dispatch

import (
	"fmt"
	"strings"
	"testing"

	"trestle.example/trestle/internal/services/gateway/store"
)

func TestAFloodLeavesRoomInTheNextBlock(t *testing.T) {
	for _, c := range []struct {
		queued  string // an account for each letter
		flying  map[string]int64
		want    string
		mayGoOn bool
	}{
		{strings.Repeat("f", 200), map[string]int64{}, "map[f:50]", false},
		{"fafafa" + strings.Repeat("f", 200), map[string]int64{"f": 50}, "map[a:3 f:50]", false},
		{strings.Repeat("fg", 200), map[string]int64{}, "map[f:34 g:33]", false},
		{strings.Repeat("fa", 5), map[string]int64{"f": 50}, "map[a:5 f:50]", true},
		{"aa", map[string]int64{"f": 300}, "map[a:1 f:300]", false},
	} {
		var queued []store.Payment
		for _, account := range c.queued {
			queued = append(queued, store.Payment{Account: string(account)})
		}
		if _, mayGoOn := admit(queued, c.flying, 100, func(*store.Payment) int64 { return 1 }); fmt.Sprint(c.flying) != c.want || mayGoOn != c.mayGoOn {
			t.Errorf("%.10s: got %v and %v, want %s and %v", c.queued, c.flying, mayGoOn, c.want, c.mayGoOn)
		}
	}
}

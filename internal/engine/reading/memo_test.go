package reading

import (
	"context"
	"testing"
)

func TestWhatWasReadOutlastsItsContext(t *testing.T) {
	var m Memo[string, int]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 100 {
		if got, err := m.Get(ctx, "state", func() (int, error) { cancel(); return 7, nil }); got != 7 || err != nil {
			t.Fatalf("got %d and %v", got, err)
		}
	}
}

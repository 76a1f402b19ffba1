package client

import (
	"context"
	"testing"
)

func TestWhatWasReadOutlastsItsContext(t *testing.T) {
	var m memo[string, int]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 100 {
		if got, err := m.get(ctx, "state", func() (int, error) { cancel(); return 7, nil }); got != 7 || err != nil {
			t.Fatalf("got %d and %v", got, err)
		}
	}
}

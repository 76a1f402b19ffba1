package ethrpc_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/knownbug"
)

// tipping is a node whose newest block is 50, and which gives that median tip. Only a liar has one for block 51.
func tipping(t *testing.T, tip string, isLiar bool) string {
	return provider(t, func(w http.ResponseWriter, request string) {
		if !isLiar && strings.Contains(request, `"0x33"`) {
			fmt.Fprint(w, refuses("request beyond head block"))
		} else {
			fmt.Fprintf(w, `{"result":{"reward":[[%q]]}}`, tip)
		}
	})
}

func TestOneNodeDoesNotSetTheTipOfABlockThatOnlyItHas(t *testing.T) {
	t.Parallel()
	nodes := ethrpc.Dial(chainID, tipping(t, "0xffffffffff", true), tipping(t, "0x10", false), tipping(t, "0x10", false))
	for i, height := range []uint64{51, 50, 50} {
		nodes.Announce(i, ethrpc.Header{Number: height, Hash: common.Hash{byte(height)}})
	}
	eventually(t, func() error { // On a busy machine, a sound node may be too slow to count.
		if tip, err := nodes.CrossChecked().MedianTip(t.Context(), 51); err != nil || tip.Int64() != 0x10 {
			return fmt.Errorf("the tip is %v, %w", tip, err)
		}
		return nil
	})
}

// It is enough that the others take a second longer, as they do from 500 ms away if they lack the block.
func TestOneNodeDoesNotSetTheTipWhileTheOthersAreSlow(t *testing.T) {
	t.Parallel()
	slow := func(http.ResponseWriter, string) { <-t.Context().Done() }
	nodes := ethrpc.Dial(chainID, tipping(t, "0xffffffffff", true), provider(t, slow), provider(t, slow))
	var found error
	for attempt := 0; attempt < 3 && found == nil; attempt++ { // On a busy machine, the liar may be too slow as well.
		if tip, err := nodes.CrossChecked().MedianTip(t.Context(), 50); err == nil {
			found = fmt.Errorf("the liar set the tip to %d wei", tip)
		}
	}
	knownbug.Expect(t, "coordinator-91", "the liar set the tip", found)
}

// A coordinator asks for it with each full block of Ashgrove, and the next comes in 12 s.
func TestAMedianTipIsNotAwaitedForAWholeBlock(t *testing.T) {
	t.Parallel()
	url := provider(t, func(http.ResponseWriter, string) { <-t.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	if _, err := ethrpc.Dial(chainID, url).CrossChecked().MedianTip(ctx, 50); err == nil || ctx.Err() != nil {
		t.Errorf("the request ended with %v, and the block with %v", err, ctx.Err())
	}
}

package client

import (
	"encoding/json"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// headSigners are three signers with one head, and a client's clock that asks them.
type headSigners struct {
	t     *testing.T
	head  atomic.Uint64
	clock *signersClock
	began uint64
}

func newHeadSigners(t *testing.T) *headSigners {
	s := &headSigners{t: t, began: uint64(time.Now().Unix())}
	var urls []string
	for range 3 {
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(protocol.Page{Head: s.head.Load()})
		}))
		t.Cleanup(signer.Close)
		urls = append(urls, signer.URL)
	}
	s.clock = newSignersClock(feed.Reader{}, urls)
	return s
}

// proves reports whether a block answers a question. Each block after 90 is stamped a minute further ahead.
func (s *headSigners) proves(block uint64, question *absence) bool {
	header := ethrpc.Header{Number: block, Hash: common.BigToHash(new(big.Int).SetUint64(block)), Time: s.began + 60*(block-90)}
	at := &endpoint{clock: s.clock, view: &ethrpc.View{Block: header}}
	proved, _ := question.provedBy(views{at, at}, protocol.Sides[:]...)
	return proved
}

// ask moves the signers to a head, and returns a new question that has heard it.
func (s *headSigners) ask(head uint64) *absence {
	s.head.Store(head)
	question := &absence{}
	s.proves(90, question)
	for deadline := time.Now().Add(30 * time.Second); !s.proves(head, question); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("block %d proves nothing", head)
		}
	}
	return question
}

// Bug clients-68. The first heads are out of reach. Other questions keep renewing them, and the nodes are a block behind the latest.
func TestAQuestionKeepsToASecondReadingOfTheHeads(t *testing.T) {
	t.Parallel()
	s := newHeadSigners(t)
	held, other := s.ask(1<<20), s.ask(100)
	isProved := s.proves(99, held)
	for head := uint64(101); head < 104; head++ {
		next := s.ask(head)
		if isProved = s.proves(head-1, held) || isProved; !s.proves(head-1, other) {
			t.Fatalf("block %d does not answer a later question", head-1)
		}
		other = next
	}
	if !isProved {
		t.Error("three later questions are answered, and the first still waits")
	}
}

// The signers are at block 100. They restart, and give 0 for their head until they have read a block.
func TestASignerWithoutAHeadVouchesForNoBlock(t *testing.T) {
	t.Parallel()
	s := newHeadSigners(t)
	held := s.ask(100)
	if s.proves(95, held) {
		t.Fatal("a block below the signers' heads is a proof")
	}
	s.head.Store(0)
	var fresh absence
	s.proves(90, &fresh)
	for deadline := time.Now().Add(30 * time.Second); fresh.IsFarEnough == nil; time.Sleep(20 * time.Millisecond) {
		if s.proves(90, &fresh); time.Now().After(deadline) {
			t.Fatal("the signers are not asked again")
		}
	}
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if toHeld, toFresh := s.proves(95, held), s.proves(95, &fresh); toHeld || toFresh {
			t.Fatalf("block 95 is a proof to a question that was waiting: %t, and to a new one: %t", toHeld, toFresh)
		}
	}
	s.ask(101)
	for deadline := time.Now().Add(30 * time.Second); !s.proves(101, &fresh); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the new question does not go by the heads that the signers have since read")
		}
	}
}

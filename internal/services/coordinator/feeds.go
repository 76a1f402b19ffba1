package coordinator

import (
	"errors"
	"fmt"
	"sync"

	"trestle.example/trestle/protocol"
)

var errHalted = errors.New("the signer has halted")

// feedHealth knows which feeds can give no signature. It is safe for concurrent use.
type feedHealth struct {
	urls []string

	mu        sync.Mutex
	faults    []error // of each feed's last reply
	threshold int     // zero until the destination has been read
}

func newFeedHealth(urls []string) *feedHealth {
	return &feedHealth{urls: urls, faults: make([]error, len(urls))}
}

// observe takes the outcome of a request. A signer that abstains counts as well, since it may only be late.
func (h *feedHealth) observe(feed int, state protocol.SignerState, err error) {
	if err == nil && state == protocol.Halted {
		err = errHalted
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.faults[feed] = err
}

func (h *feedHealth) setThreshold(threshold int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.threshold = threshold
}

// err names the feeds that have failed, if the others are too few for a quorum.
func (h *feedHealth) err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	var failed []error
	for feed, fault := range h.faults {
		if fault != nil {
			failed = append(failed, fmt.Errorf("%s: %w", h.urls[feed], fault))
		}
	}
	if working := len(h.urls) - len(failed); len(h.urls) > 0 && working < h.threshold {
		return errors.Join(fmt.Errorf("%d of %d signers' feeds work, and a quorum takes %d", working, len(h.urls), h.threshold), errors.Join(failed...))
	}
	return nil
}

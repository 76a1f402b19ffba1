package ethrpc

import "sync"

// openRequests pairs a WebSocket's replies with its requests.
//
// A node that refuses a request unread, as for its size or a rate limit, gives null as its ID. Such refusals are handed out
// once there are as many as there are requests without a reply, since all of those have then been refused.
type openRequests struct {
	mu       sync.Mutex
	byID     map[string]chan *message
	nameless int      // how many refusals wait for that
	refusal  *message // the last of them
}

func (o *openRequests) add(id string) <-chan *message {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byID == nil {
		o.byID = map[string]chan *message{}
	}
	o.byID[id] = make(chan *message, 1)
	return o.byID[id]
}

// remove forgets a request. If it was sent, one of the refusals may be its own.
func (o *openRequests) remove(id string, wasSent bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, isOpen := o.byID[id]; isOpen && wasSent {
		o.nameless = max(o.nameless-1, 0)
	}
	delete(o.byID, id)
	o.handOut()
}

// answer reports whether a message is the reply to a request.
func (o *openRequests) answer(got *message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch replied, isOpen := o.byID[string(got.ID)]; {
	case isOpen:
		replied <- got
		delete(o.byID, string(got.ID))
	case isNull(got.ID) && !isNull(got.Error):
		o.nameless, o.refusal = o.nameless+1, &message{Error: got.Error, isInferred: true}
	default:
		return false
	}
	o.handOut()
	return true
}

func (o *openRequests) handOut() {
	if o.nameless < len(o.byID) {
		return
	}
	for _, replied := range o.byID {
		replied <- o.refusal
	}
	clear(o.byID)
	o.nameless, o.refusal = 0, nil
}

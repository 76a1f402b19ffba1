package webhook

import (
	"bytes"
	"encoding/json"
	"slices"
)

const (
	// DefaultMaxBodyBytes is well under the 100 kB that Express takes by default.
	DefaultMaxBodyBytes = 64 << 10
	// MostBodyBytes is the highest limit that may be set.
	MostBodyBytes = 4 << 20

	bodyStart, bodyEnd = `{"events":[`, `]}`
)

// Body is the JSON of a request, as it is filled with events.
type Body struct {
	MaxBytes int
	events   [][]byte
	bytes    int
}

// Add reports whether an event fits. The first always does.
func (b *Body) Add(event any) bool {
	text, _ := json.Marshal(event) // Events always encode.
	if !b.IsEmpty() && len(bodyStart)+b.bytes+len(text)+len(bodyEnd) > b.MaxBytes {
		return false
	}
	b.events, b.bytes = append(b.events, text), b.bytes+len(text)+len(",")
	return true
}

// IsEmpty reports whether it has no event.
func (b *Body) IsEmpty() bool { return len(b.events) == 0 }

// Bytes returns what to send.
func (b *Body) Bytes() []byte {
	return slices.Concat([]byte(bodyStart), bytes.Join(b.events, []byte(",")), []byte(bodyEnd))
}

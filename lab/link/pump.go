package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"
)

const (
	readBytes = 32 << 10
	// queuedChunks bounds what one direction holds. Past it the sender blocks, as on a full TCP window.
	queuedChunks = 512
)

// chunk is the outcome of one read: data, or the error that ended the stream.
type chunk struct {
	data    []byte
	err     error
	arrived time.Time
}

// pump forwards one direction. It reads ahead of what it writes, so that a delay costs latency and not bandwidth.
func (l *Link) pump(ctx context.Context, hangUp func(), from, to *net.TCPConn) {
	queue := make(chan chunk, queuedChunks)
	l.running.Go(func() { readChunks(ctx, from, queue) })

	for c := range queue {
		if !l.pass(ctx, c.arrived) {
			return
		}
		if errors.Is(c.err, io.EOF) {
			_ = to.CloseWrite() // the other direction may still have something to say
			return
		}
		if c.err != nil {
			hangUp()
			return
		}
		if _, err := to.Write(c.data); err != nil {
			// The receiver is gone. The other direction finds that out too, after it has delivered what it holds.
			return
		}
		l.forwardedBytes.Add(int64(len(c.data)))
		if conditions, _ := l.current(); conditions.Delay > 0 {
			l.delayedBytes.Add(int64(len(c.data)))
		}
	}
}

func readChunks(ctx context.Context, from io.Reader, queue chan<- chunk) {
	defer close(queue)
	buffer := make([]byte, readBytes)
	for {
		n, err := from.Read(buffer) // a TCP read returns data or an error, never both
		select {
		case queue <- chunk{data: bytes.Clone(buffer[:n]), err: err, arrived: time.Now()}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

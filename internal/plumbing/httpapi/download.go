package httpapi

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// stallTimeout ends a download whose client has stopped reading.
const stallTimeout = time.Minute

// Download returns the body of a reply that is a file, and may take any time to write. If that fails, the connection is cut,
// because a reply that ended in good order would pass for the whole file.
func Download(name, contentType string, log *slog.Logger, write func(context.Context, io.Writer) error) func(huma.Context) {
	return func(reply huma.Context) {
		request, w := humago.Unwrap(reply)
		w.Header().Set("Content-Type", contentType+"; charset=utf-8")
		w.Header().Set("Content-Disposition", `attachment; filename="`+name+`"`)
		if request.Method == http.MethodHead {
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // This fails only if the connection has no deadlines.
		if err := write(request.Context(), patientWriter{w}); err != nil {
			if request.Context().Err() == nil {
				log.Warn("a download was cut short", "file", name, "error", err)
			}
			panic(http.ErrAbortHandler)
		}
	}
}

// patientWriter sends each write at once, under a deadline of its own.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(data []byte) (int, error) {
	control := http.NewResponseController(w.ResponseWriter)
	_ = control.SetWriteDeadline(time.Now().Add(stallTimeout))
	written, err := w.ResponseWriter.Write(data)
	if err == nil {
		err = control.Flush()
	}
	_ = control.SetWriteDeadline(time.Time{}) // Under HTTP/2 it would also end a download that has nothing to write for a while.
	return written, err
}

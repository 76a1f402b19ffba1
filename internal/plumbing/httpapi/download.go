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
		if !request.ProtoAtLeast(1, 1) {
			refuseHTTP10(w)
			return
		}
		w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx keeps back the headers of a file that is slow to fill.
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

func refuseHTTP10(w http.ResponseWriter) {
	const status = http.StatusHTTPVersionNotSupported
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	_ = marshal(w, huma.ErrorModel{ // This fails only if the client has gone.
		Title: http.StatusText(status), Status: status,
		Detail: "Over HTTP/1.0, a file that was cut off would pass for whole. If nginx is in front, it needs proxy_http_version 1.1.",
	})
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

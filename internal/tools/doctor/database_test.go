package doctor

import (
	"net"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"trestle.example/trestle/internal/plumbing/must"
)

// servePostgres returns the URL of a server that knows only which statements each session has prepared.
func servePostgres(t *testing.T, sessionOf func() *sync.Map) string {
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerPostgres(conn, sessionOf())
		}
	}()
	return "postgres://trestle@" + listener.Addr().String() + "/trestle?sslmode=disable"
}

func answerPostgres(conn net.Conn, prepared *sync.Map) {
	defer conn.Close()
	server, ready := pgproto3.NewBackend(conn, conn), &pgproto3.ReadyForQuery{TxStatus: 'I'}
	for message, err := server.ReceiveStartupMessage(); err == nil; message, err = server.Receive() {
		switch m := message.(type) {
		case *pgproto3.StartupMessage:
			server.Send(&pgproto3.AuthenticationOk{})
			server.Send(ready)
		case *pgproto3.Parse:
			if _, exists := prepared.LoadOrStore(m.Name, true); exists && m.Name != "" {
				server.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: "42P05"})
			}
		case *pgproto3.Describe:
			server.Send(&pgproto3.ParameterDescription{ParameterOIDs: []uint32{pgtype.Int4OID}})
		case *pgproto3.Execute:
			server.Send(&pgproto3.CommandComplete{})
		case *pgproto3.Query: // The only one with rows asks whether the server is read-only.
			server.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, 1)})
			server.Send(&pgproto3.DataRow{Values: [][]byte{[]byte("off")}})
			server.Send(&pgproto3.CommandComplete{})
			server.Send(ready)
		case *pgproto3.Sync:
			server.Send(ready)
		}
		_ = server.Flush() // The next read fails too.
	}
}

func TestAPoolerThatSharesPreparedStatementsIsFound(t *testing.T) {
	var shared sync.Map
	direct, pooled := servePostgres(t, func() *sync.Map { return new(sync.Map) }), servePostgres(t, func() *sync.Map { return &shared })
	for _, url := range []string{direct, pooled + "&default_query_exec_mode=exec"} {
		if r := new(Report); !r.checkPostgres(t.Context(), url) {
			t.Errorf("%s is refused: %v", url, r)
		}
	}
	var r Report
	r.checkPostgres(t.Context(), pooled)
	expect(t, r, Fault, "a pooler")
}

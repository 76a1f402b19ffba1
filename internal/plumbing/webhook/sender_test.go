package webhook

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
)

type numbered struct {
	Number  int
	Padding string
}

// queue is a Source that has the events up to the one that is due.
type queue struct {
	events []Event
	due    func() int
	taken  int
}

func (q *queue) add(subject string, bytes int) {
	q.events = append(q.events, NewEvent(subject, numbered{len(q.events), strings.Repeat("x", bytes)}))
}

func (q *queue) Next(_ context.Context, most int) (Round, error) {
	end := min(q.taken+most, len(q.events))
	if q.due != nil {
		end = min(end, q.due())
	}
	return Round{Events: q.events[q.taken:end], Done: func(context.Context) error { q.taken = end; return nil }}, nil
}

// handler is a receiver with no network, so that a test's clock can leap.
type handler func(w http.ResponseWriter, r *http.Request, body []byte)

func (h handler) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	recorder := httptest.NewRecorder()
	if h(recorder, r, body); r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	return recorder.Result(), err
}

func secret(name string) string {
	return base64.StdEncoding.EncodeToString([]byte(strings.Repeat(name, 11)))
}

// runFor sends from a queue for a while.
func runFor(t *testing.T, duration time.Duration, config Config, from Source, receive handler) {
	folder := t.TempDir()
	for _, name := range []string{"new", "old"} {
		must.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte("whsec_"+secret(name)+"\r\n"), 0o600))
	}
	config.URL, config.SecretFile, config.OldSecretFile = "http://receiver.example", filepath.Join(folder, "new"), filepath.Join(folder, "old")
	sender, err := NewSender(config, "test", time.Now, slog.New(slog.DiscardHandler), nil)
	must.NoError(t, err)
	sender.receiver.client.Transport = receive
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	sender.Run(ctx, from)
}

func numbersIn(t *testing.T, body []byte) (numbers []int) {
	var delivery struct{ Events []numbered }
	if err := json.Unmarshal(body, &delivery); err != nil {
		t.Error(err)
	}
	for _, event := range delivery.Events {
		numbers = append(numbers, event.Number)
	}
	return numbers
}

// The receiver takes a random time, and refuses a tenth of the requests.
func TestOrderSizeAndIDsHoldWhateverTheReceiverDoes(t *testing.T) {
	for _, config := range []Config{{}, {Connections: 1}, {Connections: 7, MaxBodyBytes: 3_000}} {
		synctest.Test(t, func(t *testing.T) {
			q, random := new(queue), rand.New(rand.NewPCG(1, 2))
			for i := range 3_000 {
				subject := fmt.Sprint(i/100 + random.IntN(30))
				if random.IntN(300) == 0 {
					subject = ""
				}
				q.add(subject, random.IntN(2_000))
			}
			var mutex sync.Mutex
			var taken []int
			ids := map[int]string{}
			runFor(t, 20*time.Minute, config, q, func(w http.ResponseWriter, r *http.Request, body []byte) {
				time.Sleep(1 + rand.N(time.Second))
				mutex.Lock()
				defer mutex.Unlock()
				numbers, id := numbersIn(t, body), r.Header.Get("Webhook-Id")
				for _, number := range numbers {
					if first, isRetry := ids[number]; isRetry && first != id {
						t.Errorf("event %d came in the requests %s and %s", number, first, id)
					}
					ids[number] = id
				}
				if len(body) > 20_000 || config.MaxBodyBytes > 0 && len(body) > config.MaxBodyBytes {
					t.Errorf("a body has %d bytes", len(body))
				}
				if random.IntN(10) == 0 {
					w.WriteHeader(http.StatusInternalServerError)
				} else {
					taken = append(taken, numbers...)
				}
			})
			if len(taken) != len(q.events) || slices.IsSorted(taken) != (config.Connections == 1) {
				t.Fatalf("with %+v the receiver took %d events; in order: %v", config, len(taken), slices.IsSorted(taken))
			}
			for i, first := range taken {
				for _, second := range taken[i+1:] {
					if a, b := q.events[first].Subject, q.events[second].Subject; first >= second && (a == b || a == "" || b == "") {
						t.Fatalf("with %+v, event %d of %q came before event %d of %q", config, first, a, second, b)
					}
				}
			}
		})
	}
}

func TestAReceiverThatTakesHalfASecondKeepsUpWithPeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 600 * 5, 12 // A gateway's payment has up to five events.
		began := time.Now()
		q := &queue{due: func() int { return int(time.Since(began).Seconds() * perSecond) }}
		for i := range perSecond * seconds {
			q.add(fmt.Sprint(i%(2*perSecond)), 1_200)
		}
		runFor(t, (seconds+2)*time.Second, Config{}, q, func(http.ResponseWriter, *http.Request, []byte) { time.Sleep(500 * time.Millisecond) })
		if q.taken < len(q.events) {
			t.Errorf("two seconds after the last event, the receiver lacks %d", len(q.events)-q.taken)
		}
	})
}

func TestAReceiverThatWorksInTurnIsNotGivenMoreThanItCanAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, worker := new(queue), make(chan struct{}, 1)
		for i := range 1_000 {
			q.add(fmt.Sprint(i), 0)
		}
		runFor(t, 501*time.Second, Config{MaxBodyBytes: 1}, q, func(_ http.ResponseWriter, r *http.Request, _ []byte) {
			worker <- struct{}{}
			if !service.Sleep(r.Context(), 500*time.Millisecond) {
				t.Error("a request timed out")
			}
			<-worker
		})
		if q.taken < len(q.events) {
			t.Errorf("it has only %d events", q.taken)
		}
	})
}

func TestARetryWaitsAsTheReceiverAsksAndIsSignedAnewWithBothSecrets(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"120": 2 * time.Minute, "Sat, 01 Jan 2000 00:10:00 GMT": 10 * time.Minute, "99999999999999": maxRetryAfter,
		"": firstBackoff, "-5": firstBackoff, "soon": firstBackoff, "Fri, 31 Dec 1999 00:00:00 GMT": firstBackoff,
	} {
		synctest.Test(t, func(t *testing.T) {
			q, began := new(queue), time.Now()
			q.add("a", 0)
			var waits []time.Duration
			runFor(t, want+time.Minute, Config{}, q, func(w http.ResponseWriter, r *http.Request, body []byte) {
				for _, name := range []string{"new", "old"} {
					if verifier, err := standardwebhooks.NewWebhook(secret(name)); err != nil || verifier.Verify(body, r.Header) != nil {
						t.Errorf("the %s secret does not verify %v", name, r.Header)
					}
				}
				if waits = append(waits, time.Since(began)); len(waits) == 1 {
					w.Header().Set("Retry-After", header)
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			})
			if len(waits) != 2 || waits[1] < want || waits[1] > want+firstBackoff {
				t.Errorf("with Retry-After: %s, the attempts came after %v", header, waits)
			}
		})
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"name of its own": func(c *Config) { c.Name = "a" },
		"https url":       func(c *Config) { c.URL = "pay.example" },
		"max_body_bytes":  func(c *Config) { c.MaxBodyBytes = -1 },
		"connections":     func(c *Config) { c.Connections = mostConnections + 1 },
	} {
		configs := []Config{{Name: "a", URL: "https://pay.example", SecretFile: "a"}, {Name: "b", URL: "https://pay.example", SecretFile: "b"}}
		must.NoError(t, Validate(configs))
		change(&configs[1])
		if err := Validate(configs); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A receiver may give its stored answer to an ID that it knows, which would hold a payment for ever.
func TestTheSameQuestionHasANewIDEachTime(t *testing.T) {
	file := filepath.Join(t.TempDir(), "secret")
	must.NoError(t, os.WriteFile(file, []byte(secret("new")), 0o600))
	receiver, ids := must.Get(NewReceiver("http://receiver.example", file)), map[string]bool{}
	receiver.client.Transport = handler(func(_ http.ResponseWriter, r *http.Request, _ []byte) { ids[r.Header.Get("Webhook-Id")] = true })
	for range 3 {
		drain(must.Get(receiver.Ask(t.Context(), []byte(`{"payments":[]}`), time.Unix(1, 0))))
	}
	if len(ids) != 3 {
		t.Errorf("three questions had %d IDs", len(ids))
	}
}

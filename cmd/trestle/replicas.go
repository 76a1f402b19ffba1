package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // The release's image has no zones of its own.

	"github.com/spf13/pflag"

	"trestle.example/trestle/internal/plumbing/outbound"
	"trestle.example/trestle/transfer"
)

const (
	apiVariable = "TRESTLE_API"
	// replicaSilence is how long a replica may send nothing. An export of a rare stage is silent while it searches.
	replicaSilence, exportSilence = 15 * time.Second, 5 * time.Minute
	maxAnswerBytes                = 1 << 20
)

// replicas are the URLs of the API.
type replicas []string

func (r *replicas) register(flags *pflag.FlagSet) {
	flags.StringSliceVar((*[]string)(r), "api", nil, "the `URL` of the bridge's API; list each replica (default $"+apiVariable+")")
}

func (r replicas) orDefault() replicas {
	if len(r) > 0 {
		return r
	}
	return strings.FieldsFunc(os.Getenv(apiVariable), func(c rune) bool { return c == ',' || c == ' ' })
}

// get passes the first answer to read. It goes on to the next replica if one is down, behind or busy.
func (r replicas) get(ctx context.Context, path string, query url.Values, patience time.Duration, read func(io.Reader) error) error {
	if r = r.orDefault(); len(r) == 0 {
		return usageError(errors.New("say where the bridge's API is, with --api or $" + apiVariable))
	}
	var failures []error
	for _, replica := range r {
		base, err := url.Parse(strings.TrimSpace(replica))
		if err != nil || (base.Scheme != "http" && base.Scheme != "https") {
			return usageError(errors.New("the API's URL must begin with https:// or http://"))
		}
		target := base.JoinPath(path)
		target.RawQuery = query.Encode()
		mayRetry, err := askReplica(ctx, target.String(), patience, read)
		if !mayRetry {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", base.Host, err))
	}
	return errors.Join(failures...)
}

// replicaClient follows redirects, since it only reads what is public.
var replicaClient = &http.Client{Transport: outbound.NewClient().Transport}

func askReplica(ctx context.Context, target string, patience time.Duration, read func(io.Reader) error) (mayRetry bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(replicaSilence, func() { cancel(errors.New("the replica has gone silent")) })
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return false, err
	}
	response, err := replicaClient.Do(request)
	if err != nil {
		return true, errors.Unwrap(err) // The wrapper repeats the whole URL.
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return false, read(watchedReader{response.Body, func() { silence.Reset(patience) }})
	}
	var problem struct {
		Detail string
		Errors []struct{ Location, Message string }
	}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&problem) // A proxy's error page is not JSON.
	for _, flaw := range problem.Errors {
		problem.Detail += fmt.Sprintf("; %s: %s", strings.Replace(flaw.Location, "query.", "--", 1), flaw.Message)
	}
	if err = errors.New(cmp.Or(problem.Detail, "the API answered "+response.Status)); response.StatusCode == http.StatusUnprocessableEntity {
		return false, usageError(err)
	}
	return true, err
}

// watchedReader calls onRead before each read.
type watchedReader struct {
	io.Reader
	onRead func()
}

func (w watchedReader) Read(into []byte) (int, error) {
	w.onRead()
	return w.Reader.Read(into)
}

func (r replicas) getJSON(ctx context.Context, path string, query url.Values, into any) error {
	return r.get(ctx, path, query, replicaSilence, func(body io.Reader) error {
		if err := json.NewDecoder(io.LimitReader(body, maxAnswerBytes)).Decode(into); err != nil {
			return fmt.Errorf("read the API's answer: %w", err)
		}
		return nil
	})
}

// periodFlags choose a period.
type periodFlags struct{ day, from, to, zone string }

func (f *periodFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.day, "day", "", "a whole day: a `date` such as 2027-01-31, today or yesterday")
	flags.StringVar(&f.from, "from", "", "the first second: a date, or a `time` such as 2027-01-31T09:00:00Z")
	flags.StringVar(&f.to, "to", "", "the first second that is left out: a date, or a `time`")
	flags.StringVar(&f.zone, "zone", "UTC", "the time `zone` of dates, such as Africa/Nairobi")
}

// addTo adds the period's ends to a query.
func (f periodFlags) addTo(query url.Values) error {
	period, err := f.parse()
	if err != nil {
		return usageError(err)
	}
	for name, end := range map[string]time.Time{"from": period.From, "to": period.To} {
		if !end.IsZero() {
			query.Set(name, end.Format(time.RFC3339))
		}
	}
	return nil
}

func (f periodFlags) parse() (transfer.Period, error) {
	zone, err := time.LoadLocation(f.zone)
	switch {
	case err != nil:
		return transfer.Period{}, fmt.Errorf("%q is not the name of a time zone, such as Africa/Nairobi", f.zone)
	case f.day == "":
		return transfer.ParsePeriod(f.from, f.to, zone)
	case f.from+f.to != "":
		return transfer.Period{}, errors.New("give either --day, or --from and --to")
	}
	if ago, isRelative := map[string]int{"today": 0, "yesterday": 1}[strings.ToLower(f.day)]; isRelative {
		year, month, day := time.Now().In(zone).Date()
		f.day = time.Date(year, month, day-ago, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	return transfer.ParseDay(f.day, zone)
}
